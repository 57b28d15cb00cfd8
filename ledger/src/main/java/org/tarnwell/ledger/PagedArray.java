package org.tarnwell.ledger;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.crypto.PublicKey;
import org.tarnwell.protocol.encoding.Bytes32;

/**
 * A stack of fixed-size binary rows. The first page grows by doubling, so a small array is cheap;
 * later pages are allocated whole, so growth never copies more than one page.
 */
final class PagedArray {
  private static final int PAGE_SHIFT = 10;
  private static final int PAGE_ROWS = 1 << PAGE_SHIFT;
  private static final VarHandle LONG_VIEW =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

  private final int rowBytes;
  private byte[][] pages = new byte[1][];
  private int rowCount;

  PagedArray(int rowBytes) {
    this.rowBytes = rowBytes;
  }

  int getRowCount() {
    return rowCount;
  }

  /** Appends a zeroed row and returns its index. */
  int appendRow() {
    int pageIndex = rowCount >>> PAGE_SHIFT;
    if (pageIndex == pages.length) {
      pages = Arrays.copyOf(pages, 2 * pageIndex);
    }
    if (rowCount % PAGE_ROWS == 0) {
      pages[pageIndex] = new byte[(rowCount == 0 ? 1 : PAGE_ROWS) * rowBytes];
    } else if (getOffset(rowCount) == pages[pageIndex].length) {
      pages[0] = Arrays.copyOf(pages[0], 2 * rowCount * rowBytes);
    }
    return rowCount++;
  }

  /** Removes the rows from newRowCount on, and zeroes their bytes. */
  void truncateRows(int newRowCount) {
    while (rowCount > newRowCount) {
      int offset = getOffset(--rowCount);
      Arrays.fill(getPage(rowCount), offset, offset + rowBytes, (byte) 0);
    }
  }

  byte[] getPage(int row) {
    return pages[row >>> PAGE_SHIFT];
  }

  /** Returns the offset of the row within its page. */
  int getOffset(int row) {
    return (row & (PAGE_ROWS - 1)) * rowBytes;
  }

  long getLong(int row, int fieldOffset) {
    return (long) LONG_VIEW.get(getPage(row), getOffset(row) + fieldOffset);
  }

  void setLong(int row, int fieldOffset, long value) {
    LONG_VIEW.set(getPage(row), getOffset(row) + fieldOffset, value);
  }

  Hash getHash(int row, int fieldOffset) {
    return Hash.copyRange(getPage(row), getOffset(row) + fieldOffset);
  }

  PublicKey getKey(int row, int fieldOffset) {
    return PublicKey.copyRange(getPage(row), getOffset(row) + fieldOffset);
  }

  void setBytes32(int row, int fieldOffset, Bytes32 value) {
    value.copyBytes(getPage(row), getOffset(row) + fieldOffset);
  }

  /** Returns the bytes of consecutive rows, which must be in one page. */
  byte[] copyRows(int firstRow, int count) {
    byte[] bytes = new byte[count * rowBytes];
    System.arraycopy(getPage(firstRow), getOffset(firstRow), bytes, 0, bytes.length);
    return bytes;
  }
}
