package org.tarnwell.lab.simulator;

import java.io.PrintStream;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.DoubleUnaryOperator;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tarnwell.lab.simulator.coalition.Coalition;
import org.tarnwell.lab.simulator.coalition.Strategy;
import org.tarnwell.lab.simulator.fault.FaultInjector;
import org.tarnwell.lab.simulator.fault.FaultModel;
import org.tarnwell.lab.simulator.fault.SimulatedAdministrator;
import org.tarnwell.lab.simulator.fault.Triggers;
import org.tarnwell.lab.simulator.invariant.Invariants;
import org.tarnwell.lab.simulator.invariant.Progress;
import org.tarnwell.lab.simulator.runtime.CpuCosts;
import org.tarnwell.lab.simulator.runtime.EventLoop;
import org.tarnwell.lab.simulator.runtime.InvariantViolation;
import org.tarnwell.lab.simulator.runtime.SimulatedNode;
import org.tarnwell.lab.simulator.runtime.Topology;
import org.tarnwell.lab.simulator.runtime.World;
import org.tarnwell.lab.simulator.traffic.OpenLoopLoad;
import org.tarnwell.lab.simulator.traffic.OperatorJoin;
import org.tarnwell.lab.simulator.traffic.RandomTraffic;
import org.tarnwell.lab.simulator.traffic.SimulatedAccounts;
import org.tarnwell.lab.simulator.traffic.SimulatedWallets;
import org.tarnwell.protocol.api.Answer;
import org.tarnwell.protocol.api.Call;
import org.tarnwell.protocol.api.LedgerCall;
import org.tarnwell.protocol.chain.LedgerRecord;
import org.tarnwell.protocol.chain.TakeoverOutcome;
import org.tarnwell.protocol.wallet.Address;
import org.tarnwell.replication.chain.CheckpointIndex;
import org.tarnwell.replication.host.NodeStatus;
import org.tarnwell.replication.storage.LedgerLog;

/**
 * One deterministic run of a network. Safety is checked after every event, and a violation throws
 * {@link InvariantViolation} from the method that advances time.
 */
public final class Simulation {
  /** In one of this many seeds, the nodes hash even small updates as if on another thread. */
  private static final int OFFLOADING_SEED_PERIOD = 3;

  /** So many redraws, each with a chance of 20% to end a stall, fail once in ten million runs. */
  private static final int MAX_BLOCKED_REDRAWS = 72;

  /** The slowest machine of a seed takes at most this many times as long as the fastest. */
  private static final double MAX_SLOWDOWN = 3;

  private static final double POLL_INTERVAL_BLOCKS = 0.125;

  private final World world;
  private final FaultModel model;
  private final FaultInjector faults;
  private final Triggers triggers;
  private final Invariants invariants;
  private final SimulatedAccounts accounts;
  private final SimulatedWallets wallets;
  private final RandomTraffic traffic;
  private final CoverageRecorder coverage;
  private @Nullable OperatorJoin join;

  /** Disk faults have their own generator, so that a seed without them keeps its other faults. */
  private long diskFaultSeed;

  public Simulation(Topology topology, SplittableRandom random) {
    this(topology, random, false);
  }

  /** A spare node runs from the start, and becomes an operator through {@link #startJoin}. */
  public Simulation(Topology topology, SplittableRandom random, boolean hasSpareNode) {
    world = new World(topology, random, hasSpareNode);
    model = new FaultModel(world);
    faults = new FaultInjector(world, model);
    triggers = new Triggers(world.getLoop());
    coverage = new CoverageRecorder(world, model);
    accounts = new SimulatedAccounts(world);
    world.getObservers().add(model);
    invariants = new Invariants(world, model, faults);
    world.getObservers().addAll(List.of(coverage, triggers, accounts));
    wallets = new SimulatedWallets(world, model, invariants, accounts);
    traffic = new RandomTraffic(world, wallets, accounts);
  }

  /** Returns a simulation whose topology is drawn from seed. */
  public static Simulation createSimulation(long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    Simulation simulation = new Simulation(Topology.drawTopology(random), random);
    simulation.diskFaultSeed = ~seed;
    if (seed % OFFLOADING_SEED_PERIOD == 1) {
      simulation.world.getNodes().forEach(node -> node.setMinOffloadedItemCount(node.getId() % 3));
    }
    return simulation;
  }

