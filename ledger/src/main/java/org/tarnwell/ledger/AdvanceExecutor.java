package org.tarnwell.ledger;

import java.util.Objects;
import java.util.UUID;
import org.tarnwell.protocol.chain.VaultEvent;
import org.tarnwell.protocol.crypto.Hashing;
import org.tarnwell.protocol.crypto.PublicKey;
import org.tarnwell.protocol.wallet.Address;
import org.tarnwell.protocol.wallet.EntryType;
import org.tarnwell.protocol.wallet.WalletState;

/**
 * Lends headroom to a wallet that lacks the amount of a repeated debit or withdrawal, and collects
 * it from the wallet's later inflows. The entries have types that every released client decodes.
 */
final class AdvanceExecutor {
  static final String ADVANCE_MEMO = "Advance for a repeated payment";
  static final String REPAYMENT_MEMO = "Repayment of an advance";
  static final String WITHDRAWAL_MEMO = "Repeats a paid withdrawal";

  private final LedgerState state;
  private final ResultLog log;

  AdvanceExecutor(LedgerState state, ResultLog log) {
    this.state = state;
    this.log = log;
  }

  /** Raises the wallet's balance to requiredBalance. What the headroom lacks becomes a deficit. */
  void coverShortfall(int walletIndex, long requiredBalance, PublicKey guarantor) {
    WalletState wallet = state.wallets.getState(walletIndex);
    long shortfall = requiredBalance - wallet.balance();
    if (shortfall <= 0) {
      return;
    }
    long uncovered = Math.max(0, shortfall - state.accounting.getHeadroom());
    state.accounting.adjustReserves(uncovered);
    state.advances.setDeficit(state.advances.getDeficit() + uncovered);
    state.accounting.bookAdvance(shortfall);
    state.advances.changeAdvance(wallet.key(), guarantor, shortfall);
    postEntry(walletIndex, EntryType.DEPOSIT, shortfall, guarantor, ADVANCE_MEMO);
  }

  /** Books a withdrawal of a void update. The vault has paid it, so it cannot wait for headroom. */
  void repeatWithdrawal(VaultEvent event, PublicKey guarantor) {
    PublicKey wallet = Objects.requireNonNull(event.wallet());
    UUID id = Objects.requireNonNull(event.orderId());
    int walletIndex = state.wallets.openIfAbsent(wallet);
    coverShortfall(walletIndex, event.amount(), guarantor);
    state.accounting.bookWithdrawal(event.amount());
    state.consumeRepeatedId(wallet, id);
    Address account = new Address(state.ledgerId, Objects.requireNonNull(event.account()));
    log.postEntry(
        walletIndex, EntryType.WITHDRAWAL, event.amount(), 0, id, account, 0, WITHDRAWAL_MEMO);
  }

  /** Repays advances from the inflows since the last call, then the deficit from the headroom. */
  void collectRepayments() {
    for (int walletIndex : log.removeCreditedDebtors()) {
      WalletState wallet = state.wallets.getState(walletIndex);
      Advances.Advance advance = Objects.requireNonNull(state.advances.findAdvance(wallet.key()));
      long amount = Math.min(wallet.balance(), advance.amount());
      if (amount > 0) {
        state.accounting.bookAdvance(-amount);
        state.advances.changeAdvance(wallet.key(), advance.guarantor(), -amount);
        postEntry(walletIndex, EntryType.WITHDRAWAL, amount, advance.guarantor(), REPAYMENT_MEMO);
      }
    }
    long deficit = state.advances.getDeficit();
    if (deficit > 0) {
      long covered = Math.min(deficit, state.accounting.getHeadroom());
      state.accounting.adjustReserves(-covered);
      state.advances.setDeficit(deficit - covered);
    }
  }

  /** The id derives from the wallet's state, so it repeats no id of the wallet's history. */
  private void postEntry(
      int walletIndex, EntryType type, long amount, PublicKey guarantor, String memo) {
    log.linkEntries();
    UUID id =
        UUID.nameUUIDFromBytes(Hashing.hashRecord(state.wallets.getState(walletIndex)).getArray());
    log.postEntry(
        walletIndex, type, amount, 0, id, new Address(state.ledgerId, guarantor), 0, memo);
  }
}
