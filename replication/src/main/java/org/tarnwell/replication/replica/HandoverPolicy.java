package org.tarnwell.replication.replica;

import java.util.HashMap;
import java.util.Map;
import org.tarnwell.protocol.chain.EpochRecord;
import org.tarnwell.replication.context.NodeContext;
import org.tarnwell.replication.detection.HeartbeatTracker;
import org.tarnwell.replication.detection.OperatorMonitor;
import org.tarnwell.replication.log.LedgerHead;
import org.tarnwell.replication.message.PeerMessage;
import org.tarnwell.replication.sync.RotationDelay;

/**
 * Decides when a leader ends its epoch, from the heartbeats of the pending epoch's participants.
 */
final class HandoverPolicy {
  /**
   * How long a handover waits for the last participants, after the newcomers' {@link
   * RotationDelay}.
   */
  private static final int STRAGGLER_TICKS = 15;

  private final NodeContext context;
  private final LedgerHead log;

  /** When each participant of the pending epoch last said that it is ready, with recent state. */
  private final Map<Integer, Long> readyAtMicros = new HashMap<>();

  private int pendingEpoch;
  private long registeredAtMicros;
  private long heightAtRegistration;

  HandoverPolicy(NodeContext context, LedgerHead log) {
    this.context = context;
    this.log = log;
  }

  void onChainAdvanced() {
    int newest = log.getEpochs().getRecord().pendingEpoch();
    if (newest != pendingEpoch) {
      pendingEpoch = newest;
      registeredAtMicros = context.getTimeMicros();
      heightAtRegistration = log.getCertifiedHeight();
      readyAtMicros.clear();
    }
  }

  void onStatus(int participant, PeerMessage.Status status) {
    if (status.epoch() == pendingEpoch
        && log.getEpochs().listParticipants().contains(participant)) {
      if (status.ready() && status.head().height() >= heightAtRegistration) {
        readyAtMicros.put(participant, context.getTimeMicros());
      } else {
        readyAtMicros.remove(participant);
      }
    }
  }

  /** Returns the epoch that an update of epoch at chainHeight should hand over to, or 0. */
  int findDueSuccessor(int epoch, long chainHeight) {
    EpochRecord next = pendingEpoch > epoch ? log.getEpochs().findEpoch(pendingEpoch) : null;
    if (next == null
        || next.registeredAt() > chainHeight
        || log.getEpochs().getRecord().currentEpoch() != epoch) {
      return 0;
    }
    long waitMicros =
        RotationDelay.computeDelayMicros(context, log.getLedgerId())
            + STRAGGLER_TICKS * context.getTickMicros();
    boolean isDue =
        next.listParticipants().stream().allMatch(this::isReady)
            || (context.getTimeMicros() - registeredAtMicros >= waitMicros
                && next.listMembers().stream().filter(this::isReady).count()
                    >= next.getThresholds().voteThreshold())
            || chainHeight
                >= context.chain().listOpenEpochs(log.getLedgerId()).get(1).registeredAt()
                    + OperatorMonitor.HANDOVER_BLOCKS;
    return isDue ? pendingEpoch : 0;
  }

  private boolean isReady(int participant) {
    Long atMicros = readyAtMicros.get(participant);
    return atMicros != null
        && context.getTimeMicros() - atMicros
            <= HeartbeatTracker.ALIVE_TICKS * context.getTickMicros();
  }
}