  public World getWorld() {
    return world;
  }

  public FaultModel getModel() {
    return model;
  }

  public FaultInjector getFaults() {
    return faults;
  }

  public Triggers getTriggers() {
    return triggers;
  }

  public Invariants getInvariants() {
    return invariants;
  }

  public SimulatedAccounts getAccounts() {
    return accounts;
  }

  public SimulatedWallets getWallets() {
    return wallets;
  }

  public RandomTraffic getTraffic() {
    return traffic;
  }

  public Set<CoveragePoint> getReachedPoints() {
    return coverage.getReachedPoints();
  }

  /** Returns the report windows that have closed, in order. */
  public List<TakeoverOutcome> getOutcomes() {
    return coverage.getOutcomes();
  }

  /** messageLedger is the ledger whose peer messages are printed too, or -1. */
  public void enableTrace(PrintStream output, int messageLedger) {
    output.println(world.getTopology());
    world.getObservers().addFirst(new TracePrinter(world.getLoop(), output, messageLedger));
  }

  public void startSimulation() {
    world.getChain().startChain();
    world.getNodes().forEach(SimulatedNode::startNode);
  }

  /** Makes nodes Byzantine on the ledgers that isTarget accepts. */
  public Coalition startCoalition(
      Collection<Integer> nodes, IntPredicate isTarget, Strategy strategy) {
    Coalition coalition = new Coalition(world, model, accounts, nodes, isTarget, strategy);
    coalition.startCoalition();
    return coalition;
  }

  public void startJoin() {
    join = new OperatorJoin(world, wallets, invariants.getLinearHistory());
    world.getObservers().add(join);
  }

  /** Starts the network, applies random traffic and faults, and finishes. */
  public void runRandomFaults() {
    invariants.getTransferDeadline().deferViolation();
    // Not drawn from the generator, so that a seed's faults do not depend on the schedule.
    int checkpointBlocks = Math.floorMod(world.getVerifier().getNetworkId().hashCode(), 4) + 1;
    if (checkpointBlocks < 4) {
      world.getChain().setCheckpointSchedule(new CheckpointIndex.Schedule(checkpointBlocks, 8));
    }
    if (Math.floorMod(world.getVerifier().getNetworkId().hashCode() >> 2, 4) != 0) {
      wallets.enableSession();
    }
    for (SimulatedNode node : world.getNodes()) {
      node.setCpuCosts(
          CpuCosts.TYPICAL.multiplyCosts(world.getRandom().nextDouble(1, MAX_SLOWDOWN)));
    }
    world.getObservers().add(new SimulatedAdministrator(world, model, faults::isNetworkHealthy));
    startSimulation();
    RandomFaults randomFaults = new RandomFaults(this, new SplittableRandom(diskFaultSeed));
    boolean hasSpareNode = world.getNodes().size() > world.getLedgerCount();
    if (hasSpareNode) {
      startJoin();
    }
    if (!hasSpareNode && new BenignPhases(this).runDrawnPhase()) {
      return;
    }
    randomFaults.runRound(true);
    if (hasSpareNode) {
      faults.healAll();
      drainPendingWork();
      randomFaults.setMainLedger(world.getLedgerCount() - 1);
      randomFaults.runRound(false);
    }
    // Later rounds meet rotated quorums, deposed operators and backfilled histories.
    for (int count = world.getRandom().nextInt(8) == 0 ? world.getRandom().nextInt(1, 4) : 0;
        count > 0;
        count--) {
      faults.healAll();
      runBlocks(2);
      randomFaults.runRound(false);
    }
    finishSimulation();
  }

  /**
   * Offers loadFactor times their capacity to the ledgers in sources during the next blocks. The
   * capacity follows from the nodes' {@link CpuCosts}.
   */
  public OpenLoopLoad startLoad(List<Integer> sources, double loadFactor, double blocks) {
    OpenLoopLoad load = new OpenLoopLoad(world, wallets, sources, this::findLeader);
    double transfersPerSecond = loadFactor * load.computeCapacity();
    world.logEvent(
        "load",
        "ledgers=%s transfersPerSecond=%d".formatted(sources, Math.round(transfersPerSecond)));
    load.offerTransfers(transfersPerSecond, blocks);
    return load;
  }

