package org.tarnwell.replication.replica;

import org.tarnwell.replication.call.CallHandler;
import org.tarnwell.replication.call.Escalations;
import org.tarnwell.replication.call.PendingCalls;
import org.tarnwell.replication.call.RequestQueue;
import org.tarnwell.replication.channel.DeliveryChecks;
import org.tarnwell.replication.channel.DivergedChannels;
import org.tarnwell.replication.channel.InboundChannels;
import org.tarnwell.replication.channel.InboundPrevotes;
import org.tarnwell.replication.channel.InboundTags;
import org.tarnwell.replication.channel.OutboundChannels;
import org.tarnwell.replication.consensus.TimeBounds;
import org.tarnwell.replication.context.NodeContext;
import org.tarnwell.replication.context.RunClock;
import org.tarnwell.replication.context.Timeouts;
import org.tarnwell.replication.failover.CapacityMeter;
import org.tarnwell.replication.log.HashingStage;
import org.tarnwell.replication.log.LedgerHead;
import org.tarnwell.replication.log.Snapshotter;
import org.tarnwell.replication.repair.ChannelRepairs;
import org.tarnwell.replication.repair.RepairServer;
import org.tarnwell.replication.repair.SourceProofs;
import org.tarnwell.replication.storage.Rows;
import org.tarnwell.replication.sync.Backfill;
import org.tarnwell.replication.sync.BranchFetcher;
import org.tarnwell.replication.sync.SnapshotDownload;
import org.tarnwell.replication.sync.Synchronizer;
import org.tarnwell.replication.takeover.CertificateSubmitter;

/** Creates and holds the parts of a replica that outlive its epochs. */
final class ReplicaParts {
  /** Its callbacks end with the replica's driver. */
  final NodeContext context;

  final LedgerHead log;
  final RunClock clock;
  final EpochSessions sessions;
  final Snapshotter snapshotter;
  final OutboundChannels outbound;
  final InboundChannels inbound;
  final DivergedChannels divergedChannels;
  final SourceProofs sourceProofs;
  final RepairServer repairServer;
  final ChannelRepairs repairs;
  final InboundTags inboundTags;
  final InboundPrevotes inboundPrevotes;
  final PendingCalls pendingCalls;
  final Escalations escalations;
  final RequestQueue queue;
  final CallHandler calls;
  final LogUpdater writer;
  final SnapshotDownload download;
  final Backfill backfill;
  final Synchronizer synchronizer;
  final BranchFetcher branchFetcher;
  final CertificateSubmitter certificateSubmitter;
  final HandoverPolicy handoverPolicy;
  final ReplicaTimers timers;
  final CapacityMeter meter;
  final TimeBounds timeBounds;

  ReplicaParts(NodeContext node, int ledger, HashingStage hashing, Runnable finishEvent) {
    context = node.withHost(new DrivenHost(node.host(), finishEvent));
    Timeouts timeouts = node.getTimeouts();
    log = new LedgerHead(context, ledger, hashing);
    clock =
        new RunClock(
            node::getTimeMicros, Math.min(timeouts.getPollMicros(), timeouts.getTickMicros()));
    sessions = new EpochSessions(this);
    // Calls and channels change neither the log nor the rules, so their events skip the driver.
    outbound = new OutboundChannels(node, log, sessions);
    snapshotter = new Snapshotter(context, log, outbound::storeHeads);
    inbound = new InboundChannels(node, log, sessions);
    divergedChannels = new DivergedChannels(node, log, this::resumeHeldUpdates);
    sourceProofs = new SourceProofs(new Rows(node.store()), log);
    repairServer = new RepairServer(node, log);
    repairs = new ChannelRepairs(node, log, sessions);
    inboundTags = new InboundTags(node);
    inboundPrevotes =
        new InboundPrevotes(
            node, sessions, inbound, inboundTags, new DeliveryChecks(node, log, inbound));
    pendingCalls = new PendingCalls(node, log);
    escalations = new Escalations(node, log, sessions, inbound, divergedChannels);
    queue = new RequestQueue(node, log, sessions, pendingCalls, divergedChannels);
    calls = new CallHandler(node, log, sessions, inbound, pendingCalls, escalations, queue);
    writer = new LogUpdater(this);
    meter = new CapacityMeter(timeouts, node.startedAtMicros(), node.getTimeMicros());
    download =
        new SnapshotDownload(
            context, log, writer, meter::getMinNanosPerResult, this::getUnservedHeight);
    backfill = new Backfill(context, log, writer, this::isHistoryAwaited);
    synchronizer =
        new Synchronizer(context, log, writer, download, inboundTags, new AppendPolicy(this));
    branchFetcher = synchronizer.getBranchFetcher();
    certificateSubmitter = new CertificateSubmitter(context, log, sessions);
    handoverPolicy = new HandoverPolicy(context, log, clock);
    timeBounds = new TimeBounds(timeouts.convertToTicks(timeouts.getQueueingMicros()));
    timers =
        new ReplicaTimers(context, log, clock, escalations, repairs, handoverPolicy, timeBounds);
  }

  private void resumeHeldUpdates() {
    context.host().scheduleTask(0, synchronizer.getIngest()::drainCandidates);
  }

  private long getUnservedHeight(int peer) {
    return synchronizer.getUnservedHeight(peer);
  }

  /** Requests with an undated id wait while no majority of the members holds the history. */
  private boolean isHistoryAwaited() {
    EpochSession live = sessions.findLiveSession();
    return live != null && !live.peers.hasMajorityWithHistory(false);
  }
}
