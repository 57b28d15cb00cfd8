package org.tarnwell.protocol.update;

import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.crypto.Domain;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.crypto.Hashing;
import org.tarnwell.protocol.crypto.PublicKey;
import org.tarnwell.protocol.encoding.Since;
import org.tarnwell.protocol.encoding.Tag;
import org.tarnwell.protocol.wallet.Address;
import org.tarnwell.protocol.wallet.EntryType;
import org.tarnwell.protocol.wallet.Reason;
import org.tarnwell.protocol.wallet.Request;

/** A leaf of an update's results tree. */
public sealed interface Result {
  /** Returns the leaf hash, which is equal for an entry and its redacted form. */
  default Hash computeHash() {
    return Hashing.hashRecord((Record) redact());
  }

  /**
   * Returns the form that shows no balance. An entry of format 1 has none, and is returned as is.
   */
  default Result redact() {
    return this;
  }

  /** Returns the request that this result holds, or null. */
  default @Nullable Request findRequest() {
    return switch (this) {
      case Rejection rejection -> rejection.request();
      case RowOutcomes outcomes -> outcomes.request();
      case GrantOutcome outcome -> outcome.request();
      default -> null;
    };
  }

  /** What a {@link WalletEntry} and its {@link RedactedEntry} both show. */
  sealed interface Posting extends Result {
    PublicKey wallet();

    long chainHeight();

    /** Returns the header's Unix time, or 0 for an entry of format 1. */
    long timeMillis();

    EntryType type();

    long amount();

    long fee();

    UUID id();

    @Nullable Address counterparty();

    long channelSequence();

    String memo();

    /**
     * Returns whether the vault owes this entry's amount to its counterparty. A WITHDRAWAL with a
     * memo repeats a paid one of a void update, or repays an advance.
     */
    default boolean isPayableWithdrawal() {
      return type() == EntryType.WITHDRAWAL && memo().isEmpty();
    }
  }

  /**
   * One link of a wallet's history.
   *
   * @param sequence starts at 1
   * @param previous the link hash of the wallet's preceding entry, or zero
   * @param balance the balance after the entry
   * @param id the id of the request, or of a DEPOSIT's order; otherwise all zero
   * @param counterparty the other wallet; for DEPOSIT and WITHDRAWAL the chain account's key; for a
   *     key change that key
   * @param channelSequence the credit's channel message; 0 unless the transfer crosses ledgers
   * @param salt hides the balance from whoever knows the redacted entry; null in format 1
   */
  @Tag(1)
  @Domain(3)
  record WalletEntry(
      PublicKey wallet,
      long sequence,
      Hash previous,
      long chainHeight,
      EntryType type,
      long amount,
      long fee,
      long balance,
      UUID id,
      @Nullable Address counterparty,
      long channelSequence,
      String memo,
      @Since(2) long timeMillis,
      @Since(2) @Nullable UUID salt)
      implements Posting {
    /** Creates an entry of format 1. */
    public WalletEntry(
        PublicKey wallet,
        long sequence,
        Hash previous,
        long chainHeight,
        EntryType type,
        long amount,
        long fee,
        long balance,
        UUID id,
        @Nullable Address counterparty,
        long channelSequence,
        String memo) {
      this(
          wallet,
          sequence,
          previous,
          chainHeight,
          type,
          amount,
          fee,
          balance,
          id,
          counterparty,
          channelSequence,
          memo,
          0,
          null);
    }

    /** Returns whether an earlier format wrote this entry. Later salts start with 32 zero bits. */
    public boolean predatesFormatThree() {
      return salt == null || salt.getMostSignificantBits() >>> Integer.SIZE != 0;
    }

    /** Returns whether an earlier format wrote this entry. Later salts end with 32 zero bits. */
    public boolean predatesFormatFive() {
      return salt == null || (int) salt.getLeastSignificantBits() != 0;
    }

    /** Returns the value of the next entry's previous, which only the wallet's readers learn. */
    public Hash computeLinkHash() {
      return Hashing.hashRecord(this);
    }

    @Override
    public Posting redact() {
      return salt == null ? this : redact(computeLinkHash());
    }

    /** As {@link #redact()} for an entry with a salt, given its link hash. */
    public RedactedEntry redact(Hash linkHash) {
      return new RedactedEntry(
          wallet,
          chainHeight,
          timeMillis,
          type,
          amount,
          fee,
          id,
          counterparty,
          channelSequence,
          memo,
          Hashing.hashRecord(new EntryCommitment(linkHash)));
    }
  }