  /** Returns a running participant that leads ledger by its own account, or else the operator. */
  public int findLeader(int ledger) {
    return world.getChain().listParticipants(ledger).stream()
        .filter(
            node -> {
              NodeStatus.ReplicaStatus replica = findReplica(node, ledger);
              return replica != null && replica.leader() == node;
            })
        .findFirst()
        .orElse(world.getChain().getCurrentEpoch(ledger).operator());
  }

  public NodeStatus.@Nullable ReplicaStatus findReplica(int node, int ledger) {
    NodeStatus status = world.getNode(node).findStatus();
    return status == null
        ? null
        : status.replicas().stream()
            .filter(replica -> replica.ledger() == ledger)
            .findFirst()
            .orElse(null);
  }

  public void runBlocks(double blocks) {
    world.getLoop().runFor(EventLoop.convertBlocksToMicros(blocks));
  }

  /** Advances time until condition holds, which must happen within timeoutBlocks. */
  public void runUntil(String description, double timeoutBlocks, BooleanSupplier condition) {
    runWhilePending(_ -> timeoutBlocks, () -> condition.getAsBoolean() ? null : description);
  }

  /**
   * Stops all faults but Byzantine behavior and checks liveness: everything in flight ends, and
   * then every ledger pays, receives and serves a whole history.
   */
  public void finishSimulation() {
    faults.stopFaults();
    drainPendingWork();
    int ledgerCount = world.getLedgerCount();
    for (int ledger = 0; ledger < ledgerCount; ledger++) {
      int index = world.getRandom().nextInt(Topology.WALLETS_PER_LEDGER);
      Address wallet = wallets.getAddress(ledger, index);
      wallets.sendPayment(wallet, wallets.getAddress((ledger + 1) % ledgerCount, index), 1);
      wallets.readHistory(wallet, world.getRandom().nextInt(4, 20), (_, _) -> {});
    }
    drainPendingWork();
    checkHistories();
    invariants.getTransferDeadline().checkDeferredViolation();
  }

  /** Every honest participant, and so every newcomer, must hold its ledger's first payments. */
  private void checkHistories() {
    // A repair takes time, in which a handover may replace the participants.
    visitHonestParticipants(this::repairOldestEntry);
    drainPendingWork();
    visitHonestParticipants(wallets::checkOldestEntry);
  }

  /** Passes each one's node, and the first wallet of its ledger. */
  private void visitHonestParticipants(BiConsumer<Integer, Address> visitor) {
    for (int ledger = 0; ledger < world.getLedgerCount(); ledger++) {
      for (int node : world.getChain().getCurrentEpoch(ledger).listParticipants()) {
        if (model.mustProgress(ledger)
            && !model.isByzantine(node)
            && world.getNode(node).isRunning()) {
          visitor.accept(node, wallets.getAddress(ledger, 0));
        }
      }
    }
  }

  /** The first read of a damaged row is refused, and must lead to the row's repair. */
  private void repairOldestEntry(int node, Address wallet) {
    SimulatedNode reader = world.getNode(node);
    LedgerCall call =
        new LedgerCall(wallet.ledger(), true, new Call.Read(wallet.key(), null, 0, 1));
    while (!reader.getDisk().getDamagedKeys().isEmpty()) {
      long damageCount = reader.getDisk().getDamageCount(wallet.ledger());
      int keyCount = reader.getDisk().getDamagedKeys().size();
      List<Answer> answers = new ArrayList<>();
      reader.receiveCall(call, answers::add);
      runUntil("an answer of node=" + node, Progress.RECOVERY_BLOCKS, () -> !answers.isEmpty());
      if (reader.getDisk().getDamageCount(wallet.ledger()) == damageCount
          || answers.getFirst() instanceof Answer.WalletPage) {
        return;
      }
      runUntil(
          "a repair on node=" + node,
          Progress.RECOVERY_BLOCKS,
          () -> reader.getDisk().getDamagedKeys().size() < keyCount);
    }
  }

