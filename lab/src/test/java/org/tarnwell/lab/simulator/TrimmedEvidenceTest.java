package org.tarnwell.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.tarnwell.lab.simulator.coalition.Branch;
import org.tarnwell.lab.simulator.runtime.Topology;
import org.tarnwell.protocol.Limits;

/** Only member 5 gets the operator's conflicting proposal, and then reaches only the chain. */
class TrimmedEvidenceTest {
  private static boolean isConvictedAfterPartition(int partitionBlocks) {
    ScriptedLeader leader = new ScriptedLeader(Topology.createTopology(6, 5), 1);
    Scenario scenario = leader.scenario;
    scenario.dropMessages(
        (sender, recipient, message) ->
            message.ledger() == 0 && (sender == 5 || (recipient == 5 && sender != 0)));
    Branch fork = leader.branch.createFork();
    fork.setAudience(member -> member == 5);
    fork.proposeUpdate(List.of(leader.signTransfer(scenario.wallets.getAddress(0, 1), 1, "")));
    scenario.simulation.runBlocks(0.02);
    scenario.dropMessages((_, recipient, message) -> message.ledger() == 0 && recipient == 5);
    leader.branch.setAudience(member -> member != 5);
    leader.branch.requestLock();
    leader.branch.proposeUpdate(List.of());
    leader.awaitCertificate();
    leader.runBlocks(partitionBlocks);
    assertThat(scenario.isConvicted(0)).isFalse();
    assertThat(scenario.getEpoch().epoch()).isOne();

    scenario.world.getNetwork().getDropFilters().clear();
    leader.branch.setAudience(_ -> true);
    leader.runBlocks(3);
    scenario.simulation.runBlocks(3);
    return scenario.isConvicted(0);
  }

  @Test
  void equivocatorIsConvictedAfterAShortPartition() {
    assertThat(isConvictedAfterPartition(Limits.ENDED_EPOCH_BLOCKS - 5)).isTrue();
  }

  @Test
  void equivocatorIsConvictedAfterALongPartition() {
    assertThat(isConvictedAfterPartition(Limits.ENDED_EPOCH_BLOCKS + 5)).isTrue();
  }
}
