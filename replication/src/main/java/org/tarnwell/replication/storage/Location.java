package org.tarnwell.replication.storage;

/** The position of a result in a ledger's log. */
public record Location(long height, int index) {
  private static final int INDEX_BITS = 24;

  static Location unpackBits(long bits) {
    return new Location(bits >>> INDEX_BITS, (int) (bits & ((1 << INDEX_BITS) - 1)));
  }

  /** Returns a value that is never 0, because heights start at 1. */
  long packBits() {
    return height << INDEX_BITS | index;
  }
}
