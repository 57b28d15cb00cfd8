package org.tarnwell.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tarnwell.lab.simulator.runtime.SimulatedDisk;
import org.tarnwell.lab.simulator.runtime.SimulatedNetwork;
import org.tarnwell.lab.simulator.runtime.SimulatedNode;
import org.tarnwell.lab.simulator.traffic.SimulatedRequest;
import org.tarnwell.protocol.update.UpdateId;
import org.tarnwell.replication.host.Store;
import org.tarnwell.replication.message.PeerMessage;
import org.tarnwell.replication.storage.DroppedUpdates;
import org.tarnwell.replication.storage.LedgerLog;
import org.tarnwell.replication.sync.LedgerSalvage;

/** The operator misses two payments, and then every member's store is damaged. */
class RunbookOrderTest {
  private static void stopNode(Scenario scenario, int node) {
    scenario.simulation.getModel().markImpaired(node);
    scenario.world.getNode(node).killNode();
  }

  /** Returns the last committed update. The operator must be down. */
  private static UpdateId payAndDamageMembers(Scenario scenario) {
    for (int index = 0; index < 2; index++) {
      assertThat(scenario.awaitOutcome(scenario.payLocally(), 5))
          .isEqualTo(SimulatedRequest.State.COMPLETED);
    }
    scenario.simulation.runBlocks(1);
    UpdateId committed = scenario.getCommittedHead();
    for (int member : scenario.listMembers()) {
      SimulatedNode node = scenario.world.getNode(member);
      stopNode(scenario, member);
      SimulatedDisk empty = new SimulatedDisk();
      empty.addQuarantinedStore(node.getDisk());
      node.replaceDisk(empty, false);
      scenario.world.getLoop().scheduleAfterBlocks(0.1, node::startNode);
    }
    return committed;
  }

  private static void assertRecovers(Scenario scenario, UpdateId committed) {
    Runbook.recoverLedgers(scenario);
    assertThat(scenario.awaitOutcome().base().height()).isGreaterThanOrEqualTo(committed.height());
    assertThat(scenario.awaitOutcome(scenario.payLocally(), 15))
        .isEqualTo(SimulatedRequest.State.COMPLETED);
    scenario.finishScenario();
    assertThat(IntStream.range(0, scenario.world.getNodes().size()))
        .noneMatch(scenario::isConvicted);
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 5, 7})
  void operatorProposesNothingToMembersThatHaveLostTheirState(int quorumSize) {
    Scenario scenario = new Scenario(quorumSize, 1);
    stopNode(scenario, 0);
    UpdateId committed = payAndDamageMembers(scenario);
    List<PeerMessage.Propose> proposals = scenario.recordMessages(PeerMessage.Propose.class);
    scenario.world.getNode(0).startNode();
    scenario.simulation.runBlocks(4);

    assertThat(proposals).isEmpty();
    assertRecovers(scenario, committed);
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 5})
  void salvageReplacesAnUncommittedBranchByTheCertifiedOne(int quorumSize) {
    Scenario scenario = new Scenario(quorumSize, 1);
    SimulatedNetwork.MessageFilter isolation =
        scenario.dropMessages((sender, recipient, _) -> sender == 0 || recipient == 0);
    scenario.payLocally();
    scenario.simulation.runBlocks(1);
    stopNode(scenario, 0);
    scenario.world.getNetwork().getDropFilters().remove(isolation);
    payAndDamageMembers(scenario);
    SimulatedDisk disk = scenario.world.getNode(0).getDisk();
    LedgerLog own = new LedgerLog(disk, 0);
    UpdateId forked = own.getUpdate(own.getState().headHeight()).header().computeId();
    Store source = scenario.world.getNode(1).getDisk().listQuarantinedStores().getFirst();
    assertThat(new LedgerLog(source, 0).getUpdate(forked.height()).header().computeId())
        .isNotEqualTo(forked);

    LedgerSalvage.Result result =
        LedgerSalvage.salvageLedger(
            new LedgerSalvage.Target(
                disk, () -> {}, scenario.world.getChain(), scenario.world.getVerifier(), 1),
            source,
            0);

    assertThat(result.isComplete()).isTrue();
    assertThat(new DroppedUpdates(disk, 0).findUpdate(forked.height(), forked.hash())).isNotNull();
    assertThat(new LedgerLog(disk, 0).getState().certifiedHeight())
        .isGreaterThanOrEqualTo(forked.height());
  }
}
