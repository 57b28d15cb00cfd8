package org.tarnwell.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.tarnwell.lab.simulator.runtime.CpuCosts;
import org.tarnwell.lab.simulator.runtime.Topology;
import org.tarnwell.replication.message.PeerMessage;

class SmallMachinePacingTest {
  /** At 50 payments a second, the load of these costs is too low for an update to linger. */
  private static final CpuCosts LOADED = CpuCosts.TYPICAL.withEntryMicros(1500);

  @Test
  void onlyLoadedMachinesWithOneCoreReduceUpdateCount() {
    int idleCount = countUpdates(CpuCosts.ZERO, 8);
    assertThat(countUpdates(CpuCosts.ZERO, 1)).isEqualTo(idleCount);
    assertThat(countUpdates(LOADED, 8)).isGreaterThan(idleCount * 8 / 10);
    assertThat(countUpdates(LOADED, 1)).isLessThan(idleCount * 7 / 10);
  }

  /** Returns the updates of ledger 0 in 5 s, when all participants have costs and coreCount. */
  private static int countUpdates(CpuCosts costs, int coreCount) {
    Scenario scenario = new Scenario(Topology.createTopology(3).withLinkLatency(20_000), 1);
    scenario.world.removeLatencyTail();
    for (int node : scenario.getEpoch().listParticipants()) {
      scenario.world.getNode(node).setCpuCosts(costs);
      scenario.world.getNode(node).setCoreCount(coreCount);
    }
    sendPayments(scenario);
    List<PeerMessage.Propose> proposals = scenario.recordMessages(PeerMessage.Propose.class);
    sendPayments(scenario);
    int updateCount = proposals.size() / scenario.listMembers().size();
    scenario.finishScenario();
    return updateCount;
  }

  private static void sendPayments(Scenario scenario) {
    for (int index = 0; index < 250; index++) {
      scenario.wallets.sendPayment(scenario.getWallet(0), scenario.wallets.getAddress(0, 1), 1);
      scenario.world.getLoop().runFor(20_000);
    }
  }
}
