package org.tarnwell.replication.takeover;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.chain.EpochRecord;
import org.tarnwell.protocol.chain.Transaction;
import org.tarnwell.protocol.chain.Vault;
import org.tarnwell.protocol.encoding.MalformedException;
import org.tarnwell.protocol.update.QuorumProof;
import org.tarnwell.protocol.update.QuorumProof.Certificate;
import org.tarnwell.protocol.update.Totals;
import org.tarnwell.replication.context.Leadership;
import org.tarnwell.replication.context.NodeContext;
import org.tarnwell.replication.host.Store;
import org.tarnwell.replication.log.LedgerHead;
import org.tarnwell.replication.message.PeerMessage;
import org.tarnwell.replication.storage.LedgerLog;

/** Brings a ledger's certificates to the chain: anchors, handovers, and evidence for a takeover. */
public final class CertificateSubmitter {
  /** The leader anchors late in a block interval, so that the certificate is fresh. */
  private static final int ANCHOR_TICK = 7;

  /** Members anchor when something has been due for this many blocks. */
  private static final int MEMBER_DELAY_BLOCKS = 12;

  private final LedgerHead log;
  private final Leadership leadership;
  private final NodeContext context;
  private int ticksSinceBlock;

  /**
   * The height of the certificate in which this member first saw what is still due; 0 if nothing
   * is.
   */
  private long dueHeight;

  private int dueBlockCount;

  public CertificateSubmitter(NodeContext context, LedgerHead log, Leadership leadership) {
    this.context = context;
    this.log = log;
    this.leadership = leadership;
  }

  /**
   * proof is the highest lock or certificate of the current epoch, which may be ahead of the log.
   */
  public void onChainAdvanced(@Nullable QuorumProof proof) {
    ticksSinceBlock = 0;
    for (QuorumProof held : Arrays.asList(findStoredCertificate(), proof)) {
      if (held instanceof Certificate certificate) {
        onHandover(certificate);
        context.submitToReportWindow(certificate);
      }
    }
    if (log.getEpochs().getRecord().takeover() != null) {
      context.store().listQuarantinedStores().forEach(this::submitReplacedCertificates);
    }
  }

  /**
   * A salvage that stops at an unreadable update imports no later certificate, and logs keep few.
   * Without this one, a declared base would also void the readable updates since the last of them.
   */
  private void submitReplacedCertificates(Store replaced) {
    try {
      LedgerLog replacedLog = new LedgerLog(replaced, log.getLedgerId());
      Certificate certificate =
          replacedLog.findCertificate(replacedLog.getState().certifiedHeight());
      if (certificate != null) {
        context.submitToReportWindow(certificate);
      }
      // The chain accepts a certificate of a pending epoch only after the handover to that epoch.
      Certificate handover = replacedLog.findHandover();
      if (handover != null) {
        onHandover(handover);
      }
    } catch (MalformedException _) {
      // A row that cannot be decoded proves nothing, and must not stop the node.
    }
  }

  /** Returns the highest stored certificate that is not of a pending epoch. */
  private @Nullable Certificate findStoredCertificate() {
    Certificate handover = log.getStorage().findHandover();
    if (handover != null && isUnrecordedHandover(handover)) {
      return handover;
    }
    int currentEpoch = log.getEpochs().getRecord().currentEpoch();
    // Once a pending epoch has committed an update, the handover is not the newest certificate.
    return log.getId().epoch() > currentEpoch
        ? log.getDamagedUpdates()
            .readIfIntact(() -> log.getStorage().findLastCertificate(currentEpoch))
        : log.findCertificate();
  }

  private boolean isUnrecordedHandover(Certificate certificate) {
    EpochRecord successor = log.getEpochs().findEpoch(certificate.header().handoverEpoch());
    return successor != null && successor.state() == EpochRecord.State.REGISTERED;
  }

  /** Sends the certificate without which peer accepts no snapshot of the pending epoch. */
  public void sendUnrecordedHandover(int peer) {
    Certificate stored = findStoredCertificate();
    if (stored != null && isUnrecordedHandover(stored)) {
      context.sendMessage(peer, new PeerMessage.Certified(log.getLedgerId(), stored));
    }
  }

  /** Submits certificate if it is a handover that the chain has not yet recorded. */
  public void onHandover(Certificate certificate) {
    if (isUnrecordedHandover(certificate)) {
      context.host().submitTransaction(new Transaction.AddCertificate(certificate));
    }
  }

  public void onTick() {
    Certificate certificate = log.findCertificate();
    if (++ticksSinceBlock != ANCHOR_TICK || certificate == null) {
      return;
    }
    Vault vault = log.getEpochs().getRecord().vault();
    Totals totals = certificate.header().totals();
    // A creditor anchors on an empty pool too: draws empty it in almost every block, and a queued
    // anchor ranks by the receivable in its certificate. The pool also returns what void updates
    // overpaid.
    boolean isDue =
        totals.paidToPool() > vault.paidToPool()
            || (totals.paidToPool() < vault.paidToPool()
                && certificate.header().height() >= vault.anchoredHeight())
            || totals.drawnFromPool() + totals.netPosition() > vault.drawnFromPool();
    // An anchor of an older certificate settles nothing of what this member saw.
    if (!isDue || dueHeight <= vault.anchoredHeight()) {
      dueHeight = isDue ? certificate.header().height() : 0;
      dueBlockCount = 0;
    } else {
      dueBlockCount++;
    }
    if (isDue
        && (leadership.isLeading()
            || (dueBlockCount > 0
                && (dueBlockCount + context.self()) % MEMBER_DELAY_BLOCKS == 0))) {
      context.host().submitTransaction(new Transaction.Anchor(certificate));
    }
  }
}
