package org.tarnwell.replication.storage;

/** A hash table of recent index entries, which exist only in memory and in the log's results. */
final class Memtable {
  private final IndexEntries entries = new IndexEntries(16);

  /** Each holds an entry's index plus 1, or 0: per bucket its newest entry, per entry the next. */
  private final char[] buckets;

  private final char[] chain;
  private int remainingWork;
  private long minHeight = Long.MAX_VALUE;

  /** capacity is a power of two below 65,536. An entry uses one unit of it. */
  Memtable(int capacity) {
    buckets = new char[2 * capacity];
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
    int bucket = (int) key.computeHash() & (buckets.length - 1);
    chain[entries.getCount()] = buckets[bucket];
    entries.addEntry(key, qualifier, location.packBits());
    buckets[bucket] = (char) entries.getCount();
  }

  void visitEntries(IndexKey key, long keyHash, IndexEntries.Visitor visitor) {
    for (int link = buckets[(int) keyHash & (buckets.length - 1)];
        link != 0;
        link = chain[link - 1]) {
      if (entries.compareKey(key, link - 1) == 0) {
        entries.visitEntry(link - 1, visitor);
      }
    }
  }

  long getMinHeight() {
    return minHeight;
  }

  IndexEntries getEntries() {
    return entries;
  }
}
