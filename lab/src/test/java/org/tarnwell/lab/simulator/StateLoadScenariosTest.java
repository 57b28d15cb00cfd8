package org.tarnwell.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.tarnwell.lab.simulator.fault.FaultInjector.DiskImage;
import org.tarnwell.lab.simulator.runtime.CpuCosts;
import org.tarnwell.lab.simulator.runtime.Topology;
import org.tarnwell.replication.host.DiskLevel;
import org.tarnwell.replication.host.NodeHost;
import org.tarnwell.replication.host.NodeStatus;

/** A node's thread stays responsive although its state of ledger 0 takes over 5 s to load. */
class StateLoadScenariosTest {
  private static final CpuCosts SLOW_COSTS = CpuCosts.ZERO.withEntryMicros(40_000);
  private static final long MAX_DELAY_MICROS = 1_000_000;

  private long maxDelayMicros;

  /** The updates are too few for a snapshot. */
  private static Scenario createScenario(int quorumSize) {
    Scenario scenario = new Scenario(Topology.createTopology(quorumSize).withEncoding(false), 1);
    for (int count = 0; count < 25; count++) {
      scenario.payLocally();
      scenario.payLocally();
      scenario.awaitOutcome(scenario.payLocally(), 1);
    }
    return scenario;
  }

  /** Runs for blockCount blocks, and records the longest time for which one event blocks node. */
  private void measureDelay(Scenario scenario, int node, double blockCount) {
    for (double block = 0; block < blockCount; block += 0.01) {
      scenario.simulation.runBlocks(0.01);
      maxDelayMicros = Math.max(maxDelayMicros, scenario.world.getNode(node).getBusyMicros());
    }
  }

  @Test
  void leaderThatIsReplacedUndoesItsLastUpdate() {
    Scenario scenario = createScenario(5);
    List<String> events = scenario.recordEvents(ledger -> ledger == 0);
    scenario.world.getNode(0).setCpuCosts(SLOW_COSTS);
    scenario.faults.partitionOneWay(0, true, 0.3);
    scenario.payLocally();

    measureDelay(scenario, 0, 2);

    assertThat(events).contains("rollback");
    assertThat(maxDelayMicros).isLessThan(MAX_DELAY_MICROS);
    scenario.finishScenario();
  }

  /** A node that gets a seat on a ledger which it once held loads the state in the same way. */
  @Test
  void resumedReplicaLoadsInSlices() {
    Scenario scenario = createScenario(5);
    List<String> events = scenario.recordEvents(ledger -> ledger == 0);
    scenario.world.getNode(5).setCpuCosts(SLOW_COSTS);
    scenario.faults.fillDisk(5, DiskLevel.FULL, 0.1);

    measureDelay(scenario, 5, 3.5);

    assertThat(events).contains("replica_resumed");
    assertThat(maxDelayMicros).isLessThan(MAX_DELAY_MICROS);
    scenario.finishScenario();
  }

  /** Without this row, a restored node is ready and calls its replaced store unneeded. */
  @Test
  void statusShowsALoadingReplicaAsSyncingWithoutItsHistory() {
    Scenario scenario = createScenario(5);
    List<String> events = scenario.recordEvents(ledger -> ledger == 0);
    scenario.world.getNode(5).setCpuCosts(SLOW_COSTS);
    scenario.faults.fillDisk(5, DiskLevel.FULL, 0.1);
    for (int step = 0; step < 350 && !events.contains("replica_resumed"); step++) {
      scenario.simulation.runBlocks(0.01);
    }

    assertThat(scenario.world.getNode(5).findStatus().replicas())
        .anyMatch(
            replica ->
                replica.ledger() == 0
                    && replica.phase() == NodeStatus.Phase.SYNCING
                    && replica.backfillHeight() > 0);
  }

  /** The members wrongly declare the operator lost, so the chain voids the last payment. */
  @Test
  void rollbackOfCommittedUpdatesLoadsInSlices() {
    Scenario scenario = createScenario(3);
    List<String> events = scenario.recordEvents(ledger -> ledger == 0);
    List<DiskImage> images =
        scenario.listMembers().stream().map(scenario.faults::captureDisk).toList();
    scenario.awaitOutcome(scenario.payLocally(), 1);
    scenario.simulation.getModel().recordCapture(scenario.getEpoch());
    scenario.simulation.getModel().markImpaired(0);
    scenario.world.getNode(0).killNode();
    scenario.faults.restoreDisks(images, 0.1);
    scenario.simulation.runBlocks(1);
    Runbook.declareRecoveredMembers(scenario);
    scenario.awaitOutcome();
    scenario.world.getNode(0).startNode();
    scenario.world.getNode(0).setCpuCosts(SLOW_COSTS);

    measureDelay(scenario, 0, 5);

    assertThat(events).containsOnlyOnce(NodeHost.CERTIFIED_ROLLBACK_EVENT);
    assertThat(maxDelayMicros).isLessThan(MAX_DELAY_MICROS);
    assertThat(scenario.world.getNode(0).copyLedger(0).getHeadId().epoch()).isGreaterThan(1);
  }
}
