package org.tarnwell.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

/** Nodes that share too few cores. Ledger 0 has members 1 to 5. */
class StarvedCoresTest {
  private final Scenario scenario = new Scenario(5, 1);

  @Test
  void starvedNodesAccuseNobodyAndKeepTheirLeaders() {
    List<String> events = scenario.recordEvents(_ -> true);
    long startHeight = scenario.getCommittedHead().height();
    scenario
        .world
        .getNodes()
        .forEach(
            node -> {
              node.setCpuWaitPercent(95);
              scenario.faults.slowDisk(node.getId(), 4_000_000, 5);
            });
    scenario.simulation.runBlocks(5);

    assertThat(scenario.getCommittedHead().height()).isGreaterThan(startHeight);
    assertThat(events).doesNotContain("accusation", "freeze", "leader_change");
  }

  @Test
  void starvedOperatorDelaysNoFreezeBesideDeadMembers() {
    scenario.world.getNode(0).setCpuWaitPercent(95);
    List<String> events = scenario.recordEvents(ledger -> ledger == 0);
    scenario.faults.crashNode(4, Scenario.UNTIL_HEALED);
    scenario.faults.crashNode(5, Scenario.UNTIL_HEALED);
    scenario.simulation.runBlocks(1);

    assertThat(events).contains("freeze");
  }
}
