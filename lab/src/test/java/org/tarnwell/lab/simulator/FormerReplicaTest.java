package org.tarnwell.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.tarnwell.lab.simulator.runtime.SimulatedNetwork;
import org.tarnwell.lab.simulator.runtime.Topology;
import org.tarnwell.lab.simulator.traffic.SimulatedRequest;
import org.tarnwell.protocol.api.Health;
import org.tarnwell.protocol.chain.StakeEvent;
import org.tarnwell.replication.host.NodeStatus;
import org.tarnwell.replication.message.PeerMessage;

/** What a node reports about a ledger that it has left. */
class FormerReplicaTest {
  /** Dropped History messages model a backfill that outlasts the rotation. */
  @Test
  void formerMembersListTheLedgerUntilAMajorityHoldsItsHistory() {
    Scenario scenario = new Scenario(Topology.createTopology(20, 3), 1);
    scenario.awaitOutcome(scenario.payLocally(), 1);
    SimulatedNetwork.MessageFilter filter =
        scenario.dropMessages((_, _, message) -> message instanceof PeerMessage.History);
    List<Integer> leaving = scenario.listMembers();
    leaving.forEach(scenario.faults::resignLedger);
    scenario.simulation.runUntil(
        "a new quorum", 30, () -> scenario.listMembers().stream().noneMatch(leaving::contains));
    scenario.faults.killNode(leaving.getFirst(), 0.5);
    scenario.simulation.runBlocks(3);

    assertThat(scenario.listMembers())
        .allMatch(member -> scenario.getReplica(member).backfillHeight() > 0);
    assertThat(leaving)
        .allSatisfy(
            node ->
                assertThat(getStatus(scenario, node).formerReplicas())
                    .map(NodeStatus.ReplicaStatus::ledger)
                    .containsExactly(0));

    scenario.world.getNetwork().getDropFilters().remove(filter);
    scenario.simulation.runUntil(
        "a status without replicas",
        10,
        () ->
            leaving.stream()
                .anyMatch(node -> getStatus(scenario, node).formerReplicas().isEmpty()));
    assertThat(scenario.listMembers())
        .filteredOn(member -> scenario.getReplica(member).backfillHeight() == 0)
        .hasSizeGreaterThanOrEqualTo(2);
    scenario.simulation.runBlocks(1);
    assertThat(leaving).allMatch(node -> getStatus(scenario, node).formerReplicas().isEmpty());
    scenario.finishScenario();
  }

  @Test
  void nodeThatHandedOverReportsNoStallWhileTheChainIsDown() {
    Scenario scenario = new Scenario(5, 1);
    scenario.faults.resignLedger(0);
    scenario.simulation.runUntil(
        "the handover", 10, () -> scenario.getCommittedHead().epoch() == 2);
    scenario.faults.crashChain(Scenario.UNTIL_HEALED);
    scenario.simulation.runBlocks(3);

    assertThat(scenario.getEpoch().epoch()).isEqualTo(1);
    assertThat(getStatus(scenario, 0).replicas())
        .noneMatch(replica -> replica.health() == Health.STALLED);
    assertThat(getStatus(scenario, 0).formerReplicas())
        .map(NodeStatus.ReplicaStatus::ledger)
        .containsExactly(0);
    scenario.finishScenario();
  }

  @Test
  void resignedOperatorOfTheSmallestNetworkGetsItsStakeAndShrinksNoQuorum() {
    Scenario scenario = new Scenario(Topology.createTopology(6, 5), 1);
    List<StakeEvent> returnedStakes = scenario.recordStakeEvents(StakeEvent.Kind.RETURNED);
    scenario.faults.resignLedger(0);
    scenario.simulation.runUntil("a returned stake", 45, () -> !returnedStakes.isEmpty());
    scenario.simulation.runBlocks(10);

    assertThat(returnedStakes).extracting(StakeEvent::operator).containsExactly(0);
    for (int ledger = 0; ledger < 6; ledger++) {
      assertThat(scenario.world.getChain().getCurrentEpoch(ledger).listMembers()).hasSize(5);
    }
    assertThat(scenario.awaitOutcome(scenario.sendPayment(0, 1, 100), 3))
        .isEqualTo(SimulatedRequest.State.COMPLETED);
  }

  @Test
  void restoredNodeReportsThatItReadsTheChain() {
    Scenario scenario = new Scenario(5, 1);
    scenario.faults.crashChain(3);
    assertThat(scenario.faults.restoreDisk(scenario.faults.captureDisk(0), true, 0.1)).isTrue();
    scenario.simulation.runBlocks(2);
    assertThat(getStatus(scenario, 0).isReadingChain()).isTrue();

    scenario.simulation.runBlocks(3);
    assertThat(getStatus(scenario, 0).isReadingChain()).isFalse();
    scenario.finishScenario();
  }

  private static NodeStatus getStatus(Scenario scenario, int node) {
    return Objects.requireNonNull(scenario.world.getNode(node).findStatus());
  }
}
