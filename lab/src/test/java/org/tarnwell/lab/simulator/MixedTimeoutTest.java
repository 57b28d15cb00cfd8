package org.tarnwell.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tarnwell.lab.simulator.runtime.Topology;

/** Each operator chooses its own failover_timeout_ms. */
class MixedTimeoutTest {
  @ParameterizedTest
  @ValueSource(longs = {2500, 5000, 10_000, 60_000})
  void operatorWithARaisedTimeoutKeepsTheLeadOfItsIdleLedger(long timeoutMs) {
    Scenario scenario =
        new Scenario(
            Topology.createTopology(3),
            1,
            world -> world.getNode(0).setFailoverTimeout(timeoutMs * 1000));
    List<String> events = scenario.recordEvents(_ -> true);

    scenario.simulation.runBlocks(20);

    assertThat(events).doesNotContain("suspicion", "leader_change", "yield");
  }

  @ParameterizedTest
  @ValueSource(longs = {50, 100, 300, 400})
  void membersWithALoweredTimeoutSuspectNoIdleLeader(long timeoutMs) {
    Scenario scenario =
        new Scenario(
            Topology.createTopology(3),
            1,
            world ->
                world.getNodes().stream()
                    .skip(1)
                    .forEach(node -> node.setFailoverTimeout(timeoutMs * 1000)));
    List<String> events = scenario.recordEvents(ledger -> ledger == 0);

    scenario.simulation.runBlocks(20);

    assertThat(events).doesNotContain("suspicion", "leader_change", "yield");
  }
}
