package org.tarnwell.protocol.wallet;

import java.nio.ByteBuffer;
import org.tarnwell.protocol.crypto.PublicKey;

/** A wallet: the id of its ledger and its public key. The text form is bech32m. */
public record Address(int ledger, PublicKey key) {
  private static final String PREFIX = "tw";
  private static final byte VERSION = 0;
  private static final int PAYLOAD_BYTES = 1 + Integer.BYTES + PublicKey.LENGTH;
  private static final int GROUP_COUNT = (PAYLOAD_BYTES * 8 + 4) / 5;
  private static final int PADDING_MASK = (1 << (GROUP_COUNT * 5 - PAYLOAD_BYTES * 8)) - 1;

  public Address {
    if (ledger < 0) {
      throw new IllegalArgumentException("ledger=" + ledger + " is negative");
    }
  }

  /** Parses the text form, or throws {@link IllegalArgumentException} with the reason. */
  public static Address parseAddress(String text) {
    Bech32m.Decoded decoded = Bech32m.decodeText(text);
    if (!decoded.prefix().equals(PREFIX)) {
      throw new IllegalArgumentException(
          "address prefix=" + decoded.prefix() + ", expected " + PREFIX);
    }
    byte[] groups = decoded.groups().getArray();
    ByteBuffer payload = ByteBuffer.wrap(Bech32m.regroupBits(groups, 5, 8, PAYLOAD_BYTES));
    byte version = payload.get();
    if (version != VERSION) {
      throw new IllegalArgumentException(
          "address version=" + (version & 0xff) + ", expected " + VERSION);
    }
    if (groups.length != GROUP_COUNT || (groups[GROUP_COUNT - 1] & PADDING_MASK) != 0) {
      throw new IllegalArgumentException("address has an invalid length or padding");
    }
    int ledger = payload.getInt();
    byte[] key = new byte[PublicKey.LENGTH];
    payload.get(key);
    return new Address(ledger, PublicKey.wrapArray(key));
  }

  @Override
  public String toString() {
    byte[] payload =
        ByteBuffer.allocate(PAYLOAD_BYTES).put(VERSION).putInt(ledger).put(key.getArray()).array();
    return Bech32m.encodeText(PREFIX, Bech32m.regroupBits(payload, 8, 5, GROUP_COUNT));
  }
}
