package org.tarnwell.replication.message;

/**
 * A node's unverified measurements of how well it could lead one ledger.
 *
 * @param isWarm whether a start-up period has passed since its process started or paused, and its
 *     clock is not behind its log
 * @param otherLoadPercent the share of its thread's time that goes to anything but the execution of
 *     this ledger's updates
 * @param nanosPerResult its recent execution time on this ledger; 0 if the ledger is nearly idle
 * @param hasQueue whether its inputs wait for long
 * @param stallPercent the share of the last second in which its process could not run
 * @param executionPercent the share of its thread's time that executes this ledger's updates
 */
public record Capacity(
    boolean isWarm,
    int coreCount,
    int otherLoadPercent,
    int nanosPerResult,
    boolean hasQueue,
    int stallPercent,
    int executionPercent) {
  public boolean isBusy() {
    return nanosPerResult > 0;
  }
}
