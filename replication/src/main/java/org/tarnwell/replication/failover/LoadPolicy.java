package org.tarnwell.replication.failover;

import java.util.List;
import java.util.function.ToIntFunction;
import org.tarnwell.replication.context.Deadline;
import org.tarnwell.replication.context.RunClock;
import org.tarnwell.replication.message.Capacity;

/**
 * Decides when the lead moves to a machine that would run the ledger faster, and when that is
 * undone. A busy thread is no reason, because batching fills it at any rate
 * (journal/lead-policy.md).
 */
final class LoadPolicy {
  /** A peer must be faster for this long, unless a hot ledger's leader stalls severely. */
  static final long CONFIRMATION_MICROS = 3_000_000;

  /** From this rate, a stall delays more requests in a second than a transfer does. */
  static final double HOT_RESULTS_PER_SECOND = 1000;

  /** A node stalls if it loses this much more of its time than the median member. */
  private static final int MIN_EXCESS_STALL_PERCENT = 35;

  private static final int MIN_HOT_EXCESS_STALL_PERCENT = 20;

  /** A stall of this share in each recent poll builds a backlog. Steal often has smaller peaks. */
  private static final int MIN_SEVERE_STALL_PERCENT = 35;

  /** A successor's spare capacity must exceed this node's whole capacity by this factor. */
  private static final double MIN_CAPACITY_RATIO = 1.25;

  /** A saturated machine preempts its own executions, which makes every other one look faster. */
  private static final double MAX_SPEED_RATIO = 1.5;

  private static final double RETURN_RATE_RATIO = 0.5;

  /**
   * This node's measurements, and those of the live members.
   *
   * @param minStallPercent the least stall among this node's last polls
   */
  record Sample(
      Capacity own, double resultsPerSecond, int minStallPercent, List<Capacity> members) {
    private boolean isHot() {
      return resultsPerSecond >= HOT_RESULTS_PER_SECOND;
    }

    /** No minority of the members can move the median beyond an honest member's value. */
    private int computeMedian(ToIntFunction<Capacity> getPercent) {
      return members.stream()
          .mapToInt(getPercent)
          .sorted()
          .skip(members.size() / 2)
          .findFirst()
          .orElse(100);
    }

    private boolean exceedsStall(int stallPercent) {
      return own.stallPercent() - stallPercent
          >= (isHot() ? MIN_HOT_EXCESS_STALL_PERCENT : MIN_EXCESS_STALL_PERCENT);
    }

    boolean isStalling() {
      return exceedsStall(computeMedian(LoadPolicy::getStallPercent));
    }

    boolean isUrgent() {
      return isHot() && minStallPercent >= MIN_SEVERE_STALL_PERCENT && isStalling();
    }

    /** Returns whether peer has less free time than the median member. */
    boolean isOccupied(Capacity peer) {
      return getOccupiedPercent(peer) > computeMedian(LoadPolicy::getOccupiedPercent);
    }

    /** Returns whether peer would lead clearly faster than this node. */
    boolean isSlowerThan(Capacity peer) {
      if (!peer.isWarm() || peer.hasQueue()) {
        return false;
      }
      if (isStalling()) {
        return exceedsStall(getStallPercent(peer))
            && (!own.isBusy() || computeRunningCores(peer) >= computeRunningCores(own));
      }
      return own.hasQueue() && computeSpareCores(peer, own) >= MIN_CAPACITY_RATIO * own.coreCount();
    }
  }

  private final Deadline confirmation;

  /** This node asks for the lead only below this many results per second. */
  private double maxReturnRate = Double.POSITIVE_INFINITY;

  LoadPolicy(RunClock clock) {
    confirmation = new Deadline(clock, CONFIRMATION_MICROS);
  }

  private static int getStallPercent(Capacity capacity) {
    return Math.clamp(capacity.stallPercent(), 0, 100);
  }

  private static int getOccupiedPercent(Capacity capacity) {
    return getStallPercent(capacity) + Math.clamp(capacity.otherLoadPercent(), 0, 100);
  }

  private static double computeRunningCores(Capacity capacity) {
    return capacity.coreCount() * (100.0 - getStallPercent(capacity)) / 100;
  }

  /** Returns the cores that peer has to spare, in cores of the machine that measured own. */
  static double computeSpareCores(Capacity peer, Capacity own) {
    double speedRatio =
        own.isBusy() && peer.isBusy()
            ? Math.min((double) own.nanosPerResult() / peer.nanosPerResult(), MAX_SPEED_RATIO)
            : 1;
    return peer.coreCount()
        * speedRatio
        * (100 - Math.clamp(peer.otherLoadPercent(), 0, 100))
        / 100;
  }

  void onLeadGained() {
    maxReturnRate = Double.POSITIVE_INFINITY;
    confirmation.restartTimeout(CONFIRMATION_MICROS);
  }

  /** Returns whether this leader should yield to a faster peer now. Called once per poll. */
  boolean pollTransfer(Sample sample, boolean hasFasterPeer) {
    if (!hasFasterPeer) {
      confirmation.restartTimeout(CONFIRMATION_MICROS);
      return false;
    }
    if (!confirmation.isExpired() && !sample.isUrgent()) {
      return false;
    }
    // A low rate halves by chance.
    maxReturnRate = sample.own().isBusy() ? RETURN_RATE_RATIO * sample.resultsPerSecond() : 0;
    confirmation.restartTimeout(CONFIRMATION_MICROS);
    return true;
  }

  /**
   * Returns whether this node could carry the ledger. A follower cannot tell whether it would be
   * slow again as the leader, so after a transfer the ledger's load must have fallen.
   */
  boolean canReturn(Sample sample) {
    return sample.resultsPerSecond() < maxReturnRate
        && !sample.own().hasQueue()
        && !sample.isStalling();
  }
}
