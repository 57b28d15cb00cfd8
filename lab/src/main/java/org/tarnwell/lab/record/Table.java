package org.tarnwell.lab.record;

import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReferenceArray;

/**
 * Rows of 64-bit cells in large arrays, so that millions of rows add nothing for the garbage
 * collector to trace. Threads may append concurrently; callers order the accesses to one row.
 */
final class Table<C extends Enum<C>> {
  private static final int CHUNK_ROWS = 1 << 13;

  private final int columnCount;
  private final int capacity;
  private final AtomicReferenceArray<long[]> chunks;
  private final AtomicInteger rowCount = new AtomicInteger();

  Table(Class<C> columns, int capacity) {
    this.columnCount = columns.getEnumConstants().length;
    this.capacity = capacity;
    chunks = new AtomicReferenceArray<>(Math.ceilDiv(capacity, CHUNK_ROWS));
  }

  int appendRow() {
    int row = rowCount.getAndIncrement();
    if (row >= capacity) {
      throw new IllegalStateException("row=" + row + " exceeds capacity=" + capacity);
    }
    if (chunks.get(row / CHUNK_ROWS) == null) {
      allocateChunk(row / CHUNK_ROWS);
    }
    return row;
  }

  /** Without the lock, every thread that appends during the allocation would repeat it. */
  private synchronized void allocateChunk(int index) {
    if (chunks.get(index) == null) {
      chunks.set(index, new long[CHUNK_ROWS * columnCount]);
    }
  }

  int getRowCount() {
    return rowCount.get();
  }

  long getCell(int row, C column) {
    return chunks.get(row / CHUNK_ROWS)[row % CHUNK_ROWS * columnCount + column.ordinal()];
  }

  void setCell(int row, C column, long value) {
    chunks.get(row / CHUNK_ROWS)[row % CHUNK_ROWS * columnCount + column.ordinal()] = value;
  }
}
