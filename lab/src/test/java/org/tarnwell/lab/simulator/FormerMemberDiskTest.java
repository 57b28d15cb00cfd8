package org.tarnwell.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tarnwell.testing.ExpectedFailure.expectFailure;

import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.tarnwell.lab.simulator.runtime.SimulatedNode;
import org.tarnwell.lab.simulator.runtime.Topology;
import org.tarnwell.protocol.Limits;
import org.tarnwell.replication.storage.LedgerLog;

/** What a node stores of a ledger that it has left. */
class FormerMemberDiskTest {
  @Test
  void formerMemberDeletesALogThatTheQuorumHolds() {
    Scenario scenario = new Scenario(Topology.createTopology(8, 3), 1);
    scenario.awaitOutcome(scenario.payLocally(), 1);
    long paymentHeight = scenario.getCommittedHead().height();
    SimulatedNode leaving = scenario.world.getNode(1);
    scenario.faults.killNode(1, 15);
    scenario.simulation.runUntil("a redrawn seat", 15, () -> !scenario.listMembers().contains(1));
    scenario.simulation.runBlocks(15 + Limits.ENDED_EPOCH_BLOCKS);
    assertThat(scenario.getEpoch().listParticipants()).doesNotContain(1);
    assertThat(Objects.requireNonNull(leaving.findStatus()).formerReplicas()).isEmpty();
    assertThat(scenario.listMembers())
        .allMatch(member -> scenario.getReplica(member).backfillHeight() == 0);
    boolean isStored = new LedgerLog(leaving.getDisk(), 0).findUpdate(paymentHeight) != null;

    expectFailure("j42-unbounded-growth", () -> assertThat(isStored).isFalse());
  }
}