  /** Only a ledger that misses the ordinary deadline can become exempt as stalled. */
  public void drainPendingWork() {
    int[] initialCounts =
        IntStream.range(0, world.getChainLedgerCount()).map(model::countBlockedRedraws).toArray();
    runWhilePending(
        elapsedBlocks -> {
          if (elapsedBlocks < Progress.RECOVERY_BLOCKS) {
            return Progress.RECOVERY_BLOCKS;
          }
          model.exemptStalledLedgers();
          int redrawCount =
              IntStream.range(0, initialCounts.length)
                  .map(ledger -> model.countBlockedRedraws(ledger) - initialCounts[ledger])
                  .max()
                  .orElseThrow();
          return Progress.RECOVERY_BLOCKS
              + Math.min(redrawCount, MAX_BLOCKED_REDRAWS) * Progress.BLOCKED_REDRAW_BLOCKS;
        },
        this::findPendingWork);
  }

  /** computeTimeout maps the elapsed blocks to the timeout in blocks. */
  private void runWhilePending(
      DoubleUnaryOperator computeTimeout, Supplier<@Nullable String> findPending) {
    double elapsedBlocks = 0;
    for (String pending = findPending.get(); pending != null; pending = findPending.get()) {
      double timeoutBlocks = computeTimeout.applyAsDouble(elapsedBlocks);
      if (elapsedBlocks >= timeoutBlocks) {
        world
            .getNodes()
            .forEach(node -> world.logEvent("status", String.valueOf(node.findStatus())));
        throw new InvariantViolation(
            "Liveness", "after %.1f blocks, still waiting for %s", timeoutBlocks, pending);
      }
      runBlocks(POLL_INTERVAL_BLOCKS);
      elapsedBlocks += POLL_INTERVAL_BLOCKS;
    }
  }

  private @Nullable String findPendingWork() {

    for (int ledger = 0; ledger < world.getChainLedgerCount(); ledger++) {
      LedgerRecord record = world.getChain().getLedger(ledger);
      if (record.takeover() != null && model.mustProgress(ledger)) {
        return "the takeover of ledger=" + ledger + " " + record.takeover();
      }
    }
    return Stream.<Supplier<@Nullable String>>of(
            this::findPendingJoin,
            wallets::findPendingCall,
            accounts::findPendingTransaction,
            invariants::findUnsettledValue,
            this::findUnreadyReplica)
        .map(Supplier::get)
        .filter(Objects::nonNull)
        .findFirst()
        .orElse(null);
  }

  /** The join ends with an entry in the checkers' history, which omits a captured ledger. */
  private @Nullable String findPendingJoin() {
    return join == null || model.isCaptured(world.getLedgerCount()) ? null : join.findPendingStep();
  }

  /**
   * Returns whether the live log has no gap, and replica's backfillHeight is that of a void update
   * that a replaced store has certified. The status reports it for as long as that store exists.
   */
  private boolean reportsVoidUpdate(SimulatedNode node, NodeStatus.ReplicaStatus replica) {
    LedgerLog.State state =
        new LedgerLog(node.getDisk().getTolerantView(), replica.ledger()).getState();
    long height = replica.backfillHeight();
    return state.backfillHeight() == 0
        && state.certifiedHeight() >= height
        && node.getDisk().listQuarantinedStores().stream()
            .map(store -> new LedgerLog(store, replica.ledger()))
            .filter(log -> log.getState().certifiedHeight() == height)
            .map(log -> log.findHeader(height))
            .anyMatch(
                signed ->
                    signed != null
                        && !getInvariants()
                            .getDurability()
                            .isCommitted(signed.header().computeId()));
  }

  /** An honest node must catch up in every seat that it keeps, or be rotated out of it. */
  private @Nullable String findUnreadyReplica() {
    for (int ledger = 0; ledger < world.getChainLedgerCount(); ledger++) {
      for (int id : world.getChain().getCurrentEpoch(ledger).listParticipants()) {
        SimulatedNode node = world.getNode(id);
        if (!node.isRunning() || model.isByzantine(id) || !model.mustProgress(ledger)) {
          continue;
        }
        // It is null while paused, or after a handover that no block shows yet.
        NodeStatus.ReplicaStatus replica = findReplica(id, ledger);
        if (replica == null
            || replica.phase() != NodeStatus.Phase.SERVING
            || (replica.backfillHeight() != 0 && !reportsVoidUpdate(node, replica))) {
          return "replica of node=%d on ledger=%d %s".formatted(id, ledger, replica);
        }
      }
    }
    return null;
  }
}
