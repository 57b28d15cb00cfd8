package org.tarnwell.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tarnwell.testing.ExpectedFailure.expectFailure;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tarnwell.lab.byzantine.Behavior;
import org.tarnwell.lab.simulator.runtime.CpuCosts;
import org.tarnwell.lab.simulator.runtime.Interceptor;
import org.tarnwell.lab.simulator.runtime.Topology;
import org.tarnwell.lab.simulator.runtime.World;
import org.tarnwell.lab.simulator.traffic.SimulatedRequest;
import org.tarnwell.protocol.Limits;
import org.tarnwell.protocol.api.Answer;
import org.tarnwell.protocol.api.Call;
import org.tarnwell.protocol.api.LedgerCall;
import org.tarnwell.protocol.chain.Transaction;
import org.tarnwell.protocol.update.Result;
import org.tarnwell.protocol.wallet.Action;
import org.tarnwell.protocol.wallet.Address;
import org.tarnwell.protocol.wallet.EntryType;
import org.tarnwell.protocol.wallet.SignedRequest;
import org.tarnwell.replication.message.PeerMessage;

/**
 * P2's deadline of 3 blocks, without the conditions under which the invariant {@code Atomicity}
 * stops it. In each script, ledger 0 and the destination have no participant in common.
 */
class TransferDeadlineTest {
  private static final int DEADLINE_BLOCKS = 3;
  private static final int BACKLOG_COUNT = 6000;

  /**
   * Makes a node withhold and ignore all deliveries, and otherwise send what forgeMessage returns.
   */
  private record DeliveryFilter(World world, UnaryOperator<PeerMessage> forgeMessage)
      implements Interceptor {
    @Override
    public void sendOutbound(int sender, int recipient, PeerMessage message) {
      if (!(Scenario.isDelivery(message) || message instanceof PeerMessage.ChannelNotice)) {
        world.getNetwork().sendMessage(sender, recipient, forgeMessage.apply(message));
      }
    }

    @Override
    public @Nullable PeerMessage filterInbound(int sender, int recipient, PeerMessage message) {
      return Scenario.isDelivery(message) ? null : message;
    }

    @Override
    public void submitTransaction(int sender, Transaction transaction) {
      world.getChain().submitTransaction(sender, transaction);
    }

    @Override
    public void onCall(int node, LedgerCall call) {}
  }

  private static List<EntryType> listEntryTypes(Scenario scenario, Address wallet) {
    return scenario.simulation.getInvariants().getLinearHistory().listEntries(wallet).stream()
        .map(Result.WalletEntry::type)
        .toList();
  }

  /** At both ends, the operator and the next two leaders of a quorum of 5 are dishonest. */
  @Test
  void refundArrivesInTimeUnderSuccessiveDishonestLeaders() {
    int destination = 6;
    Scenario scenario = new Scenario(Topology.createTopology(18, 5), 1);
    for (int node : List.of(0, 1, 2, 6, 7, 8)) {
      scenario.faults.corruptNode(node, List.of(), ledger -> ledger == 0 || ledger == destination);
      scenario
          .world
          .getNode(node)
          .setInterceptor(new DeliveryFilter(scenario.world, UnaryOperator.identity()));
    }
    List<String> events = scenario.recordEvents(ledger -> ledger == 0 || ledger == destination);
    Address payer = scenario.getWallet(0);
    Address unopened = scenario.wallets.getAddress(destination, Topology.WALLETS_PER_LEDGER);
    // A wallet that stays online would ask the destination for the credit, which starts its pulls.
    SignedRequest request =
        scenario.wallets.signRequest(payer, new Action.Transfer(unopened, 100, 10, ""), 30);
    scenario
        .world
        .getNode(0)
        .receiveCall(new LedgerCall(0, false, new Call.Submit(request)), _ -> {});
    scenario.simulation.runBlocks(0.01);
    assertThat(listEntryTypes(scenario, payer)).contains(EntryType.DEBIT);
    scenario.simulation.runBlocks(DEADLINE_BLOCKS);
    assertThat(events).doesNotContain("freeze");

    expectFailure(
        "j22-successive-dishonest-leaders",
        () -> assertThat(listEntryTypes(scenario, payer)).contains(EntryType.REFUND));
    // The refund is late, and not missing for another reason.
    ExpectedViolation.expectViolation(
        "j22-successive-dishonest-leaders", "Atomicity", () -> scenario.simulation.runBlocks(2));
  }

  private static Scenario createScenarioWithLongTimeout(int operatorCount, int quorumSize) {
    return new Scenario(
        Topology.createTopology(operatorCount, quorumSize)
            .withFailoverTimeout(Topology.LONG_FAILOVER_TIMEOUT_MICROS),
        1);
  }

  /** With the long failover timeout, the members wait 4 blocks for an operator that is starting. */
  @Test
  void censorThatClaimsToBeStartingLosesTheLeadAfterTheProgressTimeout() {
    Scenario scenario = createScenarioWithLongTimeout(12, 5);
    scenario.corruptNodes(List.of(0));
    scenario
        .world
        .getNode(0)
        .setInterceptor(
            new DeliveryFilter(scenario.world, TransferDeadlineTest::forgeStartingStatus));

    assertThat(scenario.awaitOutcome(scenario.sendPayment(6, 0, 100), 1.8))
        .isEqualTo(SimulatedRequest.State.COMPLETED);
    assertThat(scenario.getReplica(1).leader()).isPositive();
  }

  /** Clears canLead, and the echo on which an accusation of censorship rests. */
  private static PeerMessage forgeStartingStatus(PeerMessage message) {
    return message instanceof PeerMessage.Status status
        ? new PeerMessage.Status(
            status.ledger(),
            status.epoch(),
            status.incarnation(),
            0,
            status.chainHeight(),
            status.head(),
            status.certifiedHeight(),
            status.ready(),
            status.hasLostState(),
            false,
            status.hasHistory(),
            status.capacity(),
            status.view(),
            status.timing(),
            status.yourAttestation(),
            status.yourReport())
        : message;
  }

