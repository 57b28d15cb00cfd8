package org.tarnwell.lab.network;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.tarnwell.cli.cluster.ClusterAddresses;

/** Which host runs which process of a distributed run. rows follow the hosts file. */
public record Placement(List<Row> rows, String chainHost) {
  public static final String TABLE_FILE = "placement.tsv";

  /** One operator, its expected CPU use, and the cores that the plan gives it, or 0. */
  public record Row(String host, int operator, double expectedCores, int machineCores) {}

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
