package org.tarnwell.replication.replica;

import org.tarnwell.ledger.Execution;
import org.tarnwell.replication.channel.DeliveryChecks;
import org.tarnwell.replication.channel.DivergedChannels;
import org.tarnwell.replication.channel.InboundChannels;
import org.tarnwell.replication.channel.InboundPrevotes;
import org.tarnwell.replication.channel.InboundTags;
import org.tarnwell.replication.channel.OutboundChannels;
import org.tarnwell.replication.context.Leadership;
import org.tarnwell.replication.context.NodeContext;
import org.tarnwell.replication.log.LedgerHead;
import org.tarnwell.replication.repair.ChannelRepairs;
import org.tarnwell.replication.repair.RepairServer;
import org.tarnwell.replication.repair.SourceProofs;
import org.tarnwell.replication.storage.Rows;

/** A replica's ends of the channels to other ledgers. They follow the log and never change it. */
final class Channels {
  final OutboundChannels outbound;
  final InboundChannels inbound;
  final InboundTags inboundTags;
  final InboundPrevotes inboundPrevotes;
  final DivergedChannels diverged;
  final ChannelRepairs repairs;
  final RepairServer repairServer;
  private final SourceProofs sourceProofs;

  /** onConfirmed runs when a channel that may have diverged proves intact. */
  Channels(NodeContext context, LedgerHead log, Leadership leadership, Runnable onConfirmed) {
    outbound = new OutboundChannels(context, log, leadership);
    inbound = new InboundChannels(context, log, leadership);
    diverged = new DivergedChannels(context, log, onConfirmed);
    sourceProofs = new SourceProofs(new Rows(context.store()), log);
    repairServer = new RepairServer(context, log);
    repairs = new ChannelRepairs(context, log, leadership);
    inboundTags = new InboundTags(context);
    inboundPrevotes =
        new InboundPrevotes(
            context, leadership, inbound, inboundTags, new DeliveryChecks(context, log, inbound));
  }

  /** Follows an update that has been executed, for the first time or in a replay. */
  void onExecuted(Execution execution) {
    outbound.onExecuted(execution);
    inbound.onExecuted(execution);
    sourceProofs.onExecuted(execution);
  }

  /** Forgets the updates above the log's head. */
  void onUndone() {
    outbound.onUndone();
    sourceProofs.onUndone();
    repairs.followState();
  }

  /** Forgets the executed updates, because the state is being replaced. */
  void resetState() {
    outbound.resetChannels();
    sourceProofs.discardUncommitted();
  }

  void onLeaderChanged() {
    inbound.onLeaderChanged();
    outbound.onLeaderChanged();
  }

  void onTick() {
    diverged.onTick();
    inbound.onTick();
    inboundPrevotes.onTick();
    sourceProofs.storeProofs();
    repairs.onTick();
    outbound.onTick();
  }
}
