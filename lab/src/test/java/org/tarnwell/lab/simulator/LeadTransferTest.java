package org.tarnwell.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.tarnwell.lab.simulator.runtime.CpuCosts;
import org.tarnwell.lab.simulator.runtime.Topology;

/** Where the lead of a loaded ledger goes. Operator 0 has members 1 to 5. */
class LeadTransferTest {
  private static final CpuCosts COSTS = CpuCosts.TYPICAL.withEntryMicros(4000);

  private final Scenario scenario =
      new Scenario(
          Topology.createTopology(8, 5).withEncoding(false).withLinkLatency(20_000),
          1,
          world -> world.getNodes().forEach(node -> node.setCpuCosts(COSTS)));

  private void enlargeNode(int node, int coreCount) {
    scenario.world.getNode(node).setCoreCount(coreCount);
    scenario.world.getNode(node).setCpuCosts(COSTS.multiplyCosts(1.0 / coreCount));
  }

  @Test
  void failoverChoosesTheMemberWithTheMostCores() {
    enlargeNode(2, 2);
    enlargeNode(4, 4);
    scenario.simulation.runBlocks(1);
    scenario.faults.killNode(0, Scenario.UNTIL_HEALED);
    scenario.simulation.runBlocks(0.1);

    assertThat(scenario.getReplica(1).leader()).isEqualTo(4);
  }

  @Test
  void saturatedLeaderYieldsToTheLargestMemberUntilTheLoadEnds() {
    IntStream.range(1, 8).forEach(node -> enlargeNode(node, node == 3 ? 8 : 4));
    scenario.simulation.runBlocks(1);
    List<String> events = scenario.recordEvents(ledger -> ledger == 0);
    scenario.simulation.startLoad(List.of(0), 0.5, 1.5);
    scenario.simulation.runBlocks(1.4);
    assertThat(scenario.getReplica(1).leader()).isEqualTo(3);

    scenario.simulation.runBlocks(3);
    assertThat(scenario.getReplica(1).leader()).isZero();
    assertThat(events).containsOnlyOnce("yield").doesNotContain("accusation");
  }

  @Test
  void saturatedLeaderKeepsTheLeadAmongEqualMachines() {
    scenario.simulation.runBlocks(1);
    List<String> events = scenario.recordEvents(ledger -> ledger == 0);
    scenario.simulation.startLoad(List.of(0), 3, 1.5);
    scenario.simulation.runBlocks(2);

    assertThat(events).doesNotContain("yield", "leader_change", "accusation");
  }

  @Test
  void restartedOperatorLeadsOnlyAfterItsStartupPeriod() {
    scenario.faults.stopNode(0, 0.1);
    scenario.simulation.runBlocks(2);
    assertThat(scenario.getReplica(1).leader()).isPositive();

    scenario.simulation.runBlocks(0.5);
    assertThat(scenario.getReplica(1).leader()).isZero();
  }
}
