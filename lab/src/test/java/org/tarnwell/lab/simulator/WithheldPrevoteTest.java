package org.tarnwell.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;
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
    Scenario scenario = createScenario();
    long initialBalance = scenario.getBalance(0);
    SimulatedRequest payment = scenario.sendPayment(0, DESTINATION, 100);
    scenario.simulation.runBlocks(0.05);
    assertThat(scenario.getBalance(0)).isLessThan(initialBalance);
    scenario.simulation.runBlocks(3);

    expectFailure("prevotes-bypass-leader", () -> assertThat(payment.isFinal()).isTrue());
  }

  private static Scenario createScenario() {
    Scenario scenario = new Scenario(Topology.createTopology(20, 3), 1);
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
