package org.tarnwell.lab.simulator.invariant;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tarnwell.lab.simulator.fault.FaultModel;
import org.tarnwell.lab.simulator.runtime.EventLoop;
import org.tarnwell.lab.simulator.runtime.SimulatedNetwork;
import org.tarnwell.lab.simulator.runtime.SimulatedNode;
import org.tarnwell.lab.simulator.runtime.World;
import org.tarnwell.ledger.Ledger;
import org.tarnwell.protocol.chain.EpochRecord;
import org.tarnwell.protocol.update.Header;
import org.tarnwell.protocol.wallet.Request;
import org.tarnwell.replication.host.NodeStatus;

/**
 * Tells whether the brief promises a transfer its deadline now, and which open bug of
 * docs/known-issues.md can delay it. Each request parameter is null after the transfer's debit.
 */
final class TransferConditions {
  /** An idle ledger commits once per block. */
  private static final long MAX_COMMIT_GAP_MICROS = EventLoop.BLOCK_MICROS * 5 / 4;

  private static final int REPAIR_BLOCKS = 3;

  private record Commit(int epoch, long height, long timeMicros) {}

  private record LedgerCondition(
      boolean isLive, boolean isPaused, boolean isBackfilling, @Nullable String openBug) {}

  private final World world;
  private final FaultModel model;
  private final IntFunction<Ledger> getReferenceLedger;
  private final Predicate<Request> hasResult;
  private final Map<Integer, Commit> lastCommits = new HashMap<>();
  private final Map<Integer, List<Commit>> uncollectedCommits = new HashMap<>();
  private final Map<Integer, NodeStatus> sampledStatuses = new HashMap<>();
  private final Map<Integer, LedgerCondition> sampledLedgers = new HashMap<>();
  private final Map<TransferRoute, Boolean> sampledPartitions = new HashMap<>();

  TransferConditions(
      World world,
      FaultModel model,
      IntFunction<Ledger> getReferenceLedger,
      Predicate<Request> hasResult) {
    this.world = world;
    this.model = model;
    this.getReferenceLedger = getReferenceLedger;
    this.hasResult = hasResult;
  }

  /** Without healthy links to a majority, a commit counts once a participant has certified it. */
  void recordCommit(Header header) {
    int ledger = header.ledger();
    Commit commit = new Commit(header.epoch(), header.height(), world.getLoop().getTimeMicros());
    if (world.getChain().listParticipants(ledger).stream()
        .anyMatch(node -> world.getNode(node).isRunning() && reachesMajority(node, ledger))) {
      lastCommits.put(ledger, commit);
      uncollectedCommits.remove(ledger);
    } else {
      uncollectedCommits.computeIfAbsent(ledger, _ -> new ArrayList<>()).add(commit);
    }
  }

  private void recordCollectedCommits(EpochRecord epoch) {
    List<Commit> commits = uncollectedCommits.get(epoch.ledger());
    if (commits == null) {
      return;
    }
    long certifiedHeight =
        epoch.listParticipants().stream()
            .map(node -> findReplica(node, epoch.ledger()))
            .filter(Objects::nonNull)
            .mapToLong(NodeStatus.ReplicaStatus::certifiedHeight)
            .max()
            .orElse(0);
    commits.removeIf(commit -> commit.epoch() < epoch.epoch());
    while (!commits.isEmpty() && commits.getFirst().height() <= certifiedHeight) {
      lastCommits.put(epoch.ledger(), commits.removeFirst());
    }
  }

  /** Discards the conditions that were computed at an earlier time. */
  void beginSample() {
    sampledStatuses.clear();
    sampledLedgers.clear();
    sampledPartitions.clear();
  }

  /** Returns whether request is decided or expired, or a ledger has no honest majority. */
  boolean hasEnded(TransferRoute route, @Nullable Request request) {
    return isOutOfScope(route)
        || (request != null
            && (hasResult.test(request) || world.getChain().getHeight() > request.expiry()));
  }

  private boolean isOutOfScope(TransferRoute route) {
    return route
        .streamLedgers()
        .anyMatch(ledger -> ledger >= world.getChainLedgerCount() || model.isCaptured(ledger));
  }

  /** The rows of a request are debited together, so until then each depends on all their routes. */
  private static Stream<TransferRoute> streamRoutes(
      TransferRoute route, @Nullable Request request) {
    return request == null
        ? Stream.of(route)
        : request.action().listRecipients().stream()
            .map(recipient -> new TransferRoute(route.source(), recipient.ledger()));
  }

  /**
   * Returns whether the ledgers have live operators, none repairs the loss of a commit, and a
   * wallet that has yet to be debited reaches its quorum.
   */
  boolean isPromised(TransferRoute route, @Nullable Request request) {
    return streamRoutes(route, request).allMatch(this::isRouteLive)
        && (request == null
            || reachesMajority(world.getNetwork().getWalletEndpoint(), route.source()));
  }

  private boolean isRouteLive(TransferRoute route) {
    return !isOutOfScope(route)
        && route.streamLedgers().allMatch(ledger -> getCondition(ledger).isLive())
        && !getReferenceLedger.apply(route.source()).isChannelHeld(route.destination())
        && !getReferenceLedger.apply(route.destination()).isChannelHeld(route.source());
  }

  /** Another row defers the debit only if its destination is paused or unreachable. */
  @Nullable String findOpenBug(TransferRoute route, @Nullable Request request) {
    return streamRoutes(route, request)
        .filter(
            rowRoute ->
                rowRoute.equals(route)
                    || getCondition(rowRoute.destination()).isPaused()
                    || sampledPartitions.computeIfAbsent(rowRoute, this::isPartitioned))
        .map(rowRoute -> findRouteBug(rowRoute, request))
        .filter(Objects::nonNull)
        .findFirst()
        .orElse(null);
  }

