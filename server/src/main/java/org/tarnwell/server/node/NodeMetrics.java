package org.tarnwell.server.node;

import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.tarnwell.protocol.api.ProblemCode;
import org.tarnwell.protocol.encoding.Shape;
import org.tarnwell.replication.host.NodeStatus;
import org.tarnwell.server.http.MetricsPage;
import org.tarnwell.server.peer.PeerTransport;
import org.tarnwell.server.storage.DiskUsage;

/** Converts a node's state to Prometheus samples. */
final class NodeMetrics {
  private NodeMetrics() {}

  static void addStatus(MetricsPage page, NodeStatus status, Map<Integer, Long> leaderChanges) {
    page.addGauge("chain_height", "Newest block applied", status.chainHeight());
    for (NodeStatus.ReplicaStatus replica : status.replicas()) {
      String[] ledger = {"ledger", Integer.toString(replica.ledger())};
      page.addGauge(
          "replica_state",
          "1 for the current role and phase",
          1,
          ledger[0],
          ledger[1],
          "role",
          formatConstant(replica.role()),
          "phase",
          formatConstant(replica.phase()));
      page.addGauge(
          "ledger_health",
          "1 for the current health",
          1,
          ledger[0],
          ledger[1],
          "health",
          formatConstant(Objects.requireNonNull(replica.health())));
      page.addGauge("ledger_leader", "Operator id of the leader, or -1", replica.leader(), ledger);
      page.addGauge("ledger_view", "View within the epoch", replica.view(), ledger);
      page.addGauge(
          "ledger_voting_members", "Members that vote", replica.votingMemberCount(), ledger);
      page.addCounter(
          "leader_changes",
          "Changes of leader that this node has seen",
          leaderChanges.getOrDefault(replica.ledger(), 0L),
          ledger);
      page.addGauge("replica_epoch", "Current epoch", replica.epoch(), ledger);
      page.addGauge("replica_head_height", "Newest update executed", replica.headHeight(), ledger);
      page.addGauge(
          "replica_certified_height", "Newest update saved", replica.certifiedHeight(), ledger);
      page.addGauge(
          "replica_lag_updates", "Updates behind the peers", replica.lagUpdates(), ledger);
      page.addGauge(
          "replica_backfill_height",
          "Highest update whose history is missing",
          replica.backfillHeight(),
          ledger);
      page.addGauge(
          "replica_accusations", "Unexpired accusations", replica.accusationCount(), ledger);
      page.addGauge("ledger_wallets", "Open wallets", replica.walletCount(), ledger);
      page.addGauge(
          "ledger_balances",
          "Sum of balances, in minor units",
          replica.totals().balances(),
          ledger);
      page.addGauge(
          "ledger_pending_outbound",
          "Unacknowledged debits, in minor units",
          replica.totals().pendingOutbound(),
          ledger);
      page.addGauge(
          "ledger_reserves",
          "Booked reserves, in minor units",
          replica.totals().reserves(),
          ledger);
      page.addGauge(
          "ledger_headroom",
          "Reserves above liabilities, in minor units",
          replica.totals().getHeadroom(),
          ledger);
      page.addGauge(
          "ledger_channel_backlog",
          "Most unacknowledged messages on one channel",
          replica.channelBacklog(),
          ledger);
    }
  }

  static void addDiskUsage(MetricsPage page, DiskUsage usage) {
    page.addGauge("store_bytes", "Size of the stored rows", usage.storeBytes());
    page.addGauge(
        "disk_reserve_bytes",
        "Free space below which the node pauses its seats",
        usage.reserveBytes());
    page.addFloatGauge(
        "disk_until_full_seconds",
        "Time until the disk is full, at the store's growth of the last day",
        usage.secondsUntilFull() == null
            ? Double.POSITIVE_INFINITY
            : usage.secondsUntilFull().doubleValue());
    for (DiskUsage.LedgerUsage ledger : usage.ledgers()) {
      page.addGauge(
          "ledger_disk_bytes",
          "Estimated size of the ledger's updates, index and snapshot",
          ledger.bytes(),
          "ledger",
          Integer.toString(ledger.ledger()));
    }
  }

  static void addProblems(MetricsPage page, Set<NodeCondition.Problem> problems) {
    for (NodeCondition.Problem problem : NodeCondition.Problem.values()) {
      page.addProblem(formatConstant(problem), problems.contains(problem));
    }
  }

  static void addCalls(MetricsPage page, CallAdmission calls) {
    page.addCounter(
        "abandoned_calls", "Calls dropped because the client had gone", calls.getAbandonedCount());
    page.addGauge("pending_calls", "Calls admitted and not yet answered", calls.getPendingCalls());
    calls
        .getStatistics()
        .forEach(
            (type, statistics) -> {
              String kind = ((Shape.RecordShape) Shape.getShape(type)).getKind();
              page.addHistogram(
                  "call_duration_seconds",
                  "Time from admission to answer",
                  statistics.latency,
                  "call",
                  kind);
              for (ProblemCode code : ProblemCode.values()) {
                long count = statistics.problemCounts[code.ordinal()];
                if (count > 0) {
                  page.addCounter(
                      "call_problems",
                      "Calls answered with a problem",
                      count,
                      "call",
                      kind,
                      "code",
                      formatConstant(code));
                }
              }
            });
  }

  static void addPeers(MetricsPage page, PeerTransport.Statistics peers) {
    page.addGauge("peer_connections", "Connected peers", peers.connectedPeers());
    peers
        .sentMessages()
        .forEach(
            (type, count) ->
                page.addCounter(
                    "peer_sent_messages",
                    "Messages sent to peers",
                    count,
                    "kind",
                    ((Shape.RecordShape) Shape.getShape(type)).getKind()));
    page.addCounter("peer_sent_bytes", "Bytes sent to peers, before TLS", peers.sentBytes());
    page.addCounter(
        "peer_received_messages", "Messages received from peers", peers.receivedMessages());
    page.addCounter(
        "peer_deferred_frames",
        "Frames that waited because their sender exceeded its share of time",
        peers.deferredFrames());
    page.addCounter(
        "peer_resets", "Times that messages to a peer may have been lost", peers.resets());
    page.addCounter(
        "peer_rejections",
        "Connections closed for a protocol or identity error",
        peers.rejections());
  }

  private static String formatConstant(Enum<?> constant) {
    return constant.name().toLowerCase(Locale.ROOT);
  }
}
