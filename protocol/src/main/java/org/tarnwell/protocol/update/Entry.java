package org.tarnwell.protocol.update;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.crypto.PublicKey;
import org.tarnwell.protocol.encoding.Since;
import org.tarnwell.protocol.encoding.Tag;
import org.tarnwell.protocol.wallet.SignedRequest;

/** One input of an update. */
public sealed interface Entry {
  @Tag(1)
  record Submission(SignedRequest request) implements Entry {}

  /**
   * Consecutive channel messages from the ledger that the proof's header names.
   *
   * @param messages from the destination's next expected message
   * @param proof of a {@link Result.ChannelHead}
   * @param laterMessages the hashes of the remaining messages up to the proven head, which a later
   *     update processes
   */
  @Tag(2)
  record Delivery(
      List<ChannelMessage> messages, ResultProof proof, @Since(2) List<Hash> laterMessages)
      implements Entry {
    public Delivery(List<ChannelMessage> messages, ResultProof proof) {
      this(messages, proof, List.of());
    }

    /** Returns the time of the proven header, which no debit among the messages exceeds. */
    public long getTimeMillis() {
      return proof.header().getHeader().timeMillis();
    }

    public int getSource() {
      return proof.header().getHeader().ledger();
    }
  }

  /** Queues a bare acknowledgement to a ledger whose credits or refunds are unacknowledged. */
  @Tag(3)
  record Acknowledge(int source) implements Entry {}

  /**
   * Opens wallets backed by the genesis vault, with no history entry. Valid only in epoch 0.
   *
   * @param salt the secret from which each wallet's salt derives; null in formats 1 and 2
   * @param recoveryKey that of each wallet, which gives a test network the state size of a real one
   */
  @Tag(4)
  record Allocation(
      List<OpeningBalance> wallets,
      @Since(3) @Nullable Hash salt,
      @Since(5) @Nullable PublicKey recoveryKey)
      implements Entry {
    public Allocation(List<OpeningBalance> wallets, @Nullable Hash salt) {
      this(wallets, salt, null);
    }
  }

  /** A {@link Delivery} without its evidence. Valid only in a pruned body. */
  @Tag(5)
  record PrunedDelivery(int source, List<ChannelMessage> messages) implements Entry {}

  /** Advances the repair of the channel with peer, which a declared base has held. */
  @Tag(6)
  record ChannelRepair(int peer, RepairStep step) implements Entry {}

  /** One wallet of an {@link Allocation}. */
  record OpeningBalance(PublicKey key, long balance) {}
}
