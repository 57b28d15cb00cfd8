package org.tarnwell.protocol.encoding;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** A growable big-endian output buffer. Reusable through {@link #resetBuffer}; not thread-safe. */
public final class BinaryWriter {
  /** The largest array that every JVM allocates. */
  private static final int MAX_ARRAY_LENGTH = Integer.MAX_VALUE - 8;

  static final VarHandle INT_VIEW =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);
  static final VarHandle LONG_VIEW =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);
  private static final int PREFIX_WRITTEN = -1;
  private static final int INITIAL_CAPACITY_BYTES = 512;

  /** Holds a full update or a snapshot chunk, which would otherwise regrow the array each time. */
  private static final int MAX_RETAINED_BYTES = 2 * 1024 * 1024;

  private byte[] array = new byte[INITIAL_CAPACITY_BYTES];
  private int length;
  private int depth;

  /** The cache of {@link RepeatedRecordCodec}, which a reset keeps. */
  RepeatedRecordCodec.@Nullable Entry lastRepeatedEntry;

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

  public void writeBytes32(Bytes32 value) {
    int offset = reserveBytes(Bytes32.LENGTH);
    value.copyBytes(array, offset);
  }

  public void writeUuid(UUID value) {
    int offset = reserveBytes(2 * Long.BYTES);
    LONG_VIEW.set(array, offset, value.getMostSignificantBits());
    LONG_VIEW.set(array, offset + Long.BYTES, value.getLeastSignificantBits());
  }

  /** Appends the length of the UTF-8 form and that form. */
  public void writeString(String value) {
    if (value.isEmpty()) {
      writeInt(0);
    } else {
      writeWithLength(ScalarCodecs.requireUnicode(value).getBytes(StandardCharsets.UTF_8));
    }
  }

  void writeWithLength(byte[] bytes) {
    writeInt(bytes.length);
    writeRaw(bytes);
  }

  int getDepth() {
    return depth;
  }

  /** Applies the decoder's nesting limit, so that whatever is stored can be read back. */
  public void enterRecord() {
    if (++depth > Encoding.MAX_DEPTH) {
      throw createDepthError();
    }
  }

  private static IllegalArgumentException createDepthError() {
    return new IllegalArgumentException("record nesting exceeds maxDepth=" + Encoding.MAX_DEPTH);
  }

  public void leaveRecord() {
    depth--;
  }

  /** Stays within the 35 bytes of bytecode that every compiler inlines. */
  private int reserveBytes(int count) {
    int offset = length;
    if (count > array.length - offset) {
      growArray(count);
    }
    length = offset + count;
    return offset;
  }

  private void growArray(int count) {
    array = Arrays.copyOf(array, computeCapacity(array.length, Math.addExact(length, count)));
  }

  /** Doubles capacity as far as an array allows, so that no size makes every write copy it. */
  static int computeCapacity(int capacity, int minCapacity) {
    return Math.max(minCapacity, (int) Math.min(2L * capacity, MAX_ARRAY_LENGTH));
  }

  /**
   * Starts a record that has {@link Since} components of format, with its prefix unless they are
   * all defaults. Returns the value for {@link #beginExtension}.
   */
  public int beginExtensible(int format, boolean hasOnlyDefaults) {
    if (hasOnlyDefaults) {
      return length;
    }
    writeByte(Encoding.PREFIX_BASE + format);
    return PREFIX_WRITTEN;
  }

  /**
   * Returns whether the components of format follow. Defaults need the prefix too if the record's
   * earlier form starts with that byte.
   */
  public boolean beginExtension(int format, int prefixOffset) {
    if (prefixOffset == PREFIX_WRITTEN) {
      return true;
    }
    byte prefix = (byte) (Encoding.PREFIX_BASE + format);
    if (array[prefixOffset] != prefix) {
      return false;
    }
    int movedBytes = reserveBytes(1) - prefixOffset;
    System.arraycopy(array, prefixOffset, array, prefixOffset + 1, movedBytes);
    return true;
  }
}
