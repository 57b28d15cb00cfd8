package org.tarnwell.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.tarnwell.lab.simulator.runtime.CpuCosts;
import org.tarnwell.lab.simulator.runtime.EventLoop;
import org.tarnwell.lab.simulator.runtime.Topology;

/** A leader whose machine loses half of its time. Operator 0 has members 1 to 5. */
class StallingLeaderTest {
  private static final long STALL_MICROS = 50_000;
  private static final CpuCosts COSTS = CpuCosts.ZERO.withEntryMicros(100);

  private final Scenario scenario =
      new Scenario(
          Topology.createTopology(8, 5).withEncoding(false).withLinkLatency(20_000),
          1,
          world -> world.getNodes().forEach(node -> node.setCpuCosts(COSTS)));
  private final List<String> events = scenario.recordEvents(ledger -> ledger == 0);

  StallingLeaderTest() {
    scenario.simulation.runBlocks(1);
  }

  private void stallNode(int node, double blocks) {
    scenario.simulation.getModel().markImpaired(node);
    long burstCount = EventLoop.convertBlocksToMicros(blocks) / (2 * STALL_MICROS);
    for (long index = 0; index < 2 * burstCount; index++) {
      int count = index % 2 == 0 ? 1 : -1;
      scenario
          .world
          .getLoop()
          .scheduleTask(index * STALL_MICROS, () -> scenario.world.getNode(node).addPause(count));
    }
  }

  /** Makes ledger 0 hot, at a fifth of its capacity. */
  private void startLoad(double blocks) {
    scenario.simulation.startLoad(List.of(0), 0.2, blocks);
    scenario.simulation.runBlocks(0.3);
  }

  private int getLeader() {
    return scenario.getReplica(5).leader();
  }

  @Test
  void hotLedgerLeavesItsStallingLeaderWithinASecondAndStays() {
    startLoad(1);
    stallNode(0, 0.3);
    scenario.simulation.runBlocks(0.1);
    assertThat(getLeader()).isEqualTo(1);

    scenario.simulation.runBlocks(0.6);
    assertThat(getLeader()).isEqualTo(1);
    scenario.simulation.runBlocks(0.5);
    assertThat(getLeader()).isZero();
    assertThat(events).containsOnlyOnce("yield").doesNotContain("accusation");
  }

  @Test
  void machinesThatAllBeginToStallKeepTheirLeader() {
    startLoad(1.4);
    for (int round = 0; round < 2; round++) {
      IntStream.range(0, 8).forEach(node -> stallNode(node, 0.2));
      scenario.simulation.runBlocks(0.53);
    }

    assertThat(events).doesNotContain("yield", "leader_change");
  }

  @Test
  void singlePausesMoveNoLead() {
    startLoad(1);
    for (int round = 0; round < 3; round++) {
      scenario.faults.pauseNode(0, 0.035);
      scenario.simulation.runBlocks(0.23);
    }

    assertThat(events).doesNotContain("yield", "leader_change");
  }

  @Test
  void peaksOfHalfASecondMoveNoLead() {
    startLoad(0.8);
    for (int round = 0; round < 2; round++) {
      for (int pause = 0; pause < 2; pause++) {
        scenario.faults.pauseNode(0, 0.019);
        scenario.simulation.runBlocks(0.021);
      }
      scenario.simulation.runBlocks(0.2);
    }

    assertThat(events).doesNotContain("yield", "leader_change");
  }

  @Test
  void memberWithMuchOtherWorkSucceedsLast() {
    scenario.world.getNode(1).setCpuCosts(new CpuCosts(200, 0, 100));
    startLoad(0.6);
    stallNode(0, 0.3);
    scenario.simulation.runBlocks(0.3);

    assertThat(getLeader()).isGreaterThan(1);
  }

  @Test
  void minorityThatDoesNotStallGainsNoLead() {
    startLoad(0.9);
    IntStream.of(0, 3, 4, 5).forEach(node -> stallNode(node, 0.6));
    scenario.simulation.runBlocks(0.6);

    assertThat(events).doesNotContain("yield", "leader_change");
  }

  @Test
  void successorIsTheNextInTurnThatDoesNotStallWhateverCoresOthersClaim() {
    scenario.world.getNode(4).setCoreCount(64);
    startLoad(1);
    stallNode(1, 0.7);
    stallNode(0, 0.7);
    scenario.simulation.runBlocks(0.6);

    assertThat(getLeader()).isEqualTo(2);
  }

  /** Operator 0 has the lowest id among the members of both ledgers. */
  @Test
  void ledgersWithCommonMembersChooseDifferentSuccessors() {
    List<Integer> ledgers = List.of(3, 4);
    ledgers.forEach(ledger -> stallNode(ledger, 1));
    scenario.simulation.runBlocks(0.8);

    assertThat(ledgers)
        .map(scenario.simulation::findLeader)
        .doesNotHaveDuplicates()
        .doesNotContainAnyElementsOf(ledgers);
  }

  @Test
  void onlyAQuietLedgerMovesToASmallerMachine() {
    scenario.world.getNode(0).setCoreCount(8);
    startLoad(1);
    stallNode(0, 2);
    scenario.simulation.runBlocks(0.7);
    assertThat(getLeader()).isZero();

    scenario.simulation.runBlocks(1);
    assertThat(getLeader()).isEqualTo(1);
  }

  @Test
  void operatorThatKeepsStallingLeadsBrieflyAndKeepsItsLedger() {
    int blockCount = 70;
    stallNode(0, blockCount);
    List<Integer> leaders = new ArrayList<>();
    for (int step = 0; step < 10 * blockCount; step++) {
      scenario.simulation.runBlocks(0.1);
      leaders.add(getLeader());
    }

    assertThat(Collections.frequency(leaders, 0)).isLessThan(leaders.size() / 30);
    assertThat(leaders).contains(1, 2, 3);
    assertThat(events).doesNotContain("accusation");
  }
}
