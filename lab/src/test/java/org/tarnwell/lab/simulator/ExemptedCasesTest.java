package org.tarnwell.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tarnwell.testing.ExpectedFailure.expectFailure;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.tarnwell.lab.byzantine.Behavior;
import org.tarnwell.lab.simulator.fault.FaultInjector;
import org.tarnwell.lab.simulator.runtime.CpuCosts;
import org.tarnwell.lab.simulator.runtime.Topology;
import org.tarnwell.lab.simulator.traffic.SimulatedRequest;

/** Open bugs that the random seeds excuse or do not check. See journal/checker-exemptions.md. */
class ExemptedCasesTest {
  /** With four operators, every redraw seats member 3 again. */
  @Test
  void honestMajorityPaysAlthoughEveryRedrawSeatsAMemberThatWithholdsVotes() {
    Scenario scenario = new Scenario(Topology.createTopology(4, 3).withEncoding(false), 1);
    scenario.corruptNodes(List.of(3), Behavior.WITHHOLD_VOTES);
    scenario.awaitOutcome();
    SimulatedRequest payment = scenario.sendPayment(0, 1, 100);
    scenario.simulation.runBlocks(100);
    assertThat(scenario.simulation.getModel().isCaptured(0)).isFalse();
    assertThat(scenario.listOutcomes()).hasSizeGreaterThan(2);

    expectFailure(
        "minority-stalls-every-redraw",
        () -> assertThat(payment.getState()).isEqualTo(SimulatedRequest.State.COMPLETED));
  }

  /** Only member 5 holds the proposal that the operator's disk loses, and it is down meanwhile. */
  @Test
  void operatorOnAnUndetectedOldDiskIsNotConvicted() {
    Scenario scenario = new Scenario(5, 1);
    FaultInjector.DiskImage image = scenario.faults.captureDisk(0);
    scenario.dropMessages((sender, recipient, _) -> sender == 5 || (sender == 0 && recipient != 5));
    scenario.payLocally();
    scenario.simulation.runBlocks(0.01);
    assertThat(scenario.getReplica(5).headHeight())
        .isGreaterThan(scenario.getReplica(1).headHeight());
    scenario.faults.crashNode(5, 1);
    assertThat(scenario.faults.restoreDisk(image, false, 0.001)).isTrue();
    scenario.world.getNetwork().getDropFilters().clear();
    assertThat(scenario.awaitOutcome(scenario.payLocally(), 0.9))
        .isEqualTo(SimulatedRequest.State.COMPLETED);
    scenario.simulation.runBlocks(5);
    scenario.finishScenario();

    assertThat(scenario.isConvicted(0)).isFalse();
  }

  /** Ledger 5 has no load, and its operator is a member of ledger 0. */
  @Test
  void overloadOfOneLedgerDelaysNoOther() {
    Scenario scenario = new Scenario(Topology.createTopology(12, 5).withEncoding(false), 1);
    scenario.world.removeLatencyTail();
    scenario
        .world
        .getNodes()
        .forEach(node -> node.setCpuCosts(CpuCosts.TYPICAL.withEntryMicros(2500)));
    long idleWaitMicros = measureLongestWait(scenario);
    scenario.simulation.startLoad(List.of(0), 3, 2);
    scenario.simulation.runBlocks(0.5);
    long loadedWaitMicros = measureLongestWait(scenario);

    expectFailure(
        "overload-delays-other-ledgers",
        () -> assertThat(loadedWaitMicros).isLessThan(3 * idleWaitMicros / 2));
  }

  private static long measureLongestWait(Scenario scenario) {
    long waitMicros = 0;
    for (int count = 0; count < 5; count++) {
      SimulatedRequest payment =
          scenario.wallets.sendPayment(scenario.getWallet(5), scenario.wallets.getAddress(5, 1), 1);
      assertThat(scenario.awaitOutcome(payment, 0.25)).isEqualTo(SimulatedRequest.State.COMPLETED);
      waitMicros = Math.max(waitMicros, payment.getWaitMicros());
    }
    return waitMicros;
  }
}
