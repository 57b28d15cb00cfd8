package org.tarnwell.server.storage;

import java.time.Duration;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/** A store's mean growth over the last day, or since the process started. */
final class GrowthRate {
  private static final long WINDOW_NANOS = Duration.ofDays(1).toNanos();
  private static final long SAMPLE_INTERVAL_NANOS = Duration.ofMinutes(1).toNanos();
  private static final long MIN_DURATION_NANOS = Duration.ofSeconds(5).toNanos();

  private record Sample(long timeNanos, long storeBytes) {}

  private final ArrayDeque<Sample> samples = new ArrayDeque<>();

  void addSample(long timeNanos, long storeBytes) {
    if (samples.isEmpty() || timeNanos - samples.getLast().timeNanos() >= SAMPLE_INTERVAL_NANOS) {
      samples.addLast(new Sample(timeNanos, storeBytes));
    }
    while (timeNanos - samples.getFirst().timeNanos() > WINDOW_NANOS) {
      samples.removeFirst();
    }
  }

  /** Returns how long the store takes to grow by freeBytes, or null if it has not grown. */
  @Nullable Long estimateSeconds(long timeNanos, long storeBytes, long freeBytes) {
    addSample(timeNanos, storeBytes);
    long durationNanos = timeNanos - samples.getFirst().timeNanos();
    long grownBytes = storeBytes - samples.getFirst().storeBytes();
    return durationNanos < MIN_DURATION_NANOS || grownBytes <= 0
        ? null
        : Math.round(durationNanos / 1e9 * freeBytes / grownBytes);
  }
}