  private @Nullable String findRouteBug(TransferRoute route, @Nullable Request request) {
    if (sampledPartitions.computeIfAbsent(route, this::isPartitioned)) {
      return "j23-deadline-across-partition";
    }
    if (request != null
        && request.id().version() != 7
        && getCondition(route.source()).isBackfilling()) {
      return "payments-wait-for-backfilling-majority";
    }
    String sourceBug = getCondition(route.source()).openBug();
    return sourceBug != null ? sourceBug : getCondition(route.destination()).openBug();
  }

  private boolean isPartitioned(TransferRoute route) {
    return route.source() != route.destination()
        && !hasMajority(route.source(), member -> reachesMajority(member, route.destination()));
  }

  private boolean reachesMajority(int endpoint, int ledger) {
    return hasMajority(ledger, member -> areConnected(endpoint, member));
  }

  private boolean hasMajority(int ledger, Predicate<Integer> matchesMember) {
    EpochRecord epoch = world.getChain().getCurrentEpoch(ledger);
    return epoch.listMembers().stream().filter(matchesMember).count()
        >= epoch.getThresholds().majority();
  }

  private boolean areConnected(int first, int second) {
    SimulatedNetwork network = world.getNetwork();
    return first == second
        || (network.isLinkHealthy(first, second) && network.isLinkHealthy(second, first));
  }

  private LedgerCondition getCondition(int ledger) {
    return sampledLedgers.computeIfAbsent(ledger, this::computeCondition);
  }

  /**
   * Outside a reassignment, a ledger has a live operator while it commits under any leader, or
   * while its honest operator serves and reaches a majority of honest members that serve.
   */
  private LedgerCondition computeCondition(int ledger) {
    EpochRecord epoch = world.getChain().getCurrentEpoch(ledger);
    recordCollectedCommits(epoch);
    Commit commit = lastCommits.get(ledger);
    if (epoch.state() != EpochRecord.State.ACTIVE
        || commit == null
        || commit.epoch() < epoch.epoch()
        || isAskingPeers(ledger)) {
      return new LedgerCondition(false, true, false, null);
    }
    boolean isBackfilling =
        !hasMajority(
            ledger,
            member -> {
              NodeStatus.ReplicaStatus replica = findReplica(member, ledger);
              return replica != null && replica.backfillHeight() == 0;
            });
    List<Integer> available =
        epoch.listParticipants().stream().filter(node -> isAvailable(node, epoch)).toList();
    boolean isPaused =
        world.getLoop().getTimeMicros() - commit.timeMicros() > MAX_COMMIT_GAP_MICROS;
    boolean isLive =
        !isPaused
            || (available.contains(epoch.operator()) && hasMajority(ledger, available::contains));
    boolean awaitsDeadNode =
        isPaused
            && epoch.listParticipants().stream().anyMatch(node -> !world.getNode(node).isRunning())
            && available.stream()
                .anyMatch(node -> world.getNode(node).getStartMicros() > commit.timeMicros());
    return new LedgerCondition(
        isLive,
        isPaused,
        isBackfilling,
        awaitsDeadNode
            ? "restarts-beside-dead-member-pause-ledger"
            : findStallBug(epoch, available, isPaused));
  }

  /** Each of these bugs needs so many faulty members that the others lack the vote threshold. */
  private @Nullable String findStallBug(
      EpochRecord epoch, List<Integer> available, boolean isPaused) {
    int voteThreshold = epoch.getThresholds().voteThreshold();
    List<Integer> honest =
        epoch.listMembers().stream().filter(member -> !model.isCorruptSeat(member, epoch)).toList();
    if (honest.size() < voteThreshold) {
      return "j31-slow-minority";
    }
    if (honest.stream().filter(available::contains).count() >= voteThreshold) {
      return null;
    }
    if (honest.size() < epoch.members().size()) {
      return "late-transfer-in-random-seeds";
    }
    if (isPaused) {
      return "j28-minority-pauses-ledger";
    }
    long syncingCount =
        honest.stream().filter(member -> !world.getNode(member).isDiskStalled()).count();
    return syncingCount < voteThreshold && syncingCount >= epoch.getThresholds().majority()
        ? "j31-slow-minority"
        : null;
  }

  /**
   * A declared base ends its reassignment with up to 3 blocks in which the ledger asks its peers.
   */
  private boolean isAskingPeers(int ledger) {
    Ledger reference = getReferenceLedger.apply(ledger);
    return IntStream.range(0, world.getChainLedgerCount())
        .anyMatch(
            peer ->
                reference.isChannelHeld(peer)
                    && world.getChain().getHeight() < reference.getHeldAt(peer) + REPAIR_BLOCKS);
  }

  private boolean isAvailable(int id, EpochRecord epoch) {
    SimulatedNode node = world.getNode(id);
    NodeStatus.ReplicaStatus replica = findReplica(id, epoch.ledger());
    return !model.isCorruptSeat(id, epoch)
        && node.canReachChain()
        && !node.isDiskStalled()
        && areConnected(id, epoch.operator())
        && replica != null
        && replica.phase() == NodeStatus.Phase.SERVING;
  }

  private NodeStatus.@Nullable ReplicaStatus findReplica(int node, int ledger) {
    NodeStatus status =
        sampledStatuses.computeIfAbsent(node, _ -> world.getNode(node).findStatus());
    return status == null
        ? null
        : status.replicas().stream()
            .filter(replica -> replica.ledger() == ledger)
            .findFirst()
            .orElse(null);
  }
}
