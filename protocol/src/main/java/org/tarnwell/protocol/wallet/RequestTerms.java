package org.tarnwell.protocol.wallet;

import java.nio.ByteBuffer;
import java.util.UUID;
import org.tarnwell.protocol.crypto.Domain;
import org.tarnwell.protocol.crypto.Hashing;

/**
 * Marks a transfer as the payment of a payment request, whose other terms are the transfer's
 * recipient, amount and memo. The recipient's ledger enforces them (docs/ledger.md).
 *
 * @param expires Unix time in seconds; only an update with an earlier time credits the payment
 * @param nonce random; distinguishes requests with equal terms
 */
public record RequestTerms(long expires, UUID nonce) {
  /** The last second of the year 9999. */
  public static final long MAX_EXPIRES = 253_402_300_799L;

  private static final long VERSION_MASK = 0xf000;
  private static final long SUFFIX_MASK = 0xffff;

  /** The input of a payment request's id. */
  @Domain(70)
  public record IdInput(Address recipient, long amount, String reference, RequestTerms terms) {}

  public RequestTerms {
    if (expires < 0 || expires > MAX_EXPIRES) {
      throw new IllegalArgumentException(
          "expires=" + expires + " must be within the years 1970..9999");
    }
  }

  /**
   * Returns the request's id: the first 14 bytes of its hash and two zeros, as a version 8 UUID.
   */
  public UUID computeRequestId(Address recipient, long amount, String reference) {
    ByteBuffer words =
        ByteBuffer.wrap(
            Hashing.hashRecord(new IdInput(recipient, amount, reference, this)).getArray());
    return new UUID(
        (words.getLong() & ~VERSION_MASK) | 0x8000,
        (words.getLong() & (-1L >>> 2) & ~SUFFIX_MASK) | Long.MIN_VALUE);
  }

  /** Returns whether id has the form of a payment request's id. No id of an attempt has it. */
  public static boolean isRequestId(UUID id) {
    return id.version() == 8 && (id.getLeastSignificantBits() & SUFFIX_MASK) == 0;
  }

  /**
   * Returns the id under which nodes index the request's payment among its recipient's outcomes. It
   * has the unassigned UUID version 15, so the recipient can use requestId for a payment of its
   * own.
   */
  public static UUID computeLookupId(UUID requestId) {
    return new UUID(
        requestId.getMostSignificantBits() | VERSION_MASK, requestId.getLeastSignificantBits());
  }

  public boolean isExpiredAt(long timeMillis) {
    return timeMillis >= expires * 1000;
  }
}
