package org.tarnwell.protocol.api;

import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.chain.AccountOrder;
import org.tarnwell.protocol.chain.EpochRecord;
import org.tarnwell.protocol.chain.LedgerRecord;
import org.tarnwell.protocol.chain.NetworkParameters;
import org.tarnwell.protocol.chain.OperatorRecord;
import org.tarnwell.protocol.chain.StakeRecord;
import org.tarnwell.protocol.crypto.Domain;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.crypto.PublicKey;
import org.tarnwell.protocol.encoding.Since;
import org.tarnwell.protocol.encoding.Tag;

/** A statement that the chain signs for a client, true as of chainHeight. */
public sealed interface ChainFact {
  long chainHeight();

  @Tag(1)
  @Domain(19)
  record Summary(
      long chainHeight,
      int blockCapacity,
      long stakeAmount,
      int ledgerCount,
      int operatorCount,
      int mempoolSize,
      long poolBalance,
      long totalSupply,
      long accountBalances,
      long stakeBalances,
      @Since(2) long burned,
      @Since(2) @Nullable NetworkParameters parameters)
      implements ChainFact {
    public Summary(
        long chainHeight,
        int blockCapacity,
        long stakeAmount,
        int ledgerCount,
        int operatorCount,
        int mempoolSize,
        long poolBalance,
        long totalSupply,
        long accountBalances,
        long stakeBalances) {
      this(
          chainHeight,
          blockCapacity,
          stakeAmount,
          ledgerCount,
          operatorCount,
          mempoolSize,
          poolBalance,
          totalSupply,
          accountBalances,
          stakeBalances,
          0,
          null);
    }
  }

  /**
   * Where to reach a ledger.
   *
   * @param epochs the current epoch, then the pending one if any
   * @param operators the operators and members of those epochs
   */
  @Tag(2)
  @Domain(20)
  record Route(
      long chainHeight,
      LedgerRecord ledger,
      List<EpochRecord> epochs,
      List<OperatorRecord> operators)
      implements ChainFact {}

  @Tag(3)
  @Domain(21)
  record Epoch(long chainHeight, EpochRecord epoch) implements ChainFact {}

  /** operator is the registry row with this node or account key, and stakes are that operator's. */
  @Tag(4)
  @Domain(22)
  record Account(
      long chainHeight,
      PublicKey key,
      long balance,
      long nonce,
      @Nullable OperatorRecord operator,
      @Since(2) List<StakeRecord> stakes)
      implements ChainFact {}

  /** Whether the WITHDRAWAL entry with hash entryHash has been paid. */
  @Tag(5)
  @Domain(23)
  record Payout(long chainHeight, int ledger, Hash entryHash, boolean paid) implements ChainFact {}

  /**
   * As {@link Payout}, whose fields released clients fix.
   *
   * @param slotFee the part of the amount that the account has not received; 0 before format 5
   */
  @Tag(7)
  @Domain(199)
  record PayoutStatus(long chainHeight, int ledger, Hash entryHash, boolean paid, long slotFee)
      implements ChainFact {}

  /**
   * Whether an account's order has been applied.
   *
   * @param appliedAt the height of the block that applied it, or 0
   * @param instruction what it did; null if appliedAt is 0
   */
  @Tag(6)
  @Domain(88)
  record OrderStatus(
      long chainHeight,
      PublicKey account,
      UUID id,
      long appliedAt,
      AccountOrder.@Nullable Instruction instruction)
      implements ChainFact {}
}
