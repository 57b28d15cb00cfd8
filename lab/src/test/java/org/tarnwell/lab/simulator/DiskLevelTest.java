package org.tarnwell.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.tarnwell.lab.simulator.runtime.Topology;
import org.tarnwell.lab.simulator.traffic.SimulatedRequest;
import org.tarnwell.protocol.chain.StakeEvent;
import org.tarnwell.replication.host.DiskLevel;
import org.tarnwell.replication.host.NodeStatus;

/** Nodes whose disks fill. */
class DiskLevelTest {
  private static void setLevel(Scenario scenario, int node, DiskLevel level) {
    scenario.simulation.getModel().markImpaired(node);
    scenario.world.getNode(node).getDisk().setDiskLevel(level);
  }

  private static List<NodeStatus.ReplicaStatus> listReplicas(Scenario scenario, int node) {
    return Objects.requireNonNull(scenario.world.getNode(node).findStatus()).replicas();
  }

  private static boolean hasSeat(Scenario scenario, int node) {
    return scenario.world.getNodes().stream()
        .anyMatch(
            other ->
                scenario.world.getChain().getCurrentEpoch(other.getId()).findSeat(node) != null);
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 5})
  void nodeAtItsReserveLosesItsSeatsAndKeepsItsLedger(int quorumSize) {
    Scenario scenario = new Scenario(Topology.createTopology(8, quorumSize), 1);
    List<StakeEvent> seizures = scenario.recordStakeEvents(StakeEvent.Kind.SEIZED);
    setLevel(scenario, 1, DiskLevel.SEATS_PAUSED);
    scenario.simulation.runBlocks(0.5);
    assertThat(listReplicas(scenario, 1)).map(NodeStatus.ReplicaStatus::ledger).containsExactly(1);

    scenario.simulation.runUntil("redrawn seats", 30, () -> !hasSeat(scenario, 1));
    scenario.simulation.runBlocks(40);

    assertThat(hasSeat(scenario, 1)).isFalse();
    assertThat(scenario.world.getChain().getCurrentEpoch(1).operator()).isEqualTo(1);
    assertThat(seizures).isEmpty();
    assertThat(scenario.awaitOutcome(scenario.sendPayment(0, 1, 100), 2))
        .isEqualTo(SimulatedRequest.State.COMPLETED);
    setLevel(scenario, 1, DiskLevel.NORMAL);
    scenario.finishScenario();
  }

  @ParameterizedTest
  @CsvSource({"3,2,SEATS_PAUSED", "3,3,SEATS_PAUSED", "5,3,SEATS_PAUSED", "3,2,FULL"})
  void membersWhoseDisksFillTogetherAreReplaced(int quorumSize, int pausedCount, DiskLevel level) {
    Scenario scenario = new Scenario(Topology.createTopology(10, quorumSize), 1);
    List<StakeEvent> forfeits = scenario.recordStakeEvents(StakeEvent.Kind.FORFEITED);
    List<Integer> paused = scenario.listMembers().subList(0, pausedCount);
    paused.forEach(node -> setLevel(scenario, node, level));
    scenario.simulation.runBlocks(1);
    assertThat(
            Objects.requireNonNull(scenario.world.getNode(paused.getFirst()).findStatus())
                .formerReplicas())
        .anyMatch(replica -> replica.ledger() == 0 && replica.phase() == NodeStatus.Phase.PAUSED);

    scenario.simulation.runUntil(
        "redrawn seats", 30, () -> Collections.disjoint(scenario.listMembers(), paused));

    assertThat(scenario.awaitOutcome(scenario.payLocally(), 5))
        .isEqualTo(SimulatedRequest.State.COMPLETED);
    assertThat(forfeits).isEmpty();
    paused.forEach(node -> setLevel(scenario, node, DiskLevel.NORMAL));
    scenario.finishScenario();
  }

  @Test
  void restartedMembersWithoutAReplacementStayPausedOnFullDisks() {
    Scenario scenario = new Scenario(Topology.createTopology(4, 3), 1);
    List<Integer> nodes = List.of(0, 1, 2, 3);
    nodes.forEach(node -> setLevel(scenario, node, DiskLevel.SEATS_PAUSED));
    scenario.simulation.runBlocks(20);
    nodes.forEach(node -> setLevel(scenario, node, DiskLevel.FULL));
    nodes.forEach(node -> scenario.faults.stopNode(node, 1));

    scenario.simulation.runBlocks(25);

    assertThat(nodes).allSatisfy(node -> assertThat(listReplicas(scenario, node)).isEmpty());
    nodes.forEach(node -> setLevel(scenario, node, DiskLevel.NORMAL));
    scenario.simulation.runBlocks(10);
    assertThat(scenario.awaitOutcome(scenario.payLocally(), 5))
        .isEqualTo(SimulatedRequest.State.COMPLETED);
  }

  @Test
  void nodeWithAFullDiskForfeitsNoStake() {
    Scenario scenario = new Scenario(Topology.createTopology(8, 5), 1);
    List<StakeEvent> forfeits = scenario.recordStakeEvents(StakeEvent.Kind.FORFEITED);
    setLevel(scenario, 0, DiskLevel.FULL);
    scenario.simulation.runBlocks(1);
    assertThat(listReplicas(scenario, 0)).isEmpty();
    assertThat(scenario.awaitOutcome(scenario.payLocally(), 2))
        .isEqualTo(SimulatedRequest.State.COMPLETED);

    scenario.simulation.runBlocks(80);

    assertThat(scenario.getEpoch().operator()).isNotZero();
    assertThat(forfeits).isEmpty();
    setLevel(scenario, 0, DiskLevel.NORMAL);
    scenario.finishScenario();
  }

  /** The replicas resume within one epoch and one process, which no restart does. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4})
  void shortPausesUnderTrafficKeepEveryInvariant(int seed) {
    Scenario scenario = new Scenario(Topology.createTopology(6, seed % 2 == 0 ? 3 : 5), seed);
    List<String> events = scenario.recordEvents(_ -> true);
    SplittableRandom random = new SplittableRandom(seed);
    for (int step = 0; step < 40; step++) {
      int node = random.nextInt(6);
      scenario.sendPayment(random.nextInt(6), random.nextInt(6), 10);
      scenario.simulation.runBlocks(random.nextDouble(0.02));
      setLevel(scenario, node, random.nextBoolean() ? DiskLevel.FULL : DiskLevel.SEATS_PAUSED);
      scenario.simulation.runBlocks(random.nextDouble(0.3));
      setLevel(scenario, node, DiskLevel.NORMAL);
      scenario.simulation.runBlocks(random.nextDouble(1));
    }
    scenario.simulation.runBlocks(2);
    scenario.finishScenario();

    assertThat(events).contains("replica_paused", "replica_resumed");
    assertThat(scenario.world.getNodes()).noneMatch(node -> scenario.isConvicted(node.getId()));
  }
}
