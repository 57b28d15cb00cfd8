package org.tarnwell.replication.storage;

import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * A list of index entries in one array. An entry is an {@link IndexKey}, a qualifier that tells
 * entries with one key apart, and a packed {@link Location}.
 */
final class IndexEntries {
  /** The key's high and low parts, the owner with the qualifier, and the location. */
  private static final int WORD_COUNT = 4;

  private static final int MAX_VARINT_BYTES = 10;

  /** Receives the entries of one key. */
  interface Visitor {
    void visitEntry(int qualifier, long locationBits);
  }

  private long[] words;
  private int count;

  IndexEntries(int capacity) {
    words = new long[WORD_COUNT * Math.max(1, capacity)];
  }

  int getCount() {
    return count;
  }

  void clearEntries() {
    count = 0;
  }

  void addEntry(IndexKey key, int qualifier, long locationBits) {
    int offset = reserveEntry();
    words[offset] = key.high();
    words[offset + 1] = key.low();
    words[offset + 2] =
        (Integer.toUnsignedLong(qualifier) << 32) | Integer.toUnsignedLong(key.owner());
    words[offset + 3] = locationBits;
  }

  void copyEntry(IndexEntries source, int index) {
    int offset = reserveEntry();
    System.arraycopy(source.words, WORD_COUNT * index, words, offset, WORD_COUNT);
  }

  void copyEntries(IndexEntries source) {
    for (int index = 0; index < source.count; index++) {
      copyEntry(source, index);
    }
  }

  private int reserveEntry() {
    int offset = WORD_COUNT * count++;
    if (offset == words.length) {
      words = Arrays.copyOf(words, 2 * offset);
    }
    return offset;
  }

  IndexKey getKey(int index) {
    int offset = WORD_COUNT * index;
    return new IndexKey(words[offset], words[offset + 1], (int) words[offset + 2]);
  }

  long computeKeyHash(int index) {
    int offset = WORD_COUNT * index;
    return IndexKey.computeHash(words[offset], words[offset + 1], (int) words[offset + 2]);
  }

  /** Compares key with the key at index. */
  int compareKey(IndexKey key, int index) {
    int offset = WORD_COUNT * index;
    return key.compareTo(words[offset], words[offset + 1], (int) words[offset + 2]);
  }

  /** Compares the key at index with the key at otherIndex of other. */
  int compareKeys(int index, IndexEntries other, int otherIndex) {
    int left = WORD_COUNT * index;
    int right = WORD_COUNT * otherIndex;
    return IndexKey.compareKeys(
        words[left],
        words[left + 1],
        (int) words[left + 2],
        other.words[right],
        other.words[right + 1],
        (int) other.words[right + 2]);
  }

  void visitEntry(int index, Visitor visitor) {
    int offset = WORD_COUNT * index;
    visitor.visitEntry((int) (words[offset + 2] >>> 32), words[offset + 3]);
  }

  /** Visits the sorted entries of key. Returns whether no entry has a greater key. */
  boolean visitKey(IndexKey key, Visitor visitor) {
    int index = findLowerBound(key);
    for (; index < count && compareKey(key, index) == 0; index++) {
      visitEntry(index, visitor);
    }
    return index == count;
  }

  /** Returns the first index whose key is at least key. The entries must be sorted. */
  int findLowerBound(IndexKey key) {
    int from = 0;
    int to = count;
    while (from < to) {
      int middle = (from + to) >>> 1;
      if (compareKey(key, middle) > 0) {
        from = middle + 1;
      } else {
        to = middle;
      }
    }
    return from;
  }

  IndexEntries createSorted() {
    int[] order = new int[count];
    Arrays.setAll(order, index -> index);
    sortIndexes(order.clone(), order, 0, count);
    IndexEntries sorted = new IndexEntries(count);
    for (int index : order) {
      sorted.copyEntry(this, index);
    }
    return sorted;
  }

  /** A merge sort of a range that both arrays hold. The JDK's would box every index. */
  private void sortIndexes(int[] scratch, int[] target, int from, int to) {
    if (to - from < 2) {
      return;
    }
    int middle = (from + to) >>> 1;
    sortIndexes(target, scratch, from, middle);
    sortIndexes(target, scratch, middle, to);
    for (int left = from, right = middle, next = from; next < to; next++) {
      boolean isLeftNext =
          right == to || (left < middle && compareKeys(scratch[left], this, scratch[right]) <= 0);
      target[next] = scratch[isLeftNext ? left++ : right++];
    }
  }

  /** Encodes the count, then each word as a zigzag varint of its change from the previous entry. */
  byte[] encodeEntries() {
    byte[] bytes = new byte[Integer.BYTES + count * WORD_COUNT * MAX_VARINT_BYTES];
    ByteBuffer.wrap(bytes).putInt(count);
    int length = Integer.BYTES;
    for (int offset = 0; offset < WORD_COUNT * count; offset++) {
      long delta = words[offset] - (offset < WORD_COUNT ? 0 : words[offset - WORD_COUNT]);
      long bits = (delta << 1) ^ (delta >> 63);
      for (; (bits & ~0x7fL) != 0; bits >>>= 7) {
        bytes[length++] = (byte) (bits | 0x80);
      }
      bytes[length++] = (byte) bits;
    }
    return Arrays.copyOf(bytes, length);
  }

  static IndexEntries decodeEntries(byte[] bytes) {
    int count = ByteBuffer.wrap(bytes).getInt();
    IndexEntries entries = new IndexEntries(count);
    entries.count = count;
    long[] words = entries.words;
    int position = Integer.BYTES;
    for (int offset = 0; offset < WORD_COUNT * count; offset++) {
      long bits = 0;
      for (int shift = 0; ; shift += 7) {
        byte next = bytes[position++];
        bits |= (next & 0x7fL) << shift;
        if (next >= 0) {
          break;
        }
      }
      words[offset] =
          ((bits >>> 1) ^ -(bits & 1)) + (offset < WORD_COUNT ? 0 : words[offset - WORD_COUNT]);
    }
    return entries;
  }
}
