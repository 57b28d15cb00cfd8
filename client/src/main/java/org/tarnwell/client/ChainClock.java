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

  /** The first observation of the newest fact's height. Its block began no later than that. */
  private volatile @Nullable Observation blockStart;

  private record Observation(long height, long timeNs, long wallTimeMillis) {}

  ChainClock(Timing timing, InstantSource wallClock) {
    blockNs = timing.blockNs();
    this.wallClock = wallClock;
  }

  /** Records the height of a fact that the chain has signed. */
  synchronized void observeFact(long height) {
    Observation now = createObservation(height);
    if (isNewInformation(newestFact, now, now)) {
      newestFact = now;
    }
    Observation start = blockStart;
    if (start == null || height > start.height) {
      blockStart = now;
    }
  }

  /** Each method reads the clocks once, because every call of the client uses several methods. */
  private Observation createObservation(long height) {
    return new Observation(height, System.nanoTime(), wallClock.millis());
  }

  /**
   * Marks the headers observed so far as current, after a linearizable read of ledger or the heads
   * of a majority. Any other header may be a replay.
   */
  void confirmHeaders(int ledger) {
    confirmations.put(ledger, createObservation(0));
  }

  /** Records the chain height of a header that the current members of ledger have certified. */
  void observeHeader(int ledger, long height) {
    Observation now = createObservation(height);
    if (isNewInformation(findNewest(ledger, false, now), now, now)) {
      synchronized (this) {
        if (isNewInformation(findNewest(ledger, false, now), now, now)) {
          newestHeaders.put(ledger, now);
        }
      }
    }
  }

  /**
   * Returns a height that is not safe for an expiry: it trusts a header that is newer than the
   * newest fact, so that reads recover after this host was suspended during a chain outage.
   */
  long getVerifiedHeight(int ledger) {
    Observation fact = newestFact;
    Observation header = newestHeaders.get(ledger);
    long factHeight = fact == null ? 0 : fact.height;
    return header != null && (fact == null || isAccepted(header, fact, false))
        ? Math.max(header.height, factHeight)
        : factHeight;
  }

  long estimateHeight(int ledger) {
    Observation now = createObservation(0);
    Observation observation = findNewest(ledger, true, now);
    return observation == null ? 0 : observation.height + countAgeBlocks(observation, now);
  }

  /** As {@link #estimateHeight}, but without extrapolating a stale height. */
  long estimateHeightForExpiry(int ledger) {
    Observation now = createObservation(0);
    Observation observation = findNewest(ledger, true, now);
    if (observation == null) {
      return 0;
    }
    long ageBlocks = countAgeBlocks(observation, now);
    return observation.height + (ageBlocks <= MAX_FRESH_BLOCKS ? ageBlocks : 0);
  }

  /** Returns a height that a running chain has reached by timeNs, or the present one if higher. */
  long predictHeight(int ledger, long timeNs) {
    long height = estimateHeightForExpiry(ledger);
    long blockCount = Math.ceilDiv(Math.max(0, timeNs - System.nanoTime()), blockNs);
    Observation start = blockStart;
    return start == null
        ? height + blockCount
        : Math.clamp(
            start.height + Math.floorDiv(timeNs - start.timeNs, blockNs),
            height,
            height + blockCount);
  }

  /** Another thread may have made observation after now. */
  private long countAgeBlocks(Observation observation, Observation now) {
    return Math.max(0, now.timeNs - observation.timeNs) / blockNs;
  }

  /** Returns whether the estimate is close enough to choose an expiry. */
  boolean isFresh(int ledger) {
    Observation now = createObservation(0);
    return isRecent(findNewest(ledger, true, now), now)
        && (isRecent(newestFact, now) || isRecent(confirmations.get(ledger), now));
  }

  private boolean isRecent(@Nullable Observation observation, Observation now) {
    return observation != null
        && now.timeNs - observation.timeNs < MAX_FRESH_BLOCKS * blockNs
        && !precedesSuspend(observation, now);
  }

  /** Returns whether the host was suspended since the observation behind the estimate. */
  boolean wasSuspended(int ledger) {
    Observation now = createObservation(0);
    Observation observation = findNewest(ledger, true, now);
    return observation != null && precedesSuspend(observation, now);
  }

  /**
   * Monotonic time stops while the host is suspended. The wall clock only makes an observation
   * stale, and never raises an estimate.
   */
  private boolean precedesSuspend(Observation observation, Observation now) {
    long wallAgeNs = TimeUnit.MILLISECONDS.toNanos(now.wallTimeMillis - observation.wallTimeMillis);
    return wallAgeNs - (now.timeNs - observation.timeNs) > MAX_FRESH_BLOCKS * blockNs;
  }

  private @Nullable Observation findNewest(int ledger, boolean isStrict, Observation now) {
    Observation fact = newestFact;
    Observation header = newestHeaders.get(ledger);
    if (header == null || fact == null) {
      return header == null ? fact : header;
    }
    return isAccepted(header, fact, isStrict) && isNewInformation(fact, header, now)
        ? header
        : fact;
  }

  /** Unless isStrict, only a later fact refutes a header. */
  private boolean isAccepted(Observation header, Observation fact, boolean isStrict) {
    return isPossible(header, fact) || (!isStrict && header.timeNs - fact.timeNs > 0);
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
  private boolean isNewInformation(
      @Nullable Observation known, Observation other, Observation now) {
    return known == null
        || other.height > known.height
        || (other.height == known.height
            && (other.timeNs - known.timeNs > blockNs / 10 || precedesSuspend(known, now)));
  }
}
