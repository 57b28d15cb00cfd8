package org.tarnwell.protocol.api;

import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.Limits;
import org.tarnwell.protocol.crypto.PublicKey;
import org.tarnwell.protocol.encoding.Since;
import org.tarnwell.protocol.encoding.Tag;
import org.tarnwell.protocol.wallet.Address;
import org.tarnwell.protocol.wallet.EntryType;
import org.tarnwell.protocol.wallet.SignedRequest;

/** One operation of the wallet API, addressed to a ledger. */
public sealed interface Call {
  /** Returns the nonce that makes this call a linearizable read, or null. */
  default @Nullable UUID findNonce() {
    return switch (this) {
      case Read read -> read.nonce();
      case GetFeedHead get -> get.nonce();
      case GetGrant get -> get.nonce();
      default -> null;
    };
  }

  /** Returns whether this call waits for an entry that may never come. */
  default boolean isWatch() {
    return this instanceof Watch || (this instanceof GetFeedPage get && get.waits());
  }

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
   * @param withGrants asks for an {@link Answer.GrantsPage}
   */
  @Tag(4)
  record Read(
      PublicKey wallet, @Nullable UUID nonce, long after, int limit, @Since(4) boolean withGrants)
      implements Call {
    public static final long LATEST = -1;

    public Read(PublicKey wallet, @Nullable UUID nonce, long after, int limit) {
      this(wallet, nonce, after, limit, false);
    }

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
  record GetUpdates(long fromHeight) implements Call {
    public GetUpdates {
      if (fromHeight < 1) {
        throw new IllegalArgumentException("fromHeight=" + fromHeight + " must be at least 1");
      }
    }
  }

  /** Answered with the newest {@link Answer.Head} by any replica. */
  @Tag(7)
  record GetHead() implements Call {}

  /**
   * Answered by any member that holds the whole history, with a signed {@link Statement.Absence}.
   */
  @Tag(8)
  record GetAbsence(PublicKey wallet, List<UUID> ids) implements Call {
    public GetAbsence {
      ids = List.copyOf(ids);
      if (ids.size() > Limits.MAX_BATCH_CALLS) {
        throw new IllegalArgumentException(
            "ids has " + ids.size() + " items; the limit is " + Limits.MAX_BATCH_CALLS);
      }
    }
  }

  /**
   * Answered by any member that holds the header at height, with a signed {@link Statement.Commit}.
   */
  @Tag(9)
  record GetCommit(long height) implements Call {}

  /** Answered by any member, with a signed {@link Statement.Declaration}. */
  @Tag(14)
  record GetDeclaration() implements Call {}

  /**
   * Answered with the {@link Answer.Outcome} of the wallet's CREDIT or REFUND with this id, or with
   * NOT_FOUND, which proves nothing.
   *
   * @param counterparty the other wallet; null for the earliest entry with any, since senders
   *     choose ids
   */
  @Tag(10)
  record GetIncoming(PublicKey wallet, UUID id, EntryType type, @Nullable Address counterparty)
      implements Call {
    public GetIncoming {
      if (type != EntryType.CREDIT && type != EntryType.REFUND) {
        throw new IllegalArgumentException("type=" + type + " must be CREDIT or REFUND");
      }
    }
  }

  /**
   * Answered with an {@link Answer.Head} if the wallet is open, and otherwise with NOT_FOUND.
   * Neither is a proof.
   */
  @Tag(11)
  record CheckOpen(PublicKey wallet) implements Call {}

  /** Answered with an {@link Answer.ProvenTotals} by any replica. */
  @Tag(12)
  record GetTotals() implements Call {}

  /**
   * Answered with the {@link Answer.Outcome} of the MultiTransfer that debited rowId, or with
   * NOT_FOUND, which proves nothing.
   */
  @Tag(13)
  record GetRowOutcomes(PublicKey wallet, UUID rowId) implements Call {}

  /**
   * Answered to the key of an open grant with a {@link Answer.ProvenGrant}, and otherwise with
   * NOT_FOUND, which proves nothing.
   *
   * @param nonce random, since the read is linearizable
   */
  @Tag(20)
  record GetGrant(PublicKey wallet, UUID grantId, UUID nonce) implements Call {}

  /**
   * Answered to key with the {@link Answer.Outcome} of the first KeySuccession that names it as the
   * signing key, or with NOT_FOUND, which proves nothing.
   */
  @Tag(21)
  record GetKeySuccession(PublicKey key) implements Call {}

  /**
   * A linearizable read of a view key's feed, answered with an {@link Answer.FeedHead}, or with
   * NOT_FOUND if that key has none.
   */
  @Tag(30)
  record GetFeedHead(PublicKey key, UUID nonce) implements Call {}

  /**
   * Answered by any replica with the {@link Answer.FeedPage} that continues a view key's feed.
   *
   * @param after the number of the feed's entries to skip
   * @param waits whether the leader holds the call until the feed has a further entry
   */
  @Tag(31)
  record GetFeedPage(PublicKey key, long after, boolean waits) implements Call {
    public GetFeedPage {
      if (after < 0) {
        throw new IllegalArgumentException("after=" + after + " must not be negative");
      }
    }
  }
}
