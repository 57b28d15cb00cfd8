package org.tarnwell.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.tarnwell.testing.ExpectedFailure.expectFailure;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.tarnwell.lab.simulator.coalition.Audience;
import org.tarnwell.lab.simulator.coalition.Strategy;
import org.tarnwell.lab.simulator.coalition.VotingPolicy;
import org.tarnwell.lab.simulator.runtime.Topology;
import org.tarnwell.lab.simulator.traffic.SimulatedRequest;
import org.tarnwell.protocol.update.Attestation;

/** Member 1 of ledger 0 signs only prevotes, and sends them only to the other members. */
class WithheldPrevoteTest {
  private static final int DESTINATION = 6;

  @Test
  void transferEndsInTimeWhenAPrevoteBypassesTheLeader() {
    Scenario scenario = createScenario(3);
    long initialBalance = scenario.getBalance(0);
    SimulatedRequest payment = scenario.sendPayment(0, DESTINATION, 100);
    scenario.simulation.runBlocks(0.05);
    assertThat(scenario.getBalance(0)).isLessThan(initialBalance);
    scenario.simulation.runBlocks(3);
    boolean isFinalAtDeadline = payment.isFinal();
    // A redraw takes about 8 blocks, and the first one seats member 1 again.
    scenario.simulation.runUntil(
        "a quorum without member 1", 17, () -> !scenario.listMembers().contains(1));
    assertThat(scenario.awaitOutcome(payment, 1)).isEqualTo(SimulatedRequest.State.COMPLETED);

    expectFailure("prevotes-bypass-leader", () -> assertThat(isFinalAtDeadline).isTrue());
  }

  /** Four of 5 members form certificates without member 1. */
  @Test
  void checkerKeepsTheDeadlineWhileTheLedgerFormsCertificates() {
    Scenario scenario = createScenario(5);
    scenario
        .world
        .getNetwork()
        .getDropFilters()
        .add(
            (sender, recipient, _) ->
                sender < DESTINATION && recipient >= DESTINATION && recipient < 12);
    scenario.sendPayment(0, DESTINATION, 100);

    assertThatThrownBy(() -> scenario.simulation.runBlocks(5))
        .hasMessageStartingWith("Atomicity: Position[source=0, destination=6");
  }

  private static Scenario createScenario(int quorumSize) {
    Scenario scenario = new Scenario(Topology.createTopology(20, quorumSize), 1);
    VotingPolicy.Schedule prevotes =
        new VotingPolicy.Schedule(
            Attestation.Kind.PREVOTE, VotingPolicy.Recipients.OTHER_MEMBERS, Audience.EVERYONE, 0);
    scenario.simulation.startCoalition(
        List.of(1),
        ledger -> ledger == 0,
        new Strategy(true, false, 0, new VotingPolicy(List.of(prevotes), false), null, List.of()));
    return scenario;
  }
}
