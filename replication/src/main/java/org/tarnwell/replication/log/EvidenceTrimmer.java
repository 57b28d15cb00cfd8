package org.tarnwell.replication.log;

import java.util.ArrayDeque;
import org.tarnwell.protocol.Limits;
import org.tarnwell.protocol.chain.EpochRecord;
import org.tarnwell.protocol.update.QuorumProof.Certificate;
import org.tarnwell.replication.context.NodeContext;

/**
 * Decides when committed updates lose their evidence. A proposer's signature convicts it together
 * with a conflicting proposal, which a member that has not signed a descendant may still hold.
 */
public final class EvidenceTrimmer {
  private record Sample(long chainHeight, long certifiedHeight) {}

  private final NodeContext context;
  private final LedgerHead log;

  /** One per block, oldest first. */
  private final ArrayDeque<Sample> samples = new ArrayDeque<>();

  private long dueHeight;

  public EvidenceTrimmer(NodeContext context, LedgerHead log) {
    this.context = context;
    this.log = log;
  }

  /** The same event must store the certificates of the executed deliveries. */
  public void onTick() {
    // A rollback may have replaced the updates that were due.
    if (dueHeight > log.getCertifiedHeight()
        || (!samples.isEmpty() && samples.getLast().certifiedHeight() > log.getCertifiedHeight())) {
      dueHeight = 0;
      samples.clear();
    }
    log.getStorage().trimEvidence(dueHeight);
    Certificate certificate = log.findCertificate();
    if (certificate == null) {
      return;
    }
    long chainHeight = context.chain().getHeight();
    if (samples.isEmpty() || samples.getLast().chainHeight() < chainHeight) {
      samples.addLast(new Sample(chainHeight, certificate.header().height()));
    }
    while (samples.getFirst().chainHeight() < chainHeight - Limits.ENDED_EPOCH_BLOCKS) {
      dueHeight = Math.max(dueHeight, samples.removeFirst().certifiedHeight());
    }
    EpochRecord epoch = log.getEpochs().findEpoch(certificate.header().epoch());
    // A member that an earlier epoch has removed can no longer report what it holds.
    if (epoch != null && certificate.signatures().size() == epoch.members().size()) {
      dueHeight = certificate.header().height();
    }
  }
}
