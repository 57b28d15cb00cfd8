package org.tarnwell.protocol.crypto;

import java.util.HexFormat;
import org.tarnwell.protocol.encoding.BinaryReader;
import org.tarnwell.protocol.encoding.ByteValue;
import org.tarnwell.protocol.encoding.FixedBytes;
import org.tarnwell.protocol.encoding.Shape;

/** An Ed25519 signature. */
public final class Signature extends ByteValue {
  public static final int LENGTH = 64;
  public static final FixedBytes ENCODING =
      new FixedBytes(Shape.Scalar.SIGNATURE, LENGTH, Signature::new, Signature::readValue);

  private Signature(byte[] array) {
    super(array, LENGTH);
  }

  public static Signature readValue(BinaryReader reader) {
    return new Signature(reader.readRaw(LENGTH));
  }

  /** Takes ownership of {@code array} without copying. */
  public static Signature wrapArray(byte[] array) {
    return new Signature(array);
  }

  /** Parses 128 hexadecimal digits, or throws {@link IllegalArgumentException}. */
  public static Signature parseHex(String text) {
    return wrapArray(HexFormat.of().parseHex(text));
  }
}
