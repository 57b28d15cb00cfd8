package org.tarnwell.protocol.wallet;

import java.nio.ByteBuffer;
import java.util.Arrays;

/** The text form of every address: a prefix, then a version byte and a payload in bech32m. */
final class AddressText {
  private static final byte VERSION = 0;

  private AddressText() {}

  static String encodePayload(String prefix, byte[] payload) {
    byte[] data = ByteBuffer.allocate(1 + payload.length).put(VERSION).put(payload).array();
    return Bech32m.encodeText(prefix, Bech32m.regroupBits(data, 8, 5, countGroups(data.length)));
  }

  /** Returns payloadBytes bytes, or throws {@link IllegalArgumentException} with the reason. */
  static byte[] decodePayload(String prefix, int payloadBytes, String text) {
    Bech32m.Decoded decoded = Bech32m.decodeText(text);
    if (!decoded.prefix().equals(prefix)) {
      throw new IllegalArgumentException(
          "address prefix=" + decoded.prefix() + ", expected " + prefix);
    }
    byte[] groups = decoded.groups().getArray();
    byte[] data = Bech32m.regroupBits(groups, 5, 8, 1 + payloadBytes);
    if (data[0] != VERSION) {
      throw new IllegalArgumentException(
          "address version=" + (data[0] & 0xff) + ", expected " + VERSION);
    }
    int groupCount = countGroups(data.length);
    int paddingMask = (1 << (groupCount * 5 - data.length * 8)) - 1;
    if (groups.length != groupCount || (groups[groupCount - 1] & paddingMask) != 0) {
      throw new IllegalArgumentException("address has an invalid length or padding");
    }
    return Arrays.copyOfRange(data, 1, data.length);
  }

  private static int countGroups(int byteCount) {
    return (byteCount * 8 + 4) / 5;
  }
}
