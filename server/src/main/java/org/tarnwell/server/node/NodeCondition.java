package org.tarnwell.server.node;

import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.api.Health;
import org.tarnwell.protocol.api.NodeHealth;
import org.tarnwell.replication.host.DiskLevel;
import org.tarnwell.replication.host.NodeEvents;
import org.tarnwell.replication.host.NodeStatus;
import org.tarnwell.server.admin.AdminStatus;
import org.tarnwell.server.chain.Reachability;
import org.tarnwell.server.http.ServerCertificate;
import org.tarnwell.server.peer.PeerTransport;
import org.tarnwell.server.runtime.JvmWarmUp;
import org.tarnwell.server.storage.RocksStore;

/** Turns a node's status and its host's observations into readiness and problems. */
final class NodeCondition {
  /** The label values of the metric tarnwell_node_problem. */
  enum Problem {
    CHAIN_FORK,
    CHAIN_UNREACHABLE,
    API_UNREACHABLE,
    PEER_UNREACHABLE,
    ISOLATED,
    DISK_STALLED,
    CERTIFICATE_EXPIRY,
    READING_CHAIN,
    BACKFILL_PAUSED,
    SEATS_PAUSED,
    DISK_FULL
  }

  private static final String READING_CHAIN_TEXT =
      "this node has a new or restored store, and runs no ledger until it has read the chain";

  private static final String DISK_FULL_TEXT =
      "the node runs no ledger, because the disk is full; grow it, or run `tarnwell operator resign`";

  private static final Duration MAX_WRITE_DELAY = Duration.ofSeconds(5);

  private final NodeEvents node;
  private final RocksStore store;
  private final ChainFollower follower;
  private final PeerTransport transport;
  private final ReachabilityCheck reachability;
  private final @Nullable ServerCertificate certificate;

  /** Once set, an operator that registers later does not make this node unready. */
  private boolean meshDialed;

  NodeCondition(
      NodeEvents node,
      RocksStore store,
      ChainFollower follower,
      PeerTransport transport,
      ReachabilityCheck reachability,
      @Nullable ServerCertificate certificate) {
    this.node = node;
    this.store = store;
    this.follower = follower;
    this.transport = transport;
    this.reachability = reachability;
    this.certificate = certificate;
  }

  Map<Problem, String> listProblems() {
    Map<Problem, String> problems = new EnumMap<>(Problem.class);
    if (follower.findFork() != null) {
      problems.put(
          Problem.CHAIN_FORK,
          follower.findFork()
              + "; the node ignores the chain until its operator restarts it from its newest data");
    } else if (follower.findPeerFork() != null) {
      problems.put(Problem.CHAIN_FORK, follower.findPeerFork());
    }
    if (!follower.isConnected()) {
      problems.put(
          Problem.CHAIN_UNREACHABLE, "the chain does not answer; check chain_url and the chain");
    }
    Reachability observed = reachability.getReachability();
    if (observed.apiFailure() != null) {
      problems.put(
          Problem.API_UNREACHABLE,
          "the chain cannot reach %s; check that address, api_listen, api_tls and the firewall"
              .formatted(observed.apiFailure()));
    }
    if (observed.peerFailure() != null) {
      problems.put(
          Problem.PEER_UNREACHABLE,
          "the chain cannot reach %s; check that address, peer_listen and the firewall"
              .formatted(observed.peerFailure()));
    }
    String isolation = transport.findIsolation();
    if (isolation != null) {
      problems.put(Problem.ISOLATED, isolation);
    }
    String diskStall = findDiskStall();
    if (diskStall != null) {
      problems.put(Problem.DISK_STALLED, diskStall);
    }
    if (certificate != null && certificate.isExpiryNear()) {
      problems.put(
          Problem.CERTIFICATE_EXPIRY,
          "the certificate of api_tls is valid until %s; renew it, or read the log event certificate_refused if you have"
              .formatted(certificate.getExpiry()));
    }
    NodeStatus status = node.getStatus();
    if (status.isReadingChain()) {
      problems.put(Problem.READING_CHAIN, READING_CHAIN_TEXT);
    }
    DiskLevel level = store.getDiskLevel();
    if (level != DiskLevel.NORMAL
        && status.replicas().stream().anyMatch(replica -> replica.backfillHeight() > 0)) {
      problems.put(
          Problem.BACKFILL_PAUSED,
          "the node fetches no history, because the disk is nearly full; grow it, or move any store-corrupt-* and before-restore-* to another disk");
    }
    if (level == DiskLevel.SEATS_PAUSED) {
      problems.put(
          Problem.SEATS_PAUSED,
          "the node runs only the ledgers that it operates, because the disk is nearly full; grow it");
    } else if (level == DiskLevel.FULL) {
      problems.put(Problem.DISK_FULL, DISK_FULL_TEXT);
    }
    return problems;
  }

