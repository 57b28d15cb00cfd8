package org.tarnwell.ledger;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.function.ToLongFunction;

/**
 * An open-addressing index from keys, which its owner stores, to non-negative references, at eight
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
    return slot == ABSENT
        ? shard.overflow.getOrDefault(key, ABSENT)
        : getReference(shard.slots[slot]);
  }

  /** The key must be absent, and its owner must already store it. */
  void insertKey(K key, int reference) {
    long hash = hashFunction.applyAsLong(key);
    Shard shard = getShard(hash);
    if (shard.isOverloaded(++shard.keyCount, shard.slots.length)) {
      shard.resizeTable(2 * shard.slots.length);
    }
    shard.storeSlot(createSlot(hash, reference));
  }

  /** The key must be present, and its owner must still store it. */
  void removeKey(K key) {
    long hash = hashFunction.applyAsLong(key);
    Shard shard = getShard(hash);
    int slot = shard.findSlot(key, hash);
    if (slot == ABSENT) {
      shard.overflow.remove(key);
    } else {
      shard.freeSlot(slot);
    }
    shard.keyCount--;
  }

  private Shard getShard(long hash) {
    return shards.get((int) (hash >>> 48) & (SHARD_COUNT - 1));
  }

  private static long createSlot(long hash, int reference) {
    return (hash << 32) | (reference + 1);
  }

  private static int getHash(long slot) {
    return (int) (slot >>> 32);
  }

  private static int getReference(long slot) {
    return (int) slot - 1;
  }

  private final class Shard {
    final int maxLoadPercent;
    Map<K, Integer> overflow = new TreeMap<>();

    /** The low half of a hash above its reference plus 1, or 0 if the slot is free. */
    long[] slots = new long[MIN_SLOT_COUNT];

    int keyCount;

    Shard(int maxLoadPercent) {
      this.maxLoadPercent = maxLoadPercent;
    }

    boolean isOverloaded(int count, int slotCount) {
      return count * 100L > (long) slotCount * maxLoadPercent;
    }

    void resizeTable(int slotCount) {
      long[] oldSlots = slots;
      Map<K, Integer> oldOverflow = overflow;
      slots = new long[slotCount];
      overflow = new TreeMap<>();
      for (long slot : oldSlots) {
        if (slot != 0) {
          storeSlot(slot);
        }
      }
      oldOverflow.forEach(
          (key, reference) -> storeSlot(createSlot(hashFunction.applyAsLong(key), reference)));
    }

    void storeSlot(long slot) {
      for (int probe = 0; probe < PROBE_COUNT; probe++) {
        int index = getIndex(getHash(slot), probe);
        if (slots[index] == 0) {
          slots[index] = slot;
          return;
        }
      }
      overflow.put(keyReader.apply(getReference(slot)), getReference(slot));
    }

    /** A lookup stops at a free slot, so each later key whose probes pass it moves into it. */
    void freeSlot(int index) {
      int freeIndex = index;
      slots[freeIndex] = 0;
      for (int next = getIndex(index, 1); slots[next] != 0; next = getIndex(next, 1)) {
        if (getIndex(next, -getHash(slots[next])) >= getIndex(next, -freeIndex)) {
          slots[freeIndex] = slots[next];
          slots[next] = 0;
          freeIndex = next;
        }
      }
    }

    int findSlot(K key, long hash) {
      for (int probe = 0; probe < PROBE_COUNT; probe++) {
        int index = getIndex((int) hash, probe);
        long slot = slots[index];
        if (slot == 0) {
          break;
        }
        if (getHash(slot) == (int) hash && keyReader.apply(getReference(slot)).equals(key)) {
          return index;
        }
      }
      return ABSENT;
    }

    private int getIndex(int hash, int probe) {
      return (hash + probe) & (slots.length - 1);
    }
  }
}
