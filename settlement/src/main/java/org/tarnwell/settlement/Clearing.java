package org.tarnwell.settlement;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.chain.Transaction;
import org.tarnwell.protocol.chain.Vault;
import org.tarnwell.protocol.chain.VaultEvent;
import org.tarnwell.protocol.update.Header;
import org.tarnwell.protocol.update.QuorumProof;
import org.tarnwell.protocol.update.Totals;

/** Settles vaults with the pool on anchors. */
final class Clearing {
  /** The urgency of a draw whose receivable equals its ledger's liquidity. */
  private static final double EXHAUSTED_URGENCY = 1e15;

  /** refund is what void updates paid to the pool beyond the ledger's books. */
  private record Draw(LedgerState ledger, long refund, long amount) {}

  private final ChainState state;
  private final Certificates certificates;

  private final List<Draw> blockDraws = new ArrayList<>();
  private long requestedAmount;

  Clearing(ChainState state, Certificates certificates) {
    this.state = state;
    this.certificates = certificates;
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
    long refund =
        state.requiresEndorsements() ? Math.max(0, vault.paidToPool() - totals.paidToPool()) : 0;
    if (header.height() == vault.anchoredHeight() && payable == 0 && receivable + refund == 0) {
      return null;
    }
    Runnable action =
        () -> applyAnchor(anchor.certificate(), payable, new Draw(ledger, refund, receivable));
    if (Certificates.raisesOpenWindow(ledger, header)) {
      return Effect.createDeferring(Priority.DEADLINE, ledger.id, action);
    }
    if (receivable + refund <= payable) {
      return Effect.createEffect(Priority.ANCHOR, payable, action);
    }
    return Effect.createEffect(
            Priority.DRAW, computeDrawUrgency(totals, receivable + refund), action)
        .withReadiness(() -> state.poolBalance > requestedAmount);
  }

  /** Orders draws by the share of the ledger's liquidity that the receivable uses. */
  private static long computeDrawUrgency(Totals totals, long receivable) {
    double liquidity = (double) totals.getHeadroom() + totals.netPosition();
    return (long) (EXHAUSTED_URGENCY * receivable / Math.max(1, liquidity));
  }

  private void applyAnchor(QuorumProof.Certificate certificate, long payable, Draw draw) {
    LedgerState ledger = draw.ledger();
    certificates.recordCertificate(ledger, certificate);
    ledger.adjustVault(0, payable, 0, 0);
    ledger.setAnchoredHeight(certificate.header().height());
    state.poolBalance += payable;
    long requested = draw.refund() + draw.amount();
    if (requested > 0) {
      blockDraws.add(draw);
      requestedAmount += Math.min(requested, Long.MAX_VALUE - requestedAmount);
    }
  }

  /** Pays the block's draws, in the order of their anchors, after all of its payments. */
  void payDraws() {
    for (Draw draw : blockDraws) {
      long refund = Math.min(draw.refund(), state.poolBalance);
      state.poolBalance -= refund;
      draw.ledger().adjustVault(0, -refund, 0, 0);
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
}
