package org.tarnwell.replication.context;

import java.util.function.IntSupplier;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Monotonic time without the periods in which this process was paused or starved, for which no peer
 * is blamed. A late timer counts as 1.25 periods at most. While the node's thread mostly waits for
 * a core, the clock slows down in proportion (journal/bugs/busy-cores-freeze-ledgers.md).
 */
public final class RunClock {
  /** A peer can give work to one other thread of this process, which takes half of a core. */
  private static final int TOLERATED_WAIT_PERCENT = 50;

  private static final double MIN_RATE = 1.0 / 16;

  private final LongSupplier hostClock;
  private final IntSupplier getCpuWaitPercent;
  private final @Nullable RunClock unscaled;
  private final long maxStepMicros;
  private long timerAtMicros;

  /** This clock's time at timerAtMicros. */
  private long baseMicros;

  private double rate = 1;

  /** {@link #onTimer} must be called at least once per periodMicros. */
  public RunClock(LongSupplier hostClock, long periodMicros, IntSupplier getCpuWaitPercent) {
    this(
        hostClock,
        periodMicros,
        getCpuWaitPercent,
        new RunClock(hostClock, periodMicros, () -> 0, null));
  }

  private RunClock(
      LongSupplier hostClock,
      long periodMicros,
      IntSupplier getCpuWaitPercent,
      @Nullable RunClock unscaled) {
    this.hostClock = hostClock;
    this.getCpuWaitPercent = getCpuWaitPercent;
    this.unscaled = unscaled;
    maxStepMicros = periodMicros * 5 / 4;
    timerAtMicros = hostClock.getAsLong();
    baseMicros = timerAtMicros;
  }

  /** Returns a clock that only late timers delay, for measurements that nodes compare. */
  public RunClock getUnscaledClock() {
    return unscaled == null ? this : unscaled;
  }

  public void onTimer() {
    if (unscaled != null) {
      unscaled.onTimer();
    }
    long nowMicros = hostClock.getAsLong();
    baseMicros = convertTime(nowMicros);
    timerAtMicros = nowMicros;
    rate =
        Math.clamp(
            (100.0 - getCpuWaitPercent.getAsInt()) / (100 - TOLERATED_WAIT_PERCENT), MIN_RATE, 1);
  }

  public long getTimeMicros() {
    return convertTime(hostClock.getAsLong());
  }

  private long convertTime(long hostMicros) {
    return baseMicros + (long) (rate * Math.min(hostMicros - timerAtMicros, maxStepMicros));
  }
}
