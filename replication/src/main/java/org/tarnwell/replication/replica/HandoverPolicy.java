package org.tarnwell.replication.replica;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.chain.EpochRecord;
import org.tarnwell.replication.context.NodeContext;
import org.tarnwell.replication.detection.HeartbeatTracker;
import org.tarnwell.replication.detection.QuorumMonitor;
import org.tarnwell.replication.log.LedgerEpochs;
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

  /** Members that never say that they are ready delay a handover by at most this many blocks. */
  private static final int MAX_WAIT_BLOCKS = 10;

  private static final int OVERDUE_SLACK_BLOCKS = 3;

  private record Heartbeat(int tickCount, boolean isReady) {}

  private final NodeContext context;
  private final LedgerHead log;
  private final Map<Integer, Heartbeat> heartbeats = new HashMap<>();
  private @Nullable EpochRecord pending;

  /** The ticks since the pending epoch was registered. */
  private int tickCount;

  private int overdueTickCount;
  private long heightAtRegistration;

  HandoverPolicy(NodeContext context, LedgerHead log) {
    this.context = context;
    this.log = log;
  }

  void onChainAdvanced() {
    int newest = log.getEpochs().getRecord().pendingEpoch();
    if (newest != (pending == null ? 0 : pending.epoch())) {
      pending = newest == 0 ? null : log.getEpochs().findEpoch(newest);
      tickCount = 0;
      heightAtRegistration = log.getCertifiedHeight();
      heartbeats.clear();
    }
  }

  void onTick() {
    tickCount++;
    overdueTickCount = pending != null && hasWaitedEnough(pending) ? overdueTickCount + 1 : 0;
  }

  void onStatus(int participant, PeerMessage.Status status) {
    if (pending != null
        && status.epoch() == pending.epoch()
        && LedgerEpochs.isParticipant(pending, participant)) {
      heartbeats.put(
          participant,
          new Heartbeat(
              tickCount, status.ready() && status.head().height() >= heightAtRegistration));
    }
  }

  /** Returns the epoch that an update of epoch at chainHeight should hand over to, or 0. */
  int findDueSuccessor(int epoch, long chainHeight) {
    EpochRecord next = pending;
    if (next == null
        || next.registeredAt() > chainHeight
        || log.getEpochs().getRecord().currentEpoch() != epoch) {
      return 0;
    }
    long delayTicks =
        RotationDelay.computeDelayMicros(context, log.getLedgerId()) / context.getTickMicros();
    boolean isDue =
        next.listParticipants().stream().allMatch(this::isReady)
            || (tickCount >= delayTicks + STRAGGLER_TICKS
                && next.listMembers().stream().filter(this::isReady).count()
                    >= next.getThresholds().voteThreshold())
            || hasWaitedEnough(next);
    return isDue ? next.epoch() : 0;
  }

  /** An epoch without a running majority could not even freeze, so no wait justifies its start. */
  private boolean hasWaitedEnough(EpochRecord next) {
    EpochRecord oldestPending = context.chain().listOpenEpochs(log.getLedgerId()).get(1);
    return context.chain().getHeight() >= oldestPending.registeredAt() + MAX_WAIT_BLOCKS
        && next.listMembers().stream().filter(this::isAlive).count()
            >= next.getThresholds().majority();
  }

  boolean isHandoverOverdue() {
    return overdueTickCount > OVERDUE_SLACK_BLOCKS * NodeContext.TICKS_PER_BLOCK;
  }

  /**
   * Returns the pending epoch's members that have been unheard for so long that their seats should
   * be redrawn.
   */
  List<Integer> listAbsentMembers() {
    return pending == null
        ? List.of()
        : pending.listMembers().stream()
            .filter(
                member ->
                    countUnheardTicks(member)
                        >= QuorumMonitor.ABSENT_BLOCKS * NodeContext.TICKS_PER_BLOCK)
            .toList();
  }

  private int countUnheardTicks(int participant) {
    Heartbeat heartbeat = heartbeats.get(participant);
    return tickCount - (heartbeat == null ? 0 : heartbeat.tickCount());
  }

  private boolean isAlive(int participant) {
    return heartbeats.containsKey(participant)
        && countUnheardTicks(participant) <= HeartbeatTracker.ALIVE_TICKS;
  }

  private boolean isReady(int participant) {
    return isAlive(participant) && Objects.requireNonNull(heartbeats.get(participant)).isReady();
  }
}
