package org.tarnwell.protocol.wallet;

import java.nio.ByteBuffer;
import org.tarnwell.protocol.crypto.PublicKey;
import org.tarnwell.protocol.encoding.JsonText;

/** A wallet: the id of its ledger and its public key. The text form is bech32m. */
@JsonText(parser = "parseAddress")
public record Address(int ledger, PublicKey key) {
  private static final String PREFIX = "tw";
  private static final int PAYLOAD_BYTES = Integer.BYTES + PublicKey.LENGTH;

  public Address {
    if (ledger < 0) {
      throw new IllegalArgumentException("ledger=" + ledger + " is negative");
    }
  }

  /** Parses the text form, or throws {@link IllegalArgumentException} with the reason. */
  public static Address parseAddress(String text) {
    ByteBuffer payload = ByteBuffer.wrap(AddressText.decodePayload(PREFIX, PAYLOAD_BYTES, text));
    int ledger = payload.getInt();
    byte[] key = new byte[PublicKey.LENGTH];
    payload.get(key);
    return new Address(ledger, PublicKey.wrapArray(key));
  }

  @Override
  public String toString() {
    return AddressText.encodePayload(
        PREFIX, ByteBuffer.allocate(PAYLOAD_BYTES).putInt(ledger).put(key.getArray()).array());
  }
}
