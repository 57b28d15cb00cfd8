package org.tarnwell.ledger;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.function.ToLongFunction;

/**
 * An open-addressing index from keys, which its owner stores, to non-negative references, at five
 * bytes per slot. Its shards resize separately, so that no insertion rehashes the whole index.
 *
 * <p>A key is stored within PROBE_COUNT slots of its hash, or else in a balanced tree. Keys chosen
 * to collide therefore cost O(log n), and the index needs no secret seed.
 */
final class KeyIndex<K extends Comparable<K>> {
  static final int ABSENT = -1;
  private static final int SHARD_COUNT = 64;
  private static final int PROBE_COUNT = 32;
  private static final int MIN_SLOT_COUNT = 4;

  private final ToLongFunction<K> hashFunction;
  private final IntFunction<K> keyReader;
  private final List<Shard> shards = new ArrayList<>(SHARD_COUNT);

  KeyIndex(ToLongFunction<K> hashFunction, IntFunction<K> keyReader) {
    this.hashFunction = hashFunction;
    this.keyReader = keyReader;
    for (int index = 0; index < SHARD_COUNT; index++) {
      // Shards fill at the same rate, so unequal load limits keep them from resizing together.
      shards.add(new Shard(55 + 25 * index / SHARD_COUNT));
    }
  }

  int findReference(K key) {
    long hash = hashFunction.applyAsLong(key);
    Shard shard = getShard(hash);
    int slot = shard.findSlot(key, hash);
    return slot == ABSENT ? shard.overflow.getOrDefault(key, ABSENT) : shard.references[slot];
  }

  /** The key must be absent. */
  void insertKey(K key, int reference) {
    long hash = hashFunction.applyAsLong(key);
    Shard shard = getShard(hash);
    if (shard.isOverloaded(++shard.keyCount, shard.tags.length)) {
      shard.resizeTable(2 * shard.tags.length);
    }
    shard.storeKey(key, hash, reference);
  }

  private Shard getShard(long hash) {
    return shards.get((int) (hash >>> 48) & (SHARD_COUNT - 1));
  }

  private static byte getTag(long hash) {
    return (byte) (hash >>> 56 | 1);
  }

  private final class Shard {
    final int maxLoadPercent;
    Map<K, Integer> overflow = new TreeMap<>();

    /** Seven hash bits and a set low bit for each occupied slot; 0 for an empty one. */
    byte[] tags = new byte[MIN_SLOT_COUNT];

    int[] references = new int[MIN_SLOT_COUNT];
    int keyCount;

    Shard(int maxLoadPercent) {
      this.maxLoadPercent = maxLoadPercent;
    }

    boolean isOverloaded(int count, int slotCount) {
      return count * 100L > (long) slotCount * maxLoadPercent;
    }

    void resizeTable(int slotCount) {
      byte[] oldTags = tags;
      int[] oldReferences = references;
      Map<K, Integer> oldOverflow = overflow;
      tags = new byte[slotCount];
      references = new int[slotCount];
      overflow = new TreeMap<>();
      for (int slot = 0; slot < oldTags.length; slot++) {
        if (oldTags[slot] != 0) {
          K key = keyReader.apply(oldReferences[slot]);
          storeKey(key, hashFunction.applyAsLong(key), oldReferences[slot]);
        }
      }
      oldOverflow.forEach(
          (key, reference) -> storeKey(key, hashFunction.applyAsLong(key), reference));
    }

    void storeKey(K key, long hash, int reference) {
      int slot = findFreeSlot(hash);
      if (slot == ABSENT) {
        overflow.put(key, reference);
      } else {
        tags[slot] = getTag(hash);
        references[slot] = reference;
      }
    }

    int findFreeSlot(long hash) {
      for (int probe = 0; probe < PROBE_COUNT; probe++) {
        int slot = getSlot(hash, probe);
        if (tags[slot] == 0) {
          return slot;
        }
      }
      return ABSENT;
    }

    int findSlot(K key, long hash) {
      byte tag = getTag(hash);
      int probeCount = Math.min(PROBE_COUNT, tags.length);
      for (int probe = 0; probe < probeCount; probe++) {
        int slot = getSlot(hash, probe);
        if (tags[slot] == tag && keyReader.apply(references[slot]).equals(key)) {
          return slot;
        }
        if (tags[slot] == 0) {
          break;
        }
      }
      return ABSENT;
    }

    private int getSlot(long hash, int probe) {
      return ((int) hash + probe) & (tags.length - 1);
    }
  }
}
