package org.tarnwell.client;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.UUID;
import org.tarnwell.protocol.crypto.Hashing;
import org.tarnwell.protocol.wallet.Address;

/** Creates request ids. */
public final class RequestIds {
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

  /**
   * Returns the id of a batch's row. It does not depend on the row's position or amount, so
   * reordering rows pays nobody twice, and a changed amount is a conflict.
   *
   * @param occurrence the number of earlier rows to recipient that have no id of their own
   */
  public static UUID deriveRowId(UUID batchId, Address recipient, int occurrence) {
    return deriveId(batchId, "row:" + recipient + ":" + occurrence);
  }

  /** Returns the id of a refund of payer's payment, after attempt earlier ones have failed. */
  public static UUID deriveRefundId(UUID paymentId, Address payer, int attempt) {
    return deriveId(paymentId, "refund:" + payer + (attempt == 0 ? "" : ":" + attempt));
  }

  /** Keeps the first 48 bits of parent, which are the time of a version 7 UUID. */
  private static UUID deriveId(UUID parent, String label) {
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
