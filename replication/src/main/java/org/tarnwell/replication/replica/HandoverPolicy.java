package org.tarnwell.replication.replica;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.chain.EpochRecord;
import org.tarnwell.protocol.chain.LedgerRecord;
import org.tarnwell.replication.context.NodeContext;
import org.tarnwell.replication.context.RunClock;
import org.tarnwell.replication.detection.PeerTable;
import org.tarnwell.replication.log.LedgerEpochs;
import org.tarnwell.replication.log.LedgerHead;
import org.tarnwell.replication.message.PeerMessage;
import org.tarnwell.replication.sync.RotationDelay;

/**
 * Decides when a leader ends its epoch, from the heartbeats of the pending epoch's participants.
 */
final class HandoverPolicy {
  /** How long a handover waits for the last participants, after their {@link RotationDelay}. */
  private static final int STRAGGLER_TICKS = 15;

  /** Members that never say that they are ready delay a handover by at most this many blocks. */
  private static final int MAX_WAIT_BLOCKS = 10;

  /** The newest pending epoch, and this node's clock and log when it was registered. */
  private record Pending(
      EpochRecord record, PeerTable peers, long registeredAtMicros, long certifiedHeight) {
    boolean isReady(int participant) {
      PeerMessage.Status status = peers.findRecentStatus(participant);
      return status != null && status.ready() && status.head().height() >= certifiedHeight;
    }
  }

  private final NodeContext context;
  private final LedgerHead log;
  private final RunClock clock;
  private @Nullable Pending pending;
  private int currentEpoch;

  /** For how long the current epoch's handover has been due to any leader. */
  private long waitMicros;

  HandoverPolicy(NodeContext context, LedgerHead log, RunClock clock) {
    this.context = context;
    this.log = log;
    this.clock = clock;
  }

  void onChainAdvanced() {
    LedgerRecord ledger = log.getEpochs().getRecord();
    if (ledger.currentEpoch() != currentEpoch || ledger.pendingEpoch() == 0) {
      currentEpoch = ledger.currentEpoch();
      waitMicros = 0;
    }
    if (ledger.pendingEpoch() != (pending == null ? 0 : pending.record().epoch())) {
      EpochRecord next =
          ledger.pendingEpoch() == 0 ? null : log.getEpochs().findEpoch(ledger.pendingEpoch());
      pending =
          next == null
              ? null
              : new Pending(
                  next,
                  PeerTable.createTable(context, next, clock),
                  clock.getTimeMicros(),
                  log.getCertifiedHeight());
    }
  }

  /** Adds to the time for which epoch's handover has been due, and returns that time. */
  long advanceTimer(int epoch, long elapsedMicros) {
    if (pending == null || epoch != currentEpoch || !hasWaitedEnough(pending)) {
      return 0;
    }
    waitMicros += elapsedMicros;
    return waitMicros;
  }

  void onStatus(int participant, PeerMessage.Status status) {
    if (pending != null
        && status.epoch() == pending.record().epoch()
        && LedgerEpochs.isParticipant(pending.record(), participant)) {
      pending.peers().recordStatus(participant, status);
    }
  }

  /** Returns the epoch that an update of epoch at chainHeight should hand over to, or 0. */
  int findDueSuccessor(int epoch, long chainHeight) {
    if (pending == null || pending.record().registeredAt() > chainHeight || epoch != currentEpoch) {
      return 0;
    }
    EpochRecord next = pending.record();
    long stragglerMicros =
        RotationDelay.computeDelayMicros(context, log.getLedgerId())
            + STRAGGLER_TICKS * context.getTickMicros();
    boolean isReady =
        next.listParticipants().stream().allMatch(pending::isReady)
            || (clock.getTimeMicros() - pending.registeredAtMicros() >= stragglerMicros
                && next.listMembers().stream().filter(pending::isReady).count()
                    >= next.getThresholds().voteThreshold());
    // The next epoch admits requests only once a majority of its members can check their ids.
    boolean isHistoryCopied = !log.hasHistory() || pending.peers().hasMajorityWithHistory(true);
    boolean isDue = (isReady && isHistoryCopied) || hasWaitedEnough(pending);
    return isDue ? next.epoch() : 0;
  }

  /**
   * An epoch without a running majority could not even freeze, so no wait justifies its start. A
   * relocation repairs no fault, so it waits for the copy of the history however long that takes.
   */
  private boolean hasWaitedEnough(Pending next) {
    EpochRecord oldestPending = context.chain().listOpenEpochs(log.getLedgerId()).get(1);
    return context.chain().getHeight() >= oldestPending.registeredAt() + MAX_WAIT_BLOCKS
        && next.peers().isConnected()
        && (!context.chain().getCapacity().getLedger(log.getLedgerId()).relocating()
            || next.peers().hasMajorityWithHistory(log.hasHistory()));
  }

  /** Returns the pending epoch's members whose seats should be redrawn. */
  List<Integer> listAbsentMembers() {
    return pending == null
        ? List.of()
        : pending.peers().listAbsentMembers(pending.registeredAtMicros());
  }
}
