package org.tarnwell.protocol.chain;

import java.util.List;

/**
 * A change of operator in progress. It lasts until the successor's epoch is active.
 *
 * @param epoch the epoch whose members reveal their secrets
 * @param revealers the members whose secrets are on the chain
 * @param rankedAt the first block that can contain a succession; 0 while ranking is not drawn
 * @param passed the ranked members that passed their turn or were convicted
 * @param successor the operator that has accepted and posted its stake, or NO_SUCCESSOR
 */
public record Vacancy(
    Cause cause,
    int epoch,
    long vacatedAt,
    List<Integer> revealers,
    long rankedAt,
    List<Integer> ranking,
    List<Integer> passed,
    int successor) {
  public static final int NO_SUCCESSOR = -1;

  /** The order is part of the wire format. */
  public enum Cause {
    RESIGNATION,
    SILENCE,
    CENSORSHIP,
    FRAUD
  }

  public boolean hasSuccessor() {
    return successor != NO_SUCCESSOR;
  }

  /**
   * Returns whether operator may succeed in the block after chainHeightSeen. Each rank before it
   * that has not passed delays its turn by one block.
   */
  public boolean isTurnOpen(int operator, long chainHeightSeen) {
    int rank = ranking.indexOf(operator);
    return rank >= 0 && !hasSuccessor() && chainHeightSeen + 1 >= computeTurnHeight(rank);
  }

  /** Returns whether every rank has had its turn before the block after chainHeightSeen. */
  public boolean isExhausted(long chainHeightSeen) {
    // A pass shortens no turn here, or the last rank's turn would be over as soon as it opens.
    return rankedAt != 0
        && (passed.containsAll(ranking) || chainHeightSeen + 1 >= rankedAt + ranking.size());
  }

  private long computeTurnHeight(int rank) {
    return rankedAt
        + ranking.stream().limit(rank).filter(member -> !passed.contains(member)).count();
  }
}
