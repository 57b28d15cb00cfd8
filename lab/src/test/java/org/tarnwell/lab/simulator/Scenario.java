package org.tarnwell.lab.simulator;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;
import org.tarnwell.lab.byzantine.Behavior;
import org.tarnwell.lab.simulator.fault.FaultInjector;
import org.tarnwell.lab.simulator.runtime.SimulatedNetwork;
import org.tarnwell.lab.simulator.runtime.SimulationObserver;
import org.tarnwell.lab.simulator.runtime.Topology;
import org.tarnwell.lab.simulator.runtime.World;
import org.tarnwell.lab.simulator.traffic.SimulatedRequest;
import org.tarnwell.lab.simulator.traffic.SimulatedWallets;
import org.tarnwell.protocol.chain.Accusation;
import org.tarnwell.protocol.chain.Block;
import org.tarnwell.protocol.chain.EpochRecord;
import org.tarnwell.protocol.chain.SignedAccusation;
import org.tarnwell.protocol.chain.StakeEvent;
import org.tarnwell.protocol.chain.Takeover;
import org.tarnwell.protocol.chain.TakeoverOutcome;
import org.tarnwell.protocol.chain.Vacancy;
import org.tarnwell.protocol.update.Attestation;
import org.tarnwell.protocol.update.UpdateId;
import org.tarnwell.protocol.wallet.Address;
import org.tarnwell.replication.host.NodeStatus;
import org.tarnwell.replication.message.PeerMessage;

/**
 * A started simulation with shorthands for scripts. Ledger 0 has operator 0 and members 1 to
 * quorumSize. Every invariant is checked throughout, so a script asserts only what is particular to
 * it. The system property {@code simulator.trace} prints the run.
 */
final class Scenario {
  /** A duration that only the end of the script cuts short. */
  static final double UNTIL_HEALED = 1000;

  final Simulation simulation;
  final World world;
  final FaultInjector faults;
  final SimulatedWallets wallets;

  Scenario(int quorumSize, long seed) {
    this(Topology.createTopology(quorumSize), seed);
  }

  Scenario(Topology topology, long seed) {
    this(topology, seed, _ -> {});
  }

  /** prepare runs before any process starts. */
  Scenario(Topology topology, long seed, Consumer<World> prepare) {
    this(new Simulation(topology, new SplittableRandom(seed)), prepare);
  }

  /** Creates a scenario in which a declared base may void committed updates of lossyLedgers. */
  static Scenario createWithLostCommits(Topology topology, long seed, int... lossyLedgers) {
    return new Scenario(createSimulationWithLostCommits(topology, seed, lossyLedgers), _ -> {});
  }

  static Simulation createSimulationWithLostCommits(
      Topology topology, long seed, int... lossyLedgers) {
    Simulation simulation = new Simulation(topology, new SplittableRandom(seed));
    Arrays.stream(lossyLedgers).forEach(simulation.getModel()::allowLostCommits);
    return simulation;
  }

  Scenario(Simulation simulation, Consumer<World> prepare) {
    this.simulation = simulation;
    world = simulation.getWorld();
    faults = simulation.getFaults();
    wallets = simulation.getWallets();
    Integer traceLedger = Integer.getInteger("simulator.trace");
    if (traceLedger != null) {
      simulation.enableTrace(System.out, traceLedger);
    }
    prepare.accept(world);
    simulation.startSimulation();
    simulation.runBlocks(1.5);
  }

  Address getWallet(int ledger) {
    return wallets.getAddress(ledger, 0);
  }

  long getBalance(int ledger) {
    return simulation.getInvariants().getLinearHistory().getBalance(getWallet(ledger));
  }

  EpochRecord getEpoch() {
    return world.getChain().getCurrentEpoch(0);
  }

  List<Integer> listMembers() {
    return getEpoch().listMembers();
  }

  UpdateId getCommittedHead() {
    return simulation.getInvariants().getDurability().getCommittedHead(0);
  }

  @Nullable Takeover findTakeover() {
    return world.getChain().getLedger(0).takeover();
  }

  List<TakeoverOutcome> listOutcomes() {
    return simulation.getOutcomes().stream()
        .filter(outcome -> outcome.base().ledger() == 0)
        .toList();
  }

  boolean isConvicted(int operator) {
    return Objects.requireNonNull(world.getChain().getReader().findOperator(operator)).convicted();
  }

  SimulatedRequest sendPayment(int source, int destination, long amount) {
    return wallets.sendPayment(getWallet(source), getWallet(destination), amount);
  }

  SimulatedRequest.State awaitOutcome(SimulatedRequest request, double timeoutBlocks) {
    simulation.runUntil("request " + request.getRequest(), timeoutBlocks, request::isFinal);
    return request.getState();
  }

  /** Pays within ledger 0, so that no other ledger learns of the certificate. */
  SimulatedRequest payLocally() {
    return wallets.sendPayment(getWallet(0), wallets.getAddress(0, 1), 100);
  }

  void awaitFreeze() {
    simulation.runUntil(
        "a freeze of ledger 0", 12, () -> findTakeover() != null || !listOutcomes().isEmpty());
  }

  TakeoverOutcome awaitOutcome() {
    simulation.runUntil("a closed report window on ledger 0", 25, () -> !listOutcomes().isEmpty());
    return listOutcomes().getFirst();
  }

