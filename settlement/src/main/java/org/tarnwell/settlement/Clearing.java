package org.tarnwell.settlement;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.chain.Transaction;
import org.tarnwell.protocol.chain.Vault;
import org.tarnwell.protocol.chain.VaultEvent;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.crypto.PublicKey;
import org.tarnwell.protocol.update.Header;
import org.tarnwell.protocol.update.Result;
import org.tarnwell.protocol.update.ResultProof;
import org.tarnwell.protocol.update.Totals;
import org.tarnwell.protocol.verification.QuorumChecks;
import org.tarnwell.protocol.wallet.EntryType;

/** Moves value out of vaults on certificates: anchors against the pool, and withdrawals. */
final class Clearing {
  /** The urgency of a draw whose receivable equals its ledger's liquidity. */
  private static final double EXHAUSTED_URGENCY = 1e15;

  private record Draw(LedgerState ledger, long amount) {}

  private final ChainState state;
  private final Certificates certificates;
  private final Stakes stakes;
  private final List<Draw> blockDraws = new ArrayList<>();
  private long requestedAmount;

  Clearing(ChainState state, Certificates certificates, Stakes stakes) {
    this.state = state;
    this.certificates = certificates;
    this.stakes = stakes;
  }

  @Nullable Effect prepareAnchor(Transaction.Anchor anchor) {
    Header header = anchor.certificate().header();
    Vault vault = state.requireLedger(header.ledger()).vault;
    // An older header may claim a receivable that the ledger has since spent.
    if (header.height() < vault.anchoredHeight()) {
      return null;
    }
    LedgerState ledger = certificates.requireValid(anchor.certificate());
    Totals totals = header.totals();
    long drawLimit = totals.drawnFromPool() + totals.netPosition();
    if (totals.paidToPool() < 0
        || totals.drawnFromPool() < 0
        || totals.netPosition() < 0
        || drawLimit < 0) {
      throw new RefusedException("anchor has negative or overflowing totals=" + totals);
    }
    long payable = Math.clamp(totals.paidToPool() - vault.paidToPool(), 0, vault.balance());
    long receivable =
        Math.clamp(drawLimit - vault.drawnFromPool(), 0, state.parameters.totalSupply());
    if (header.height() == vault.anchoredHeight() && payable == 0 && receivable == 0) {
      return null;
    }
    Runnable action = () -> applyAnchor(ledger, header, payable, receivable);
    if (Certificates.raisesOpenWindow(ledger, header)) {
      return Effect.createDeferring(Priority.DEADLINE, ledger.id, action);
    }
    if (receivable <= payable) {
      return Effect.createEffect(Priority.ANCHOR, payable, action);
    }
    return Effect.createEffect(Priority.DRAW, computeDrawUrgency(totals, receivable), action)
        .withReadiness(() -> state.poolBalance > requestedAmount);
  }

  /** Orders draws by the share of the ledger's liquidity that the receivable uses. */
  private static long computeDrawUrgency(Totals totals, long receivable) {
    double liquidity = (double) totals.getHeadroom() + totals.netPosition();
    return (long) (EXHAUSTED_URGENCY * receivable / Math.max(1, liquidity));
  }

  private void applyAnchor(LedgerState ledger, Header header, long payable, long receivable) {
    certificates.recordCertificate(ledger, header);
    ledger.adjustVault(0, payable, 0, 0);
    Vault vault = ledger.vault;
    ledger.vault =
        new Vault(
            vault.balance(),
            vault.paidToPool(),
            vault.drawnFromPool(),
            vault.withdrawn(),
            header.height());
    state.poolBalance += payable;
    if (receivable > 0) {
      blockDraws.add(new Draw(ledger, receivable));
      requestedAmount += Math.min(receivable, Long.MAX_VALUE - requestedAmount);
    }
  }

  /** Pays the block's draws, in the order of their anchors, after all of its payments. */
  void payDraws() {
    for (Draw draw : blockDraws) {
      long amount = Math.min(draw.amount(), state.poolBalance);
      if (amount > 0) {
        state.poolBalance -= amount;
        draw.ledger().adjustVault(0, 0, amount, 0);
        state.addVaultEvent(
            new VaultEvent(draw.ledger().id, VaultEvent.Kind.DRAW, amount, null, null));
      }
    }
    blockDraws.clear();
    requestedAmount = 0;
  }

  @Nullable Effect prepareWithdrawal(Transaction.Withdrawal withdrawal) {
    ResultProof proof = withdrawal.proof();
    if (!(proof.result() instanceof Result.Posting entry)
        || entry.type() != EntryType.WITHDRAWAL
        || entry.counterparty() == null
        || entry.amount() <= 0) {
      throw new RefusedException(
          "result must be a WITHDRAWAL entry with an account and a positive amount");
    }
    PublicKey account = entry.counterparty().key();
    Header certified = proof.header().certificate().header();
    Hash entryHash = entry.computeHash();
    if (state.requireLedger(certified.ledger()).paidWithdrawals.contains(entryHash)) {
      return null;
    }
    if (!QuorumChecks.isLinked(proof)
        || proof.header().getHeader().ledger() != certified.ledger()) {
      throw new RefusedException("entryHash=" + entryHash + " is not under the certified header");
    }
    LedgerState ledger = certificates.requireValid(proof.header().certificate());
    if (entry.amount() > ledger.vault.balance()) {
      throw new RefusedException(
          "amount=" + entry.amount() + " exceeds vaultBalance=" + ledger.vault.balance());
    }
    Runnable action =
        () -> {
          certificates.recordCertificate(ledger, certified);
          ledger.paidWithdrawals.add(entryHash);
          ledger.adjustVault(0, 0, 0, entry.amount());
          stakes.payIncome(account, entry.amount());
        };
    return Certificates.raisesOpenWindow(ledger, certified)
        ? Effect.createDeferring(Priority.DEADLINE, ledger.id, action)
        : Effect.createEffect(Priority.WITHDRAWAL, 0, action);
  }
}
