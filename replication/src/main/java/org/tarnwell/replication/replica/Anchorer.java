package org.tarnwell.replication.replica;

import org.tarnwell.protocol.chain.Transaction;
import org.tarnwell.protocol.chain.Vault;
import org.tarnwell.protocol.update.QuorumProof.Certificate;
import org.tarnwell.protocol.update.Totals;
import org.tarnwell.replication.context.NodeContext;

/** Brings a ledger's certificates to the chain: anchors, handovers, and evidence for a takeover. */
final class Anchorer {
  /** The operator anchors late in a block interval, so that the certificate is fresh. */
  private static final int ANCHOR_TICK = 7;

  /** Members anchor when something has been due for this many blocks. */
  private static final int MEMBER_DELAY_BLOCKS = 12;

  private final Replica replica;
  private final NodeContext context;
  private int ticksSinceBlock;
  private long anchoredHeight;
  private int dueBlockCount;

  Anchorer(Replica replica) {
    this.replica = replica;
    this.context = replica.context;
  }

  void onChainAdvanced() {
    ticksSinceBlock = 0;
    Certificate certificate = replica.head.findCertificate();
    if (certificate != null) {
      onHandover(certificate);
      context.submitToReportWindow(certificate);
    }
    EpochSession session = replica.findSession(replica.getRecord().currentEpoch());
    if (session != null && session.findProof() instanceof Certificate newest) {
      onHandover(newest);
    }
  }

  /** Submits certificate if it is a handover that the chain has not yet recorded. */
  void onHandover(Certificate certificate) {
    int successor = certificate.header().handoverEpoch();
    if (successor != 0 && successor == replica.getRecord().pendingEpoch()) {
      context.host().submitTransaction(new Transaction.AddCertificate(certificate));
    }
  }

  void onTick() {
    Certificate certificate = replica.head.findCertificate();
    if (++ticksSinceBlock != ANCHOR_TICK || certificate == null) {
      return;
    }
    Vault vault = replica.getRecord().vault();
    Totals totals = certificate.header().totals();
    // A creditor anchors on an empty pool too: draws empty it in almost every block, and a queued
    // anchor ranks by the receivable in its certificate.
    boolean isDue =
        totals.paidToPool() > vault.paidToPool()
            || totals.drawnFromPool() + totals.netPosition() > vault.drawnFromPool();
    dueBlockCount = isDue && vault.anchoredHeight() == anchoredHeight ? dueBlockCount + 1 : 0;
    anchoredHeight = vault.anchoredHeight();
    if (isDue
        && (replica.findProposer() != null
            || (dueBlockCount > 0
                && (dueBlockCount + context.self()) % MEMBER_DELAY_BLOCKS == 0))) {
      context.host().submitTransaction(new Transaction.Anchor(certificate));
    }
  }
}