  /**
   * A {@link WalletEntry} without its balance and its position in the history.
   *
   * @param commitment the hash of the {@link EntryCommitment}
   */
  @Tag(5)
  @Domain(60)
  record RedactedEntry(
      PublicKey wallet,
      long chainHeight,
      long timeMillis,
      EntryType type,
      long amount,
      long fee,
      UUID id,
      @Nullable Address counterparty,
      long channelSequence,
      String memo,
      Hash commitment)
      implements Posting {}

  /** A request that was saved without effect. It consumes the id and is in no history. */
  @Tag(2)
  @Domain(4)
  record Rejection(Request request, Reason reason) implements Result {}

  /** A destination's final decision to refund one channel message. */
  @Tag(3)
  @Domain(5)
  record Refusal(int source, long channelSequence, Reason reason) implements Result {}

  /** The newest message and the hash-chain head of the channel to a destination. */
  @Tag(4)
  @Domain(6)
  record ChannelHead(int destination, long sequence, Hash head) implements Result {}

  /** The one payment of wallet's payment request. It follows that payment's CREDIT. */
  @Tag(6)
  @Domain(71)
  record RequestPayment(PublicKey wallet, UUID requestId, Address payer, UUID paymentId)
      implements Result {}

  /**
   * A MultiTransfer that was not rejected as a whole. It follows the ordinary outcomes of its rows.
   *
   * @param rows one for each row of request, in order
   */
  @Tag(7)
  @Domain(92)
  record RowOutcomes(Request request, List<RowOutcome> rows) implements Result {}

  /**
   * What happened to one row at its payer's ledger.
   *
   * @param reason why the row was rejected; null if it was debited
   * @param channelSequence that of the row's DEBIT; 0 unless it crosses ledgers
   */
  record RowOutcome(@Nullable Reason reason, long channelSequence) {}

  /** An applied request that affects only grants. It is in no history. */
  @Tag(8)
  @Domain(173)
  record GrantOutcome(Request request) implements Result {}

  /**
   * A request's nonce, at an even index and directly before its outcome. So its hash is the first
   * sibling in the outcome's path. A zero nonce before it fills an odd index.
   */
  @Tag(9)
  @Domain(97)
  record RequestNonce(UUID nonce) implements Result {}

  /** The channel message of an AnnounceKey request. It follows that request's outcome. */
  @Tag(10)
  @Domain(176)
  record SentKeyNotice(Request request, ChannelMessage.KeyNotice notice) implements Result {}

  /**
   * This ledger has learned that signingKey has succeeded replacedKeys as wallet's key.
   *
   * @param provenMillis as in {@link ChannelMessage.KeyNotice}
   */
  @Tag(11)
  @Domain(177)
  record KeySuccession(
      Address wallet, PublicKey signingKey, List<PublicKey> replacedKeys, List<Long> provenMillis)
      implements Result {}

  /**
   * Consecutive entries of a view key's feed. It follows all entries of their update.
   *
   * @param state the feed after these entries
   * @param previous the feed's head before them
   * @param resultIndexes the entries' positions among the update's results
   */
  @Tag(20)
  @Domain(183)
  record FeedSegment(FeedState state, Hash previous, List<Integer> resultIndexes)
      implements Result {}
}
