package org.tarnwell.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tarnwell.lab.simulator.runtime.Topology;
import org.tarnwell.lab.simulator.traffic.SimulatedRequest;

/** A source defers debits to a stalled ledger, although no running process saw the stall begin. */
class StalledDestinationTest {
  private static final int OPERATOR_COUNT = 12;
  private static final int SOURCE = 6;

  /** With 4, no participant of ledger 0 runs. */
  @ParameterizedTest
  @ValueSource(ints = {2, 3, 4})
  void restartedSourceDefersADebit(int deadCount) {
    Scenario scenario = new Scenario(Topology.createTopology(OPERATOR_COUNT, 3), 1);
    List<Integer> dead = scenario.getEpoch().listParticipants().reversed().subList(0, deadCount);
    dead.forEach(node -> scenario.faults.killNode(node, Scenario.UNTIL_HEALED));
    scenario.simulation.runBlocks(2);
    IntStream.range(0, OPERATOR_COUNT)
        .filter(node -> !dead.contains(node))
        .forEach(
            node -> {
              scenario.faults.killNode(node, 0.05);
              scenario.simulation.runBlocks(0.3);
            });
    scenario.simulation.runBlocks(5);
    long balance = scenario.getBalance(SOURCE);

    SimulatedRequest payment = scenario.sendPayment(SOURCE, 0, 100);
    scenario.simulation.runBlocks(4);

    assertThat(scenario.getBalance(SOURCE)).isEqualTo(balance);
    scenario.faults.healAll();
    assertThat(scenario.awaitOutcome(payment, 15)).isEqualTo(SimulatedRequest.State.COMPLETED);
  }
}
