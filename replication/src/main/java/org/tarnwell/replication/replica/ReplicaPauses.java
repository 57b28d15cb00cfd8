package org.tarnwell.replication.replica;

import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import org.tarnwell.protocol.chain.EpochRecord;
import org.tarnwell.replication.context.NodeContext;
import org.tarnwell.replication.host.DiskLevel;
import org.tarnwell.replication.host.NodeStatus;
import org.tarnwell.replication.message.PeerMessage;
import org.tarnwell.replication.storage.LedgerLog;

/**
 * Decides which of its ledgers a node does not run, for lack of disk space (journal/disk-space.md).
 * To its peers, a paused replica looks like a stopped node, so the chain redraws its seat. That
 * takes a majority of the members, so a member whose ledger stays stalled resumes until it is
 * replaced.
 */
public final class ReplicaPauses {
  /**
   * A paused member reports in a freeze that lasts this long, before its silence costs it a stake.
   * An earlier report would keep it the seat.
   */
  private static final int REPORT_DELAY_BLOCKS = 5;

  /** A running majority freezes or replaces a paused member well within this time. */
  private static final int MAX_STALL_BLOCKS = 6;

  /**
   * How long a member at {@link DiskLevel#FULL} runs until its removal starts. None starts if its
   * seat was vacated before a restart.
   */
  private static final int REMOVAL_START_TIMEOUT_BLOCKS = 10;

  /** What a paused member learns from the others' heartbeats in one epoch. */
  private static final class Progress {
    final int epoch;
    final Map<Integer, Long> certifiedHeights = new HashMap<>();
    long majorityHeight;
    long advancedAtChainHeight;

    Progress(int epoch, long chainHeight) {
      this.epoch = epoch;
      advancedAtChainHeight = chainHeight;
    }
  }

  private final NodeContext context;
  private final Map<Integer, Progress> progressByLedger = new HashMap<>();

  /** By ledger, the chain height at which it was found stalled without this member. */
  private final Map<Integer, Long> dependentLedgers = new HashMap<>();

  /** The ledgers on which the chain has begun to remove this member. */
  private final Set<Integer> removingLedgers = new HashSet<>();

  /** By ledger, the earliest time to resume. A new replica takes all stored rows for durable. */
  private final Map<Integer, Long> resumeMicros = new TreeMap<>();

  public ReplicaPauses(NodeContext context) {
    this.context = context;
  }

  /** Returns whether {@link #updatePause} would change its answer for any ledger. */
  public boolean isChangeDue(Set<Integer> runningLedgers) {
    return runningLedgers.stream().anyMatch(this::lacksSpace)
        || resumeMicros.keySet().stream().anyMatch(this::canResume);
  }

  /** Returns whether ledger, in which this node takes part, is paused from now on. */
  public boolean updatePause(int ledger) {
    updateDependence(ledger);
    if (!resumeMicros.containsKey(ledger) && lacksSpace(ledger)) {
      resumeMicros.put(ledger, Long.MAX_VALUE);
      context
          .host()
          .syncStore(
              () ->
                  resumeMicros.replace(ledger, context.getTimeMicros() + context.getBlockMicros()));
      context.host().logEvent("replica_paused", ledger, "the disk is nearly full");
    } else if (canResume(ledger)) {
      resumeMicros.remove(ledger);
      context.host().logEvent("replica_resumed", ledger, "");
    }
    return resumeMicros.containsKey(ledger);
  }

  /**
   * Only a height that a majority reports counts as progress, so that a minority cannot fake it.
   */
  public void onStatus(int peer, PeerMessage.Status status) {
    Progress progress = progressByLedger.get(status.ledger());
    EpochRecord epoch =
        progress == null ? null : context.chain().findEpoch(status.ledger(), progress.epoch);
    if (progress == null || epoch == null || epoch.findSeat(peer) == null) {
      return;
    }
    progress.certifiedHeights.put(peer, status.certifiedHeight());
    long height =
        progress.certifiedHeights.values().stream()
            .sorted(Comparator.reverseOrder())
            .skip(epoch.getThresholds().majority() - 1)
            .findFirst()
            .orElse(0L);
    if (height > progress.majorityHeight) {
      progress.majorityHeight = height;
      progress.advancedAtChainHeight = context.chain().getHeight();
    }
  }

  private void updateDependence(int ledger) {
    EpochRecord current = context.chain().listOpenEpochs(ledger).getFirst();
    if (!context.store().getDiskLevel().pausesSeats() || current.findSeat(context.self()) == null) {
      resetDependence(ledger);
      return;
    }
    if (isRemovalPending(ledger)) {
      removingLedgers.add(ledger);
    }
    long chainHeight = context.chain().getHeight();
    Progress progress =
        progressByLedger.merge(
            ledger,
            new Progress(current.epoch(), chainHeight),
            (known, next) -> known.epoch == next.epoch ? known : next);
    if (resumeMicros.containsKey(ledger)
        && current.state() == EpochRecord.State.ACTIVE
        && chainHeight >= progress.advancedAtChainHeight + MAX_STALL_BLOCKS) {
      dependentLedgers.putIfAbsent(ledger, chainHeight);
    }
  }

  /** The working space is not used once a removal has ended without a replacement. */
  private boolean runsUntilReplaced(int ledger, DiskLevel level, List<EpochRecord> open) {
    Long stalledAt = dependentLedgers.get(ledger);
    return stalledAt != null
        && (level != DiskLevel.FULL
            || open.getLast().findSeat(context.self()) == null
            || (!removingLedgers.contains(ledger)
                && context.chain().getHeight() < stalledAt + REMOVAL_START_TIMEOUT_BLOCKS)
            || isRemovalPending(ledger));
  }

  private boolean isRemovalPending(int ledger) {
    return Objects.requireNonNull(context.chain().findLedger(ledger))
        .isRemovalPending(context.self());
  }

  private void resetDependence(int ledger) {
    dependentLedgers.remove(ledger);
    removingLedgers.remove(ledger);
    progressByLedger.remove(ledger);
  }

  public List<NodeStatus.ReplicaStatus> listStatuses() {
    return resumeMicros.keySet().stream()
        .map(
            ledger ->
                StatusReader.createPausedStatus(
                    context.self(),
                    context.chain().listOpenEpochs(ledger).getFirst(),
                    new LedgerLog(context.store(), ledger).getState()))
        .toList();
  }

  /** Returns whether ledger, which this node has left, was paused. */
  public boolean removeLedger(int ledger) {
    resetDependence(ledger);
    return resumeMicros.remove(ledger) != null;
  }

  private boolean canResume(int ledger) {
    return context.getTimeMicros() >= resumeMicros.getOrDefault(ledger, Long.MAX_VALUE)
        && !lacksSpace(ledger);
  }

  private boolean lacksSpace(int ledger) {
    DiskLevel level = context.store().getDiskLevel();
    if (!level.pausesSeats()) {
      return false;
    }
    List<EpochRecord> open = context.chain().listOpenEpochs(ledger);
    EpochRecord current = open.getFirst();
    boolean awaitsReport =
        current.state() == EpochRecord.State.FROZEN
            && current.findSeat(context.self()) != null
            && context.chain().getHeight() >= current.stoppedAt() + REPORT_DELAY_BLOCKS;
    return !awaitsReport
        && !runsUntilReplaced(ledger, level, open)
        && (level == DiskLevel.FULL
            || open.stream().noneMatch(epoch -> epoch.operator() == context.self()));
  }
}
