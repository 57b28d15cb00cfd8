package org.tarnwell.protocol.wallet;

import java.util.UUID;
import org.tarnwell.protocol.crypto.PublicKey;

/** The proof of work in a request's id, which admits it to a ledger whose ration is used up. */
public final class RequestWork {
  private static final long VARIANT_MASK = 0xc000_0000_0000_0000L;

  private RequestWork() {}

  /** Returns the work of a request with this {@link RequestKey#computeFingerprint}. */
  public static int countBits(UUID fingerprint) {
    return Long.numberOfLeadingZeros(fingerprint.getMostSignificantBits());
  }

  /**
   * Returns the first id from start with at least bitCount bits of work, after about 2^bitCount
   * hashes.
   */
  public static UUID findId(PublicKey wallet, UUID start, int bitCount) {
    long variant = start.getLeastSignificantBits() & VARIANT_MASK;
    for (long counter = start.getLeastSignificantBits(); ; counter++) {
      UUID id = new UUID(start.getMostSignificantBits(), variant | (counter & ~VARIANT_MASK));
      if (countBits(new RequestKey(wallet, id).computeFingerprint()) >= bitCount) {
        return id;
      }
    }
  }
}