  /** Both sides reach the chain and the wallets. */
  @Test
  void transferEndsInTimeAcrossAPartition() {
    int destination = 6;
    Scenario scenario = new Scenario(Topology.createTopology(12, 5), 1);
    List<Integer> sourceNodes = scenario.world.getChain().listParticipants(0);
    List<Integer> destinationNodes = scenario.world.getChain().listParticipants(destination);
    scenario.faults.blockLinks(sourceNodes, destinationNodes, DEADLINE_BLOCKS + 0.5);
    scenario.faults.blockLinks(destinationNodes, sourceNodes, DEADLINE_BLOCKS + 0.5);
    SimulatedRequest payment = scenario.sendPayment(0, destination, 100);
    scenario.simulation.runBlocks(0.1);
    assertThat(listEntryTypes(scenario, scenario.getWallet(0))).contains(EntryType.DEBIT);
    for (int block = 0; block < DEADLINE_BLOCKS; block++) {
      List<SimulatedRequest> localPayments =
          List.of(
              scenario.payLocally(),
              scenario.wallets.sendPayment(
                  scenario.getWallet(destination), scenario.wallets.getAddress(destination, 1), 1));
      scenario.simulation.runBlocks(1);
      assertThat(localPayments).allMatch(SimulatedRequest::isFinal);
    }
    boolean isFinalAtDeadline = payment.isFinal();
    assertThat(scenario.awaitOutcome(payment, 3)).isEqualTo(SimulatedRequest.State.COMPLETED);
    assertThat(scenario.simulation.getModel().getOpenBugs())
        .containsExactly("j23-deadline-across-partition");

    expectFailure("j23-deadline-across-partition", () -> assertThat(isFinalAtDeadline).isTrue());
  }

  /**
   * Node 4 is honest, and a member of both ledgers. Each of its syncs takes a block, which the long
   * failover timeout tolerates, and a refund needs three commits.
   */
  @Test
  void refundArrivesInTimeBesideAMemberWithASlowDisk() {
    Scenario scenario = createScenarioWithLongTimeout(7, 3);
    scenario.faults.slowDisk(4, 10_500_000, Scenario.UNTIL_HEALED);
    scenario.simulation.runBlocks(1.5);
    Address payer = scenario.getWallet(2);
    scenario.wallets.sendPayment(
        payer, scenario.wallets.getAddress(3, Topology.WALLETS_PER_LEDGER), 100);
    scenario.simulation.runBlocks(DEADLINE_BLOCKS);
    List<EntryType> typesAtDeadline = listEntryTypes(scenario, payer);
    scenario.simulation.runBlocks(2);
    assertThat(listEntryTypes(scenario, payer)).contains(EntryType.REFUND);
    assertThat(scenario.simulation.getModel().getOpenBugs()).containsExactly("j31-slow-minority");

    expectFailure(
        "j31-slow-minority", () -> assertThat(typesAtDeadline).contains(EntryType.REFUND));
  }

  /**
   * The machines execute 200 results a second. The client repeats its oldest unanswered transfers,
   * several times as fast as the ledger commits them.
   */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void backlogShrinksInEveryBlockAndIsCreditedOnce(boolean followsEquivocation) {
    Scenario scenario = new Scenario(Topology.createTopology(8, 3).withEncoding(false), 1);
    scenario.world.removeWorkLimits();
    scenario
        .world
        .getNodes()
        .forEach(node -> node.setCpuCosts(CpuCosts.ZERO.withEntryMicros(5000)));
    if (followsEquivocation) {
      scenario.corruptNodes(List.of(0), Behavior.EQUIVOCATE);
      scenario.simulation.runUntil("a new operator", 8, () -> scenario.getEpoch().operator() != 0);
    }
    Address recipient = scenario.getWallet(4);
    Deque<SignedRequest> backlog = new ArrayDeque<>();
    for (int index = 0; index < BACKLOG_COUNT; index++) {
      backlog.add(
          scenario.wallets.signRequest(
              scenario.wallets.getAddress(0, index % Topology.WALLETS_PER_LEDGER),
              new Action.Transfer(recipient, 1, 10, ""),
              Limits.MAX_EXPIRY_BLOCKS));
    }
    while (countCredits(scenario, recipient) < BACKLOG_COUNT) {
      long creditCount = countCredits(scenario, recipient);
      for (int step = 0; step < 100; step++) {
        for (int index = 0; index < 50 && !backlog.isEmpty(); index++) {
          submitOldest(scenario, backlog);
        }
        scenario.simulation.runBlocks(0.01);
      }
      assertThat(countCredits(scenario, recipient))
          .isGreaterThanOrEqualTo(Math.min(creditCount + 301, BACKLOG_COUNT));
    }

    scenario.simulation.runBlocks(1);
    assertThat(countCredits(scenario, recipient)).isEqualTo(BACKLOG_COUNT);
  }

  private static long countCredits(Scenario scenario, Address wallet) {
    return listEntryTypes(scenario, wallet).stream().filter(EntryType.CREDIT::equals).count();
  }

  private static void submitOldest(Scenario scenario, Deque<SignedRequest> backlog) {
    SignedRequest request = backlog.removeFirst();
    scenario
        .world
        .getNode(scenario.simulation.findLeader(0))
        .receiveCall(
            new LedgerCall(0, false, new Call.Submit(request)),
            answer -> {
              if (answer instanceof Answer.Problem) {
                backlog.addFirst(request);
              }
            });
  }
}
