package org.tarnwell.protocol.encoding;

import java.util.Arrays;
import java.util.HexFormat;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** An immutable byte string. Values of different subclasses are never equal. */
public abstract class ByteValue {
  private final byte[] array;

  protected ByteValue(byte[] array) {
    this.array = Objects.requireNonNull(array, "array");
  }

  protected ByteValue(byte[] array, int expectedLength) {
    this.array = requireLength(array, expectedLength);
  }

  static byte[] requireLength(byte[] array, int expectedLength) {
    if (array.length != expectedLength) {
      throw new IllegalArgumentException(
          "length=" + array.length + " bytes, expected " + expectedLength);
    }
    return array;
  }

  /** One step of a hash code over eight bytes. */
  static long mixWord(long code, long word) {
    long product = (code + word) * 0x9e3779b97f4a7c15L;
    return product ^ (product >>> 32);
  }

  /** Returns the backing array without copying. The caller must not modify it. */
  public final byte[] getArray() {
    return array;
  }

  public final int getLength() {
    return array.length;
  }

  @Override
  @SuppressWarnings("EqualsGetClass") // Subclasses are final and must stay distinct.
  public final boolean equals(@Nullable Object other) {
    return other != null
        && getClass() == other.getClass()
        && Arrays.equals(array, ((ByteValue) other).array);
  }

  @Override
  public final int hashCode() {
    long code = array.length;
    int offset = 0;
    for (; offset + Long.BYTES <= array.length; offset += Long.BYTES) {
      code = mixWord(code, (long) BinaryWriter.LONG_VIEW.get(array, offset));
    }
    for (; offset < array.length; offset++) {
      code = code * 257 + array[offset];
    }
    return (int) code;
  }

  /** Returns lowercase hexadecimal text. */
  @Override
  public final String toString() {
    return HexFormat.of().formatHex(array);
  }
}
