package org.tarnwell.settlement;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import org.tarnwell.protocol.chain.EpochRecord;
import org.tarnwell.protocol.chain.WitnessSet;
import org.tarnwell.protocol.update.Thresholds;

/** Computes an epoch's witnesses and their thresholds from an ordered list of quorums. */
final class WitnessSelection {
  static final int MIN_WITNESS_COUNT = 15;

  private WitnessSelection() {}

  /** Returns whether epoch can commit without one of its members, and so needs witnesses. */
  static boolean needsWitnesses(EpochRecord epoch) {
    return epoch.getThresholds().voteThreshold() < epoch.members().size();
  }

  /**
   * Takes quorums, in order and without excluded, until they hold MIN_WITNESS_COUNT operators or
   * none is left.
   */
  static WitnessSet selectWitnesses(
      EpochRecord epoch, long assignedAt, List<List<Integer>> quorums, Set<Integer> excluded) {
    NavigableSet<Integer> witnesses = new TreeSet<>();
    // The epoch's own honest majority is assumed in any case, and can only lower maxFaultyCount.
    Set<List<Integer>> honestMajorities = new LinkedHashSet<>(List.of(epoch.listMembers()));
    for (List<Integer> quorum : quorums) {
      if (witnesses.size() >= MIN_WITNESS_COUNT) {
        break;
      }
      quorum.stream().filter(member -> !excluded.contains(member)).forEach(witnesses::add);
      honestMajorities.add(quorum);
    }
    int witnessCount = witnesses.size();
    int maxFaultyCount = computeMaxFaultyCount(witnesses, List.copyOf(honestMajorities));
    int totalTolerance = witnessCount - maxFaultyCount - 1;
    // A read follows the failure of a minority of members, which may be witnesses too.
    int preferredReadTolerance =
        Math.max(epoch.getThresholds().majority(), Math.ceilDiv(totalTolerance, 2));
    int readTolerance = Math.max(0, Math.min(totalTolerance - 1, preferredReadTolerance));
    return new WitnessSet(
        epoch.ledger(),
        epoch.epoch(),
        assignedAt,
        List.copyOf(witnesses),
        maxFaultyCount,
        witnessCount - (totalTolerance - readTolerance),
        Math.max(1, witnessCount - readTolerance));
  }

  /** Returns the size of the largest subset of operators that is a minority in each of quorums. */
  static int computeMaxFaultyCount(Set<Integer> operators, List<List<Integer>> quorums) {
    // Maps the faulty seats that each quorum can still hold to the largest subset that leaves them.
    Map<List<Integer>, Integer> subsetSizes = new HashMap<>();
    subsetSizes.put(
        quorums.stream()
            .map(quorum -> Thresholds.forMemberCount(quorum.size()).majority() - 1)
            .toList(),
        0);
    for (int operator : operators) {
      new HashMap<>(subsetSizes)
          .forEach(
              (capacities, subsetSize) -> {
                List<Integer> reduced = new ArrayList<>(capacities);
                for (int index = 0; index < quorums.size(); index++) {
                  if (quorums.get(index).contains(operator)) {
                    reduced.set(index, reduced.get(index) - 1);
                  }
                }
                if (!reduced.contains(-1)) {
                  subsetSizes.merge(reduced, subsetSize + 1, Math::max);
                }
              });
    }
    return Collections.max(subsetSizes.values());
  }
}
