package org.tarnwell.replication.context;

/** A restartable timeout on a {@link RunClock}. */
public final class Deadline {
  private final RunClock clock;
  private long dueAtMicros;

  public Deadline(RunClock clock, long timeoutMicros) {
    this.clock = clock;
    dueAtMicros = clock.getTimeMicros() + timeoutMicros;
  }

  public void restartTimeout(long timeoutMicros) {
    dueAtMicros = clock.getTimeMicros() + timeoutMicros;
  }

  public long getRemainingMicros() {
    return dueAtMicros - clock.getTimeMicros();
  }

  public boolean isExpired() {
    return clock.getTimeMicros() >= dueAtMicros;
  }
}
