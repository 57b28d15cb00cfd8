package org.tarnwell.replication.context;

import java.util.concurrent.atomic.AtomicLongArray;
import org.jspecify.annotations.Nullable;

/**
 * The recently added ones of uniformly distributed 64-bit values, in 8 MiB that the first addition
 * allocates. Thread-safe; a race can only lose a value.
 */
public final class FingerprintSet {
  private static final int SLOT_COUNT = 1 << 20;
  private static final int BUCKET_SLOTS = 4;
  private static final long EMPTY = 0;

  private volatile @Nullable AtomicLongArray slots;

  public boolean containsValue(long fingerprint) {
    AtomicLongArray table = slots;
    if (table == null || fingerprint == EMPTY) {
      return false;
    }
    for (int offset = 0; offset < BUCKET_SLOTS; offset++) {
      if (table.getOpaque(getBucketStart(fingerprint) + offset) == fingerprint) {
        return true;
      }
    }
    return false;
  }

  /** Evicts the oldest value of a full bucket. Returns whether fingerprint was absent. */
  public boolean addValue(long fingerprint) {
    if (containsValue(fingerprint)) {
      return false;
    }
    AtomicLongArray table = slots;
    if (table == null) {
      table = new AtomicLongArray(SLOT_COUNT);
      slots = table;
    }
    int start = getBucketStart(fingerprint);
    for (int index = start + BUCKET_SLOTS - 1; index > start; index--) {
      table.setOpaque(index, table.getOpaque(index - 1));
    }
    table.setOpaque(start, fingerprint);
    return true;
  }

  private static int getBucketStart(long fingerprint) {
    return (int) fingerprint & (SLOT_COUNT - BUCKET_SLOTS);
  }
}
