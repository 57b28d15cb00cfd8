package org.tarnwell.lab.record;

import java.util.concurrent.locks.LockSupport;

/**
 * Monotonic time since the start of the first phase, which all machines take from their wall
 * clocks.
 */
public final class RunClock {
  private final long startAtMs;
  private final long startNs;

  public RunClock(long startAtMs) {
    this.startAtMs = startAtMs;
    this.startNs = System.nanoTime() + (startAtMs - System.currentTimeMillis()) * 1_000_000;
  }

  public long getStartAtMs() {
    return startAtMs;
  }

  /** Negative before the start. */
  public long getTimeUs() {
    return (System.nanoTime() - startNs) / 1000;
  }

  public double getTimeS() {
    return getTimeUs() / 1e6;
  }

  /**
   * Refuses a setup that ends after deadlineS, which would distort latencies and the order of
   * faults.
   */
  public void requireBefore(double deadlineS) {
    if (getTimeS() > deadlineS) {
      throw new IllegalStateException(
          "setup ended " + getTimeUs() / 1000 + " ms after --start-at; choose a later time");
    }
  }

  public void sleepUntil(double timeS) throws InterruptedException {
    for (double remainingS = timeS - getTimeS(); remainingS > 0; remainingS = timeS - getTimeS()) {
      LockSupport.parkNanos((long) (remainingS * 1e9));
      if (Thread.interrupted()) {
        throw new InterruptedException();
      }
    }
  }
}
