package org.tarnwell.replication.replica;

import org.tarnwell.ledger.Execution;
import org.tarnwell.replication.context.NodeContext;
import org.tarnwell.replication.log.LedgerHead;
import org.tarnwell.replication.log.Snapshotter;
import org.tarnwell.replication.storage.SnapshotStore;
import org.tarnwell.replication.sync.Backfill;
import org.tarnwell.replication.sync.BranchFetcher;
import org.tarnwell.replication.sync.SnapshotDownload;
import org.tarnwell.replication.sync.Synchronizer;
import org.tarnwell.replication.sync.UpdateIngest;
import org.tarnwell.replication.takeover.BaseRecovery;

/**
 * Takes a replica's updates, snapshots and history from its peers, and writes its own snapshots.
 */
final class LogSync {
  final Snapshotter snapshotter;
  final SnapshotDownload download;
  final Backfill backfill;
  final RollbackDriver rollback;
  final Synchronizer synchronizer;
  final UpdateIngest ingest;
  final BranchFetcher branchFetcher;
  final BaseRecovery recovery;
  private final NodeContext context;
  private final SnapshotStore snapshots;
  private final EpochSessions sessions;

  LogSync(
      NodeContext context,
      LedgerHead log,
      LogUpdater writer,
      EpochSessions sessions,
      Channels channels,
      ReplicaTimers timers) {
    this.context = context;
    this.sessions = sessions;
    snapshots = log.getSnapshots();
    snapshots.deleteAbandonedChunks();
    snapshotter = new Snapshotter(context, log, channels.outbound::storeHeads);
    download =
        new SnapshotDownload(
            context,
            log,
            writer,
            snapshotter,
            timers.meter::getMinNanosPerResult,
            this::getUnservedHeight);
    backfill = new Backfill(context, log, writer, this::isHistoryAwaited);
    rollback = new RollbackDriver(context, log, writer::onRollbackFinished);
    AppendPolicy policy =
        new AppendPolicy(context, log, sessions, channels.diverged, timers.timeBounds, this);
    synchronizer = new Synchronizer(context, log, writer, download, channels.inboundTags, policy);
    ingest = synchronizer.getIngest();
    branchFetcher = synchronizer.getBranchFetcher();
    recovery = new BaseRecovery(context, log, writer, synchronizer, download::isTransferring);
  }

  private long getUnservedHeight(int peer) {
    return synchronizer.getUnservedHeight(peer);
  }

  /** Requests with an undated id wait while no majority of the members holds the history. */
  private boolean isHistoryAwaited() {
    EpochSession live = sessions.findLiveSession();
    return live != null && !live.peers.hasMajorityWithHistory(false);
  }

  void onAppended(Execution execution) {
    snapshotter.onAppended(execution);
    download.onAppended(execution);
  }

  void onTick(boolean isLeadDue) {
    rollback.onTick();
    synchronizer.onTick();
    recovery.onTick();
    download.onTick(isLeadDue);
    backfill.onTick();
    snapshots.expireLeases(context.getTimeMicros());
  }

  /** Abandons the snapshots that are being written or fetched, or kept for a peer. */
  void stopSnapshots() {
    download.stopDownload();
    rollback.cancelRebuild();
    snapshotter.resetSnapshot();
    snapshots.expireLeases(Long.MAX_VALUE);
  }
}
