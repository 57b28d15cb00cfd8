package org.tarnwell.client;

import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.UUID;
import org.tarnwell.protocol.crypto.Hashing;
import org.tarnwell.protocol.wallet.Address;

/** Creates request ids. */
public final class RequestIds {
  static final int MAX_ATTEMPTS = 255;

  private RequestIds() {}

  /**
   * Returns a version 7 UUID (RFC 9562): the time in milliseconds, then 74 random bits. Nodes index
   * time-ordered ids at a cost that does not grow with a ledger's history.
   */
  public static UUID createId() {
    UUID random = UUID.randomUUID();
    return new UUID(
        System.currentTimeMillis() << 16 | 0x7000 | (random.getMostSignificantBits() & 0xfff),
        random.getLeastSignificantBits());
  }

  /** Returns the id of a slot of recipient's {@link SlotTree}. */
  static UUID deriveRowId(UUID batchUuid, Address recipient, BigInteger slotIndex) {
    return deriveId(batchUuid, "row:" + recipient + ":" + slotIndex);
  }

  /**
   * Returns the id of a refund of payer's payment that follows slot earlier ones, failed or not.
   */
  public static UUID deriveRefundId(UUID paymentId, Address payer, int slot) {
    return deriveId(paymentId, "refund:" + payer + (slot == 0 ? "" : ":" + slot));
  }

  /** Returns the id of the payment of a payment request, after attempt earlier ones have failed. */
  static UUID deriveAttemptId(UUID requestId, int attempt) {
    return new UUID(
        requestId.getMostSignificantBits(), requestId.getLeastSignificantBits() ^ (attempt + 1));
  }

  /** Keeps the first 48 bits of parent, which are the time of a version 7 UUID. */
  static UUID deriveId(UUID parent, String label) {
    byte[] text = label.getBytes(StandardCharsets.UTF_8);
    byte[] input =
        ByteBuffer.allocate(16 + text.length)
            .putLong(parent.getMostSignificantBits())
            .putLong(parent.getLeastSignificantBits())
            .put(text)
            .array();
    ByteBuffer digest = ByteBuffer.wrap(Hashing.hashBytes(input).getArray());
    return new UUID(
        (parent.getMostSignificantBits() & ~0xffffL)
            | (parent.version() == 7 ? 0x7000 : 0x8000)
            | (digest.getLong() & 0xfff),
        (digest.getLong() & (-1L >>> 2)) | Long.MIN_VALUE);
  }
}
