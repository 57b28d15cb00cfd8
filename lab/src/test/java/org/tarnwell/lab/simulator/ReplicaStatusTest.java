package org.tarnwell.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tarnwell.lab.simulator.fault.FaultInjector.DiskImage;
import org.tarnwell.lab.simulator.runtime.Topology;
import org.tarnwell.protocol.api.Health;
import org.tarnwell.replication.host.NodeStatus;
import org.tarnwell.replication.host.NodeStatus.ReplicaStatus;
import org.tarnwell.replication.message.PeerMessage;

/** What a replica reports while it lacks state, or while its ledger cannot commit. */
class ReplicaStatusTest {
  private static final int SAMPLES_PER_BLOCK = 20;

  private static void assertThroughout(Scenario scenario, int blockCount, Runnable assertion) {
    for (int sample = 0; sample < blockCount * SAMPLES_PER_BLOCK; sample++) {
      assertion.run();
      scenario.simulation.runBlocks(1.0 / SAMPLES_PER_BLOCK);
    }
  }

  private static List<ReplicaStatus> listReplicas(Scenario scenario) {
    return scenario.world.getNodes().stream()
        .map(node -> scenario.simulation.findReplica(node.getId(), 0))
        .filter(Objects::nonNull)
        .toList();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void historyIsMissingUntilALostStateHasBeenCopied(boolean isWiped) {
    Scenario scenario = new Scenario(5, 1);
    DiskImage backup = scenario.faults.captureDisk(1);
    scenario.awaitOutcome(scenario.payLocally(), 1);
    long paymentHeight = scenario.getCommittedHead().height();
    scenario.dropMessages(
        (_, recipient, message) ->
            recipient == 1
                && (message instanceof PeerMessage.Updates
                    || message instanceof PeerMessage.SnapshotChunk));
    if (isWiped) {
      scenario.faults.wipeDisks(List.of(1), 0.1);
    } else {
      scenario.faults.restoreDisks(List.of(backup), 0.1);
    }
    scenario.simulation.runUntil(
        "a replica on node=1", 3, () -> scenario.simulation.findReplica(1, 0) != null);

    assertThroughout(
        scenario,
        2,
        () -> {
          assertThat(scenario.getReplica(1).headHeight()).isLessThan(paymentHeight);
          assertThat(scenario.getReplica(1).backfillHeight()).isPositive();
        });

    scenario.world.getNetwork().getDropFilters().clear();
    scenario.simulation.runUntil(
        "a complete history", 10, () -> scenario.getReplica(1).backfillHeight() == 0);
    assertThat(scenario.getReplica(1).headHeight()).isGreaterThanOrEqualTo(paymentHeight);
    scenario.finishScenario();
  }

  /** Returns a newcomer that replaces member 5. No leader hears it, so no handover follows. */
  private static int startRotation(Scenario scenario) {
    scenario.dropMessages(
        (_, recipient, message) ->
            recipient <= 5 && message instanceof PeerMessage.Status status && status.epoch() == 2);
    scenario.world.getNode(5).killNode();
    scenario.simulation.runUntil(
        "a pending epoch", 15, () -> scenario.world.getChain().getLedger(0).pendingEpoch() != 0);
    scenario.simulation.runBlocks(1);
    int newcomer = scenario.world.getChain().getEpoch(0, 2).listMembers().getLast();
    assertThat(scenario.getReplica(newcomer).role()).isEqualTo(NodeStatus.Role.NEWCOMER);
    return newcomer;
  }

  @Test
  void newcomerReportsAStallOfTheCurrentEpoch() {
    Scenario scenario = new Scenario(Topology.createTopology(12, 5), 1);
    int newcomer = startRotation(scenario);
    assertThroughout(
        scenario,
        2,
        () -> assertThat(scenario.getReplica(newcomer).health()).isNotEqualTo(Health.STALLED));

    scenario.world.getChain().crashChain();
    scenario.dropMessages((_, _, message) -> message instanceof PeerMessage.Attest);
    scenario.simulation.runBlocks(2);

    assertThat(scenario.getReplica(newcomer).role()).isEqualTo(NodeStatus.Role.NEWCOMER);
    assertThat(listReplicas(scenario)).map(ReplicaStatus::health).containsOnly(Health.STALLED);
  }

  @Test
  void restartedNodeReportsAStallWhileTooFewMembersCanVote() {
    Scenario scenario = new Scenario(5, 1);
    scenario
        .world
        .getNodes()
        .forEach(node -> scenario.simulation.getModel().markImpaired(node.getId()));
    scenario.world.getChain().crashChain();
    List.of(4, 5).forEach(node -> scenario.world.getNode(node).killNode());
    scenario.simulation.runBlocks(2);
    scenario.world.getNode(1).killNode();
    scenario.world.getNode(1).startNode();

    assertThroughout(
        scenario,
        2,
        () ->
            assertThat(listReplicas(scenario))
                .map(ReplicaStatus::health)
                .containsOnly(Health.STALLED));
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 5})
  void resignationShowsNoStall(int quorumSize) {
    Scenario scenario = new Scenario(Topology.createTopology(12, quorumSize), 1);
    List<Integer> members = scenario.listMembers();
    scenario.faults.resignLedger(0);

    assertThroughout(
        scenario,
        10,
        () ->
            assertThat(members)
                .map(member -> scenario.getReplica(member).health())
                .doesNotContain(Health.STALLED));
    assertThat(scenario.getEpoch().operator()).isNotZero();
    scenario.finishScenario();
  }
}
