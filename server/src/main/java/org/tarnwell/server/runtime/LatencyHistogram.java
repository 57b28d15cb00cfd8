package org.tarnwell.server.runtime;

/** Counts durations in fixed buckets. Not thread-safe. */
public final class LatencyHistogram {
  private static final double[] UPPER_BOUNDS_SECONDS = {
    0.0005,
    0.001,
    0.0025,
    0.005,
    0.01,
    0.025,
    0.05,
    0.1,
    0.25,
    0.5,
    1,
    2.5,
    5,
    10,
    30,
    Double.POSITIVE_INFINITY
  };

  private final long[] counts = new long[UPPER_BOUNDS_SECONDS.length];
  private double sumSeconds;

  public void recordNanos(long nanos) {
    double seconds = nanos * 1e-9;
    int index = 0;
    while (seconds > UPPER_BOUNDS_SECONDS[index]) {
      index++;
    }
    counts[index]++;
    sumSeconds += seconds;
  }

  public double[] getUpperBoundsSeconds() {
    return UPPER_BOUNDS_SECONDS.clone();
  }

  /** Returns the count of each bucket alone, not cumulative counts. */
  public long[] getCounts() {
    return counts.clone();
  }

  public double getSumSeconds() {
    return sumSeconds;
  }
}
