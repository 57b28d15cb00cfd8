package org.tarnwell.protocol.encoding;

import static org.tarnwell.protocol.encoding.BinaryWriter.LONG_VIEW;

import java.util.HexFormat;
import org.jspecify.annotations.Nullable;

/**
 * An immutable string of 32 bytes. It holds them in fields, which saves an array and a cache miss
 * per value. Values of different subclasses are never equal.
 */
public abstract class Bytes32 {
  public static final int LENGTH = 32;

  // Big-endian.
  private final long word0;
  private final long word1;
  private final long word2;
  private final long word3;

  /** Copies 32 bytes of array, starting at offset. */
  protected Bytes32(byte[] array, int offset) {
    word0 = (long) LONG_VIEW.get(array, offset);
    word1 = (long) LONG_VIEW.get(array, offset + 8);
    word2 = (long) LONG_VIEW.get(array, offset + 16);
    word3 = (long) LONG_VIEW.get(array, offset + 24);
  }

  protected Bytes32(BinaryReader reader) {
    this(reader.getArray(), reader.consumeBytes(LENGTH));
  }

  /** Copies all of array, or throws {@link IllegalArgumentException} for another length. */
  protected Bytes32(byte[] array) {
    this(ByteValue.requireLength(array, LENGTH), 0);
  }

  /** Returns a new array. */
  public final byte[] getArray() {
    byte[] array = new byte[LENGTH];
    copyBytes(array, 0);
    return array;
  }

  /** Writes the 32 bytes to array, starting at offset. */
  public final void copyBytes(byte[] array, int offset) {
    LONG_VIEW.set(array, offset, word0);
    LONG_VIEW.set(array, offset + 8, word1);
    LONG_VIEW.set(array, offset + 16, word2);
    LONG_VIEW.set(array, offset + 24, word3);
  }

  /** Returns the big-endian value of the eight bytes at 8 * index, for an index from 0 to 3. */
  public final long getWord(int index) {
    return switch (index) {
      case 0 -> word0;
      case 1 -> word1;
      case 2 -> word2;
      case 3 -> word3;
      default -> throw new IndexOutOfBoundsException(index);
    };
  }

  /** Mixes all bytes. It is no cryptographic hash: a peer can choose values that collide. */
  public final long computeLongHashCode() {
    long code = ByteValue.mixWord(ByteValue.mixWord(LENGTH, word0), word1);
    return ByteValue.mixWord(ByteValue.mixWord(code, word2), word3);
  }

  /** Orders as unsigned bytes. */
  protected final int compareBytes(Bytes32 other) {
    if (word0 != other.word0) {
      return Long.compareUnsigned(word0, other.word0);
    }
    if (word1 != other.word1) {
      return Long.compareUnsigned(word1, other.word1);
    }
    return word2 != other.word2
        ? Long.compareUnsigned(word2, other.word2)
        : Long.compareUnsigned(word3, other.word3);
  }

  @Override
  @SuppressWarnings("EqualsGetClass") // Subclasses are final and must stay distinct.
  public final boolean equals(@Nullable Object other) {
    return other instanceof Bytes32 value
        && getClass() == value.getClass()
        && word0 == value.word0
        && word1 == value.word1
        && word2 == value.word2
        && word3 == value.word3;
  }

  @Override
  public final int hashCode() {
    return (int) computeLongHashCode();
  }

  /** Returns lowercase hexadecimal text. */
  @Override
  public final String toString() {
    return HexFormat.of().formatHex(getArray());
  }
}
