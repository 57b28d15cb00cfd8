package org.tarnwell.protocol.crypto;

import java.util.Arrays;
import java.util.HexFormat;
import org.tarnwell.protocol.encoding.ByteValue;
import org.tarnwell.protocol.encoding.FixedBytes;
import org.tarnwell.protocol.encoding.Shape;

/** A SHA-256 digest. Ordered as unsigned bytes. */
public final class Hash extends ByteValue implements Comparable<Hash> {
  public static final int LENGTH = 32;
  public static final FixedBytes ENCODING = new FixedBytes(Shape.Scalar.HASH, LENGTH, Hash::new);
  public static final Hash ZERO = new Hash(new byte[LENGTH]);

  private Hash(byte[] array) {
    super(array, LENGTH);
  }

  /** Takes ownership of {@code array} without copying. */
  public static Hash wrapArray(byte[] array) {
    return new Hash(array);
  }

  /** Parses 64 hexadecimal digits, or throws {@link IllegalArgumentException}. */
  public static Hash parseHex(String text) {
    return wrapArray(HexFormat.of().parseHex(text));
  }

  @Override
  public int compareTo(Hash other) {
    return Arrays.compareUnsigned(getArray(), other.getArray());
  }
}
