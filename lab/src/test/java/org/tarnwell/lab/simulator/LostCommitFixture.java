package org.tarnwell.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.tarnwell.lab.simulator.fault.FaultInjector.DiskImage;
import org.tarnwell.lab.simulator.runtime.Interceptor;
import org.tarnwell.lab.simulator.runtime.SimulatedNetwork;
import org.tarnwell.lab.simulator.runtime.SimulatedNode;
import org.tarnwell.lab.simulator.runtime.SimulationObserver;
import org.tarnwell.lab.simulator.runtime.Topology;
import org.tarnwell.lab.simulator.traffic.SimulatedRequest.State;
import org.tarnwell.ledger.Ledger;
import org.tarnwell.protocol.Limits;
import org.tarnwell.protocol.api.Call;
import org.tarnwell.protocol.api.Health;
import org.tarnwell.protocol.api.LedgerCall;
import org.tarnwell.protocol.chain.Transaction;
import org.tarnwell.protocol.wallet.Action;
import org.tarnwell.protocol.wallet.Address;
import org.tarnwell.protocol.wallet.RequestTerms;
import org.tarnwell.protocol.wallet.SignedRequest;
import org.tarnwell.replication.host.NodeStatus;
import org.tarnwell.replication.host.Store;
import org.tarnwell.replication.message.PeerMessage;
import org.tarnwell.replication.storage.Table;

/** Scripts in which ledger 0 loses committed updates, whose messages ledger 4 has processed. */
abstract class LostCommitFixture {
  /** The amount that assertCredited pays, and so voidUpdatesAfter pays to ledger 3. */
  static final long PROBE_AMOUNT = 7;

  /** Ledger 7 has the members 0, 1 and 2, so it can lose commits too. */
  final Scenario scenario;

  LostCommitFixture() {
    this(Topology.AMPLE_LIQUIDITY);
  }

  LostCommitFixture(long liquidity) {
    scenario =
        Scenario.createWithLostCommits(
            Topology.createTopology(8, 3).withLiquidity(liquidity), 1, 0, 7);
  }

  List<DiskImage> captureDisks() {
    return scenario.listMembers().stream().map(scenario.faults::captureDisk).toList();
  }

  void restartNode(int id) {
    SimulatedNode node = scenario.world.getNode(id);
    scenario.simulation.getModel().markImpaired(id);
    node.killNode();
    scenario.world.getLoop().scheduleAfterBlocks(0.1, node::startNode);
  }

  void completePayment(int source, int destination) {
    assertThat(scenario.awaitOutcome(scenario.sendPayment(source, destination, 5), 5))
        .isEqualTo(State.COMPLETED);
  }

  boolean isAcknowledged(int source, int destination) {
    return scenario.world.getNode(source).copyLedger(source).getAcknowledgedSequence(destination)
        > 0;
  }

  void loseOperator(List<DiskImage> images) {
    scenario.faults.terminateNode(0);
    for (DiskImage image : images) {
      SimulatedNode node = scenario.world.getNode(image.node());
      restartNode(image.node());
      node.replaceDisk(image.disk().createCopy(), true);
    }
    scenario.world.getChain().declareLost(false, true, 0, 1, 2, 3);
  }

  /** Returns the base's height. The chain loses the certificates that ledger 4 submits for it. */
  long loseOperatorWithoutCertificates(List<DiskImage> images) {
    Predicate<Transaction> filter =
        transaction ->
            transaction instanceof Transaction.AddCertificate added
                && added.certificate().header().ledger() == 0;
    scenario.world.getChain().getDropFilters().add(filter);
    loseOperator(images);
    long baseHeight = scenario.awaitOutcome().base().height();
    scenario.world.getChain().getDropFilters().remove(filter);
    return baseHeight;
  }

  void voidUpdatesAfter(List<DiskImage> images) {
    long committedHeight = scenario.getCommittedHead().height();
    assertThat(loseOperatorWithoutCertificates(images)).isLessThan(committedHeight);
    scenario.simulation.runBlocks(8);
    assertCredited(0, 3);
  }

  int awaitLeader(int ledger) {
    scenario.simulation.runUntil(
        "a leader of ledger " + ledger, 30, () -> !listLeaders(ledger).isEmpty());
    return listLeaders(ledger).getFirst();
  }

  List<Integer> listLeaders(int ledger) {
    return scenario.world.getChain().listParticipants(ledger).stream()
        .filter(
            node -> {
              NodeStatus.ReplicaStatus replica = scenario.simulation.findReplica(node, ledger);
              return replica != null
                  && replica.leader() == node
                  && replica.health() != Health.STALLED;
            })
        .toList();
  }

  long getBalance(int ledger) {
    return scenario
        .world
        .getNode(awaitLeader(ledger))
        .copyLedger(ledger)
        .findWallet(scenario.getWallet(ledger).key())
        .balance();
  }

  SignedRequest signTransfer(int source, int destination, long amount) {
    return signTransfer(source, scenario.getWallet(destination), amount);
  }

