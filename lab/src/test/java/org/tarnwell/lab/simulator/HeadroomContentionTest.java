package org.tarnwell.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tarnwell.lab.simulator.runtime.Topology;
import org.tarnwell.lab.simulator.traffic.SimulatedRequest;
import org.tarnwell.replication.message.PeerMessage;

/** Credits from two sources compete for headroom that suffices for only one at a time. */
class HeadroomContentionTest {
  private static final long LIQUIDITY = 600;
  private static final long AMOUNT = 400;

  /** The payee frees the headroom in every tick, and the first source takes it again. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
  void creditThatLosesTheHeadroomToAnotherSourceBlamesNobody(long seed) {
    Scenario scenario =
        new Scenario(
            Topology.createTopology(5).withLiquidity(LIQUIDITY),
            seed,
            world -> Scenario.preventTopUps(world, 0));
    scenario.simulation.runBlocks(3);
    long height = scenario.world.getChain().getHeight();
    scenario.simulation.runUntil(
        "the next block", 2, () -> scenario.world.getChain().getHeight() > height);
    scenario.simulation.runBlocks(0.15);
    List<PeerMessage.Accuse> accusations = scenario.recordMessages(PeerMessage.Accuse.class);

    for (int index = 0; index < 24; index++) {
      scenario.sendPayment(1, 0, AMOUNT);
    }
    scenario.simulation.runBlocks(0.05);
    SimulatedRequest waiting = scenario.sendPayment(2, 0, AMOUNT);
    for (int tick = 0; tick < 20; tick++) {
      scenario.sendPayment(0, 3 + tick % 6, AMOUNT);
      scenario.simulation.runBlocks(0.1);
    }
    scenario.simulation.runBlocks(3);

    assertThat(waiting.isFinal()).isTrue();
    assertThat(scenario.world.getChain().getLedger(0).vacancy()).isNull();
    assertThat(accusations).isEmpty();
  }
}
