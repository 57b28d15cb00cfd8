package org.tarnwell.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tarnwell.lab.simulator.Scenario.UNTIL_HEALED;
import static org.tarnwell.lab.simulator.traffic.SimulatedRequest.State.COMPLETED;

import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.tarnwell.replication.message.PeerMessage;

/** Which blocks from a peer show that the chain runs, and so permit a freeze. */
class RelayedBlockTest {
  /** A majority stops and starts before the other nodes. */
  @ParameterizedTest
  @CsvSource({"3, 1, 1", "5, 1, 1", "7, 1, 1", "5, 1, 0.1", "5, 3, 4"})
  void missedBlocksCauseNoFreezeDuringAChainOutage(
      int memberCount, int missedBlocks, double startGapBlocks) {
    Scenario scenario = new Scenario(memberCount, 1);
    List<Integer> majority = IntStream.rangeClosed(1, memberCount / 2 + 1).boxed().toList();
    majority.forEach(node -> scenario.faults.stopNode(node, missedBlocks + 0.1));
    scenario.simulation.runBlocks(missedBlocks);
    scenario.faults.crashChain(UNTIL_HEALED);
    // A quorum of 3 commits only with every member. In a larger one, the last stays down.
    double lastMemberDownBlocks = memberCount == 3 ? startGapBlocks + 3 : UNTIL_HEALED;
    for (int node = 0; node < scenario.world.getNodes().size(); node++) {
      if (!majority.contains(node)) {
        scenario.faults.killNode(
            node, node == memberCount ? lastMemberDownBlocks : 0.1 + startGapBlocks);
      }
    }
    List<String> events = scenario.recordEvents(ledger -> ledger == 0);
    scenario.simulation.runBlocks(startGapBlocks);

    assertThat(scenario.awaitOutcome(scenario.payLocally(), 5)).isEqualTo(COMPLETED);
    assertThat(events).doesNotContain("freeze");
  }

  /** Each later node holds one more block than the one before it, and starts a block after it. */
  @Test
  void rollingStartCausesNoFreezeDuringAChainOutage() {
    Scenario scenario = new Scenario(5, 1);
    List<Integer> laterNodes = List.of(0, 6, 7, 8, 4, 5);
    double downBlocks = laterNodes.size() + 1;
    List.of(1, 2, 3).forEach(node -> scenario.faults.stopNode(node, downBlocks));
    for (int node : laterNodes) {
      scenario.simulation.runBlocks(1);
      scenario.faults.stopNode(node, downBlocks);
    }
    scenario.faults.crashChain(UNTIL_HEALED);
    List<String> events = scenario.recordEvents(ledger -> ledger == 0);
    scenario.simulation.runBlocks(downBlocks + 2);

    assertThat(events).doesNotContain("freeze");
  }

  @ParameterizedTest
  @ValueSource(longs = {0, -3600, 3600})
  void membersWithoutChainAccessFreezeAStalledLedger(long clockOffsetSeconds) {
    Scenario scenario = new Scenario(5, 1);
    List<Integer> members = scenario.listMembers();
    scenario.blockChainAccess(members);
    scenario.dropMessages((_, _, message) -> message instanceof PeerMessage.Attest);
    for (int member : members) {
      scenario.world.getNode(member).advanceWallClock(Duration.ofSeconds(clockOffsetSeconds));
      scenario.faults.killNode(member, 0.1);
    }
    List<String> events = scenario.recordEvents(ledger -> ledger == 0);
    scenario.simulation.runBlocks(4);

    assertThat(events).contains("freeze");
  }
}
