package org.tarnwell.settlement;

import java.util.stream.Stream;
import org.tarnwell.protocol.chain.AccountOrder;
import org.tarnwell.protocol.chain.FeeChange;
import org.tarnwell.protocol.chain.FeeSchedule;
import org.tarnwell.protocol.crypto.PublicKey;

/** Records the orders that change a ledger's fee (journal/fee-changes.md). */
final class FeeChanges {
  /** Per notice period. A ledger's record keeps every change. */
  static final int MAX_RECENT_CHANGES = 4;

  private FeeChanges() {}

  static Runnable prepareChange(ChainState state, PublicKey account, AccountOrder.SetFee order) {
    if (state.feeNoticeBlocks == 0) {
      throw new IllegalStateException("a restored chain needs setFeeNoticeBlocks");
    }
    LedgerState ledger = state.requireLedger(order.ledger());
    if (ledger.vacancy != null
        || !state.getAccountKey(ledger.getCurrentEpoch().operator()).equals(account)) {
      throw new RefusedException("account=" + account + " does not operate ledger=" + ledger.id);
    }
    if (order.fee() < 0) {
      throw new RefusedException("fee=" + order.fee() + " must not be negative");
    }
    long height = state.getNextHeight();
    FeeSchedule fees = ledger.toRecord().getFees();
    long currentFee = fees.getFeeAt(height);
    boolean isIncrease = order.fee() > currentFee;
    boolean hasPendingIncrease = fees.getMaxAnnouncedFee(height) > currentFee;
    if (isIncrease && hasPendingIncrease) {
      throw new RefusedException(
          "ledger=%d has announced an increase already; cancel it first with fee=%d"
              .formatted(ledger.id, currentFee));
    }
    long recentCount =
        fees.changes().stream()
            .filter(change -> change.announcedAt() > height - state.feeNoticeBlocks)
            .count();
    // A successor can always cancel the increase that its predecessor has announced.
    if (recentCount >= MAX_RECENT_CHANGES && !hasPendingIncrease) {
      throw new RefusedException(
          "ledger=%d has changed its fee %d times in %d blocks, which is the limit"
              .formatted(ledger.id, recentCount, state.feeNoticeBlocks));
    }
    FeeChange change =
        new FeeChange(height, height + (isIncrease ? state.feeNoticeBlocks : 1), order.fee());
    return () ->
        ledger.feeChanges = Stream.concat(ledger.feeChanges.stream(), Stream.of(change)).toList();
  }
}
