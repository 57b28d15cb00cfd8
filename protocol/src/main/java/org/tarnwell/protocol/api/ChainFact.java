package org.tarnwell.protocol.api;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.chain.EpochRecord;
import org.tarnwell.protocol.chain.LedgerRecord;
import org.tarnwell.protocol.chain.OperatorRecord;
import org.tarnwell.protocol.crypto.Domain;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.crypto.PublicKey;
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
      long stakeBalances)
      implements ChainFact {}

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

  /** operator is the account's registry row, if it has one. */
  @Tag(4)
  @Domain(22)
  record Account(
      long chainHeight, PublicKey key, long balance, long nonce, @Nullable OperatorRecord operator)
      implements ChainFact {}

  /** Whether the WITHDRAWAL entry with hash entryHash has been paid. */
  @Tag(5)
  @Domain(23)
  record Payout(long chainHeight, int ledger, Hash entryHash, boolean paid) implements ChainFact {}
}
