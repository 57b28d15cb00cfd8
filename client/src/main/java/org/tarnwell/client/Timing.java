package org.tarnwell.client;

import java.time.Duration;

/** The client's intervals, which scale with the block interval. See docs/client-calls.md. */
record Timing(long blockNs) {
  private static final long MILLISECOND_NS = 1_000_000;

  long getEscalationDelayNs() {
    return blockNs / 5;
  }

  /** Returns how long a claim of overload defers escalations. Queues do not shrink with blocks. */
  long getOverloadPeriodNs() {
    return Math.max(blockNs, 4000 * MILLISECOND_NS);
  }

  /** Exceeds a change of leader and a node's wait for admission, and is shorter than a freeze. */
  long getMinOutageNs() {
    return getOverloadPeriodNs() / 2;
  }

  /** Returns the least time between two reads of one route. */
  long getPollIntervalNs() {
    return Math.max(blockNs / 20, 20 * MILLISECOND_NS);
  }

  /** Returns the pause between two polls of the members for one statement. */
  long getStatementPollIntervalNs() {
    return Math.min(getPollIntervalNs(), 250 * MILLISECOND_NS);
  }

  /** Returns an HTTP timeout that is longer than a node holds a call. */
  Duration getExchangeTimeout() {
    return Duration.ofNanos(Math.max(blockNs * 3 / 2, 5000 * MILLISECOND_NS));
  }

  /**
   * Returns an exponential delay with jitter. Its bounds grow with waitingCount, the calls that are
   * retrying on the ledger, so that a backlog does not multiply the load on a recovering node.
   */
  long computeBackoffNs(int failureCount, int waitingCount) {
    long maxNs =
        Math.max(getPollIntervalNs(), Math.min(waitingCount * MILLISECOND_NS / 2, blockNs / 2));
    long initialNs = Math.max(10 * MILLISECOND_NS, waitingCount * MILLISECOND_NS / 50);
    return addJitter(Math.min(maxNs, initialNs << Math.min(failureCount, 16)));
  }

  /**
   * Returns the delay before a call that found no leader asks again. It starts short, because a
   * failover takes less than a second, and limits waitingCount calls to 20,000 attempts a second.
   */
  long computeRoutingPauseNs(long callAgeNs, int waitingCount) {
    return Math.max(
        Math.max(LeaderTracker.PROBE_INTERVAL_NS, Math.min(callAgeNs / 8, getPollIntervalNs())),
        Math.min(waitingCount * MILLISECOND_NS / 20, blockNs / 2));
  }

  static long addJitter(long delayNs) {
    return java.util.concurrent.ThreadLocalRandom.current().nextLong(delayNs / 2, delayNs + 1);
  }

  static long computeEndlessDeadlineNs() {
    return computeDeadlineNs(Duration.ofNanos(Long.MAX_VALUE));
  }

  static long computeDeadlineNs(Duration timeout) {
    return System.nanoTime()
        + Math.min(java.util.concurrent.TimeUnit.NANOSECONDS.convert(timeout), Long.MAX_VALUE / 4);
  }
}
