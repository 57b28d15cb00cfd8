package org.tarnwell.replication.storage;

import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.tarnwell.replication.host.Store;
import org.tarnwell.replication.message.SnapshotManifest;

/**
 * The durable progress of a rollback below the snapshot. Such a rollback can span the whole
 * history, so it takes many events. The log ends at its height from the first, and the ledger has
 * no state until the last.
 */
public final class PendingRollback {
  /** The void updates above height, through voidHeight, are still in the log's tables. */
  public record Progress(long height, long voidHeight) {}

  /** In results and updates. */
  private static final int MAX_STEP_WORK = 4096;

  private final Store store;
  private final Rows rows;
  private final LedgerLog log;
  private final int ledger;
  private @Nullable Progress progress;

  public PendingRollback(Store store, LedgerLog log, int ledger) {
    this.store = store;
    this.rows = new Rows(store);
    this.log = log;
    this.ledger = ledger;
    progress = rows.findRow(Progress.class, Table.ROLLBACK.createKey(ledger));
  }

  public boolean isPending() {
    return progress != null;
  }

  /** Returns whether {@link #moveVoidUpdates} has work left, before which nothing may append. */
  public boolean hasVoidUpdates() {
    return progress != null && progress.voidHeight() > progress.height();
  }

  /** Ends the log at height, and removes a later snapshot. It may interrupt another rollback. */
  public void beginRollback(long height, SnapshotStore snapshots) {
    SnapshotManifest manifest = snapshots.findManifest();
    if (manifest != null && manifest.header().height() > height) {
      // Without a gap, a replay of the kept updates yields the same state.
      if (log.getState().backfillHeight() > 0) {
        copySnapshot(snapshots, manifest);
      }
      snapshots.deleteSnapshot();
    }
    long voidHeight =
        Math.max(log.getState().headHeight(), progress == null ? 0 : progress.voidHeight());
    log.lowerHead(height);
    storeProgress(new Progress(height, voidHeight));
  }

  /** The manifest has the index -1. */
  private void copySnapshot(SnapshotStore snapshots, SnapshotManifest manifest) {
    rows.putRow(SnapshotManifest.class, createSnapshotKey(manifest, -1), manifest);
    for (int index = 0; index < manifest.chunkCount(); index++) {
      store.putValue(createSnapshotKey(manifest, index), snapshots.getChunk(index).getArray());
    }
  }

  private byte[] createSnapshotKey(SnapshotManifest manifest, int chunkIndex) {
    return Table.VOID_SNAPSHOT
        .beginKey(ledger, 2 * Integer.BYTES + Long.BYTES)
        .putInt(manifest.header().epoch())
        .putLong(manifest.header().height())
        .putInt(chunkIndex)
        .array();
  }

  /** Moves a bounded part of the void updates, newest first, to {@link Table#VOID_UPDATE}. */
  public void moveVoidUpdates() {
    Progress current = Objects.requireNonNull(progress);
    long voidHeight = current.voidHeight();
    for (int work = 0; work < MAX_STEP_WORK && voidHeight > current.height(); voidHeight--) {
      work += 1 + log.copyVoidUpdate(voidHeight);
      log.deleteUpdate(voidHeight);
    }
    if (voidHeight == current.height()) {
      log.lowerTrimmedHeight();
    }
    storeProgress(new Progress(current.height(), voidHeight));
  }

  /** Records that the snapshot and the log yield the state again. */
  public void finishRollback() {
    if (progress != null) {
      progress = null;
      store.deleteKey(Table.ROLLBACK.createKey(ledger));
    }
  }

  private void storeProgress(Progress next) {
    progress = next;
    rows.putRow(Progress.class, Table.ROLLBACK.createKey(ledger), next);
  }
}
