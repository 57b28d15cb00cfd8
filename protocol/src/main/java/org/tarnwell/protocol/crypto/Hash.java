package org.tarnwell.protocol.crypto;

import java.util.HexFormat;
import org.tarnwell.protocol.encoding.BinaryReader;
import org.tarnwell.protocol.encoding.Bytes32;
import org.tarnwell.protocol.encoding.FixedBytes;
import org.tarnwell.protocol.encoding.Shape;

/** A SHA-256 digest. Ordered as unsigned bytes. */
public final class Hash extends Bytes32 implements Comparable<Hash> {
  public static final FixedBytes ENCODING =
      new FixedBytes(Shape.Scalar.HASH, LENGTH, Hash::wrapArray, Hash::readValue);
  public static final Hash ZERO = new Hash(new byte[LENGTH]);

  private Hash(byte[] array) {
    super(array);
  }

  private Hash(byte[] array, int offset) {
    super(array, offset);
  }

  private Hash(BinaryReader reader) {
    super(reader);
  }

  public static Hash readValue(BinaryReader reader) {
    return new Hash(reader);
  }

  /** Copies 32 bytes of {@code array}, starting at {@code offset}. */
  public static Hash copyRange(byte[] array, int offset) {
    return new Hash(array, offset);
  }

  /** Copies {@code array}, which must have 32 bytes. */
  public static Hash wrapArray(byte[] array) {
    return new Hash(array);
  }

  /** Parses 64 hexadecimal digits, or throws {@link IllegalArgumentException}. */
  public static Hash parseHex(String text) {
    return wrapArray(HexFormat.of().parseHex(text));
  }

  @Override
  public int compareTo(Hash other) {
    return compareBytes(other);
  }
}
