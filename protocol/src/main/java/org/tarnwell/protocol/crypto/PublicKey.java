package org.tarnwell.protocol.crypto;

import java.util.Arrays;
import java.util.HexFormat;
import org.tarnwell.protocol.encoding.ByteValue;
import org.tarnwell.protocol.encoding.FixedBytes;
import org.tarnwell.protocol.encoding.Shape;

/**
 * An Ed25519 public key, not yet validated. Ordered as unsigned bytes, which also keeps hash map
 * lookups logarithmic when a client chooses colliding keys.
 */
public final class PublicKey extends ByteValue implements Comparable<PublicKey> {
  public static final int LENGTH = 32;
  public static final FixedBytes ENCODING =
      new FixedBytes(Shape.Scalar.PUBLIC_KEY, LENGTH, PublicKey::new);

  private PublicKey(byte[] array) {
    super(array, LENGTH);
  }

  /** Takes ownership of {@code array} without copying. */
  public static PublicKey wrapArray(byte[] array) {
    return new PublicKey(array);
  }

  /** Parses 64 hexadecimal digits, or throws {@link IllegalArgumentException}. */
  public static PublicKey parseHex(String text) {
    return wrapArray(HexFormat.of().parseHex(text));
  }

  @Override
  public int compareTo(PublicKey other) {
    return Arrays.compareUnsigned(getArray(), other.getArray());
  }
}
