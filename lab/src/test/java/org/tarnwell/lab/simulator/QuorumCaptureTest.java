package org.tarnwell.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.tarnwell.lab.byzantine.Behavior;
import org.tarnwell.lab.simulator.coalition.Rule;
import org.tarnwell.lab.simulator.coalition.Strategy;
import org.tarnwell.lab.simulator.runtime.SimulatedNetwork;
import org.tarnwell.lab.simulator.runtime.Topology;
import org.tarnwell.lab.simulator.runtime.World;
import org.tarnwell.protocol.chain.Accusation;
import org.tarnwell.replication.message.PeerMessage;

/**
 * A minority tries to become a majority. Every run also checks that honest members keep their
 * seats.
 */
class QuorumCaptureTest {
  private static final int OPERATOR_COUNT = 40;
  private static final int QUORUM_SIZE = 5;
  private static final int BLOCK_COUNT = Integer.getInteger("simulator.captureBlocks", 100);

  /** A tenth of the operators, placed so that they can stall eight of the first quorums. */
  private static final List<Integer> COALITION = List.of(0, 1, 20, 21);

  /** The chance that 3 of 5 members drawn from 39 operators are among 4. */
  private static final double FRESH_CAPTURE_PROBABILITY = (4 * 595 + 35) / 575_757.0;

  private static final Rule ECHO =
      ScriptedLeader.createRule(Rule.Effect.ECHO, 50, PeerMessage.Accuse.class);

  /** The operator keeps 60 updates in flight, of which honest members sign only the first 32. */
  @ParameterizedTest
  @CsvSource({"3,1", "5,1", "5,2", "7,1"})
  void deepPipelineMakesNoMemberAccuseAnother(int quorumSize, long seed) {
    Scenario scenario =
        new Scenario(Topology.createTopology(16, quorumSize).withEncoding(false), seed);
    List<Integer> nodes = IntStream.rangeClosed(0, quorumSize / 2).boxed().toList();
    List<PeerMessage.Accuse> messages = scenario.recordMessages(PeerMessage.Accuse.class);
    scenario.simulation.startCoalition(
        nodes,
        ledger -> ledger == 0,
        ScriptedLeader.createStrategy(
            0.1, 60, Set.of(), ScriptedLeader.createSlowVoting(0.5), ECHO));
    scenario.simulation.runBlocks(40);

    assertThat(messages)
        .flatMap(PeerMessage.Accuse::accusations)
        .isNotEmpty()
        .noneMatch(signed -> signed.accusation().kind() == Accusation.Kind.ABSENCE);
    assertThat(scenario.simulation.getModel().isCaptured(0)).isFalse();
    scenario.finishScenario();
  }

  /**
   * The coalition seconds the misled member's accusations, and submits them at once or much later.
   */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void oneMemberWithBlockedInboundLinksUnseatsNobody(long seed) {
    Scenario scenario = new Scenario(5, seed);
    scenario.simulation.startCoalition(
        List.of(1, 2),
        ledger -> ledger == 0,
        new Strategy(true, false, 0, null, null, List.of(ECHO)));
    SimulatedNetwork.MessageFilter filter =
        scenario.dropMessages((sender, recipient, _) -> recipient == 3 && sender > 3);
    scenario.simulation.runBlocks(8);
    scenario.world.getNetwork().getDropFilters().remove(filter);
    scenario.simulation.runBlocks(60);

    assertThat(scenario.simulation.getReachedPoints()).contains(CoveragePoint.REMOVAL_CANCELLED);
    assertThat(scenario.listMembers()).containsExactly(1, 2, 3, 4, 5);
    assertThat(scenario.getEpoch().epoch()).isOne();
  }

  /**
   * The system property simulator.captureSeeds sets the number of seeds. Each has its own random
   * strategy beside false accusations, echoes, stalls, resignations and misled honest members.
   */
  @Test
  void tenPercentCaptureNoMoreQuorumsThanFreshDrawsWould() {
    List<int[]> counts =
        LongStream.rangeClosed(1, Long.getLong("simulator.captureSeeds", 1))
            .parallel()
            .mapToObj(QuorumCaptureTest::countDrawsAndCaptures)
            .toList();
    int drawCount = counts.stream().mapToInt(count -> count[0]).sum();
    int captureCount = counts.stream().mapToInt(count -> count[1]).sum();
    double expectedCount = drawCount * FRESH_CAPTURE_PROBABILITY;
    System.out.printf(
        "drawCount=%d captureCount=%d expectedCount=%.2f%n",
        drawCount, captureCount, expectedCount);

    assertThat((double) captureCount)
        .isLessThanOrEqualTo(expectedCount + 3 * Math.sqrt(expectedCount));
  }

  /** Returns the number of first quorums and whole redraws, and the number of captured ledgers. */
  private static int[] countDrawsAndCaptures(long seed) {
    Scenario scenario =
        new Scenario(
            Topology.createTopology(OPERATOR_COUNT, QUORUM_SIZE)
                .withEncoding(false)
                .withFailoverTimeout(Topology.LONG_FAILOVER_TIMEOUT_MICROS),
            seed);
    World world = scenario.world;
    SplittableRandom random = world.getRandom();
    world.getRowPool().setCapacity(1 << 12);
    Strategy drawn =
        Stream.generate(() -> Strategy.drawStrategy(random, 0, BLOCK_COUNT / 2.0))
            .filter(Strategy::avoidsEvidence)
            .findFirst()
            .orElseThrow();
    List<Rule> rules = Stream.concat(Stream.of(ECHO), drawn.rules().stream()).toList();
    List<Behavior> behaviors =
        seed % 2 == 0
            ? List.of(Behavior.FALSE_ACCUSATION)
            : List.of(Behavior.FALSE_ACCUSATION, Behavior.WITHHOLD_VOTES);
    COALITION.forEach(node -> scenario.faults.corruptNode(node, behaviors, _ -> true));
    scenario.simulation.startCoalition(
        COALITION,
        _ -> true,
        new Strategy(
            true, false, drawn.suspicionPeriodMicros(), drawn.voting(), drawn.leading(), rules));
    List<Integer> everyone = IntStream.range(0, OPERATOR_COUNT).boxed().toList();
    for (int round = 0; round < BLOCK_COUNT / 10; round++) {
      int misled = world.drawElement(everyone);
      scenario.faults.blockLinks(
          everyone.stream()
              .filter(node -> !COALITION.contains(node) && random.nextBoolean())
              .toList(),
          List.of(misled),
          5);
      int ledger = random.nextInt(OPERATOR_COUNT);
      if (COALITION.contains(world.getChain().getCurrentEpoch(ledger).operator())) {
        scenario.faults.resignLedger(ledger);
      }
      scenario.simulation.runBlocks(10);
    }
    return new int[] {
      OPERATOR_COUNT + scenario.simulation.getInvariants().getSeatRetention().getRedrawCount(),
      scenario.simulation.getModel().countCapturedLedgers()
    };
  }
}