  private @Nullable String findDiskStall() {
    Duration delay = store.getWriteDelay();
    return delay.compareTo(MAX_WRITE_DELAY) < 0
        ? null
        : "the disk has not completed a write for duration_s=%d, so the node cannot vote"
            .formatted(delay.toSeconds());
  }

  /** Returns why the node is not ready, or null. */
  @Nullable String findUnreadyReason() {
    String reason = findLocalReason();
    String isolation = transport.findIsolation();
    return reason == null ? isolation : isolation == null ? reason : reason + "; " + isolation;
  }

  private @Nullable String findLocalReason() {
    NodeStatus status = node.getStatus();
    if (status.chainHeight() == 0) {
      return "no block has been received from the chain";
    }
    if (follower.findFork() != null) {
      return follower.findFork();
    }
    if (status.isReadingChain()) {
      return READING_CHAIN_TEXT;
    }
    String diskStall = findDiskStall();
    if (diskStall != null) {
      return diskStall;
    }
    if (store.getDiskLevel() == DiskLevel.FULL) {
      return DISK_FULL_TEXT;
    }
    if (!meshDialed && transport.getPendingDialCount() > 0) {
      return "still dialing peerCount=" + transport.getPendingDialCount();
    }
    meshDialed = true;
    for (NodeStatus.ReplicaStatus replica : status.replicas()) {
      if (replica.role() == NodeStatus.Role.OPERATOR || replica.leader() == status.operator()) {
        if (replica.health() == Health.STALLED) {
          return "ledger=%d is stalled with voting_member_count=%d"
              .formatted(replica.ledger(), replica.votingMemberCount());
        }
        if (replica.phase() == NodeStatus.Phase.SYNCING) {
          return "this node is syncing ledger=" + replica.ledger();
        }
        if (replica.phase() == NodeStatus.Phase.AMNESIA) {
          return "this node lost its state of ledger=%d, and waits for the next epoch"
              .formatted(replica.ledger());
        }
      }
    }
    return JvmWarmUp.isRunning() ? "this node serves, but is still compiling its code" : null;
  }

  AdminStatus createAdminStatus() {
    NodeStatus status = node.getStatus();
    List<String> problems = new ArrayList<>(listProblems().values());
    if (!status.witnessedLedgers().isEmpty()) {
      problems.add(
          "this node still witnesses ledgers=%s, which need it in a freeze; keep it running until the chain has renewed their epochs"
              .formatted(status.witnessedLedgers()));
    }
    return new AdminStatus(
        status.operator(),
        status.chainHeight(),
        Stream.concat(status.replicas().stream(), status.formerReplicas().stream()).toList(),
        problems,
        store.measureUsage());
  }

  NodeHealth createPublicStatus() {
    NodeStatus status = node.getStatus();
    return new NodeHealth(
        status.operator(),
        status.chainHeight(),
        status.replicas().stream()
            .map(
                replica ->
                    new NodeHealth.LedgerHealth(
                        replica.ledger(),
                        replica.epoch(),
                        Objects.requireNonNull(replica.health()),
                        replica.leader(),
                        replica.view(),
                        replica.votingMemberCount(),
                        replica.totals().getHeadroom()))
            .toList(),
        List.copyOf(listProblems().values()),
        listWitnessWaits(status));
  }

  private static List<NodeHealth.WitnessWait> listWitnessWaits(NodeStatus status) {
    List<NodeHealth.WitnessWait> waits = new ArrayList<>();
    for (NodeStatus.ReplicaStatus replica : status.replicas()) {
      NodeStatus.FreezeWait wait = replica.freezeWait();
      if (wait != null && !wait.witnesses().isEmpty()) {
        waits.add(new NodeHealth.WitnessWait(replica.ledger(), replica.epoch(), wait.witnesses()));
      }
    }
    return waits;
  }
}
