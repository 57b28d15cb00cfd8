package org.tarnwell.server.chain;

/**
 * Stamps blocks. Every ledger takes its time from them and cannot set it back, so the stamps never
 * decrease, and follow a step of the wall clock only by running a tenth faster or slower.
 */
final class BlockClock {
  private static final int SLEW_DIVISOR = 10;

  private long lastMillis;
  private long lastMonotonicMillis;
  private boolean hasStamped;

  /** Records the timestamp of a stored or recovered block. */
  void recordTimestamp(long timestampMillis) {
    lastMillis = Math.max(lastMillis, timestampMillis);
  }

  /** Returns the step that the first timestamp of this process would make; 0 in a new chain. */
  long getStartStepMillis(long wallMillis) {
    return lastMillis == 0 ? 0 : wallMillis - lastMillis;
  }

  long createTimestamp(long wallMillis, long monotonicMillis) {
    long elapsedMillis = monotonicMillis - lastMonotonicMillis;
    long slewMillis = elapsedMillis / SLEW_DIVISOR;
    lastMillis =
        hasStamped
            ? Math.clamp(
                wallMillis,
                lastMillis + elapsedMillis - slewMillis,
                lastMillis + elapsedMillis + slewMillis)
            : Math.max(wallMillis, lastMillis);
    lastMonotonicMillis = monotonicMillis;
    hasStamped = true;
    return lastMillis;
  }
}
