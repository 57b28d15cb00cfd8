package org.tarnwell.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tarnwell.testing.ExpectedFailure.expectFailure;

import org.junit.jupiter.api.Test;
import org.tarnwell.lab.simulator.runtime.Topology;
import org.tarnwell.lab.simulator.traffic.SimulatedRequest;

/** What an initial liquidity of 1,000 costs the payments to ledger 0. */
class HeadroomLimitsTest {
  private final Topology topology = Topology.createTopology(5).withLiquidity(1000);

  @Test
  void fundedPaymentAboveTheLiquidityCompletes() {
    Scenario scenario = new Scenario(topology, 1);
    SimulatedRequest.State state = scenario.awaitOutcome(scenario.sendPayment(1, 0, 5000), 3);

    expectFailure(
        "j37-missing-headroom",
        () -> assertThat(state).isEqualTo(SimulatedRequest.State.COMPLETED));
  }

  @Test
  void creditThatFitsPassesOneThatWaitsForHeadroom() {
    Scenario scenario = new Scenario(topology, 1, world -> Scenario.preventTopUps(world, 0));
    scenario.awaitOutcome(scenario.sendPayment(1, 0, 600), 0.125);
    SimulatedRequest waiting = scenario.sendPayment(1, 0, 900);
    scenario.simulation.runBlocks(0.01);
    SimulatedRequest sameChannel = scenario.sendPayment(1, 0, 5);
    SimulatedRequest otherChannel = scenario.sendPayment(2, 0, 5);
    scenario.simulation.runBlocks(0.2);
    assertThat(waiting.isFinal()).isFalse();
    assertThat(otherChannel.getState()).isEqualTo(SimulatedRequest.State.COMPLETED);
    assertThat(scenario.awaitOutcome(sameChannel, 2)).isEqualTo(SimulatedRequest.State.COMPLETED);

    expectFailure(
        "j37-missing-headroom",
        () -> assertThat(sameChannel.getWaitMicros()).isLessThan(2_000_000));
  }
}
