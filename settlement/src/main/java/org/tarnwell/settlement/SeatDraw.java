package org.tarnwell.settlement;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.tarnwell.protocol.chain.OperatorRecord;
import org.tarnwell.protocol.crypto.Hash;

/** Orders the operators that may fill a quorum's vacant seats. */
public final class SeatDraw {
  private SeatDraw() {}

  /**
   * Returns the eligible operators that are not excluded: first those with at most the median seat
   * count, then the others, each group in an order that seed determines. A registry change moves
   * only the operators that it takes across the median.
   */
  public static List<Integer> rankCandidates(
      Hash seed, Collection<OperatorRecord> operators, Set<Integer> excluded) {
    List<OperatorRecord> eligible =
        operators.stream()
            .filter(OperatorRecord::isEligible)
            .sorted(Comparator.comparingInt(OperatorRecord::seatCount))
            .toList();
    if (eligible.isEmpty()) {
      return List.of();
    }
    int medianSeatCount = eligible.get((eligible.size() - 1) / 2).seatCount();
    List<Integer> lessLoaded = new ArrayList<>();
    List<Integer> moreLoaded = new ArrayList<>();
    for (OperatorRecord operator : eligible) {
      if (!excluded.contains(operator.id())) {
        (operator.seatCount() <= medianSeatCount ? lessLoaded : moreLoaded).add(operator.id());
      }
    }
    return Stream.concat(
            Lottery.shuffleOperators(seed, lessLoaded).stream(),
            Lottery.shuffleOperators(seed, moreLoaded).stream())
        .toList();
  }

  public static boolean isValidQuorumSize(int memberCount) {
    return memberCount == 3 || memberCount == 5 || memberCount == 7;
  }
}
