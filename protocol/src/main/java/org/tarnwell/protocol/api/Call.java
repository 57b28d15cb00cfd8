package org.tarnwell.protocol.api;

import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.Limits;
import org.tarnwell.protocol.crypto.PublicKey;
import org.tarnwell.protocol.encoding.Tag;
import org.tarnwell.protocol.wallet.SignedRequest;

/** One operation of the wallet API, addressed to a ledger. */
public sealed interface Call {
  /**
   * Answered with the saved {@link Answer.Outcome} of (wallet, id), which may be an earlier one.
   */
  @Tag(1)
  record Submit(SignedRequest request) implements Call {}

  /** Answered with the saved {@link Answer.Outcome}, or with NOT_FOUND, which proves nothing. */
  @Tag(2)
  record GetOutcome(PublicKey wallet, UUID id) implements Call {}

  /** Waits for the destination's {@link Answer.Outcome} of a channel message: CREDIT or Refusal. */
  @Tag(3)
  record GetCredit(int source, long channelSequence) implements Call {}

  /**
   * Answered with a {@link Answer.WalletPage}.
   *
   * @param nonce random, for a linearizable read; null allows a cached one
   * @param after the cursor: entries with a greater sequence are returned; LATEST for the newest
   * @param limit 0 reads only the balance
   */
  @Tag(4)
  record Read(PublicKey wallet, @Nullable UUID nonce, long after, int limit) implements Call {
    public static final long LATEST = -1;

    public Read {
      if (after < LATEST || limit < 0 || limit > Limits.MAX_HISTORY_PAGE_ENTRIES) {
        throw new IllegalArgumentException(
            "after=%d must be at least -1 and limit=%d within 0..%d"
                .formatted(after, limit, Limits.MAX_HISTORY_PAGE_ENTRIES));
      }
    }
  }

  /** Waits until the wallet has an entry past after, then answers as a cached {@link Read}. */
  @Tag(5)
  record Watch(PublicKey wallet, long after) implements Call {
    public Watch {
      if (after < 0) {
        throw new IllegalArgumentException("after=" + after + " must not be negative");
      }
    }
  }

  /** Answered with an {@link Answer.UpdatePage} by any node that holds the ledger. */
  @Tag(6)
  record GetUpdates(long fromHeight) implements Call {}

  /** Answered with the newest {@link Answer.Head} by any replica. */
  @Tag(7)
  record GetHead() implements Call {}
}
