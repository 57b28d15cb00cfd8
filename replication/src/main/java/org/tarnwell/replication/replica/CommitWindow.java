package org.tarnwell.replication.replica;

import java.util.ArrayDeque;
import java.util.Deque;
import org.tarnwell.protocol.Limits;

/**
 * Limits a leader's uncommitted work to what its quorum commits in a fraction of a second. More
 * would only queue at a member, ahead of priority work and of that member's other ledgers. Work is
 * counted in items: requests and channel messages. See journal/admission.md.
 */
final class CommitWindow {
  /** The window holds at least this many updates, so that leader and members work in parallel. */
  private static final int MIN_UPDATE_COUNT = 3;

  static final int MAX_SIZE = MIN_UPDATE_COUNT * Limits.MAX_UPDATE_ENTRIES;
  static final int MIN_SIZE = 16;
  static final long TARGET_DELAY_MICROS = 150_000;

  /** A full window takes this machine at most this long to execute. */
  private static final long MAX_EXECUTION_NANOS = 300_000_000;

  /**
   * Below this fraction of its limit, a window tolerates proportionally more delay. Few items are
   * an unlikely cause of a short delay, and shrinking would then lower the throughput and not the
   * delay.
   */
  private static final int SMALL_SIZE_DIVISOR = 12;

  /** Credits cost less in large updates, so only a long commit justifies pausing their sources. */
  private static final long MAX_CREDIT_COMMIT_MICROS = 1_000_000;

  private static final int GROWTH_DIVISOR = 16;
  private static final long NOT_LATE = Long.MAX_VALUE;

  /** An uncommitted update. totalItemCount includes the updates that were ahead of it. */
  private record Proposal(long height, int itemCount, int totalItemCount) {}

  private final Deque<Proposal> uncommitted = new ArrayDeque<>();
  private int size = MAX_SIZE;
  private int maxSize = MAX_SIZE;
  private int itemCount;

  /** Updates above this height were proposed after a late commit, so their delay is lasting. */
  private long lateHeight = NOT_LATE;

  int getSize() {
    return size;
  }

  /**
   * Limits the window on a slow or cold machine. nanosPerItem is 0 while it is unknown. A window
   * that no delay has shrunk also follows a rising limit: the first item of a process can cost a
   * thousand times the next (journal/cold-start.md).
   */
  void setExecutionCost(long nanosPerItem) {
    boolean isAtLimit = size == maxSize;
    maxSize = Math.clamp(MAX_EXECUTION_NANOS / Math.max(1, nanosPerItem), MIN_SIZE, MAX_SIZE);
    size = isAtLimit ? maxSize : Math.min(size, maxSize);
  }

  private int getSmallSize() {
    return maxSize / SMALL_SIZE_DIVISOR;
  }

  boolean isFull() {
    return itemCount >= size;
  }

  /** Returns how many requests an update may add to its messageCount channel messages. */
  int getRequestLimit(int messageCount) {
    int updateSize = size / MIN_UPDATE_COUNT;
    // The reserved quarter bounds the wait of an admitted request under any number of credits.
    return Math.max(updateSize - messageCount, updateSize / 4);
  }

  /** Returns how long the sources of messageCount waiting credits should pause, or 0. */
  long computePauseMicros(int messageCount) {
    long executionMicros = MAX_EXECUTION_NANOS / 1000 * messageCount / maxSize;
    long commitMicros = getToleratedDelayMicros() * messageCount / size;
    return executionMicros > TARGET_DELAY_MICROS || commitMicros > MAX_CREDIT_COMMIT_MICROS
        ? Math.max(2 * executionMicros, commitMicros)
        : 0;
  }

  private long getToleratedDelayMicros() {
    return TARGET_DELAY_MICROS * getSmallSize() / Math.min(size, getSmallSize());
  }

  /**
   * Returns the largest small size whose delay is tolerated even if observedItemCount items were
   * the only cause of delayMicros. Growth alone would take dozens of commits to reach it.
   */
  private int estimateSustainableSize(int observedItemCount, long delayMicros) {
    double itemsPerMicro = (double) observedItemCount / Math.max(1, delayMicros);
    return (int)
        Math.min(getSmallSize(), Math.sqrt(TARGET_DELAY_MICROS * getSmallSize() * itemsPerMicro));
  }

  void onProposed(long height, int count) {
    itemCount += count;
    uncommitted.add(new Proposal(height, count, itemCount));
  }

  /** delayMicros is the update's commit latency above that of an unloaded quorum on its path. */
  void onCertified(long height, long delayMicros) {
    long newestHeight = uncommitted.isEmpty() ? height : uncommitted.getLast().height();
    int totalItemCount = 0;
    while (!uncommitted.isEmpty() && uncommitted.getFirst().height() <= height) {
      Proposal committed = uncommitted.removeFirst();
      itemCount -= committed.itemCount();
      totalItemCount = committed.totalItemCount();
    }
    if (delayMicros <= getToleratedDelayMicros()) {
      int grownSize = Math.min(maxSize, size + size / GROWTH_DIVISOR);
      size = Math.max(grownSize, estimateSustainableSize(totalItemCount, delayMicros));
      lateHeight = NOT_LATE;
    } else if (lateHeight == NOT_LATE) {
      lateHeight = newestHeight;
    } else if (height > lateHeight) {
      long toleratedSize = TARGET_DELAY_MICROS * getSmallSize() / delayMicros;
      size =
          Math.clamp(Math.max(toleratedSize, Math.min(size, totalItemCount) / 2), MIN_SIZE, size);
      lateHeight = newestHeight;
    }
  }
}
