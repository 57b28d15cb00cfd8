package org.tarnwell.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tarnwell.testing.ExpectedFailure.expectFailure;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.tarnwell.lab.byzantine.Behavior;
import org.tarnwell.lab.simulator.runtime.CpuCosts;
import org.tarnwell.lab.simulator.runtime.EventLoop;
import org.tarnwell.lab.simulator.runtime.Topology;
import org.tarnwell.lab.simulator.traffic.SimulatedRequest;
import org.tarnwell.protocol.wallet.Address;

/** What the single thread of a node, and the choice of a leader by its cores, cost. */
class SlowMachineScenariosTest {
  /** Operator 0 has no seat on ledger 1, whose participants are mostly members of ledger 0. */
  private static Scenario startFraudWithSlowReload() {
    Scenario scenario = new Scenario(Topology.createTopology(5).withEncoding(false), 1);
    for (int index = 0; index < 500; index++) {
      scenario.wallets.sendPayment(scenario.getWallet(0), scenario.wallets.getAddress(0, 1), 1);
    }
    scenario.simulation.runBlocks(0.5);
    scenario
        .world
        .getNodes()
        .forEach(node -> node.setCpuCosts(CpuCosts.ZERO.withEntryMicros(25_000)));
    Address sender = scenario.getWallet(1);
    Address recipient = scenario.wallets.getAddress(1, 1);
    assertThat(scenario.awaitOutcome(scenario.wallets.sendPayment(sender, recipient, 1), 0.125))
        .isEqualTo(SimulatedRequest.State.COMPLETED);

    scenario.corruptNodes(List.of(0), Behavior.INFLATE_BALANCE);
    scenario.simulation.runBlocks(0.4);
    return scenario;
  }

  @Test
  void slowReloadCostsNoSeat() {
    Scenario scenario = startFraudWithSlowReload();
    scenario.payLocally();

    scenario.simulation.runBlocks(8);

    assertThat(scenario.isConvicted(0)).isTrue();
  }

  @Test
  void fraudCostsTwoBlocksAndDelaysNoOtherLedgerDespiteASlowReload() {
    Scenario scenario = startFraudWithSlowReload();
    SimulatedRequest own = scenario.payLocally();
    SimulatedRequest other =
        scenario.wallets.sendPayment(scenario.getWallet(1), scenario.wallets.getAddress(1, 1), 1);
    assertThat(scenario.awaitOutcome(own, 8)).isEqualTo(SimulatedRequest.State.COMPLETED);
    assertThat(scenario.awaitOutcome(other, 8)).isEqualTo(SimulatedRequest.State.COMPLETED);

    assertThat(own.getWaitMicros()).isLessThan(2 * EventLoop.BLOCK_MICROS);
    assertThat(other.getWaitMicros()).isLessThan(2_000_000);
  }

  /** The operator's machine has two cores, and a quarter of the speed of its one-core members. */
  @Test
  void saturatedLeaderYieldsToAFasterMemberWithFewerCores() {
    assertThat(findLeaderUnderLoad(1)).isPositive();
    int leader = findLeaderUnderLoad(2);

    expectFailure("j35-lead-on-slow-machine", () -> assertThat(leader).isPositive());
  }

  private static int findLeaderUnderLoad(int operatorCoreCount) {
    CpuCosts costs = CpuCosts.TYPICAL.withEntryMicros(1000);
    Scenario scenario =
        new Scenario(
            Topology.createTopology(8, 5).withEncoding(false).withLinkLatency(20_000),
            1,
            world -> world.getNodes().forEach(node -> node.setCpuCosts(costs)));
    scenario.world.getNode(0).setCpuCosts(costs.multiplyCosts(4));
    scenario.world.getNode(0).setCoreCount(operatorCoreCount);
    scenario.simulation.runBlocks(1);
    scenario.simulation.startLoad(List.of(0), 0.5, 1.5);
    scenario.simulation.runBlocks(1.4);
    return scenario.getReplica(1).leader();
  }
}
