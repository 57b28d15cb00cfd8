package org.tarnwell.lab.simulator;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.tarnwell.testing.ExpectedFailure.expectFailure;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.tarnwell.lab.simulator.runtime.SimulatedDisk;
import org.tarnwell.lab.simulator.runtime.SimulatedNode;
import org.tarnwell.replication.host.NodeStatus;

/** A second simulation with the same seed supplies a replaced store above the chain's tip. */
class LongerReplacedStoreTest {
  private final Scenario live = new Scenario(3, 1);
  private final Scenario longer = new Scenario(3, 1);
  private final List<String> events = live.recordEvents(ledger -> ledger == 0);

  private NodeStatus restartWithLongerStore() {
    longer.simulation.runBlocks(30);
    longer.payLocally();
    live.simulation.runBlocks(8);
    SimulatedNode node = live.world.getNode(0);
    live.simulation.getModel().markImpaired(0);
    node.killNode();
    SimulatedDisk replacement = node.getDisk().createCopy();
    replacement.addQuarantinedStore(longer.world.getNode(0).getDisk().createCopy());
    node.replaceDisk(replacement, true);
    node.startNode();
    return waitForStatus(node);
  }

  private NodeStatus waitForStatus(SimulatedNode node) {
    live.simulation.runBlocks(1.1);
    return requireNonNull(node.findStatus());
  }

  @Test
  void longerDiscardedBranchDoesNotDelayTheNode() {
    longer.freezeLedger(1);

    NodeStatus status = restartWithLongerStore();

    expectFailure(
        "longer-discarded-branch-forfeits-stake",
        () -> assertThat(status.isReadingChain()).isFalse());
  }

  @Test
  void longerStoreOfTheSameBranchIsNotTruncated() {
    assertThat(restartWithLongerStore().isReadingChain()).isTrue();
    assertThat(events).doesNotContain("discarded_branch");
  }
}
