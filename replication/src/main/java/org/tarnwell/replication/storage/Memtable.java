package org.tarnwell.replication.storage;

/** A hash table of recent index entries, which exist only in memory and in the log's results. */
final class Memtable {
  private static final int LINK_MASK = Character.MAX_VALUE;

  private static final int RANGE_SLOT_BITS = 12;

  private final IndexEntries entries;

  /**
   * A filter of the keys' ranges. Consecutive lookups of new ids test one bit of it, so they pass
   * an older memtable without a cache miss.
   */
  private final long[] ranges = new long[(1 << RANGE_SLOT_BITS) / Long.SIZE];

  /**
   * The low half is a link to the newest entry. The high half is a Bloom filter of the keys, so
   * that a lookup of an absent key reads no entry.
   */
  private final int[] buckets;

  /** Each entry's link to the next. A link is an entry's index plus 1, or 0. */
  private final char[] chain;

  private int remainingWork;
  private long minHeight = Long.MAX_VALUE;

  /** capacity is a power of two below 65,536. An entry uses one unit of it. */
  Memtable(int capacity, int expectedEntryCount) {
    entries = new IndexEntries(expectedEntryCount);
    buckets = new int[capacity];
    chain = new char[capacity];
    remainingWork = capacity;
  }

  boolean isFull() {
    return remainingWork <= 0;
  }

  /** Uses work units of the capacity for the update at height, which a restart must replay. */
  void addWork(long height, int work) {
    minHeight = Math.min(minHeight, height);
    remainingWork -= work;
  }

  void addEntry(IndexKey key, int qualifier, Location location) {
    addWork(location.height(), 1);
    int slot = getRangeSlot(key);
    ranges[slot / Long.SIZE] |= 1L << slot;
    long keyHash = key.computeHash();
    int bucket = (int) keyHash & (buckets.length - 1);
    chain[entries.getCount()] = (char) buckets[bucket];
    entries.addEntry(key, qualifier, location.packBits());
    buckets[bucket] = (buckets[bucket] & ~LINK_MASK) | createMask(keyHash) | entries.getCount();
  }

  void visitEntries(IndexKey key, long keyHash, IndexEntries.Visitor visitor) {
    int slot = getRangeSlot(key);
    if ((ranges[slot / Long.SIZE] & 1L << slot) == 0) {
      return;
    }
    int bucket = buckets[(int) keyHash & (buckets.length - 1)];
    int mask = createMask(keyHash);
    if ((bucket & mask) != mask) {
      return;
    }
    for (int link = bucket & LINK_MASK; link != 0; link = chain[link - 1]) {
      if (entries.compareKey(key, link - 1) == 0) {
        entries.visitEntry(link - 1, visitor);
      }
    }
  }

  private static int getRangeSlot(IndexKey key) {
    return (int) ((key.computeRange() * 0x9e3779b97f4a7c15L) >>> (Long.SIZE - RANGE_SLOT_BITS));
  }

  private static int createMask(long keyHash) {
    return (1 << (keyHash >>> 60) | 1 << (keyHash >>> 56 & 15)) << Character.SIZE;
  }

  long getMinHeight() {
    return minHeight;
  }

  IndexEntries getEntries() {
    return entries;
  }
}
