package org.tarnwell.replication.context;

import java.util.concurrent.atomic.AtomicLongArray;

/**
 * The recently added ones of uniformly distributed 64-bit values, in at most 8 MiB. Thread-safe; a
 * lookup that overlaps an addition may miss a value.
 */
final class FingerprintSet {
  private static final int MIN_SLOTS = 1 << 8;
  static final int MAX_SLOTS = 1 << 20;
  private static final int GROWTH_FACTOR = 4;
  private static final int BUCKET_SLOTS = 4;
  private static final long EMPTY = 0;

  private volatile AtomicLongArray slots = new AtomicLongArray(MIN_SLOTS);
  private long addedCount;

  boolean containsValue(long fingerprint) {
    AtomicLongArray table = slots;
    int start = getBucketStart(table, fingerprint);
    for (int index = start; index < start + BUCKET_SLOTS; index++) {
      if (table.getOpaque(index) == fingerprint) {
        return fingerprint != EMPTY;
      }
    }
    return false;
  }

  /** Evicts the oldest value of a full bucket. Returns whether fingerprint was absent. */
  synchronized boolean addValue(long fingerprint) {
    if (containsValue(fingerprint)) {
      return false;
    }
    AtomicLongArray table = slots;
    if (++addedCount > table.length() / BUCKET_SLOTS && table.length() < MAX_SLOTS) {
      AtomicLongArray larger = new AtomicLongArray(table.length() * GROWTH_FACTOR);
      for (int index = table.length() - 1; index >= 0; index--) {
        insertValue(larger, table.getOpaque(index));
      }
      slots = larger;
    }
    insertValue(slots, fingerprint);
    return true;
  }

  private static void insertValue(AtomicLongArray table, long fingerprint) {
    if (fingerprint != EMPTY) {
      int start = getBucketStart(table, fingerprint);
      for (int index = start + BUCKET_SLOTS - 1; index > start; index--) {
        table.setOpaque(index, table.getOpaque(index - 1));
      }
      table.setOpaque(start, fingerprint);
    }
  }

  private static int getBucketStart(AtomicLongArray table, long fingerprint) {
    return (int) fingerprint & (table.length() - BUCKET_SLOTS);
  }
}
