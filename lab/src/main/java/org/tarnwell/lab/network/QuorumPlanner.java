package org.tarnwell.lab.network;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.tarnwell.lab.workload.Workload;
import org.tarnwell.lab.workload.WorkloadException;

/** Chooses the first quorum of every ledger from quorum_sizes and seat_counts. */
public final class QuorumPlanner {
  private QuorumPlanner() {}

  /** Returns each ledger's members in ascending order. */
  public static List<List<Integer>> planQuorums(Workload.NetworkSpec network, Seeds seeds) {
    return planQuorums(network, seeds, Map.of());
  }

  /** As the other overload, but the ledgers in givenMembers have these members. */
  static List<List<Integer>> planQuorums(
      Workload.NetworkSpec network, Seeds seeds, Map<Integer, List<Integer>> givenMembers) {
    int operatorCount = network.operators();
    int[] vacancies = drawSizes(network, seeds);
    List<List<Integer>> quorums =
        Stream.<List<Integer>>generate(ArrayList::new).limit(operatorCount).toList();
    int[] seatCounts = new int[operatorCount];
    givenMembers.forEach(
        (ledger, members) -> {
          quorums.get(ledger).addAll(members);
          vacancies[ledger] -= members.size();
          members.forEach(member -> seatCounts[member]++);
        });
    SplittableRandom random = seeds.createRandom("seats", 0);
    int[] fixedSeats = new int[operatorCount];
    network
        .seatCounts()
        .forEach(
            (operator, seatCount) -> {
              for (int ledger :
                  selectLowest(
                      fixedSeats,
                      seatCount,
                      random,
                      index -> index != operator && vacancies[index] > 0)) {
                quorums.get(ledger).add(operator);
                fixedSeats[ledger]++;
                vacancies[ledger]--;
              }
            });

    for (int ledger = 0; ledger < operatorCount; ledger++) {
      int ownOperator = ledger;
      for (int member :
          selectLowest(
              seatCounts,
              vacancies[ledger],
              random,
              index ->
                  index != ownOperator
                      && !network.seatCounts().containsKey(index)
                      && !quorums.get(ownOperator).contains(index))) {
        quorums.get(ledger).add(member);
        seatCounts[member]++;
      }
      Collections.sort(quorums.get(ledger));
    }
    return quorums;
  }

  /** Returns the count eligible indexes with the lowest loads, breaking ties at random. */
  private static List<Integer> selectLowest(
      int[] loads, int count, SplittableRandom random, IntPredicate eligible) {
    List<Integer> candidates =
        new ArrayList<>(IntStream.range(0, loads.length).filter(eligible).boxed().toList());
    if (candidates.size() < count) {
      throw new WorkloadException(
          "network.seat_counts",
          "cannot be met: " + count + " seats have only " + candidates.size() + " candidates");
    }
    Collections.shuffle(candidates, random);
    candidates.sort(Comparator.comparingInt(index -> loads[index]));
    return candidates.subList(0, count);
  }

  static int[] drawSizes(Workload.NetworkSpec network, Seeds seeds) {
    int[] order = seeds.createPermutation("quorum-sizes", network.operators());
    int[] sizes = new int[order.length];
    Arrays.fill(sizes, network.quorumSizes().lastKey());
    double cumulativeFraction = 0;
    int assignedCount = 0;
    for (Map.Entry<Integer, Double> entry : network.quorumSizes().entrySet()) {
      cumulativeFraction += entry.getValue();
      while (assignedCount
          < Math.min(order.length, Math.round(cumulativeFraction * order.length))) {
        sizes[order[assignedCount++]] = entry.getKey();
      }
    }
    return sizes;
  }
}
