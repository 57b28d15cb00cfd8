package org.tarnwell.protocol.encoding;

import java.util.Arrays;
import java.util.Objects;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * Big-endian input over part of an array. Every read throws {@link MalformedException} on invalid
 * input.
 */
public final class BinaryReader {
  private static final int NO_PREFIX = -1;
  private static final byte[] DEFAULT_EXTENSION = new byte[1024];

  private final byte[] array;
  private final int limit;
  private final int maxItemCount;
  private int position;
  private long itemCount;
  private int depth;
  private @Nullable BinaryReader defaultReader;

  public BinaryReader(byte[] array, int offset, int length) {
    this(array, offset, length, Integer.MAX_VALUE);
  }

  /** maxItemCount bounds the items of all lists together. */
  BinaryReader(byte[] array, int offset, int length, int maxItemCount) {
    this.maxItemCount = maxItemCount;
    this.array = array;
    this.position = Objects.checkFromIndexSize(offset, length, array.length);
    this.limit = offset + length;
  }

  public int getRemainingBytes() {
    return limit - position;
  }

  /** Returns the next byte as a value from 0 to 255. */
  public int readByte() {
    return array[consumeBytes(1)] & 0xff;
  }

  public boolean readBoolean() {
    int value = readByte();
    if (value > 1) {
      throw new MalformedException("boolean byte=" + value + ", expected 0 or 1");
    }
    return value == 1;
  }

  public int readInt() {
    return (int) BinaryWriter.INT_VIEW.get(array, consumeBytes(Integer.BYTES));
  }

  public long readLong() {
    return (long) BinaryWriter.LONG_VIEW.get(array, consumeBytes(Long.BYTES));
  }

  /** Reads a length or item count. Every item takes at least one byte, which bounds the count. */
  public int readCount() {
    int count = readInt();
    if (count < 0 || count > getRemainingBytes()) {
      throw new MalformedException(
          "count="
              + Integer.toUnsignedString(count)
              + " exceeds remainingBytes="
              + getRemainingBytes());
    }
    return count;
  }

  /** Reads the number of a list's items. */
  int readItemCount() {
    int count = readCount();
    addItemCount(count);
    return count;
  }

  void addItemCount(long count) {
    itemCount += count;
    if (itemCount > maxItemCount) {
      throw new MalformedException(
          "itemCount=" + itemCount + " exceeds maxItemCount=" + maxItemCount);
    }
  }

  long getItemCount() {
    return itemCount;
  }

  int getDepth() {
    return depth;
  }

  byte[] getArray() {
    return array;
  }

  /** Returns whether the remaining input starts with bytes. */
  boolean startsWith(byte[] bytes) {
    return bytes.length <= getRemainingBytes()
        && Arrays.equals(array, position, position + bytes.length, bytes, 0, bytes.length);
  }

  public UUID readUuid() {
    return new UUID(readLong(), readLong());
  }

  public String readString() {
    int length = readCount();
    return length == 0 ? "" : ScalarCodecs.decodeUtf8(readRaw(length));
  }

  public byte[] readRaw(int length) {
    int offset = consumeBytes(length);
    return Arrays.copyOfRange(array, offset, offset + length);
  }

  public void enterRecord() {
    if (++depth > Encoding.MAX_DEPTH) {
      throw createDepthError();
    }
  }

  private static MalformedException createDepthError() {
    return new MalformedException("record nesting exceeds maxDepth=" + Encoding.MAX_DEPTH);
  }

  public void leaveRecord() {
    depth--;
  }

  public int getPosition() {
    return position;
  }

  /** Starts a record that has {@link Since} components. Returns the offset of its prefix, or -1. */
  public int beginExtensible(int format) {
    return position < limit && array[position] == (byte) (Encoding.PREFIX_BASE + format)
        ? position++
        : NO_PREFIX;
  }

  /** Returns the reader of the extension fields: this one, or one that yields their defaults. */
  public BinaryReader getExtensionReader(int prefixOffset) {
    if (prefixOffset != NO_PREFIX) {
      return this;
    }
    if (defaultReader == null) {
      defaultReader = new BinaryReader(DEFAULT_EXTENSION, 0, DEFAULT_EXTENSION.length);
    }
    defaultReader.position = 0;
    return defaultReader;
  }

  public void endExtensible(int prefixOffset, int extensionOffset) {
    if (prefixOffset != NO_PREFIX && isPrefixRedundant(prefixOffset, extensionOffset)) {
      throw new MalformedException(
          "record has prefix 0x%x, but all its format %d fields are defaults"
              .formatted(array[prefixOffset], array[prefixOffset] & 0x7f));
    }
  }

  /**
   * Returns whether a prefixed record must use the earlier form instead: its extension fields are
   * defaults, which encode to zeros, and that form would not itself start with the prefix.
   */
  private boolean isPrefixRedundant(int prefixOffset, int extensionOffset) {
    for (int offset = extensionOffset; offset < position; offset++) {
      if (array[offset] != 0) {
        return false;
      }
    }
    return array[prefixOffset + 1] != array[prefixOffset];
  }

  /** Skips count bytes, and returns their offset. */
  int consumeBytes(int count) {
    int offset = position;
    if (count > limit - offset) {
      throw createTruncationError(count);
    }
    position = offset + count;
    return offset;
  }

  private MalformedException createTruncationError(int count) {
    return new MalformedException(
        "input is truncated: requiredBytes=" + count + ", remainingBytes=" + getRemainingBytes());
  }
}
