package org.tarnwell.replication.witness;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.chain.EpochRecord;
import org.tarnwell.protocol.chain.WitnessSet;
import org.tarnwell.protocol.update.QuorumProof;
import org.tarnwell.replication.consensus.SigningRules;
import org.tarnwell.replication.context.NodeContext;
import org.tarnwell.replication.message.LockId;
import org.tarnwell.replication.message.PeerMessage;

/** Sends a participant's newest lock to the witnesses of its epoch, at a bounded rate. */
public final class WitnessWriter {
  /** Half the rate that a witness serves, so that delays in the network drop no write. */
  public static final long INTERVAL_MICROS = 25_000;

  /** After a pause this many writes need no interval, so that sparse updates never wait for one. */
  private static final int BURST_WRITES = 4;

  /** A lock that is only slow to commit must not load the witnesses again at every timeout. */
  private static final long REPEAT_INTERVAL_MICROS = 900_000;

  private final NodeContext context;
  private final SigningRules rules;
  private final WitnessReader reader;

  /** The earliest time of the next write. */
  private long dueMicros;

  private boolean isScheduled;
  private long writtenHeight;
  private long writtenAtMicros;

  /** The oldest written lock that may lack a write quorum, and the time of its first write. */
  private long pendingHeight;

  private long pendingSinceMicros;

  public WitnessWriter(NodeContext context, SigningRules rules, WitnessReader reader) {
    this.reader = reader;
    this.context = context;
    this.rules = rules;
    dueMicros = context.getTimeMicros() - BURST_WRITES * INTERVAL_MICROS;
  }

  /** Writes, now or after the interval, the newest lock unless a certificate covers it by then. */
  public void requestWrite() {
    if (isScheduled) {
      return;
    }
    long delayMicros = dueMicros - context.getTimeMicros();
    if (delayMicros <= 0) {
      writeLock();
      return;
    }
    isScheduled = true;
    context
        .host()
        .scheduleTask(
            delayMicros,
            () -> {
              isScheduled = false;
              writeLock();
            });
  }

  /**
   * Returns the members that have not acknowledged a lock whose write has lacked a quorum for the
   * retry timeout. Only this node's own writes count, so no participant can fake that.
   */
  public List<Integer> listBlockingMembers() {
    boolean isOverdue =
        isWritePending()
            && context.getTimeMicros() - pendingSinceMicros
                >= context.getTimeouts().getRetryMicros();
    return rules.getRecord().listMembers().stream()
        .filter(member -> isOverdue && rules.getLockedHeight(member) < pendingHeight)
        .toList();
  }

  /**
   * Returns whether fewer than a write quorum of witnesses have answered the pending write. A
   * fenced one counts, because a minority can fence them all with one honest member's report.
   */
  private boolean lacksAnswers() {
    WitnessSet set = findSet();
    long unansweredCount =
        reader.listAwaitedWitnesses().stream()
            .filter(witness -> rules.getWrittenHeight(witness) < pendingHeight)
            .count();
    return set != null && set.witnesses().size() - unansweredCount < set.writeThreshold();
  }

  private @Nullable WitnessSet findSet() {
    return context.chain().findWitnessSet(rules.getRecord().ledger(), rules.getRecord().epoch());
  }

  private boolean isWritePending() {
    return pendingHeight > rules.getCertifiedHeight() && lacksAnswers();
  }

  private void writeLock() {
    EpochRecord epoch = rules.getRecord();
    WitnessSet set = findSet();
    if (set != null
        && !set.witnesses().isEmpty()
        && rules.isOpen()
        && rules.getState().proof() instanceof QuorumProof.Lock lock
        && (lock.header().height() != writtenHeight
            || context.getTimeMicros() - writtenAtMicros >= REPEAT_INTERVAL_MICROS)) {
      writtenHeight = lock.header().height();
      writtenAtMicros = context.getTimeMicros();
      dueMicros =
          Math.max(dueMicros, context.getTimeMicros() - (BURST_WRITES - 1) * INTERVAL_MICROS)
              + INTERVAL_MICROS;
      if (!isWritePending()) {
        pendingHeight = lock.header().height();
        pendingSinceMicros = context.getTimeMicros();
      }
      PeerMessage write = new PeerMessage.WriteLock(epoch.ledger(), LockId.createId(lock));
      set.witnesses().forEach(witness -> context.sendMessage(witness, write));
    }
  }
}
