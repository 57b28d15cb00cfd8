package org.tarnwell.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tarnwell.testing.ExpectedFailure.expectFailure;

import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.tarnwell.lab.byzantine.Records;
import org.tarnwell.lab.simulator.runtime.Topology;
import org.tarnwell.lab.simulator.traffic.SimulatedRequest;
import org.tarnwell.protocol.update.Attestation;
import org.tarnwell.protocol.update.Header;
import org.tarnwell.protocol.update.SignedAttestation;
import org.tarnwell.protocol.update.Update;
import org.tarnwell.replication.message.PeerMessage;

/** Nodes restart during a chain outage, so they have only their hosts' clocks. */
class SlowClockTest {
  @ParameterizedTest
  @CsvSource({"3, 1, 240", "3, 1, 1", "5, 2, 240", "7, 3, 240"})
  void minorityWithSlowClocksStallsNoPayment(int quorumSize, int slowCount, int offsetMinutes) {
    Scenario scenario = new Scenario(quorumSize, 1);
    scenario.faults.crashChain(Scenario.UNTIL_HEALED);
    for (int member = 1; member <= slowCount; member++) {
      restartNode(scenario, member, Duration.ofMinutes(-offsetMinutes));
    }

    for (int index = 0; index < 10; index++) {
      assertThat(scenario.awaitOutcome(scenario.payLocally(), 0.5))
          .isEqualTo(SimulatedRequest.State.COMPLETED);
      scenario.simulation.runBlocks(1);
    }
  }

  @Test
  void operatorWithASlowClockDoesNotTakeTheLeadBack() {
    Scenario scenario = new Scenario(3, 1);
    scenario.faults.crashChain(Scenario.UNTIL_HEALED);
    restartNode(scenario, 0, Duration.ofHours(-4));
    List<String> events = scenario.recordEvents(ledger -> ledger == 0);

    scenario.simulation.runBlocks(9);

    assertThat(events).doesNotContain("leader_change");
    assertThat(scenario.awaitOutcome(scenario.sendPayment(1, 0, 100), 1))
        .isEqualTo(SimulatedRequest.State.COMPLETED);
  }

  @Test
  void rollingRestartKeepsTheTimeOfAChainThatWasAhead() {
    Scenario scenario = new Scenario(3, 1);
    scenario.world.getNodes().forEach(node -> node.advanceWallClock(Duration.ofMinutes(-4)));
    scenario.simulation.runBlocks(2);

    assertThat(payAfterRollingRestart(scenario, Duration.ZERO))
        .isEqualTo(SimulatedRequest.State.COMPLETED);
  }

  /** A clock that was slow before the restart makes the stored lead too large. */
  @ParameterizedTest
  @CsvSource({"-2, 2", "0, 240"})
  void memberWhoseTimeIsAheadStallsNoPayment(int earlierOffsetMinutes, int stepMinutes) {
    Scenario scenario = new Scenario(3, 1);
    scenario.world.getNode(1).advanceWallClock(Duration.ofMinutes(earlierOffsetMinutes));
    scenario.simulation.runBlocks(2);
    scenario.faults.crashChain(Scenario.UNTIL_HEALED);
    restartNode(scenario, 1, Duration.ofMinutes(stepMinutes));

    for (int index = 0; index < 10; index++) {
      assertThat(scenario.awaitOutcome(scenario.payLocally(), 0.5))
          .isEqualTo(SimulatedRequest.State.COMPLETED);
      scenario.simulation.runBlocks(1);
    }
  }

  /** The first new block after member 1's start waits for it while it is paused. */
  @Test
  void blockThatArrivesDuringAPauseSetsNoClock() {
    Scenario scenario = new Scenario(5, 1);
    scenario.simulation.runBlocks(0.6);
    scenario.faults.killNode(1, 0.1);
    scenario.simulation.runBlocks(0.6);
    scenario.faults.pauseNode(1, 5);
    scenario.simulation.runBlocks(0.5);
    scenario.faults.crashChain(Scenario.UNTIL_HEALED);
    scenario.simulation.runBlocks(5.5);
    scenario.faults.killNode(5, Scenario.UNTIL_HEALED);

    assertThat(scenario.awaitOutcome(scenario.payLocally(), 0.5))
        .isEqualTo(SimulatedRequest.State.COMPLETED);
  }

  @Test
  void majorityWhoseClocksStepBackStallsNoPayment() {
    SimulatedRequest.State state = payAfterRollingRestart(new Scenario(3, 1), Duration.ofHours(-4));

    expectFailure(
        "majority-with-slow-clocks",
        () -> assertThat(state).isEqualTo(SimulatedRequest.State.COMPLETED));
  }

  private static SimulatedRequest.State payAfterRollingRestart(
      Scenario scenario, Duration clockOffset) {
    scenario.faults.crashChain(Scenario.UNTIL_HEALED);
    scenario
        .getEpoch()
        .listParticipants()
        .forEach(node -> restartNode(scenario, node, clockOffset));
    SimulatedRequest payment = scenario.payLocally();
    scenario.simulation.runBlocks(3);
    return payment.getState();
  }

  @ParameterizedTest
  @CsvSource({"2, false", "3, true"})
  void restartedMemberSignsAFutureTimeOnlyAfterAMajority(int voterCount, boolean isSigned) {
    Scenario scenario = new Scenario(Topology.createTopology(5), 1);
    scenario.faults.crashChain(Scenario.UNTIL_HEALED);
    List.of(3, 4, 5).forEach(member -> restartNode(scenario, member, Duration.ZERO));
    ScriptedLeader leader =
        new ScriptedLeader(scenario, IntStream.rangeClosed(0, voterCount).boxed().toList(), null);
    Update child = leader.branch.createChild(1);
    Header future =
        Records.withField(
            child.header(),
            "timeMillis",
            child.header().timeMillis() + Duration.ofHours(1).toMillis());
    List<PeerMessage.Attest> attestations = scenario.recordMessages(PeerMessage.Attest.class);
    leader.branch.requestLock();
    leader.branch.broadcastMessage(
        new PeerMessage.Propose(
            0, leader.coalition.getForger().signUpdate(0, future, child.body()), null));

    for (int voter = 1; voter <= voterCount; voter++) {
      SignedAttestation vote =
          leader
              .coalition
              .getForger()
              .signAttestation(voter, Attestation.Kind.VOTE, future.computeId());
      scenario.injectMessage(voter, 5, new PeerMessage.Attest(0, vote));
    }
    scenario.simulation.runBlocks(0.05);

    assertThat(
            attestations.stream()
                .map(PeerMessage.Attest::attestation)
                .anyMatch(
                    signed ->
                        signed.signer() == 5
                            && signed.attestation().update().equals(future.computeId())))
        .isEqualTo(isSigned);
  }

  private static void restartNode(Scenario scenario, int node, Duration clockOffset) {
    scenario.world.getNode(node).advanceWallClock(clockOffset);
    scenario.faults.killNode(node, 0.3);
    scenario.simulation.runBlocks(1);
  }
}
