package org.tarnwell.client;

import org.jspecify.annotations.Nullable;

/** Estimates the chain's height from verified heights and monotonic time. Thread-safe. */
final class ChainClock {
  private static final int MAX_FRESH_BLOCKS = 5;

  private final long blockNs;
  private volatile @Nullable Observation newest;

  private record Observation(long height, long timeNs) {}

  ChainClock(Timing timing) {
    blockNs = timing.blockNs();
  }

  /**
   * Seeing the same height again restarts the extrapolation, because a chain that is down makes no
   * blocks.
   */
  void observeHeight(long height) {
    long nowNs = System.nanoTime();
    if (isNewInformation(height, nowNs)) {
      synchronized (this) {
        if (isNewInformation(height, nowNs)) {
          newest = new Observation(height, nowNs);
        }
      }
    }
  }

  long getVerifiedHeight() {
    Observation observation = newest;
    return observation == null ? 0 : observation.height;
  }

  long estimateHeight() {
    Observation observation = newest;
    return observation == null
        ? 0
        : observation.height + (System.nanoTime() - observation.timeNs) / blockNs;
  }

  /** Returns whether the estimate is close enough to choose an expiry. */
  boolean isFresh() {
    Observation observation = newest;
    return observation != null
        && System.nanoTime() - observation.timeNs < MAX_FRESH_BLOCKS * blockNs;
  }

  private boolean isNewInformation(long height, long nowNs) {
    Observation observation = newest;
    return observation == null
        || height > observation.height
        || (height == observation.height && nowNs - observation.timeNs > blockNs / 10);
  }
}
