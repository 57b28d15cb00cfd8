package org.tarnwell.client;

import java.time.InstantSource;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Estimates the chain's height from verified heights and monotonic time. Thread-safe.
 *
 * <p>An estimate that is too high gives a signature that outlives the ledger's memory of its id. So
 * a header counts only for its own ledger, and only if the newest chain fact makes it possible.
 */
final class ChainClock {
  private static final int MAX_FRESH_BLOCKS = 5;

  /** Allows for the age of a fact at its arrival. */
  private static final int FACT_AGE_BLOCKS = 3;

  private final long blockNs;
  private final InstantSource wallClock;
  private final Map<Integer, Observation> newestHeaders = new ConcurrentHashMap<>();

  /** Per ledger, when its newest header was last known to be current. */
  private final Map<Integer, Observation> confirmations = new ConcurrentHashMap<>();

  private volatile @Nullable Observation newestFact;

  private record Observation(long height, long timeNs, long wallTimeMillis) {}

  ChainClock(Timing timing, InstantSource wallClock) {
    blockNs = timing.blockNs();
    this.wallClock = wallClock;
  }

  /** Records the height of a fact that the chain has signed. */
  synchronized void observeFact(long height) {
    long nowNs = System.nanoTime();
    if (isNewInformation(newestFact, height, nowNs)) {
      newestFact = new Observation(height, nowNs, wallClock.millis());
    }
  }

  /**
   * Marks the headers observed so far as current, after a linearizable read of ledger or the heads
   * of a majority. Any other header may be a replay.
   */
  void confirmHeaders(int ledger) {
    confirmations.put(ledger, new Observation(0, System.nanoTime(), wallClock.millis()));
  }

  /** Records the chain height of a header that the current members of ledger have certified. */
  void observeHeader(int ledger, long height) {
    long nowNs = System.nanoTime();
    if (isNewInformation(findNewest(ledger, false), height, nowNs)) {
      synchronized (this) {
        if (isNewInformation(findNewest(ledger, false), height, nowNs)) {
          newestHeaders.put(ledger, new Observation(height, nowNs, wallClock.millis()));
        }
      }
    }
  }

  /**
   * Returns a height that is not safe for an expiry: it trusts a header that is newer than the
   * newest fact, so that reads recover after this host was suspended during a chain outage.
   */
  long getVerifiedHeight(int ledger) {
    Observation observation = findNewest(ledger, false);
    return observation == null ? 0 : observation.height;
  }

  long estimateHeight(int ledger) {
    Observation observation = findNewest(ledger, true);
    return observation == null
        ? 0
        : observation.height + (System.nanoTime() - observation.timeNs) / blockNs;
  }

  /** As {@link #estimateHeight}, but without extrapolating a stale height. */
  long estimateHeightForExpiry(int ledger) {
    Observation observation = findNewest(ledger, true);
    if (observation == null) {
      return 0;
    }
    long ageBlocks = (System.nanoTime() - observation.timeNs) / blockNs;
    return observation.height + (ageBlocks <= MAX_FRESH_BLOCKS ? ageBlocks : 0);
  }

  /** Returns whether the estimate is close enough to choose an expiry. */
  boolean isFresh(int ledger) {
    return isRecent(findNewest(ledger, true))
        && (isRecent(newestFact) || isRecent(confirmations.get(ledger)));
  }

  private boolean isRecent(@Nullable Observation observation) {
    return observation != null
        && System.nanoTime() - observation.timeNs < MAX_FRESH_BLOCKS * blockNs
        && !precedesSuspend(observation);
  }

  /** Returns whether the host was suspended since the observation behind the estimate. */
  boolean wasSuspended(int ledger) {
    Observation observation = findNewest(ledger, true);
    return observation != null && precedesSuspend(observation);
  }

  /**
   * Monotonic time stops while the host is suspended. The wall clock only makes an observation
   * stale, and never raises an estimate.
   */
  private boolean precedesSuspend(Observation observation) {
    long wallAgeNs = TimeUnit.MILLISECONDS.toNanos(wallClock.millis() - observation.wallTimeMillis);
    return wallAgeNs - (System.nanoTime() - observation.timeNs) > MAX_FRESH_BLOCKS * blockNs;
  }

  /** Unless isStrict, only a later fact refutes a header. */
  private @Nullable Observation findNewest(int ledger, boolean isStrict) {
    Observation fact = newestFact;
    Observation header = newestHeaders.get(ledger);
    if (header == null || fact == null) {
      return header == null ? fact : header;
    }
    boolean isAccepted = isPossible(header, fact) || (!isStrict && header.timeNs - fact.timeNs > 0);
    return isAccepted && isNewInformation(fact, header.height, header.timeNs) ? header : fact;
  }

  /** The chain makes at most one block per interval, and none to catch up. */
  private boolean isPossible(Observation header, Observation fact) {
    return header.height - fact.height
        <= FACT_AGE_BLOCKS + Math.max(0, header.timeNs - fact.timeNs) / blockNs;
  }

  /**
   * Seeing the same height again restarts the extrapolation, because a chain that is down makes no
   * blocks.
   */
  private boolean isNewInformation(@Nullable Observation known, long height, long timeNs) {
    return known == null
        || height > known.height
        || (height == known.height
            && (timeNs - known.timeNs > blockNs / 10 || precedesSuspend(known)));
  }
}
