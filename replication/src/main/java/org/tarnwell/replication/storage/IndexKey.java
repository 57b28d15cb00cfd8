package org.tarnwell.replication.storage;

/**
 * The key of an index entry. Keys are ordered by their components, as unsigned numbers, so that
 * time-ordered or sequential ids fall into the newest pages of a run.
 *
 * @param owner a hash with a secret seed, so that no client can choose keys with equal hashes
 */
public record IndexKey(long high, long low, int owner) implements Comparable<IndexKey> {
  static long computeHash(long high, long low, int owner) {
    return mixBits(mixBits(mixBits(owner) + high) + low);
  }

  /** The finalizer of SplitMix64. */
  static long mixBits(long value) {
    long bits = (value ^ (value >>> 30)) * 0xbf58476d1ce4e5b9L;
    bits = (bits ^ (bits >>> 27)) * 0x94d049bb133111ebL;
    return bits ^ (bits >>> 31);
  }

  long computeHash() {
    return computeHash(high, low, owner);
  }

  /**
   * Returns a number that ids of about the same time share: 64 ms of version 7 ids, or 1,024
   * sequential ones. All keys with a high part of -1, whose low parts are random, share one.
   */
  long computeRange() {
    boolean isVersionSeven = (high & 0xf000) == 0x7000;
    return isVersionSeven || high == -1 ? high >>> 22 : high + (low >>> 10);
  }

  @Override
  public int compareTo(IndexKey other) {
    return compareTo(other.high, other.low, other.owner);
  }

  int compareTo(long otherHigh, long otherLow, int otherOwner) {
    return compareKeys(high, low, owner, otherHigh, otherLow, otherOwner);
  }

  static int compareKeys(
      long high, long low, int owner, long otherHigh, long otherLow, int otherOwner) {
    if (high != otherHigh) {
      return Long.compareUnsigned(high, otherHigh);
    }
    return low != otherLow
        ? Long.compareUnsigned(low, otherLow)
        : Integer.compareUnsigned(owner, otherOwner);
  }
}
