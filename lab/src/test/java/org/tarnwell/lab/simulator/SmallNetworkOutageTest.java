package org.tarnwell.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tarnwell.lab.simulator.Scenario.UNTIL_HEALED;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.tarnwell.lab.simulator.runtime.Topology;
import org.tarnwell.lab.simulator.traffic.SimulatedRequest;

/** The pause of ledger 0 when several nodes of a small network fail, 40 ms apart. */
class SmallNetworkOutageTest {
  private static Scenario startScenario(int operatorCount, int quorumSize, double phaseBlocks) {
    Scenario scenario =
        new Scenario(
            Topology.createTopology(operatorCount, quorumSize)
                .withEncoding(false)
                .withLinkLatency(20_000),
            1);
    scenario.simulation.runBlocks(1 + phaseBlocks);
    return scenario;
  }

  private static void killNodes(Scenario scenario, Integer... nodes) {
    List.of(nodes).forEach(node -> scenario.faults.killNode(node, UNTIL_HEALED));
  }

  private static void assertCompletes(
      Scenario scenario, SimulatedRequest payment, double timeoutBlocks) {
    assertThat(scenario.awaitOutcome(payment, timeoutBlocks))
        .isEqualTo(SimulatedRequest.State.COMPLETED);
  }

  /** A write tolerates one dead witness. The second dead node has no seat on ledger 0. */
  @ParameterizedTest
  @CsvSource({"8,5,0", "8,5,0.3", "8,5,0.7", "10,7,0.1"})
  void freezeForLackOfWitnessesEndsWithinThreeBlocks(
      int operatorCount, int quorumSize, double phaseBlocks) {
    Scenario scenario = startScenario(operatorCount, quorumSize, phaseBlocks);
    killNodes(scenario, 1, operatorCount - 1);

    assertCompletes(scenario, scenario.payLocally(), 2.8);

    assertThat(scenario.listOutcomes()).hasSize(1);
    assertThat(scenario.listMembers()).doesNotContain(1);
    scenario.finishScenario();
  }

  /** The lock of the payment lacks the acknowledgement of member 3, whose pause ends first. */
  @Test
  void freezeDoesNotAwaitTheDeadMembersRemovalAfterAPausedOneReturns() {
    Scenario scenario = startScenario(16, 5, 0.4);
    killNodes(scenario, 1);
    SimulatedRequest payment = scenario.payLocally();
    scenario.simulation.runBlocks(0.008);
    scenario.faults.pauseNode(3, 0.9);

    assertCompletes(scenario, payment, 1.5);

    assertThat(scenario.listOutcomes()).hasSize(1);
    scenario.finishScenario();
  }

  /** The first freeze ends before any write is overdue, and so keeps the dead member. */
  @Test
  void epochThatStillLacksWitnessesIsFrozenAgainAtOnce() {
    Scenario scenario = startScenario(8, 5, 0);
    killNodes(scenario, 1, 7);
    scenario.faults.pauseNode(3, 1);

    assertCompletes(scenario, scenario.payLocally(), 2.8);

    assertThat(scenario.listOutcomes()).hasSize(2);
    scenario.finishScenario();
  }

  @ParameterizedTest
  @ValueSource(doubles = {2.7, 3.7})
  void freezeFollowsTheReturnOfAMajorityAtOnce(double pauseBlocks) {
    Scenario scenario = startScenario(10, 5, 0);
    killNodes(scenario, 1, 2);
    SimulatedRequest payment = scenario.payLocally();
    scenario.simulation.runBlocks(0.4);
    scenario.faults.pauseNode(3, pauseBlocks);

    assertCompletes(scenario, payment, pauseBlocks + 1);

    scenario.finishScenario();
  }

  /**
   * Members 1 and 3 lose their seats, and member 1 keeps its own for lack of a second candidate.
   */
  @Test
  void freezeReplacesADeadMemberAsSoonAsACandidateReturns() {
    Scenario scenario = startScenario(10, 7, 0);
    killNodes(scenario, 1, 9);
    scenario.faults.pauseNode(3, 2.2);

    assertCompletes(scenario, scenario.payLocally(), 3.8);

    assertThat(scenario.listOutcomes()).hasSize(2);
    scenario.finishScenario();
  }

  /** No minority was missed on the chain, so all members get the activity timeout to return. */
  @Test
  void majorityThatReturnsInTurnCausesNoFreeze() {
    Scenario scenario = startScenario(10, 5, 0);
    scenario.faults.pauseNode(1, 3);
    scenario.faults.pauseNode(2, 3.4);
    scenario.faults.pauseNode(3, 3.4);

    assertCompletes(scenario, scenario.payLocally(), 3.7);

    scenario.simulation.runBlocks(2);
    assertThat(scenario.listOutcomes()).isEmpty();
  }

  @Test
  void lackOfWitnessesCausesNoFreezeWithoutTheChain() {
    Scenario scenario = startScenario(8, 5, 0);
    killNodes(scenario, 1);
    scenario.simulation.runUntil(
        "a removal", 5, () -> scenario.world.getChain().getLedger(0).isRemovalPending(1));
    scenario.simulation.runBlocks(1.2);
    scenario.faults.crashChain(UNTIL_HEALED);
    scenario.simulation.runBlocks(1);
    scenario.faults.pauseNode(7, 1.5);

    assertCompletes(scenario, scenario.payLocally(), 1.8);
  }
}
