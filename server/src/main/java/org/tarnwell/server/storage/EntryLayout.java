package org.tarnwell.server.storage;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/**
 * The offsets in the encoding of a result that is a {@code WalletEntry} with a counterparty and a
 * salt. Hashes cover that encoding, so it never changes.
 */
final class EntryLayout {
  static final int KEY_BYTES = 32;
  static final int ID_BYTES = 16;
  static final int MAX_MEMO_BYTES = 255;

  static final int WALLET = 1;
  static final int SEQUENCE = 34;
  static final int PREVIOUS = 42;
  static final int CHAIN_HEIGHT = 74;
  static final int TYPE = 82;
  static final int AMOUNT = 83;
  static final int FEE = 91;
  static final int BALANCE = 99;
  static final int ID = 107;
  static final int COUNTERPARTY_LEDGER = 124;
  static final int COUNTERPARTY_KEY = 128;
  static final int CHANNEL_SEQUENCE = 160;
  static final int MEMO_LENGTH = 168;
  static final int MEMO = 172;

  /** The memo's length adds to this and the following constants. */
  static final int TIME = 172;

  static final int SALT = 181;
  static final int LENGTH = 197;

  static final VarHandle INT_VIEW =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);
  static final VarHandle LONG_VIEW =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

  private static final byte TAG = 1;
  private static final byte FORMAT_TWO_PREFIX = (byte) 0x82;
  private static final byte PRESENT = 1;

  private EntryLayout() {}

  /** Returns the memo's length if such an entry starts at offset, and otherwise -1. */
  static int findMemoLength(byte[] bytes, int offset) {
    if (offset > bytes.length - LENGTH
        || bytes[offset] != TAG
        || bytes[offset + SEQUENCE - 1] != FORMAT_TWO_PREFIX
        || bytes[offset + COUNTERPARTY_LEDGER - 1] != PRESENT) {
      return -1;
    }
    int length = (int) INT_VIEW.get(bytes, offset + MEMO_LENGTH);
    return length >= 0
            && length <= Math.min(MAX_MEMO_BYTES, bytes.length - offset - LENGTH)
            && bytes[offset + length + SALT - 1] == PRESENT
        ? length
        : -1;
  }

  /** Writes the bytes that {@link #findMemoLength} reads. */
  static void writeStructure(byte[] bytes, int offset, int memoLength) {
    bytes[offset] = TAG;
    bytes[offset + SEQUENCE - 1] = FORMAT_TWO_PREFIX;
    bytes[offset + COUNTERPARTY_LEDGER - 1] = PRESENT;
    INT_VIEW.set(bytes, offset + MEMO_LENGTH, memoLength);
    bytes[offset + memoLength + SALT - 1] = PRESENT;
  }
}
