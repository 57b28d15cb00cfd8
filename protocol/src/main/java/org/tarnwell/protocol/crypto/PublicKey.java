package org.tarnwell.protocol.crypto;

import java.util.HexFormat;
import org.tarnwell.protocol.encoding.BinaryReader;
import org.tarnwell.protocol.encoding.Bytes32;
import org.tarnwell.protocol.encoding.FixedBytes;
import org.tarnwell.protocol.encoding.Shape;

/**
 * An Ed25519 public key, not yet validated. Ordered as unsigned bytes, which also keeps hash map
 * lookups logarithmic when a client chooses colliding keys.
 */
public final class PublicKey extends Bytes32 implements Comparable<PublicKey> {
  public static final FixedBytes ENCODING =
      new FixedBytes(Shape.Scalar.PUBLIC_KEY, LENGTH, PublicKey::wrapArray, PublicKey::readValue);

  private PublicKey(byte[] array) {
    super(array);
  }

  private PublicKey(byte[] array, int offset) {
    super(array, offset);
  }

  private PublicKey(BinaryReader reader) {
    super(reader);
  }

  public static PublicKey readValue(BinaryReader reader) {
    return new PublicKey(reader);
  }

  /** Copies 32 bytes of {@code array}, starting at {@code offset}. */
  public static PublicKey copyRange(byte[] array, int offset) {
    return new PublicKey(array, offset);
  }

  /** Copies {@code array}, which must have 32 bytes. */
  public static PublicKey wrapArray(byte[] array) {
    return new PublicKey(array);
  }

  /** Parses 64 hexadecimal digits, or throws {@link IllegalArgumentException}. */
  public static PublicKey parseHex(String text) {
    return wrapArray(HexFormat.of().parseHex(text));
  }

  @Override
  public int compareTo(PublicKey other) {
    return compareBytes(other);
  }
}
