package org.tarnwell.lab.network;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.tarnwell.cli.cluster.ClusterAddresses;

/** Which host runs which process of a distributed run. rows follow the hosts file. */
public record Placement(List<Row> rows, String chainHost) {
  public static final String TABLE_FILE = "placement.tsv";

  /** One operator, its expected CPU use, and the cores that the plan gives it, or 0. */
  public record Row(String host, int operator, double expectedCores, int machineCores) {
    private Row replaceHost(String newHost) {
      return new Row(newHost, operator, expectedCores, machineCores);
    }
  }

  /**
   * Assigns the operators to hosts, whose last element is the chain's.
   *
   * @param expectedCores by operator index
   * @param machineCores by operator index, or empty. Operators with more get the earlier hosts.
   * @param byLoad whether equal machines go in descending order of expectedCores, or else by index
   */
  public static Placement assignOperators(
      List<String> hosts, double[] expectedCores, List<Integer> machineCores, boolean byLoad) {
    IntUnaryOperator getMachineCores =
        operator -> machineCores.isEmpty() ? 0 : machineCores.get(operator);
    List<Integer> operators =
        IntStream.range(0, expectedCores.length)
            .boxed()
            .sorted(
                Comparator.<Integer>comparingInt(operator -> -getMachineCores.applyAsInt(operator))
                    .thenComparingDouble(operator -> byLoad ? -expectedCores[operator] : 0))
            .toList();
    return new Placement(
        IntStream.range(0, operators.size())
            .mapToObj(
                index ->
                    new Row(
                        hosts.get(index),
                        operators.get(index),
                        expectedCores[operators.get(index)],
                        getMachineCores.applyAsInt(operators.get(index))))
            .toList(),
        hosts.getLast());
  }

  /**
   * Swaps operators of equal machineCores between hosts while that reduces the ledgers with two
   * participants on one host, whose messages would have no network delay.
   *
   * @param quorums each ledger's members; ledger i has operator i
   */
  public Placement separateQuorums(List<List<Integer>> quorums) {
    List<Row> result = new ArrayList<>(rows);
    Placement placement = new Placement(result, chainHost);
    int colocatedCount = placement.countColocatedQuorums(quorums);
    for (int index = 0; index < result.size() && colocatedCount > 0; index++) {
      if (!placement.sharesHostWithPeer(result.get(index), quorums)) {
        continue;
      }
      // The nearest rows have the most similar load.
      for (int step = 1; step < result.size(); step++) {
        int other = (index + step) % result.size();
        if (result.get(index).machineCores() == result.get(other).machineCores()) {
          swapOperators(result, index, other);
          int newCount = placement.countColocatedQuorums(quorums);
          if (newCount < colocatedCount) {
            colocatedCount = newCount;
            break;
          }
          swapOperators(result, index, other);
        }
      }
    }
    return placement;
  }

  /** Returns the number of ledgers that have two participants on one host. */
  public int countColocatedQuorums(List<List<Integer>> quorums) {
    String[] hosts = new String[rows.size()];
    rows.forEach(row -> hosts[row.operator()] = row.host());
    return (int)
        IntStream.range(0, quorums.size())
            .mapToObj(ledger -> listParticipants(quorums, ledger))
            .filter(ids -> ids.stream().map(id -> hosts[id]).distinct().count() < ids.size())
            .count();
  }

  private boolean sharesHostWithPeer(Row row, List<List<Integer>> quorums) {
    List<Integer> neighbors =
        rows.stream()
            .filter(other -> other.host().equals(row.host()) && !other.equals(row))
            .map(Row::operator)
            .toList();
    return IntStream.range(0, quorums.size())
        .mapToObj(ledger -> listParticipants(quorums, ledger))
        .anyMatch(ids -> ids.contains(row.operator()) && !Collections.disjoint(ids, neighbors));
  }

  private static List<Integer> listParticipants(List<List<Integer>> quorums, int ledger) {
    return Stream.concat(Stream.of(ledger), quorums.get(ledger).stream()).toList();
  }

  private static void swapOperators(List<Row> rows, int first, int second) {
    String firstHost = rows.get(first).host();
    Row moved = rows.get(first).replaceHost(rows.get(second).host());
    rows.set(first, rows.get(second).replaceHost(firstHost));
    rows.set(second, moved);
  }

  public ClusterAddresses assignPorts(int firstPort) {
    return ClusterAddresses.assignPorts(
        chainHost,
        rows.stream().sorted(Comparator.comparingInt(Row::operator)).map(Row::host).toList(),
        firstPort);
  }

  /** Writes TABLE_FILE, whose process column is the value for host --process. */
  public void writeTable(Path directory) throws IOException {
    List<String> lines = new ArrayList<>(List.of("host\tprocess\texpected_cores\tmachine_cores"));
    for (Row row : rows) {
      lines.add(
          String.format(
              Locale.ROOT,
              "%s\t%d\t%.3f\t%s",
              row.host(),
              row.operator(),
              row.expectedCores(),
              row.machineCores() == 0 ? "-" : row.machineCores()));
    }
    lines.add(chainHost + "\tchain\t-\t-");
    Files.write(directory.resolve(TABLE_FILE), lines);
  }
}
