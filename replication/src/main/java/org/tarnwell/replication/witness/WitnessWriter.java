package org.tarnwell.replication.witness;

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
  public static final long MIN_INTERVAL_MICROS = 100_000;

  private final NodeContext context;
  private final SigningRules rules;
  private long writtenAtMicros;
  private boolean isScheduled;

  public WitnessWriter(NodeContext context, SigningRules rules) {
    this.context = context;
    this.rules = rules;
    writtenAtMicros = context.getTimeMicros() - MIN_INTERVAL_MICROS;
  }

  /** Writes, now or after the interval, the newest lock unless a certificate covers it by then. */
  public void requestWrite() {
    if (isScheduled) {
      return;
    }
    long delayMicros = writtenAtMicros + MIN_INTERVAL_MICROS - context.getTimeMicros();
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

  private void writeLock() {
    EpochRecord epoch = rules.getRecord();
    WitnessSet set = context.chain().findWitnessSet(epoch.ledger(), epoch.epoch());
    if (set != null
        && rules.isOpen()
        && rules.getState().proof() instanceof QuorumProof.Lock lock) {
      writtenAtMicros = context.getTimeMicros();
      PeerMessage write = new PeerMessage.WriteLock(epoch.ledger(), LockId.createId(lock));
      set.witnesses().forEach(witness -> context.sendMessage(witness, write));
    }
  }
}
