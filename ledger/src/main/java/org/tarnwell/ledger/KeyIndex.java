package org.tarnwell.ledger;

import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.function.ToLongFunction;

/**
 * An open-addressing index from keys, which its owner stores, to non-negative references, at five
 * bytes per slot.
 *
 * <p>A key is stored within PROBE_COUNT slots of its hash, or else in a balanced tree. Keys chosen
 * to collide therefore cost O(log n), and the index needs no secret seed.
 */
final class KeyIndex<K extends Comparable<K>> {
  static final int ABSENT = -1;

  private static final int PROBE_COUNT = 32;
  private static final int MIN_SLOT_COUNT = 4;

  private final ToLongFunction<K> hashFunction;
  private final IntFunction<K> keyReader;
  private final Map<K, Integer> overflow = new TreeMap<>();

  /** Seven hash bits and a set low bit for each occupied slot; 0 for an empty one. */
  private byte[] tags = new byte[MIN_SLOT_COUNT];

  private int[] references = new int[MIN_SLOT_COUNT];

  KeyIndex(ToLongFunction<K> hashFunction, IntFunction<K> keyReader) {
    this.hashFunction = hashFunction;
    this.keyReader = keyReader;
  }

  /**
   * Resizes the index if keyCount is outside its load range. Returns true if it did: the index is
   * then empty, and the owner reinserts its keys, which it can read sequentially.
   */
  boolean resizeFor(int keyCount) {
    int slotCount = Math.max(MIN_SLOT_COUNT, 2 * Integer.highestOneBit(keyCount + keyCount / 3));
    if (slotCount <= tags.length && slotCount > tags.length / 4) {
      return false;
    }
    tags = new byte[slotCount];
    references = new int[slotCount];
    overflow.clear();
    return true;
  }

  int findReference(K key) {
    int slot = findSlot(key);
    return slot == ABSENT ? overflow.getOrDefault(key, ABSENT) : references[slot];
  }

  /** The key must be absent. */
  void insertKey(K key, int reference) {
    long hash = hashFunction.applyAsLong(key);
    for (int probe = 0; probe < PROBE_COUNT; probe++) {
      int slot = getSlot(hash, probe);
      if (tags[slot] == 0) {
        tags[slot] = getTag(hash);
        references[slot] = reference;
        return;
      }
    }
    overflow.put(key, reference);
  }

  void removeKey(K key) {
    int slot = findSlot(key);
    if (slot == ABSENT) {
      overflow.remove(key);
    } else {
      tags[slot] = 0;
    }
  }

  /** Scans past empty slots, so that a removal needs no tombstone. */
  private int findSlot(K key) {
    long hash = hashFunction.applyAsLong(key);
    byte tag = getTag(hash);
    int probeCount = Math.min(PROBE_COUNT, tags.length);
    for (int probe = 0; probe < probeCount; probe++) {
      int slot = getSlot(hash, probe);
      if (tags[slot] == tag && keyReader.apply(references[slot]).equals(key)) {
        return slot;
      }
    }
    return ABSENT;
  }

  private int getSlot(long hash, int probe) {
    return ((int) hash + probe) & (tags.length - 1);
  }

  private static byte getTag(long hash) {
    return (byte) (hash >>> 56 | 1);
  }
}
