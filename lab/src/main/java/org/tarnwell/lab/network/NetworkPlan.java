package org.tarnwell.lab.network;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.tarnwell.cli.cluster.CapacitySpec;
import org.tarnwell.lab.workload.Machines;
import org.tarnwell.lab.workload.Workload;
import org.tarnwell.protocol.chain.CapacityPolicy;
import org.tarnwell.protocol.chain.LedgerLoad;
import org.tarnwell.protocol.chain.Load;

/**
 * The first quorums of a network, and its operators' machines.
 *
 * @param quorums by ledger
 * @param machineCores by operator; empty if the workload states no machines
 * @param capacity null if the workload states no machines
 */
public record NetworkPlan(
    List<List<Integer>> quorums, List<Integer> machineCores, @Nullable CapacitySpec capacity) {

  /** estimateLoads returns each ledger's peak load, and is called only if there are machines. */
  public static NetworkPlan createPlan(Workload workload, Supplier<List<Load>> estimateLoads) {
    Seeds seeds = new Seeds(workload.seed());
    Machines machines = workload.machines();
    if (machines == null) {
      return new NetworkPlan(QuorumPlanner.planQuorums(workload.network(), seeds), List.of(), null);
    }
    CapacityPolicy policy = machines.createPolicy();
    List<Load> loads = estimateLoads.get();
    List<Integer> busiestFirst =
        IntStream.range(0, loads.size())
            .boxed()
            .sorted(
                Comparator.comparingDouble(
                    ledger -> -loads.get(ledger).computeUtilization(machines.coreCapacity())))
            .toList();
    // Operator i starts with ledger i.
    List<Integer> machineCores = new ArrayList<>(Collections.nCopies(loads.size(), 0));
    List<Integer> descendingCores = machines.listCores();
    for (int rank = 0; rank < loads.size(); rank++) {
      machineCores.set(busiestFirst.get(rank), descendingCores.get(rank));
    }
    CapacitySpec capacity =
        new CapacitySpec(
            policy,
            machineCores.stream().map(machines::getCapacityClass).toList(),
            IntStream.range(0, loads.size())
                .filter(ledger -> policy.isSignificantGrowth(Load.ZERO, loads.get(ledger)))
                .mapToObj(ledger -> new LedgerLoad(ledger, loads.get(ledger)))
                .toList());
    return new NetworkPlan(
        QuorumPlanner.planQuorums(
            workload.network(), seeds, seatBusyLedgers(workload, capacity, loads, busiestFirst)),
        List.copyOf(machineCores),
        capacity);
  }

  /**
   * Returns the members of each ledger that needs more than class 0: the least utilized operators
   * among those that fit it, or else the largest. Operators in seat_counts get none of these seats.
   */
  private static Map<Integer, List<Integer>> seatBusyLedgers(
      Workload workload, CapacitySpec capacity, List<Load> loads, List<Integer> busiestFirst) {
    CapacityPolicy policy = capacity.policy();
    List<Integer> classes = capacity.operatorClasses();
    int[] quorumSizes = QuorumPlanner.drawSizes(workload.network(), new Seeds(workload.seed()));
    List<Load> operatorLoads = new ArrayList<>(loads);
    Map<Integer, List<Integer>> quorums = new TreeMap<>();
    for (int ledger : busiestFirst) {
      Load load = loads.get(ledger);
      int requiredClass = policy.computeRequiredClass(load);
      if (requiredClass == 0) {
        continue;
      }
      List<Integer> members =
          IntStream.range(0, loads.size())
              .filter(id -> id != ledger && !workload.network().seatCounts().containsKey(id))
              .boxed()
              .sorted(
                  Comparator.<Integer>comparingInt(id -> -Math.min(classes.get(id), requiredClass))
                      .thenComparingDouble(
                          id ->
                              operatorLoads
                                  .get(id)
                                  .addLoad(load)
                                  .computeUtilization(policy.classes().get(classes.get(id)))))
              .limit(quorumSizes[ledger])
              .toList();
      members.forEach(id -> operatorLoads.set(id, operatorLoads.get(id).addLoad(load)));
      quorums.put(ledger, members);
    }
    return quorums;
  }
}
