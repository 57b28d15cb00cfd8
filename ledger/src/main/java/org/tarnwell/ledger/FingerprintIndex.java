package org.tarnwell.ledger;

import java.util.Arrays;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * A set of fingerprints that its owner stores by sequence number (journal/replay-window.md). It has
 * no removal: the slot of an expired sequence number stays until its shard is next rebuilt.
 *
 * <p>A shard is a linear-probing table in ascending order of hash, so a lookup stops at the first
 * greater hash, and a rebuild is one sequential pass. Fingerprints that were chosen to collide go
 * to a balanced tree, so the index needs no secret seed.
 */
final class FingerprintIndex {
  private static final int SHARD_COUNT = 1024;
  private static final int MAX_PROBE_COUNT = 512;
  private static final int MAX_EQUAL_HASHES = 4;

  /** Probes do not wrap around, so this many slots follow the last home slot. */
  private static final int TAIL_SLOT_COUNT = 16;

  private static final int NO_SLOT = -1;

  /** The owner's rows. Sequence numbers may wrap around. */
  interface Rows {
    boolean isLive(int sequence);

    /** sequence must be live. */
    UUID getFingerprint(int sequence);
  }

  private final Rows rows;
  private final @Nullable Shard[] shards = new Shard[SHARD_COUNT];
  private long homeSlotCount;
  private int nextCompactedShard;

  FingerprintIndex(Rows rows) {
    this.rows = rows;
  }

  boolean containsFingerprint(UUID fingerprint) {
    Shard shard = shards[getShardIndex(fingerprint)];
    return shard != null && shard.containsFingerprint(fingerprint);
  }

  /** The fingerprint must be that of the live sequence. */
  void insertFingerprint(UUID fingerprint, int sequence) {
    if (!insertIntoSlot(fingerprint, sequence)) {
      getShard(fingerprint).insertIntoOverflow(fingerprint, sequence);
    }
  }

  /** As {@link #insertFingerprint}, but returns false rather than use the larger tree nodes. */
  boolean insertIntoSlot(UUID fingerprint, int sequence) {
    Shard shard = getShard(fingerprint);
    if (shard.usedCount >= shard.maxUsedCount) {
      shard.rebuildTable();
    }
    return shard.insertSlot((long) getHash(fingerprint) << 32 | Integer.toUnsignedLong(sequence));
  }

  /** Rebuilds one shard if the index is far too large for liveCount fingerprints. */
  void releaseMemory(int liveCount) {
    if (homeSlotCount > 4L * liveCount + SHARD_COUNT * TAIL_SLOT_COUNT) {
      Shard shard = shards[nextCompactedShard];
      if (shard != null) {
        shard.rebuildTable();
      }
      nextCompactedShard = (nextCompactedShard + 1) % SHARD_COUNT;
    }
  }

  long getHomeSlotCount() {
    return homeSlotCount;
  }

  private Shard getShard(UUID fingerprint) {
    int index = getShardIndex(fingerprint);
    Shard shard = shards[index];
    if (shard == null) {
      // Shards fill at the same rate, so unequal limits keep them from rebuilding together.
      shard = new Shard(0.76 + 0.08 * index / SHARD_COUNT);
      shards[index] = shard;
    }
    return shard;
  }

  private static int getShardIndex(UUID fingerprint) {
    return (int) fingerprint.getMostSignificantBits() & (SHARD_COUNT - 1);
  }

  /** Returns a positive value. */
  private static int getHash(UUID fingerprint) {
    return (int) (fingerprint.getMostSignificantBits() >>> 33) | 1;
  }

  private static int getHash(long slot) {
    return (int) (slot >>> 32);
  }

  private final class Shard {
    private final double maxLoad;

    /** A hash above a sequence number, or 0 if the slot is free. */
    private long[] slots = new long[TAIL_SLOT_COUNT];

    private @Nullable Map<UUID, Integer> overflow;
    private int homeCount;
    private int usedCount;
    private int maxUsedCount = TAIL_SLOT_COUNT / 2;

