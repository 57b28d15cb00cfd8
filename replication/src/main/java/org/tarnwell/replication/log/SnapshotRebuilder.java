package org.tarnwell.replication.log;

import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.tarnwell.ledger.Ledger;
import org.tarnwell.ledger.SnapshotWriter;
import org.tarnwell.protocol.update.Header;
import org.tarnwell.protocol.update.Update;
import org.tarnwell.replication.context.NodeContext;
import org.tarnwell.replication.storage.DamagedUpdates;
import org.tarnwell.replication.storage.LedgerLog;
import org.tarnwell.replication.storage.SnapshotStore;
import org.tarnwell.replication.storage.Table;

/**
 * Replaces a snapshot that a declared base has voided, by a replay of the log from its first
 * update. The node may hold the ledger's last copy, so it relies on no peer. Each event does a
 * bounded part.
 */
public final class SnapshotRebuilder {
  private static final int MAX_PAGE_UPDATES = 256;
  private static final int MAX_PAGE_BYTES = 256 << 10;
  private static final long STEP_PAUSE_MICROS = 1000;

  private final NodeContext context;
  private final LedgerLog log;
  private final SnapshotStore snapshots;
  private final Header target;
  private final Runnable onStored;
  private final Ledger ledger;
  private SnapshotStore.@Nullable Draft draft;
  private boolean isCancelled;

  private SnapshotRebuilder(
      NodeContext context,
      LedgerLog log,
      SnapshotStore snapshots,
      Header target,
      Runnable onStored) {
    this.context = context;
    this.log = log;
    this.snapshots = snapshots;
    this.target = target;
    this.onStored = onStored;
    ledger = Ledger.createEmpty(target.ledger());
    ledger.setWorkers(context.host().getWorkers());
  }

  /**
   * Starts on the highest committed update of log, which must have no gap. Returns null if it has
   * none. The caller must cancel the rebuild before anything removes an update or stores a
   * snapshot.
   */
  public static @Nullable SnapshotRebuilder startRebuild(
      NodeContext context, int ledger, LedgerLog log, SnapshotStore snapshots, Runnable onStored) {
    Header target = new LedgerEpochs(context, ledger).findCommittedHeader(log);
    if (target == null) {
      return null;
    }
    SnapshotRebuilder rebuilder = new SnapshotRebuilder(context, log, snapshots, target, onStored);
    context.host().logEvent("state_rebuilding", ledger, "height=" + target.height());
    context.host().scheduleTask(0, rebuilder::replayPage);
    return rebuilder;
  }

  public void cancelRebuild() {
    isCancelled = true;
    if (draft != null) {
      draft.discardChunks();
      draft = null;
    }
  }

  /** A node may delete a ledger that it has left. */
  private boolean isObsolete() {
    return isCancelled
        || context.store().getValue(Table.LOG_STATE.createKey(target.ledger())) == null;
  }

  private void replayPage() {
    if (isObsolete()) {
      return;
    }
    List<Update> updates = readPage(ledger.getHeadId().height() + 1);
    if (updates.isEmpty() || !requestExtracts(updates.getLast().header().chainHeight())) {
      context.host().scheduleTask(context.getTickMicros(), this::replayPage);
      return;
    }
    ledger.replayUpdates(
        updates.iterator(),
        context.chain(),
        execution -> context.host().recordExecution(execution.results().size()));
    if (ledger.getHeadId().height() < target.height()) {
      context.host().scheduleTask(STEP_PAUSE_MICROS, this::replayPage);
    } else {
      draft = snapshots.createDraft();
      writeChunk(ledger.beginSnapshot());
    }
  }

  /** Requests the repair of a damaged update, and returns no update until then. */
  private List<Update> readPage(long fromHeight) {
    long toHeight = Math.min(target.height(), fromHeight + MAX_PAGE_UPDATES - 1);
    DamagedUpdates damaged = log.getDamagedUpdates();
    List<Update> updates =
        damaged.readOrDefault(
            () -> log.listUpdates(fromHeight, toHeight, MAX_PAGE_BYTES), List.of());
    if (updates.isEmpty()) {
      damaged.recordHeight(fromHeight);
    }
    return updates;
  }

  private boolean requestExtracts(long chainHeight) {
    long fromHeight = Math.min(ledger.getChainHeight() + 1, chainHeight);
    return context.chain().requestExtracts(target.ledger(), fromHeight, chainHeight);
  }

  private void writeChunk(SnapshotWriter writer) {
    if (isObsolete()) {
      return;
    }
    SnapshotStore.Draft current = Objects.requireNonNull(draft);
    current.addChunk(writer.createNextChunk());
    if (writer.hasNextChunk()) {
      context.host().syncStore(() -> writeChunk(writer));
      return;
    }
    draft = null;
    boolean isRecorded =
        new LedgerEpochs(context, target.ledger()).isRecordedOnChain(target.computeId());
    current.commitSnapshot(target, isRecorded ? null : log.findHeaderProof(target.height()));
    context.host().logEvent("state_rebuilt", target.ledger(), "height=" + target.height());
    onStored.run();
  }
}
