package org.tarnwell.protocol.update;

import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.crypto.Domain;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.crypto.Hashing;
import org.tarnwell.protocol.crypto.PublicKey;
import org.tarnwell.protocol.encoding.Tag;
import org.tarnwell.protocol.wallet.Address;
import org.tarnwell.protocol.wallet.EntryType;
import org.tarnwell.protocol.wallet.Reason;
import org.tarnwell.protocol.wallet.Request;

/** A leaf of an update's results tree. The leaf hash is the record's own hash. */
public sealed interface Result {
  default Hash computeHash() {
    return Hashing.hashRecord((Record) this);
  }

  /**
   * One link of a wallet's history.
   *
   * @param sequence starts at 1
   * @param previous the hash of the wallet's preceding entry, or zero
   * @param balance the balance after the entry
   * @param id the request's id; all zero for DEPOSIT and FEE
   * @param counterparty the other wallet; for DEPOSIT and WITHDRAWAL the chain account's key
   * @param channelSequence the credit's channel message; 0 unless the transfer crosses ledgers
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
      String memo)
      implements Result {}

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
}
