package org.tarnwell.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.tarnwell.lab.byzantine.Behavior;
import org.tarnwell.lab.simulator.runtime.Topology;

class WithheldReportTest {
  @Test
  void freezeEndsAlthoughOneMemberLostItsDiskAndAnotherWithholdsItsReport() {
    Scenario scenario = new Scenario(Topology.createTopology(6, 3).withEncoding(false), 1);
    scenario.corruptNodes(List.of(3), Behavior.WITHHOLD_REVEAL);
    scenario.faults.wipeDisks(List.of(1), 0.1);
    scenario.awaitFreeze();
    scenario.simulation.runBlocks(2);
    assertThat(
            Objects.requireNonNull(scenario.world.getChain().getLedger(0).takeover()).reporters())
        .containsExactly(1, 2);

    ExpectedViolation.expectViolation(
        "withheld-report-after-disk-loss", "FreezesEnd", () -> scenario.simulation.runBlocks(45));
  }
}
