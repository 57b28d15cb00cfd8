package org.tarnwell.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.tarnwell.lab.simulator.runtime.Topology;
import org.tarnwell.lab.simulator.traffic.SimulatedRequest;

class RestartedSourceTest {
  /** Enough updates for every participant to take a snapshot. */
  private static final int UPDATE_COUNT = 200;

  @Test
  void debitBeforeTheSnapshotIsDeliveredWhileTheChainIsDown() {
    Scenario scenario = new Scenario(Topology.createTopology(8, 3), 1);
    scenario.faults.crashChain(Scenario.UNTIL_HEALED);
    scenario.simulation.runBlocks(0.5);
    scenario
        .world
        .getNetwork()
        .getDropFilters()
        .add((_, _, message) -> Scenario.isDelivery(message));
    SimulatedRequest payment = scenario.sendPayment(0, 4, 100);
    for (int index = 0; index < UPDATE_COUNT; index++) {
      scenario.awaitOutcome(
          scenario.wallets.sendPayment(
              scenario.wallets.getAddress(0, 1), scenario.wallets.getAddress(0, 2), 1),
          0.5);
    }
    scenario.simulation.runBlocks(0.5);
    assertThat(payment.isFinal()).isFalse();

    scenario.getEpoch().listParticipants().forEach(node -> scenario.faults.killNode(node, 0.3));
    scenario.world.getNetwork().getDropFilters().clear();

    assertThat(scenario.awaitOutcome(payment, 3)).isEqualTo(SimulatedRequest.State.COMPLETED);
  }
}