  Vacancy awaitVacancy(double timeoutBlocks) {
    simulation.runUntil(
        "a vacancy of ledger 0",
        timeoutBlocks,
        () -> world.getChain().getLedger(0).vacancy() != null);
    return Objects.requireNonNull(world.getChain().getLedger(0).vacancy());
  }

  /** Signs an accusation of the operator with the key of member, as if member had observed kind. */
  void deliverAccusation(int member, Accusation.Kind kind, List<Integer> recipients) {
    deliverAccusation(getEpoch(), member, kind, recipients);
  }

  private void deliverAccusation(
      EpochRecord epoch, int member, Accusation.Kind kind, List<Integer> recipients) {
    Accusation accusation =
        new Accusation(
            epoch.ledger(),
            epoch.epoch(),
            member,
            epoch.operator(),
            kind,
            world.getChain().getHeight() + 2);
    PeerMessage message =
        new PeerMessage.Accuse(
            epoch.ledger(),
            List.of(
                new SignedAccusation(
                    accusation, world.getNode(member).getSigner().signRecord(accusation))));
    recipients.forEach(recipient -> injectMessage(epoch.operator(), recipient, message));
  }

  /** Freezes ledger as if every member had observed a stall. */
  void freezeLedger(int ledger) {
    EpochRecord epoch = world.getChain().getCurrentEpoch(ledger);
    epoch
        .listMembers()
        .forEach(
            member -> deliverAccusation(epoch, member, Accusation.Kind.STALL, epoch.listMembers()));
  }

  /** Returns the stake events of kind from now on, on any ledger. */
  List<StakeEvent> recordStakeEvents(StakeEvent.Kind kind) {
    List<StakeEvent> events = new ArrayList<>();
    world
        .getObservers()
        .add(
            new SimulationObserver() {
              @Override
              public void onBlock(Block block) {
                block.stakeEvents().stream()
                    .filter(event -> event.kind() == kind)
                    .forEach(events::add);
              }
            });
    return events;
  }

  /**
   * Returns the names of the events that honest nodes log from now on about the ledgers that match.
   */
  List<String> recordEvents(IntPredicate matchesLedger) {
    List<String> events = new ArrayList<>();
    world
        .getObservers()
        .add(
            new SimulationObserver() {
              @Override
              public void onLog(int node, String event, int ledger, String detail) {
                if (node >= 0
                    && ledger >= 0
                    && matchesLedger.test(ledger)
                    && !simulation.getModel().isByzantine(node)) {
                  events.add(event);
                }
              }
            });
    return events;
  }

  NodeStatus.ReplicaStatus getReplica(int node) {
    return Objects.requireNonNull(simulation.findReplica(node, 0));
  }

  /** Makes nodes Byzantine, as members only on ledger 0. */
  void corruptNodes(List<Integer> nodes, Behavior... behaviors) {
    nodes.forEach(node -> faults.corruptNode(node, List.of(behaviors), ledger -> ledger == 0));
  }

  /** Loses the messages of ledger 0 that filter matches, outside the fault model's control. */
  SimulatedNetwork.MessageFilter dropMessages(SimulatedNetwork.MessageFilter filter) {
    SimulatedNetwork.MessageFilter scoped =
        (sender, recipient, message) ->
            message.ledger() == 0 && filter.matchesMessage(sender, recipient, message);
    world.getNetwork().getDropFilters().add(scoped);
    world.getNodes().forEach(node -> simulation.getModel().markImpaired(node.getId()));
    return scoped;
  }

  /** Hands message to recipient at once, past the network and its filters. */
  void injectMessage(int sender, int recipient, PeerMessage message) {
    world
        .getLoop()
        .scheduleTask(
            0,
            () -> world.getNode(recipient).postInput(node -> node.onPeerMessage(sender, message)));
  }

  void blockChainAccess(Collection<Integer> nodes) {
    faults.blockLinks(nodes, List.of(world.getNetwork().getChainEndpoint()), UNTIL_HEALED);
  }

  /** Returns the messages of one type that are sent on ledger 0 from now on. */
  <T extends PeerMessage> List<T> recordMessages(Class<T> type) {
    List<T> messages = new ArrayList<>();
    world
        .getObservers()
        .add(
            new SimulationObserver() {
              @Override
              public void onSend(int sender, int recipient, PeerMessage message) {
                if (message.ledger() == 0 && type.isInstance(message)) {
                  messages.add(type.cast(message));
                }
              }
            });
    return messages;
  }

  void finishScenario() {
    world.getNetwork().getDropFilters().clear();
    simulation.finishSimulation();
  }

  /** Returns whether message brings channel messages, or their signatures, to a destination. */
  static boolean isDelivery(PeerMessage message) {
    return message instanceof PeerMessage.Deliver || message instanceof PeerMessage.DirectPrevote;
  }

  /** Returns whether message is a co-signature or a prevote, of which certificates are made. */
  static boolean isCosignature(PeerMessage message) {
    return message instanceof PeerMessage.Attest attest
        && Set.of(Attestation.Kind.COSIGN, Attestation.Kind.PREVOTE)
            .contains(attest.attestation().attestation().kind());
  }

  /**
   * Keeps the operator's transactions from the chain, so that its ledger gets no more liquidity.
   */
  static void preventTopUps(World world, int operator) {
    world.getNetwork().getLink(operator, world.getNetwork().getChainEndpoint()).addBlock(1);
  }
}
