package org.tarnwell.replication.context;

import java.util.function.LongSupplier;

/**
 * Monotonic time without the periods in which this process was paused or starved, for which no peer
 * is blamed. A late timer counts as 1.25 periods at most.
 */
public final class RunClock {
  private final LongSupplier hostClock;
  private final long maxStepMicros;
  private long timerAtMicros;
  private long skippedMicros;

  /** {@link #onTimer} must be called at least once per periodMicros. */
  public RunClock(LongSupplier hostClock, long periodMicros) {
    this.hostClock = hostClock;
    maxStepMicros = periodMicros * 5 / 4;
    timerAtMicros = hostClock.getAsLong();
  }

  public void onTimer() {
    long nowMicros = hostClock.getAsLong();
    skippedMicros += Math.max(0, nowMicros - timerAtMicros - maxStepMicros);
    timerAtMicros = nowMicros;
  }

  public long getTimeMicros() {
    return Math.min(hostClock.getAsLong(), timerAtMicros + maxStepMicros) - skippedMicros;
  }
}
