package org.tarnwell.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.*;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.tarnwell.lab.simulator.fault.FaultInjector.DiskImage;
import org.tarnwell.lab.simulator.runtime.SimulatedNode;
import org.tarnwell.lab.simulator.runtime.Topology;
import org.tarnwell.lab.simulator.traffic.SimulatedRequest.State;
import org.tarnwell.ledger.*;
import org.tarnwell.protocol.Limits;
import org.tarnwell.protocol.api.Call;
import org.tarnwell.protocol.api.Health;
import org.tarnwell.protocol.api.LedgerCall;
import org.tarnwell.protocol.update.*;
import org.tarnwell.protocol.update.Entry;
import org.tarnwell.protocol.wallet.Action;
import org.tarnwell.protocol.wallet.Address;
import org.tarnwell.protocol.wallet.SignedRequest;
import org.tarnwell.replication.host.NodeStatus;
import org.tarnwell.replication.message.PeerMessage;
import org.tarnwell.replication.storage.LedgerLog;
import org.tarnwell.settlement.RecoveryPrototype;

/** Freezes of ledger 0 that give up messages which ledger 4 has consumed. */
class RecoveryPrototypeTest {
  /** The amount that assertCredited pays, and so voidUpdatesAfter pays to ledger 3. */
  private static final long PROBE_AMOUNT = 7;

  private final Scenario scenario = new Scenario(Topology.createTopology(8, 3), 1);

  private List<DiskImage> captureDisks() {
    return scenario.listMembers().stream().map(scenario.faults::captureDisk).toList();
  }

  private void restartNode(int id) {
    SimulatedNode node = scenario.world.getNode(id);
    scenario.simulation.getModel().markImpaired(id);
    node.killNode();
    scenario.world.getLoop().scheduleAfterBlocks(0.1, node::startNode);
  }

  private void completePayment(int source, int destination) {
    assertThat(scenario.awaitOutcome(scenario.sendPayment(source, destination, 5), 5))
        .isEqualTo(State.COMPLETED);
  }

  private boolean isAcknowledged(int source, int destination) {
    return scenario.world.getNode(source).copyLedger(source).getAcknowledgedSequence(destination)
        > 0;
  }

  private void loseOperator(List<DiskImage> images) {
    // Ledger 7 has the members 0, 1 and 2.
    for (int ledger : List.of(0, 7)) {
      scenario
          .simulation
          .getModel()
          .recordCapture(scenario.world.getChain().getCurrentEpoch(ledger));
    }
    scenario.simulation.getModel().markImpaired(0);
    scenario.world.getNode(0).killNode();
    for (DiskImage image : images) {
      SimulatedNode node = scenario.world.getNode(image.node());
      restartNode(image.node());
      node.replaceDisk(image.disk().createCopy(), true);
    }
    scenario.world.getChain().declareLost(false, true, 0, 1, 2, 3);
  }

  /**
   * Returns the base's height. Ledger 4 is paused during the report window, so it submits no
   * certificate.
   */
  private long loseOperatorDuringPause(List<DiskImage> images) {
    List<Integer> paused = scenario.world.getChain().listParticipants(4);
    paused.forEach(scenario.simulation.getModel()::markImpaired);
    paused.forEach(node -> scenario.world.getNode(node).addPause(1));
    loseOperator(images);
    long baseHeight = scenario.awaitOutcome().base().height();
    paused.forEach(node -> scenario.world.getNode(node).addPause(-1));
    return baseHeight;
  }

  private void voidUpdatesAfter(List<DiskImage> images) {
    long committedHeight = scenario.getCommittedHead().height();
    assertThat(loseOperatorDuringPause(images)).isLessThan(committedHeight);
    scenario.simulation.runBlocks(8);
    assertCredited(0, 3);
  }

  /** Makes the ledgers compare their channels, and loses no update. */
  private void freezeWithDeclaration() {
    scenario.faults.killNode(3, Scenario.UNTIL_HEALED);
    scenario.awaitFreeze();
    scenario.world.getChain().declareLost(false, false, 3);
    scenario.awaitOutcome();
    scenario.faults.healAll();
  }

  private int awaitLeader(int ledger) {
    scenario.simulation.runUntil(
        "a leader of ledger " + ledger, 30, () -> !listLeaders(ledger).isEmpty());
    return listLeaders(ledger).getFirst();
  }

