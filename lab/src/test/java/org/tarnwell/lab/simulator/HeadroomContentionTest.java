package org.tarnwell.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tarnwell.lab.simulator.runtime.Topology;
import org.tarnwell.lab.simulator.traffic.SimulatedRequest;
import org.tarnwell.protocol.chain.StakeEvent;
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

  /**
   * Without blocks, a credit's wait ends 2.5 block intervals after a node has received it. An
   * operator that returns from a partition during that wait ends it later than its members do.
   */
  @ParameterizedTest
  @ValueSource(doubles = {1.4, 2.0})
  void operatorThatReceivedAWaitingCreditLateKeepsItsLedger(double partitionBlocks) {
    Scenario scenario =
        new Scenario(
            Topology.createTopology(5).withLiquidity(LIQUIDITY),
            1,
            world -> Scenario.preventTopUps(world, 0));
    scenario.simulation.runBlocks(3);
    List<StakeEvent> seizures = scenario.recordStakeEvents(StakeEvent.Kind.SEIZED);
    scenario.faults.crashChain(6);
    scenario.faults.isolateNodes(List.of(0), 0.5 + partitionBlocks);
    scenario.simulation.runBlocks(0.5);

    scenario.sendPayment(1, 0, AMOUNT);
    SimulatedRequest waiting = scenario.sendPayment(1, 0, AMOUNT);
    scenario.simulation.runBlocks(9);

    assertThat(waiting.getState()).isEqualTo(SimulatedRequest.State.REFUNDED);
    assertThat(seizures).isEmpty();
  }
}
