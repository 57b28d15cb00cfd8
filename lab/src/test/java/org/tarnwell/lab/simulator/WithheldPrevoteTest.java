package org.tarnwell.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tarnwell.testing.ExpectedFailure.expectFailure;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tarnwell.lab.simulator.coalition.Audience;
import org.tarnwell.lab.simulator.coalition.Strategy;
import org.tarnwell.lab.simulator.coalition.VotingPolicy;
import org.tarnwell.lab.simulator.runtime.Topology;
import org.tarnwell.lab.simulator.traffic.SimulatedRequest;
import org.tarnwell.protocol.api.Call;
import org.tarnwell.protocol.api.LedgerCall;
import org.tarnwell.protocol.crypto.Signature;
import org.tarnwell.protocol.update.Attestation;
import org.tarnwell.protocol.update.SignedAttestation;
import org.tarnwell.protocol.wallet.Action;
import org.tarnwell.protocol.wallet.SignedRequest;
import org.tarnwell.replication.message.PeerMessage;

/** The largest dishonest minority of ledger 0 gives the leader no prevote, and no member a vote. */
class WithheldPrevoteTest {
  private static final int DESTINATION = 8;
  private static final VotingPolicy.Schedule PREVOTES_TO_MEMBERS =
      new VotingPolicy.Schedule(
          Attestation.Kind.PREVOTE, VotingPolicy.Recipients.OTHER_MEMBERS, Audience.EVERYONE, 0);

  /** These make the leader try the unanimous path, and form no lock. */
  private static final VotingPolicy.Schedule COSIGNATURES_TO_LEADER =
      new VotingPolicy.Schedule(
          Attestation.Kind.COSIGN, VotingPolicy.Recipients.PROPOSER, Audience.EVERYONE, 0);

  @ParameterizedTest
  @ValueSource(ints = {3, 5, 7})
  void transferEndsInTimeWhenAPrevoteBypassesTheLeader(int quorumSize) {
    Scenario scenario = createScenario(quorumSize, PREVOTES_TO_MEMBERS);
    SimulatedRequest payment = commitDebit(scenario);
    scenario.simulation.runBlocks(3);

    assertThat(payment.getState()).isEqualTo(SimulatedRequest.State.COMPLETED);
    assertThat(scenario.listOutcomes()).as("the stall still causes a freeze").isNotEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 5, 7})
  void transferEndsInTimeBeforeAnEpochsFirstCertificate(int quorumSize) {
    Scenario scenario = createScenario(quorumSize, PREVOTES_TO_MEMBERS, COSIGNATURES_TO_LEADER);
    List<Integer> initialMembers = scenario.listMembers();
    scenario.awaitOutcome();
    // The leader tries the unanimous path after the first heartbeats.
    scenario.simulation.runBlocks(0.25);

    // Without a first certificate, the epoch would freeze only after 3 blocks.
    assertThat(scenario.awaitOutcome(commitDebit(scenario), 2))
        .isEqualTo(SimulatedRequest.State.COMPLETED);
    scenario.simulation.runUntil(
        "a redraw", 5, () -> !scenario.listMembers().equals(initialMembers));
    scenario.finishScenario();
  }

  /** Unlike an operator without a seat, this leader has frozen when the prevote reaches it. */
  @ParameterizedTest
  @ValueSource(doubles = {1.0, 1.3})
  void frozenLeaderPushesTheDebitThatItCertifies(double delayBlocks) {
    Scenario scenario = new Scenario(Topology.createTopology(20, 3), 1);
    scenario.faults.stopNode(0, Scenario.UNTIL_HEALED);
    scenario.simulation.runBlocks(delayBlocks);
    int leader = scenario.simulation.findLeader(0);
    startCoalition(scenario, List.of(leader == 1 ? 2 : 1), PREVOTES_TO_MEMBERS);
    long initialBalance = scenario.getBalance(DESTINATION);
    // A wallet that stays online would ask the destination for the credit, which starts its pulls.
    SignedRequest request =
        scenario.wallets.signRequest(
            scenario.getWallet(0),
            new Action.Transfer(scenario.getWallet(DESTINATION), 100, 10, ""),
            30);
    scenario
        .world
        .getNode(leader)
        .receiveCall(new LedgerCall(0, false, new Call.Submit(request)), _ -> {});
    scenario.simulation.runBlocks(3);

    assertThat(scenario.listOutcomes()).isNotEmpty();
    assertThat(scenario.getBalance(DESTINATION)).isEqualTo(initialBalance + 100);
  }

  @Test
  void leaderIgnoresARelayedPrevoteWithAnInvalidSignature() {
    Scenario scenario = createScenario(3);
    List<PeerMessage.Propose> proposals = scenario.recordMessages(PeerMessage.Propose.class);
    SimulatedRequest payment = scenario.payLocally();
    scenario.simulation.runBlocks(0.05);
    Attestation prevote =
        new Attestation(
            Attestation.Kind.PREVOTE, proposals.getFirst().update().header().computeId());
    for (int keyOwner : List.of(2, 1)) {
      Signature signature = scenario.world.getNode(keyOwner).getSigner().signRecord(prevote);
      scenario.injectMessage(
          2, 0, new PeerMessage.Attest(0, new SignedAttestation(prevote, 1, signature)));
      scenario.simulation.runBlocks(0.05);
      assertThat(payment.isFinal()).isEqualTo(keyOwner == 1);
    }
  }

  /** The freeze commits the debit, but only a certificate can deliver it. */
  @Test
  void transferEndsInTimeWhenAFreezeCommitsItsDebit() {
    Scenario scenario = createScenario(3);
    long initialBalance = scenario.getBalance(0);
    SimulatedRequest payment = scenario.sendPayment(0, DESTINATION, 100);
    scenario.awaitOutcome();
    assertThat(scenario.getBalance(0)).isLessThan(initialBalance);
    scenario.simulation.runBlocks(3);
    boolean isFinalAtDeadline = payment.isFinal();
    assertThat(scenario.awaitOutcome(payment, 20)).isEqualTo(SimulatedRequest.State.COMPLETED);

    expectFailure("j28-minority-pauses-ledger", () -> assertThat(isFinalAtDeadline).isTrue());
  }

  private static SimulatedRequest commitDebit(Scenario scenario) {
    long initialBalance = scenario.getBalance(0);
    SimulatedRequest payment = scenario.sendPayment(0, DESTINATION, 100);
    scenario.simulation.runUntil("the debit", 0.5, () -> scenario.getBalance(0) < initialBalance);
    return payment;
  }

  private static Scenario createScenario(int quorumSize, VotingPolicy.Schedule... schedules) {
    Scenario scenario = new Scenario(Topology.createTopology(20, quorumSize), 1);
    startCoalition(scenario, IntStream.rangeClosed(1, quorumSize / 2).boxed().toList(), schedules);
    return scenario;
  }

  private static void startCoalition(
      Scenario scenario, List<Integer> members, VotingPolicy.Schedule... schedules) {
    scenario.simulation.startCoalition(
        members,
        ledger -> ledger == 0,
        new Strategy(true, false, 0, new VotingPolicy(List.of(schedules), false), null, List.of()));
  }
}
