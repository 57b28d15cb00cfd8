package org.tarnwell.replication.replica;

import org.jspecify.annotations.Nullable;
import org.tarnwell.replication.context.NodeContext;
import org.tarnwell.replication.log.LedgerHead;
import org.tarnwell.replication.log.SnapshotRebuilder;
import org.tarnwell.replication.storage.PendingRollback;

/**
 * Completes a {@link PendingRollback}: moves the void updates aside, waits for the backfill of a
 * gap, and rebuilds the snapshot. A peer's snapshot may end the rollback earlier.
 */
final class RollbackDriver {
  private final NodeContext context;
  private final LedgerHead log;
  private final PendingRollback rollback;
  private final Runnable onFinished;
  private @Nullable SnapshotRebuilder rebuilder;
  private boolean isAwaitingSync;

  /** onFinished must load the state. */
  RollbackDriver(NodeContext context, LedgerHead log, Runnable onFinished) {
    this.context = context;
    this.log = log;
    this.onFinished = onFinished;
    rollback = log.getRollback();
  }

  void onTick() {
    if (!rollback.isPending() || log.isClosed() || isAwaitingSync || rebuilder != null) {
      return;
    }
    if (rollback.hasVoidUpdates()) {
      rollback.moveVoidUpdates();
      isAwaitingSync = true;
      context.host().syncStore(this::onSynced);
    } else if (log.getSnapshots().findManifest() != null) {
      finishRollback();
    } else if (log.getStorage().getState().backfillHeight() == 0) {
      rebuilder =
          SnapshotRebuilder.startRebuild(
              context,
              log.getLedgerId(),
              log.getStorage(),
              log.getSnapshots(),
              this::finishRollback);
      if (rebuilder == null) {
        finishRollback();
      }
    }
  }

  private void onSynced() {
    isAwaitingSync = false;
    onTick();
  }

  private void finishRollback() {
    rebuilder = null;
    rollback.finishRollback();
    onFinished.run();
  }

  /** The next tick starts again if the rollback is still pending. */
  void cancelRebuild() {
    if (rebuilder != null) {
      rebuilder.cancelRebuild();
      rebuilder = null;
    }
  }
}
