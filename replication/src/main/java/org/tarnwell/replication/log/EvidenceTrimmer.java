package org.tarnwell.replication.log;

import java.util.ArrayDeque;
import java.util.function.IntToLongFunction;
import org.tarnwell.protocol.Limits;
import org.tarnwell.protocol.chain.EpochRecord;
import org.tarnwell.protocol.update.QuorumProof.Certificate;
import org.tarnwell.replication.context.NodeContext;

/**
 * Decides when committed updates lose their evidence. A proposer's signature convicts it together
 * with a conflicting proposal, which a participant that lacks the committed update may still hold.
 * So it stays until every participant has that update, however long that takes.
 */
public final class EvidenceTrimmer {
  private record Sample(long chainHeight, long certifiedHeight) {}

  private final NodeContext context;
  private final LedgerHead log;

  /** One per block, oldest first. */
  private final ArrayDeque<Sample> samples = new ArrayDeque<>();

  private long dueHeight;

  /** That of the last certificate which every member signed, and its epoch. */
  private long unanimousHeight;

  private int unanimousEpoch;

  public EvidenceTrimmer(NodeContext context, LedgerHead log) {
    this.context = context;
    this.log = log;
  }

  /**
   * The same event must store the certificates of the executed deliveries. getKnownHeight returns
   * the height through which a participant of live is known to hold the committed updates.
   */
  public void onTick(EpochRecord live, IntToLongFunction getKnownHeight) {
    // A rollback may have replaced the updates that were due.
    if (dueHeight > log.getCertifiedHeight()
        || (!samples.isEmpty() && samples.getLast().certifiedHeight() > log.getCertifiedHeight())) {
      dueHeight = 0;
      unanimousHeight = 0;
      samples.clear();
    }
    // A participant that an epoch has removed can no longer report what it holds.
    long signatureHeight = dueHeight;
    for (int participant : live.listParticipants()) {
      boolean hasSigned = live.epoch() == unanimousEpoch && live.findSeat(participant) != null;
      signatureHeight =
          Math.min(
              signatureHeight,
              Math.max(hasSigned ? unanimousHeight : 0, getKnownHeight.applyAsLong(participant)));
    }
    log.getStorage().trimEvidence(dueHeight, signatureHeight);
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
    if (epoch != null && certificate.signatures().size() == epoch.members().size()) {
      dueHeight = certificate.header().height();
      unanimousHeight = dueHeight;
      unanimousEpoch = epoch.epoch();
    }
  }
}
