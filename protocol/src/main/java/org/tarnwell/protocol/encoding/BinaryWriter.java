package org.tarnwell.protocol.encoding;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/** A growable big-endian output buffer. Reusable through {@link #resetBuffer}; not thread-safe. */
public final class BinaryWriter {
  /** The largest array that every JVM allocates. */
  private static final int MAX_ARRAY_LENGTH = Integer.MAX_VALUE - 8;

  static final VarHandle INT_VIEW =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);
  static final VarHandle LONG_VIEW =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);
  private static final int INITIAL_CAPACITY_BYTES = 512;

  /** Holds a full update or a snapshot chunk, which would otherwise regrow the array each time. */
  private static final int MAX_RETAINED_BYTES = 2 * 1024 * 1024;

  private byte[] array = new byte[INITIAL_CAPACITY_BYTES];
  private int length;
  private int depth;

  /** Empties the buffer, and releases its memory if one large value has grown it. */
  public void resetBuffer() {
    length = 0;
    depth = 0;
    if (array.length > MAX_RETAINED_BYTES) {
      array = new byte[INITIAL_CAPACITY_BYTES];
    }
  }

  /**
   * Returns the backing array. Its first {@link #getLength} bytes are valid until the next write.
   */
  public byte[] getArray() {
    return array;
  }

  public int getLength() {
    return length;
  }

  public byte[] toByteArray() {
    return Arrays.copyOf(array, length);
  }

  public void writeByte(int value) {
    int offset = reserveBytes(1);
    array[offset] = (byte) value;
  }

  public void writeBoolean(boolean value) {
    writeByte(value ? 1 : 0);
  }

  public void writeInt(int value) {
    int offset = reserveBytes(Integer.BYTES);
    INT_VIEW.set(array, offset, value);
  }

  public void writeLong(long value) {
    int offset = reserveBytes(Long.BYTES);
    LONG_VIEW.set(array, offset, value);
  }

  /** Appends {@code bytes} without a length prefix. */
  public void writeRaw(byte[] bytes) {
    int offset = reserveBytes(bytes.length);
    System.arraycopy(bytes, 0, array, offset, bytes.length);
  }

  /** Applies the decoder's nesting limit, so that whatever is stored can be read back. */
  public void enterRecord() {
    if (++depth > Encoding.MAX_DEPTH) {
      throw new IllegalArgumentException("record nesting exceeds maxDepth=" + Encoding.MAX_DEPTH);
    }
  }

  public void leaveRecord() {
    depth--;
  }

  private int reserveBytes(int count) {
    int offset = length;
    if (count > array.length - offset) {
      int doubledLength = (int) Math.min(2L * array.length, MAX_ARRAY_LENGTH);
      array = Arrays.copyOf(array, Math.max(Math.addExact(offset, count), doubledLength));
    }
    length = offset + count;
    return offset;
  }

  /** Starts a record that has {@link Since} components. Returns the offset of its prefix. */
  public int beginExtensible(int format) {
    writeByte(Encoding.PREFIX_BASE + format);
    return length - 1;
  }

  /** Removes the prefix and the extension fields if the record has an encoding without them. */
  public void endExtensible(int prefixOffset, int extensionOffset) {
    if (Encoding.isPrefixRedundant(array, prefixOffset, extensionOffset, length)) {
      length = extensionOffset - 1;
      System.arraycopy(array, prefixOffset + 1, array, prefixOffset, length - prefixOffset);
    }
  }
}
