package org.tarnwell.replication.replica;

import org.tarnwell.protocol.chain.LedgerRecord;
import org.tarnwell.protocol.chain.Takeover;
import org.tarnwell.protocol.chain.Transaction;
import org.tarnwell.protocol.chain.Vault;
import org.tarnwell.protocol.update.QuorumProof.Certificate;
import org.tarnwell.protocol.update.Totals;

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
      addToReportWindow(context, certificate);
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

  /** Submits certificate if its epoch has an open report window that holds nothing as high. */
  static void addToReportWindow(NodeContext context, Certificate certificate) {
    LedgerRecord ledger = context.chain().findLedger(certificate.header().ledger());
    Takeover takeover = ledger == null ? null : ledger.takeover();
    if (ledger != null
        && takeover != null
        && takeover.outcome() == null
        && ledger.currentEpoch() == certificate.header().epoch()
        && certificate.header().height() > takeover.highestHeight()) {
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
