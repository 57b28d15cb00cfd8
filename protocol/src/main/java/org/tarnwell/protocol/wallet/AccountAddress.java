package org.tarnwell.protocol.wallet;

import org.tarnwell.protocol.crypto.Ed25519;
import org.tarnwell.protocol.crypto.PublicKey;

/** A chain account. The text form is bech32m, so a typing error is refused. */
public record AccountAddress(PublicKey key) {
  private static final String PREFIX = "twa";

  /** Parses the text form, or throws {@link IllegalArgumentException} with the reason. */
  public static AccountAddress parseAddress(String text) {
    byte[] key = AddressText.decodePayload(PREFIX, PublicKey.LENGTH, text);
    return new AccountAddress(Ed25519.requireValidKey(PublicKey.wrapArray(key)));
  }

  /**
   * Parses 64 hexadecimal digits. They have no checksum: about half of all typing errors give
   * another valid key.
   */
  public static AccountAddress parseRawKey(String hex) {
    return new AccountAddress(Ed25519.requireValidKey(PublicKey.parseHex(hex)));
  }

  @Override
  public String toString() {
    return AddressText.encodePayload(PREFIX, key.getArray());
  }
}
