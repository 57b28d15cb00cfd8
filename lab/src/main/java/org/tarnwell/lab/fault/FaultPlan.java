package org.tarnwell.lab.fault;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableSet;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.tarnwell.lab.network.Seeds;
import org.tarnwell.lab.record.ChainState;
import org.tarnwell.lab.workload.Fault;
import org.tarnwell.lab.workload.FaultAction;
import org.tarnwell.lab.workload.Selector;
import org.tarnwell.lab.workload.Workload;
import org.tarnwell.lab.workload.WorkloadException;
import org.tarnwell.protocol.chain.Block;

/**
 * Resolves selectors as a function of the workload, the start time and the chain's blocks. Every
 * host and load shard therefore gets the same targets without exchanging a message. Thread-safe.
 */
public final class FaultPlan {
  /** Newer blocks are ignored, because they may not have reached every host. */
  private static final int MAX_PROPAGATION_MS = 500;

  private static final int MAX_DRAW_ATTEMPTS = 100;

  private final Workload workload;
  private final long startAtMs;
  private final Supplier<List<Block>> blockSource;
  private final List<Fault> resolutionOrder;
  private final List<ResolvedFault> resolved = new ArrayList<>();

  public FaultPlan(Workload workload, long startAtMs, Supplier<List<Block>> blockSource) {
    this.workload = workload;
    this.startAtMs = startAtMs;
    this.blockSource = blockSource;
    resolutionOrder =
        workload.faults().stream()
            .sorted(Comparator.comparingDouble(Fault::getResolutionS))
            .toList();
  }

  /** Returns the times at which a fault is resolved, starts or ends, and the end of the traffic. */
  public static NavigableSet<Double> listEventTimes(Workload workload) {
    TreeSet<Double> times = new TreeSet<>(List.of(workload.getDurationS()));
    workload
        .faults()
        .forEach(
            fault -> times.addAll(List.of(fault.getResolutionS(), fault.atS(), fault.getEndS())));
    times.remove(Double.POSITIVE_INFINITY);
    return times;
  }

  /** Returns the faults whose targets are chosen by timeS, which must not be in the future. */
  public synchronized List<ResolvedFault> resolveFaults(double timeS) {
    while (resolved.size() < resolutionOrder.size()
        && resolutionOrder.get(resolved.size()).getResolutionS() <= timeS) {
      resolved.add(resolveFault(resolutionOrder.get(resolved.size())));
    }
    return resolved.stream().filter(fault -> fault.fault().getResolutionS() <= timeS).toList();
  }

  private ResolvedFault resolveFault(Fault fault) {
    double cutoffMs =
        startAtMs
            + fault.getResolutionS() * 1000
            - Math.min(MAX_PROPAGATION_MS, workload.network().blockIntervalMs() / 4);
    ChainState state =
        ChainState.replayBlocks(
            blockSource.get().stream()
                .takeWhile(block -> block.height() == 1 || block.timestampMs() <= cutoffMs)
                .toList());
    Set<Integer> targets = new TreeSet<>();
    for (Selector selector : fault.targets()) {
      targets.addAll(
          switch (selector) {
            case Selector.Operator operator -> List.of(operator.index());
            case Selector.OperatorOf operator ->
                List.of(state.getCurrentEpoch(operator.ledger()).operator());
            case Selector.MembersOf selection -> {
              List<Integer> members = state.listMembers(selection.ledger());
              int count =
                  selection.count() == Selector.MembersOf.MINORITY
                      ? members.size() / 2
                      : selection.count();
              yield members.subList(0, Math.min(count, members.size()));
            }
            case Selector.RandomOperators random ->
                drawOperators(fault, random.count(), state, targets);
            case Selector.AllOperators _ ->
                IntStream.range(0, workload.network().operators()).boxed().toList();
            case Selector.ChainProcess _ -> List.of(ResolvedFault.CHAIN);
          });
    }
    // An operator that joined during the run is no process of this network.
    targets.removeIf(target -> target >= workload.network().operators());
    return new ResolvedFault(fault, List.copyOf(targets));
  }

  private List<Integer> drawOperators(
      Fault fault, int count, ChainState state, Set<Integer> earlierTargets) {
    Set<Integer> alreadyFaulty = new HashSet<>(earlierTargets);
    for (ResolvedFault other : resolved) {
      if (other.fault().getEndS() > fault.atS() && other.fault().action() != FaultAction.RESIGN) {
        alreadyFaulty.addAll(other.targets());
      }
    }
    List<List<Integer>> quorums =
        state.listLedgers().stream().map(ledger -> state.listMembers(ledger.id())).toList();
    List<Integer> candidates =
        new ArrayList<>(
            IntStream.range(0, workload.network().operators())
                .filter(operator -> !alreadyFaulty.contains(operator))
                .boxed()
                .toList());
    SplittableRandom random =
        new Seeds(workload.seed()).createRandom("fault-targets", resolved.size());
    for (int attempt = 0; attempt < MAX_DRAW_ATTEMPTS; attempt++) {
      Collections.shuffle(candidates, random);
      Set<Integer> faulty = new HashSet<>(alreadyFaulty);
      List<Integer> drawn = new ArrayList<>();
      for (int candidate : candidates) {
        if (quorums.stream()
            .filter(members -> members.contains(candidate))
            .allMatch(
                members ->
                    members.stream().filter(faulty::contains).count() < members.size() / 2)) {
          faulty.add(candidate);
          drawn.add(candidate);
          if (drawn.size() == count) {
            return drawn;
          }
        }
      }
    }
    throw new WorkloadException(
        "faults.target",
        "random:"
            + count
            + " at_s="
            + fault.atS()
            + " cannot be drawn so that every quorum keeps a majority without faults");
  }
}
