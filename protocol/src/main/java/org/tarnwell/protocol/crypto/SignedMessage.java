package org.tarnwell.protocol.crypto;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/** Builds the bytes under every signature. The network id prevents replay on another network. */
final class SignedMessage {
  private static final byte[] PREFIX = "tarnwell/1".getBytes(StandardCharsets.US_ASCII);

  private SignedMessage() {}

  static byte[] createMessage(Hash networkId, Hash digest) {
    byte[] message = Arrays.copyOf(PREFIX, PREFIX.length + 2 * Hash.LENGTH);
    System.arraycopy(networkId.getArray(), 0, message, PREFIX.length, Hash.LENGTH);
    System.arraycopy(digest.getArray(), 0, message, PREFIX.length + Hash.LENGTH, Hash.LENGTH);
    return message;
  }
}
