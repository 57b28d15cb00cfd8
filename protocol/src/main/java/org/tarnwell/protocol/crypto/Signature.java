package org.tarnwell.protocol.crypto;

import java.util.HexFormat;
import org.tarnwell.protocol.encoding.ByteValue;

/** An Ed25519 signature. */
public final class Signature extends ByteValue {
  public static final int LENGTH = 64;

  private Signature(byte[] array) {
    super(array, LENGTH);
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
