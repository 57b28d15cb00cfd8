package org.tarnwell.replication.context;

import org.tarnwell.replication.host.NodeSettings;

/**
 * The durations of docs/protocol-timers.md. Queueing delay does not shrink with the block interval,
 * so a timeout that covers it has a floor in seconds (journal/failure-detector.md).
 */
public record Timeouts(long blockMicros, long failoverMicros) {
  public static final long MAX_POLL_MICROS =
      NodeSettings.DEFAULT_FAILOVER_TIMEOUT_MICROS / NodeContext.POLLS_PER_TIMEOUT;

  private static final long MIN_QUEUEING_MICROS = 8_000_000;
  private static final long MIN_STARTUP_MICROS = 20_000_000;

  public static Timeouts createTimeouts(NodeSettings settings) {
    return new Timeouts(
        settings.network().blockIntervalMs() * 1000L, settings.failoverTimeoutMicros());
  }

  public long getTickMicros() {
    return blockMicros / NodeContext.TICKS_PER_BLOCK;
  }

  /** A leader sends its beacons at polls, and its members may use the default timeout. */
  public long getPollMicros() {
    return Math.min(failoverMicros / NodeContext.POLLS_PER_TIMEOUT, MAX_POLL_MICROS);
  }

  /** Returns the longest delay that load and a view change together may cause. */
  public long getQueueingMicros() {
    return Math.max(MIN_QUEUEING_MICROS, 4 * failoverMicros);
  }

  /** Returns the time that a leader gets for an uncommitted update, or for inherited work. */
  public long getRetryMicros() {
    return Math.max(3 * getTickMicros(), getQueueingMicros() / 4);
  }

  /**
   * Returns for how long a heartbeat or a commit shows activity. An idle ledger has heartbeats
   * every 2 ticks and updates every 3, whose certificates follow a tick later.
   */
  public long getActivityMicros() {
    return Math.max(7 * getTickMicros(), getQueueingMicros() / 2);
  }

  /** Returns the wait after which priority work is overdue. */
  public long getProgressMicros() {
    return Math.max(blockMicros, getQueueingMicros() / 2);
  }

  /** Returns the shorter wait for a delivery that has already used most of P2's deadline. */
  public long getLateProgressMicros() {
    return Math.max(getRetryMicros(), getQueueingMicros() / 2);
  }

  /** Returns blockCount blocks, and at least {@link #getQueueingMicros}. */
  public long getBlocksMicros(int blockCount) {
    return Math.max(blockCount * blockMicros, getQueueingMicros());
  }

  /** Returns the wait before the chain is asked to replace an absent member or a blocked epoch. */
  public long getAbsenceMicros() {
    return getBlocksMicros(3);
  }

  /** Returns the time in which a new process compiles its code, and its peers may still start. */
  public long getStartupMicros() {
    return Math.max(MIN_STARTUP_MICROS, 10 * failoverMicros);
  }

  /** Returns the least number of ticks that covers durationMicros. */
  public int convertToTicks(long durationMicros) {
    return (int) Math.ceilDiv(durationMicros, getTickMicros());
  }
}