    Shard(double maxLoad) {
      this.maxLoad = maxLoad;
    }

    boolean containsFingerprint(UUID fingerprint) {
      int hash = getHash(fingerprint);
      for (int index = skipLowerHashes(hash);
          index < slots.length && getHash(slots[index]) == hash;
          index++) {
        if (isLiveCopy((int) slots[index], fingerprint)) {
          return true;
        }
      }
      Integer sequence = overflow == null ? null : overflow.get(fingerprint);
      return sequence != null && isLiveCopy(sequence, fingerprint);
    }

    private boolean isLiveCopy(int sequence, UUID fingerprint) {
      return rows.isLive(sequence) && rows.getFingerprint(sequence).equals(fingerprint);
    }

    /** Returns false, and changes nothing, if too many slots near its home slot are used. */
    boolean insertSlot(long slot) {
      int hash = getHash(slot);
      int index = skipLowerHashes(hash);
      int freeIndex = findFreeSlot(index, getHomeIndex(hash));
      if (freeIndex == NO_SLOT
          || (freeIndex - index >= MAX_EQUAL_HASHES
              && getHash(slots[index + MAX_EQUAL_HASHES - 1]) == hash)) {
        return false;
      }
      System.arraycopy(slots, index, slots, index + 1, freeIndex - index);
      slots[index] = slot;
      usedCount++;
      return true;
    }

    void insertIntoOverflow(UUID fingerprint, int sequence) {
      if (overflow == null) {
        overflow = new TreeMap<>();
      }
      overflow.put(fingerprint, sequence);
      usedCount++;
    }

    /** Drops the expired entries, and resizes the table unless its load is near the target. */
    void rebuildTable() {
      long[] liveSlots = new long[usedCount];
      int slotCount = 0;
      for (long slot : slots) {
        if (slot != 0 && rows.isLive((int) slot)) {
          liveSlots[slotCount++] = slot;
        }
      }
      if (overflow != null) {
        overflow.values().removeIf(sequence -> !rows.isLive(sequence));
        overflow = overflow.isEmpty() ? null : overflow;
      }
      usedCount = overflow == null ? 0 : overflow.size();
      clearTable(usedCount + slotCount);
      int freeIndex = 0;
      for (int position = 0; position < slotCount; position++) {
        long slot = liveSlots[position];
        int homeIndex = getHomeIndex(getHash(slot));
        int index = Math.max(homeIndex, freeIndex);
        if (index < getProbeLimit(homeIndex)) {
          slots[index] = slot;
          freeIndex = index + 1;
          usedCount++;
        } else {
          insertIntoOverflow(rows.getFingerprint((int) slot), (int) slot);
        }
      }
    }

    /** At a steady rate the array is reused, which keeps garbage out of the old generation. */
    private void clearTable(int liveCount) {
      if (liveCount > (maxLoad - 0.1) * homeCount || liveCount < (maxLoad - 0.3) * homeCount) {
        homeSlotCount -= homeCount;
        homeCount = (int) (liveCount / (maxLoad - 0.2));
        homeSlotCount += homeCount;
        slots = new long[homeCount + TAIL_SLOT_COUNT];
        maxUsedCount = (int) (maxLoad * homeCount) + TAIL_SLOT_COUNT / 2;
      } else {
        Arrays.fill(slots, 0);
      }
    }

    private int skipLowerHashes(int hash) {
      int index = getHomeIndex(hash);
      while (index < slots.length && slots[index] != 0 && getHash(slots[index]) < hash) {
        index++;
      }
      return index;
    }

    private int findFreeSlot(int startIndex, int homeIndex) {
      int limit = getProbeLimit(homeIndex);
      for (int index = startIndex; index < limit; index++) {
        if (slots[index] == 0) {
          return index;
        }
      }
      return NO_SLOT;
    }

    private int getProbeLimit(int homeIndex) {
      return Math.min(slots.length, homeIndex + MAX_PROBE_COUNT);
    }

    private int getHomeIndex(int hash) {
      return (int) (((long) hash * homeCount) >>> 31);
    }
  }
}