  SignedRequest signTransfer(int source, Address recipient, long amount) {
    return scenario.wallets.signRequest(
        scenario.getWallet(source),
        new Action.Transfer(recipient, amount, 10, ""),
        Limits.MAX_EXPIRY_BLOCKS / 2);
  }

  SignedRequest signRequestPayment(int source, Address recipient, long amount, long expires) {
    return scenario.wallets.signRequest(
        scenario.getWallet(source),
        new Action.Transfer(recipient, amount, 10, "", new RequestTerms(expires, new UUID(1, 1))),
        Limits.MAX_EXPIRY_BLOCKS / 2);
  }

  /** Every update of ledger 0, void or not, refuses this payment of ledger 4 for its expiry. */
  SignedRequest signRefusedPayment(long amount) {
    return signRequestPayment(4, scenario.getWallet(0), amount, RequestTerms.MAX_EXPIRES);
  }

  /** Submits once, whereas a simulated wallet repeats a deferred request. */
  void submitTransfer(int source, int destination, long amount) {
    submitRequest(source, signTransfer(source, destination, amount));
  }

  void submitRequest(int source, SignedRequest request) {
    scenario
        .world
        .getNode(awaitLeader(source))
        .postInput(
            node -> node.onCall(new LedgerCall(source, false, new Call.Submit(request)), _ -> {}));
  }

  void assertCredited(int source, int destination) {
    long balance = getBalance(destination);
    submitTransfer(source, destination, PROBE_AMOUNT);
    scenario.simulation.runBlocks(3);
    assertThat(getBalance(destination)).isEqualTo(balance + PROBE_AMOUNT);
  }

  long getFee(int ledger) {
    return scenario.world.getChain().getLedger(ledger).fee();
  }

  /** Returns the committed state of ledger 0. */
  Ledger getState() {
    return scenario.simulation.getInvariants().getDurability().getReferenceLedger(0);
  }

  /** Loses updates whose certificate the chain gets, so that the administrator lowers the base. */
  void lowerBase(List<DiskImage> images) {
    loseOperator(images);
    long lostHeight = scenario.awaitOutcome().base().height();
    scenario.simulation.runBlocks(8);
    assertThat(listLeaders(0)).isEmpty();
    Runbook.declareBase(scenario, 0, 0);
    assertThat(Objects.requireNonNull(scenario.getEpoch().start()).height()).isLessThan(lostHeight);
  }

  /** Also waits for the deliveries that the hold has delayed. */
  void awaitRepair() {
    scenario.simulation.runUntil(
        "the release of every channel",
        20,
        () -> scenario.getCommittedHead().epoch() > 1 && getState().listHeldPeers().isEmpty());
    scenario.simulation.runBlocks(3);
  }

  /** Returns the details of the {@code repair_waiting} events from now on. */
  List<String> recordWaits() {
    List<String> details = new ArrayList<>();
    scenario
        .world
        .getObservers()
        .add(
            new SimulationObserver() {
              @Override
              public void onLog(int node, String event, int ledger, String detail) {
                if (event.equals("repair_waiting")) {
                  details.add(detail);
                }
              }
            });
    return details;
  }

  interface Forgery {
    /** Returns what to send to recipient in place of message, or null for nothing. */
    @Nullable PeerMessage forgeMessage(int recipient, PeerMessage message);
  }

  /** Passes what node sends to ledger 0 through forge. Unlike a drop, it resets no connection. */
  void forgeMessages(int node, Forgery forge) {
    scenario
        .world
        .getNode(node)
        .setInterceptor(
            new Interceptor() {
              @Override
              public void sendOutbound(int sender, int recipient, PeerMessage message) {
                PeerMessage forged =
                    message.ledger() == 0 ? forge.forgeMessage(recipient, message) : message;
                if (forged != null) {
                  scenario.world.getNetwork().sendMessage(sender, recipient, forged);
                }
              }

              @Override
              public PeerMessage filterInbound(int sender, int recipient, PeerMessage message) {
                return message;
              }

              @Override
              public void submitTransaction(int sender, Transaction transaction) {
                scenario.world.getChain().submitFromNode(sender, transaction);
              }

              @Override
              public void onCall(int callee, LedgerCall call) {}
            });
  }

  List<Store.Row> listSpooledRows(int node) {
    return scenario
        .world
        .getNode(node)
        .getDisk()
        .scanRange(Table.REPAIR_MESSAGE.createKey(0), Table.REPAIR_MESSAGE.createKey(1), 1);
  }

  void restoreMessages(SimulatedNetwork.MessageFilter filter) {
    scenario.world.getNetwork().getDropFilters().remove(filter);
  }

  /** Drops the cursors of ledger 4, so that ledger 0 keeps holding that channel. */
  SimulatedNetwork.MessageFilter withholdRepair() {
    return scenario.dropMessages(
        (_, _, message) ->
            message instanceof PeerMessage.SignedCursor answer && answer.cursor().ledger() == 4);
  }
}