  private List<Integer> listLeaders(int ledger) {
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

  /**
   * Reads from the leader, because the invariants do not follow a ledger that has lost a commit.
   */
  private long getBalance(int ledger) {
    return scenario
        .world
        .getNode(awaitLeader(ledger))
        .copyLedger(ledger)
        .findWallet(scenario.getWallet(ledger).key())
        .balance();
  }

  private SignedRequest signTransfer(int source, int destination, long amount) {
    return signTransfer(source, scenario.getWallet(destination), amount);
  }

  private SignedRequest signTransfer(int source, Address recipient, long amount) {
    return scenario.wallets.signRequest(
        scenario.getWallet(source),
        new Action.Transfer(recipient, amount, 10, ""),
        Limits.MAX_EXPIRY_BLOCKS / 2);
  }

  /** Submits to the leader, because simulated wallets avoid a ledger that has lost a commit. */
  private void submitTransfer(int source, int destination, long amount) {
    submitRequest(source, signTransfer(source, destination, amount));
  }

  private void submitRequest(int source, SignedRequest request) {
    scenario
        .world
        .getNode(awaitLeader(source))
        .postInput(
            node -> node.onCall(new LedgerCall(source, false, new Call.Submit(request)), _ -> {}));
  }

  private void assertCredited(int source, int destination) {
    long balance = getBalance(destination);
    submitTransfer(source, destination, PROBE_AMOUNT);
    scenario.simulation.runBlocks(3);
    assertThat(getBalance(destination)).isEqualTo(balance + PROBE_AMOUNT);
  }

  private void assertNoDebit() {
    List<Long> balances = List.of(getBalance(0), getBalance(4));
    submitTransfer(0, 4, 100);
    submitTransfer(4, 0, 20);
    scenario.simulation.runBlocks(3);
    assertThat(List.of(getBalance(0), getBalance(4))).isEqualTo(balances);
    assertCredited(0, 3);
    assertCredited(4, 3);
  }

  @org.junit.jupiter.api.AfterEach
  void clearRepairs() {
    RepairPrototype.REPAIRS.clear();
  }

  /** Rebuilds both directions of the channel by replaying the log of ledger 4. */
  private Entry.ChannelRepair createRepair(Ledger base) {
    LedgerLog log = new LedgerLog(scenario.world.getNode(4).getDisk(), 4);
    Ledger replay = Ledger.createEmpty(4);
    TreeMap<Long, ChannelMessage> sent = new TreeMap<>();
    TreeMap<Long, ChannelMessage> received = new TreeMap<>();
    int prunedCount = 0;
    int provenCount = 0;
    for (long height = 1; log.findUpdate(height) != null; height++) {
      Update update = log.findUpdate(height);
      replay.executeUpdate(update, scenario.world.getChain());
      replay
          .listOutbound(0, 0, Long.MAX_VALUE)
          .forEach(item -> received.put(item.sequence(), item));
      for (Entry entry : update.body().entries()) {
        if (entry instanceof Entry.PrunedDelivery pruned && pruned.source() == 0) {
          prunedCount++;
          pruned.messages().forEach(item -> sent.put(item.sequence(), item));
        } else if (entry instanceof Entry.Delivery whole && whole.getSource() == 0) {
          provenCount++;
          whole.messages().forEach(item -> sent.put(item.sequence(), item));
        }
      }
    }
    System.out.println("RESULT   prunedCount=" + prunedCount + " provenCount=" + provenCount);
    return new Entry.ChannelRepair(
        4,
        List.copyOf(sent.tailMap(base.getOutboundSequence(4), false).values()),
        List.copyOf(received.tailMap(base.getInboundSequence(4), false).values()));
  }

  @ParameterizedTest
  @CsvSource({
    "debit,true", "debit,false", "settledDebit,true", "settledDebit,false", "credit,true",
        "credit,false",
    "refundInFlight,true", "lateRepair,true", "lostFunding,true", "lostFundingRefunded,true",
        "retry,true", "withdrawal,true"
  })
  void printOutcome(String variant, boolean isRepaired) {
    long initialBalance = getBalance(0);
    long peerBalance = getBalance(4);
    scenario.simulation.runBlocks(0.3);
    Ledger base = scenario.world.getNode(1).copyLedger(0);
    List<DiskImage> images = captureDisks();
    SignedRequest retried =
        scenario.wallets.signRequest(
            scenario.getWallet(0),
            new Action.Transfer(scenario.getWallet(4), 5, 10, ""),
            Limits.MAX_EXPIRY_BLOCKS - 1);
    switch (variant) {
      case "credit" -> {
        completePayment(4, 0);
        scenario.simulation.runUntil("an acknowledgement", 40, () -> isAcknowledged(4, 0));
      }
      case "lostFunding", "lostFundingRefunded" -> {
        scenario.awaitOutcome(
            scenario.wallets.sendPayment(
                scenario.wallets.getAddress(0, 1), scenario.getWallet(0), 100),
            2);
        scenario.awaitOutcome(
            scenario.wallets.sendPayment(
                scenario.getWallet(0),
                scenario.wallets.getAddress(4, variant.equals("lostFunding") ? 0 : 99),
                initialBalance + 50),
            5);
      }
      case "retry" -> {
        submitRequest(0, retried);
        scenario.simulation.runBlocks(0.2);
      }
      case "withdrawal" -> {
        submitRequest(
            0,
            scenario.wallets.signRequest(
                scenario.getWallet(0),
                new Action.Withdraw(scenario.getWallet(0).key(), 500),
                Limits.MAX_EXPIRY_BLOCKS / 2));
        scenario.simulation.runUntil(
            "a payout", 20, () -> scenario.world.getChain().getLedger(0).vault().withdrawn() > 0);
      }
      default -> completePayment(0, 4);
    }
    if (variant.equals("settledDebit")) {
      scenario.simulation.runUntil(
          "an anchor", 40, () -> scenario.world.getChain().getLedger(0).vault().paidToPool() > 0);
    }
    if (variant.equals("refundInFlight") || variant.equals("lateRepair")) {
      scenario.dropMessages((_, _, message) -> message instanceof PeerMessage.Deliver);
      submitRequest(4, signTransfer(4, scenario.wallets.getAddress(0, 99), 1000));
      scenario.simulation.runBlocks(0.02);
      scenario.world.getNetwork().getDropFilters().clear();
    }
    loseOperator(images);
    assertThat(scenario.awaitOutcome().base().height()).isGreaterThan(base.getHeadId().height());
    scenario.simulation.runBlocks(12);
    assertThat(listLeaders(0)).isEmpty();

    Entry.ChannelRepair repair = createRepair(base);
    if (isRepaired && !variant.equals("lateRepair")) {
      RepairPrototype.REPAIRS.put(0, repair);
    }
    RecoveryPrototype.BASES.put(0, base.getHeadId());
    long loweredAt = scenario.world.getChain().getHeight();
    scenario.simulation.runBlocks(1);
    awaitLeader(0);
    long resumeBlocks = scenario.world.getChain().getHeight() - loweredAt;
    scenario.simulation.runBlocks(8);
    if (variant.equals("lateRepair")) {
      RepairPrototype.REPAIRS.put(0, repair);
    }
    if (variant.equals("retry")) {
      System.out.println(
          "RESULT   expiry="
              + retried.request().expiry()
              + " chainHeight="
              + scenario.world.getChain().getHeight());
      scenario
          .world
          .getNode(awaitLeader(0))
          .postInput(
              node ->
                  node.onCall(
                      new LedgerCall(0, false, new Call.Submit(retried)),
                      answer -> System.out.println("RESULT   answer=" + answer.getClass())));
      System.out.println(
          "RESULT   admission="
              + scenario
                  .world
                  .getNode(awaitLeader(0))
                  .copyLedger(0)
                  .checkRequest(retried, scenario.world.getChain()));
    }
    scenario.simulation.runBlocks(15);
    long change = getBalance(0) - initialBalance;
    long peerChange = getBalance(4) - peerBalance;
    Totals totals = scenario.world.getNode(awaitLeader(0)).copyLedger(0).getTotals();
    var vault = scenario.world.getChain().getLedger(0).vault();
    long balance = getBalance(0);
    submitTransfer(4, 0, 20);
    scenario.simulation.runBlocks(3);
    System.out.printf(
        "RESULT %s isRepaired=%s resumeBlocks=%d change=%d peerChange=%d vaultSurplus=%d isOpen=%s%nRESULT   %s %s%n",
        variant,
        isRepaired,
        resumeBlocks,
        change,
        peerChange,
        vault.balance() - totals.reserves(),
        getBalance(0) == balance + 20,
        totals,
        vault);
  }
}
