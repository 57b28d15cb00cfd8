package org.tarnwell.replication.failover;

import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.tarnwell.replication.call.ArrivalCounts;
import org.tarnwell.replication.context.Deadline;
import org.tarnwell.replication.context.RunClock;

/**
 * Decides when a leader yields because wallets reach only its members. A wallet calls the leader
 * before it escalates, so a reachable leader has a direct submission for each forwarded request
 * (journal/unreachable-leader.md).
 */
final class ReachabilityPolicy {
  private static final long WINDOW_MICROS = 4_000_000;

  /** Escalation serves fewer requests per window without a backlog. */
  private static final int MIN_FORWARDED_COUNT = 16;

  private static final int MIN_FORWARDED_RATIO = 4;

  /**
   * After such a yield, this node neither asks for the lead nor yields for this reason again. Any
   * client can imitate the signal, and this bounds the view changes that it causes.
   */
  private static final long BACKOFF_MICROS = 120_000_000;

  private final Supplier<ArrivalCounts> arrivals;
  private final Deadline window;
  private final Deadline backoff;
  private ArrivalCounts windowStartCounts;

  ReachabilityPolicy(RunClock clock, Supplier<ArrivalCounts> arrivals) {
    this.arrivals = arrivals;
    window = new Deadline(clock, WINDOW_MICROS);
    backoff = new Deadline(clock, 0);
    windowStartCounts = arrivals.get();
  }

  void restartWindow() {
    window.restartTimeout(WINDOW_MICROS);
    windowStartCounts = arrivals.get();
  }

  /**
   * Returns the members that wallets reached in a window that has just ended, if they did not reach
   * this leader. Otherwise the set is empty. A leader that wallets called as a follower has
   * evidence that they can reach it, so an imitated signal cannot pass the lead from node to node.
   */
  Set<Integer> pollReachableMembers(long nowMicros) {
    if (!window.isExpired()) {
      return Set.of();
    }
    ArrivalCounts start = windowStartCounts;
    restartWindow();
    ArrivalCounts end = windowStartCounts;
    long directCount = end.directCount() - start.directCount();
    long forwardedCount = end.forwardedCount() - start.forwardedCount();
    if (isBackingOff()
        || end.followerArrivalMicros() > nowMicros - BACKOFF_MICROS
        || forwardedCount < Math.max(MIN_FORWARDED_COUNT, MIN_FORWARDED_RATIO * directCount)) {
      return Set.of();
    }
    return end.forwardCountsByMember().entrySet().stream()
        .filter(
            entry ->
                entry.getValue() > start.forwardCountsByMember().getOrDefault(entry.getKey(), 0L))
        .map(Map.Entry::getKey)
        .collect(Collectors.toSet());
  }

  void startBackoff() {
    backoff.restartTimeout(BACKOFF_MICROS);
  }

  boolean isBackingOff() {
    return !backoff.isExpired();
  }
}
