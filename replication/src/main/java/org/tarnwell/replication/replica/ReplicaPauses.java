package org.tarnwell.replication.replica;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.tarnwell.protocol.chain.EpochRecord;
import org.tarnwell.replication.context.NodeContext;
import org.tarnwell.replication.host.DiskLevel;

/**
 * Decides which of its ledgers a node does not run, for lack of disk space (journal/disk-space.md).
 * To its peers, a paused replica looks like a stopped node, so the chain redraws its seat.
 */
public final class ReplicaPauses {
  /**
   * A paused member reports in a freeze that lasts this long, before its silence costs it a stake.
   * An earlier report would keep it the seat.
   */
  private static final int REPORT_DELAY_BLOCKS = 5;

  private final NodeContext context;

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

  /** Returns whether ledger, which this node has left, was paused. */
  public boolean removeLedger(int ledger) {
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
        && (level == DiskLevel.FULL
            || open.stream().noneMatch(epoch -> epoch.operator() == context.self()));
  }
}
