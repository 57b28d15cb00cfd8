package org.tarnwell.protocol.crypto;

import java.nio.ByteBuffer;
import java.util.Arrays;

/** A bounded set of recently added hashes, each stored in full. Thread-safe. */
final class HashCache {
  private static final int MIN_SLOT_COUNT = 1 << 6;
  private static final int BUCKET_SLOTS = 4;
  private static final int BUCKET_BYTES = BUCKET_SLOTS * Hash.LENGTH;

  private final int maxSlotCount;

  /** Each bucket holds its newest hash first. An empty slot holds {@link Hash#ZERO}. */
  private byte[] slots = new byte[MIN_SLOT_COUNT * Hash.LENGTH];

  private long addedCount;

  HashCache(long maxBytes) {
    maxSlotCount =
        Integer.highestOneBit(Math.clamp(maxBytes / Hash.LENGTH, MIN_SLOT_COUNT, 1 << 22));
  }

  /** hash must be an output of SHA-256, and so not {@link Hash#ZERO}. */
  synchronized boolean containsHash(Hash hash) {
    int start = getBucketOffset(hash.getArray(), 0);
    for (int offset = start; offset < start + BUCKET_BYTES; offset += Hash.LENGTH) {
      if (Arrays.equals(slots, offset, offset + Hash.LENGTH, hash.getArray(), 0, Hash.LENGTH)) {
        return true;
      }
    }
    return false;
  }

  /** Evicts the oldest hash of a full bucket. */
  synchronized void addHash(Hash hash) {
    int slotCount = slots.length / Hash.LENGTH;
    if (++addedCount > slotCount / BUCKET_SLOTS && slotCount < maxSlotCount) {
      byte[] previous = slots;
      slots = new byte[2 * previous.length];
      for (int offset = previous.length - Hash.LENGTH; offset >= 0; offset -= Hash.LENGTH) {
        if (!Arrays.equals(
            previous, offset, offset + Hash.LENGTH, Hash.ZERO.getArray(), 0, Hash.LENGTH)) {
          insertHash(previous, offset);
        }
      }
    }
    insertHash(hash.getArray(), 0);
  }

  private void insertHash(byte[] source, int offset) {
    int start = getBucketOffset(source, offset);
    System.arraycopy(slots, start, slots, start + Hash.LENGTH, BUCKET_BYTES - Hash.LENGTH);
    System.arraycopy(source, offset, slots, start, Hash.LENGTH);
  }

  private int getBucketOffset(byte[] source, int offset) {
    return ByteBuffer.wrap(source).getInt(offset) & (slots.length - BUCKET_BYTES);
  }
}
