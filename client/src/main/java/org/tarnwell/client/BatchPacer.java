package org.tarnwell.client;

import java.util.concurrent.atomic.AtomicInteger;

/**
 * Decides when one node may get its next batch. An idle node gets it at once. Otherwise batches are
 * spaced in proportion to the number in flight, so that the number of connections grows with the
 * square root of the node's latency and not with the call rate. The spacing also grows with the
 * batches in flight to all nodes, which bounds a client of hundreds of slow nodes to a few thousand
 * connections. It stays within 30 units until connections run short. They run short for slow and
 * silent nodes first, so that those cannot delay the calls to the others (journal/client-cost.md).
 * Not thread-safe.
 */
final class BatchPacer {
  private static final int MAX_IN_FLIGHT_BATCHES = 512;

  /** Past this many batches in flight to all nodes, the spacing grows with their square. */
  private static final int SHARED_BATCH_THRESHOLD = 160;

  /** Past this many batches to all nodes, a node gets only its reserved batches. */
  private static final int MAX_SHARED_BATCHES = 4608;

  private static final int RESERVED_BATCHES = 4;

  /**
   * The longest spacing, in units of batchSpacing, up to the next two counts of batches in flight.
   */
  private static final int MAX_SPACING_UNITS = 30;

  private static final int BUSY_BATCHES = 96;
  private static final int BUSY_SHARED_BATCHES = 1536;

  /** Replaces BUSY_SHARED_BATCHES for a responsive node. */
  private static final int RESPONSIVE_BUSY_SHARED_BATCHES = 3072;

  /** A credit commits at least this fraction (1/n) of a call's latency after its call arrives. */
  private static final int DEFERRABLE_LATENCY_DIVISOR = 6;

  /** Submissions are spaced by this fraction (1/n), so that a slow node gets fewer packets. */
  private static final int URGENT_LATENCY_DIVISOR = 40;

  private static final long MAX_COUNTED_LATENCY_NS = 600_000_000;

  /** A node is responsive for this long after an answer that took no longer. */
  private static final long RESPONSIVE_PERIOD_NS = 750_000_000;

  private final long spacingUnitNs;
  private final AtomicInteger sharedInFlightCount;
  private int inFlightCount;
  private long lastSendNs;
  private long latencyNs;

  /** The time of the last timely answer, or of a later batch that found the node idle. */
  private long responsiveAtNs;

  BatchPacer(long spacingUnitNs, AtomicInteger sharedInFlightCount) {
    this.spacingUnitNs = spacingUnitNs;
    this.sharedInFlightCount = sharedInFlightCount;
  }

  /** Returns false while the next batch must wait for the end of another. */
  boolean hasCapacity() {
    return inFlightCount < RESERVED_BATCHES
        || (inFlightCount < MAX_IN_FLIGHT_BATCHES
            && sharedInFlightCount.get() < MAX_SHARED_BATCHES);
  }

  /** Returns the earliest time for the next batch. isUrgent is false for reads and credits. */
  long computeDueNs(boolean isUrgent, long nowNs) {
    if (inFlightCount == 0 || spacingUnitNs == 0) {
      return nowNs;
    }
    return lastSendNs
        + Math.max(
            (long) (spacingUnitNs * countSpacingUnits(nowNs)),
            latencyNs / (isUrgent ? URGENT_LATENCY_DIVISOR : DEFERRABLE_LATENCY_DIVISOR));
  }

  void recordSend(long nowNs) {
    if (inFlightCount++ == 0) {
      responsiveAtNs = nowNs;
    }
    sharedInFlightCount.incrementAndGet();
    lastSendNs = nowNs;
  }

  /** Records the first answer of a batch that is no long poll. */
  void recordAnswer(long sendNs, long nowNs) {
    if (nowNs - sendNs <= RESPONSIVE_PERIOD_NS) {
      responsiveAtNs = nowNs;
    }
    latencyNs += (Math.min(nowNs - sendNs, MAX_COUNTED_LATENCY_NS) - latencyNs) / 16;
  }

  void recordEnd() {
    inFlightCount--;
    sharedInFlightCount.decrementAndGet();
  }

  private double countSpacingUnits(long nowNs) {
    double sharedCount = sharedInFlightCount.get();
    double sharedLoad = Math.max(1, sharedCount / SHARED_BATCH_THRESHOLD);
    boolean isResponsive = nowNs - responsiveAtNs <= RESPONSIVE_PERIOD_NS;
    double shortage =
        Math.max(
            (double) inFlightCount / BUSY_BATCHES,
            sharedCount / (isResponsive ? RESPONSIVE_BUSY_SHARED_BATCHES : BUSY_SHARED_BATCHES));
    double maxUnits = shortage <= 1 ? MAX_SPACING_UNITS : MAX_SPACING_UNITS * Math.pow(shortage, 5);
    return Math.min(inFlightCount * sharedLoad * sharedLoad, maxUnits);
  }
}
