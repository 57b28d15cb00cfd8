package org.tarnwell.replication.failover;

import java.util.function.Supplier;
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

  /** Returns whether a window has just ended in which this leader was unreachable. */
  boolean pollUnreachable() {
    if (!window.isExpired()) {
      return false;
    }
    ArrivalCounts counts = arrivals.get();
    long directCount = counts.directCount() - windowStartCounts.directCount();
    long forwardedCount = counts.forwardedCount() - windowStartCounts.forwardedCount();
    restartWindow();
    return !isBackingOff()
        && forwardedCount >= Math.max(MIN_FORWARDED_COUNT, MIN_FORWARDED_RATIO * directCount);
  }

  void startBackoff() {
    backoff.restartTimeout(BACKOFF_MICROS);
  }

  boolean isBackingOff() {
    return !backoff.isExpired();
  }
}
