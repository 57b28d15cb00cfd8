package org.tarnwell.replication.replica;

import org.tarnwell.replication.call.RequestQueue;
import org.tarnwell.replication.channel.InboundChannels;
import org.tarnwell.replication.channel.InboundTags;
import org.tarnwell.replication.channel.OutboundChannels;
import org.tarnwell.replication.consensus.TimeBounds;
import org.tarnwell.replication.context.NodeContext;
import org.tarnwell.replication.context.RunClock;
import org.tarnwell.replication.failover.CapacityMeter;
import org.tarnwell.replication.log.LedgerHead;
import org.tarnwell.replication.sync.LogWriter;
import org.tarnwell.replication.sync.Synchronizer;

/** The parts of a replica that outlive its epochs. */
record ReplicaParts(
    NodeContext context,
    LedgerHead log,
    Synchronizer synchronizer,
    InboundChannels inbound,
    InboundTags inboundTags,
    OutboundChannels outbound,
    RequestQueue queue,
    RunClock clock,
    ReplicaTimers timers,
    CapacityMeter meter,
    HandoverPolicy handoverPolicy,
    TimeBounds timeBounds,
    LogWriter writer) {}
