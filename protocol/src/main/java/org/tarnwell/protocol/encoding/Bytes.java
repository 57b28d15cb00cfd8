package org.tarnwell.protocol.encoding;

import java.util.HexFormat;

/** An immutable byte string of any length. */
public final class Bytes extends ByteValue {
  public static final Bytes EMPTY = new Bytes(new byte[0]);

  private Bytes(byte[] array) {
    super(array);
  }

  /** Takes ownership of {@code array} without copying. */
  public static Bytes wrapArray(byte[] array) {
    return new Bytes(array);
  }

  /** Parses hexadecimal text, or throws {@link IllegalArgumentException}. */
  public static Bytes parseHex(String text) {
    return wrapArray(HexFormat.of().parseHex(text));
  }
}
