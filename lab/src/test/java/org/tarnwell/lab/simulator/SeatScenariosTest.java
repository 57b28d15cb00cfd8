package org.tarnwell.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tarnwell.testing.ExpectedFailure.expectFailure;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.tarnwell.lab.simulator.runtime.Topology;
import org.tarnwell.lab.simulator.traffic.SimulatedRequest;

final class SeatScenariosTest {
  @ParameterizedTest
  @CsvSource({
    "5,2,0.05",
    "5,2,0.3",
    "5,2,0.48",
    "5,2,0.55",
    "5,2,0.8",
    "3,1,0.3",
    "3,1,0.55",
    "7,2,0.3",
    "7,3,0.55"
  })
  void ledgerBelowItsVoteThresholdPaysAgainWithinSixBlocks(
      int quorumSize, int deadCount, double offsetBlocks) {
    Scenario scenario = new Scenario(quorumSize, 1);
    scenario.simulation.runBlocks(offsetBlocks);
    List<Integer> dead = IntStream.rangeClosed(1, deadCount).boxed().toList();
    dead.forEach(member -> scenario.faults.crashNode(member, Scenario.UNTIL_HEALED));

    assertThat(scenario.awaitOutcome(scenario.payLocally(), 6))
        .isEqualTo(SimulatedRequest.State.COMPLETED);
    assertThat(scenario.getEpoch().operator()).isZero();
    assertThat(scenario.listMembers()).doesNotContainAnyElementsOf(dead).contains(quorumSize);
    scenario.finishScenario();
  }

  @ParameterizedTest
  @CsvSource({"3,1", "5,2", "7,2"})
  void runningMajorityPaysWithoutAFreeze(int quorumSize, int deadCount) {
    Scenario scenario = new Scenario(quorumSize, 1);
    IntStream.rangeClosed(1, deadCount)
        .forEach(member -> scenario.faults.killNode(member, Scenario.UNTIL_HEALED));
    assertThat(scenario.awaitOutcome(scenario.payLocally(), 6))
        .isEqualTo(SimulatedRequest.State.COMPLETED);

    expectFailure(
        "j28-minority-pauses-ledger", () -> assertThat(scenario.listOutcomes()).isEmpty());
  }

  @Test
  void deadMemberIsReplacedAfterMostOperatorsWereDeposed() {
    Topology topology = Topology.createTopology(3);
    Scenario scenario = new Scenario(topology, 1);
    for (int node = 3; node < topology.operatorCount(); node++) {
      scenario.faults.stopNode(node, 45);
      scenario.simulation.runBlocks(55);
    }
    assertThat(scenario.listMembers()).containsExactly(0, 1, 2);
    assertThat(scenario.awaitOutcome(scenario.payLocally(), 2))
        .isEqualTo(SimulatedRequest.State.COMPLETED);

    scenario.faults.killNode(2, Scenario.UNTIL_HEALED);
    scenario.simulation.runBlocks(15);

    assertThat(scenario.listMembers()).doesNotContain(2);
    assertThat(scenario.awaitOutcome(scenario.payLocally(), 2))
        .isEqualTo(SimulatedRequest.State.COMPLETED);
  }
}
