package org.tarnwell.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tarnwell.lab.simulator.runtime.SimulatedNetwork;
import org.tarnwell.lab.simulator.runtime.Topology;
import org.tarnwell.protocol.chain.EpochRecord;
import org.tarnwell.replication.message.PeerMessage;

/** After a whole redraw, the newcomers cannot get the state for some epochs. */
class HolderLookbackTest {
  @ParameterizedTest
  @ValueSource(ints = {2, 6})
  void newcomersAskTheLastQuorumThatCommitted(int emptyEpochCount) {
    Scenario scenario = new Scenario(Topology.createTopology(80, 3), 1);
    scenario.world.removeWorkLimits();
    // The draws depend on the block height. From this one they meet the precondition below.
    scenario.simulation.runBlocks(4);
    List<Integer> holders = scenario.listMembers();
    SimulatedNetwork.MessageFilter filter =
        scenario.dropMessages((_, _, message) -> message instanceof PeerMessage.SnapshotChunk);
    for (int epoch = 1; epoch <= 2; epoch++) {
      int frozenEpoch = epoch;
      scenario.freezeLedger(0);
      scenario.simulation.runUntil(
          "the next epoch", 5, () -> scenario.getEpoch().epoch() > frozenEpoch);
      scenario.simulation.runBlocks(0.5);
    }
    scenario.world.getNode(0).killNode();
    // Left alone, syncing newcomers double their timeout with each of these epochs.
    while (scenario.getEpoch().epoch() < 3 + emptyEpochCount) {
      int emptyEpoch = scenario.getEpoch().epoch();
      scenario.simulation.runBlocks(2);
      scenario.freezeLedger(0);
      scenario.simulation.runUntil(
          "an epoch without a commit", 5, () -> scenario.getEpoch().epoch() > emptyEpoch);
    }
    for (int epoch = 3; epoch <= scenario.getEpoch().epoch(); epoch++) {
      EpochRecord record = scenario.world.getChain().getEpoch(0, epoch);
      assertThat(Collections.disjoint(record.listMembers(), holders))
          .as("precondition: epoch=%d seats no holder", epoch)
          .isTrue();
    }
    scenario.world.getNetwork().getDropFilters().remove(filter);

    scenario.simulation.runUntil("a new commit", 12, () -> scenario.getCommittedHead().epoch() > 2);
  }
}
