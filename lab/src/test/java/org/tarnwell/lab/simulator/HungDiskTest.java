package org.tarnwell.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.tarnwell.lab.simulator.runtime.EventLoop;
import org.tarnwell.lab.simulator.runtime.Topology;
import org.tarnwell.lab.simulator.traffic.SimulatedRequest;
import org.tarnwell.protocol.chain.Vacancy;

/** A node whose syncs never return still runs, and reaches its peers and the chain. */
class HungDiskTest {
  @Test
  void firstFreezeReplacesAMemberThatCannotVote() {
    Scenario scenario = new Scenario(Topology.createTopology(7, 3), 1);
    hangDisk(scenario, 1);

    assertThat(scenario.awaitOutcome(scenario.payLocally(), 7))
        .isEqualTo(SimulatedRequest.State.COMPLETED);
    assertThat(scenario.listMembers()).contains(2, 3).doesNotContain(1);
  }

  @Test
  void memberThatCannotLeadAcceptsNoLedger() {
    Scenario scenario = new Scenario(Topology.createTopology(7, 3), 1);
    scenario.faults.resignLedger(0);
    scenario.simulation.runUntil(
        "a ranking",
        6,
        () ->
            scenario.world.getChain().getLedger(0).vacancy() != null
                && scenario.world.getChain().getLedger(0).vacancy().rankedAt() > 0);
    int winner = scenario.world.getChain().getLedger(0).vacancy().ranking().getFirst();
    hangDisk(scenario, winner);

    scenario.simulation.runUntil("a successor", 6, () -> getNextOperator(scenario) != 0);

    assertThat(getNextOperator(scenario)).isNotEqualTo(winner);
  }

  /** A freeze can end the vacancy in the block of the succession. */
  private static int getNextOperator(Scenario scenario) {
    Vacancy vacancy = scenario.world.getChain().getLedger(0).vacancy();
    return vacancy != null && vacancy.hasSuccessor()
        ? vacancy.successor()
        : scenario.getEpoch().operator();
  }

  private static void hangDisk(Scenario scenario, int node) {
    scenario.faults.slowDisk(node, 1000 * EventLoop.BLOCK_MICROS, Scenario.UNTIL_HEALED);
  }
}
