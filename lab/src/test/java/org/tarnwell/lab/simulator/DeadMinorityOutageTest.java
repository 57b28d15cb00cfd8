package org.tarnwell.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.tarnwell.lab.simulator.runtime.EventLoop;
import org.tarnwell.lab.simulator.runtime.Topology;
import org.tarnwell.lab.simulator.traffic.SimulatedRequest;
import org.tarnwell.protocol.chain.Accusation;
import org.tarnwell.replication.message.PeerMessage;

/** The steps from the failure of a minority of ledger 0 to its next payment, 40 ms apart. */
class DeadMinorityOutageTest {
  private static final int SOURCE = 12;
  private static final double STEP_BLOCKS = 0.005;

  /** Returns a scenario whose ledger 0 is busy and above a newcomer's window of votes. */
  private static Scenario startScenario(int quorumSize, double blocksBeforeNextBlock) {
    Scenario scenario =
        new Scenario(
            Topology.createTopology(24, quorumSize).withEncoding(false).withLinkLatency(20_000), 1);
    for (long count = Math.round(100 * (1.5 - blocksBeforeNextBlock)); count > 0; count--) {
      scenario.wallets.sendPayment(scenario.getWallet(0), scenario.wallets.getAddress(0, 1), 1);
      scenario.simulation.runBlocks(0.01);
    }
    return scenario;
  }

  private static double measureSeconds(Scenario scenario, BooleanSupplier isDone) {
    int stepCount = 0;
    for (; !isDone.getAsBoolean() && stepCount * STEP_BLOCKS < 6; stepCount++) {
      scenario.simulation.runBlocks(STEP_BLOCKS);
    }
    return stepCount * STEP_BLOCKS * EventLoop.BLOCK_INTERVAL_MS / 1000;
  }

  private static double measureFirstCommit(Scenario scenario) {
    return measureSeconds(scenario, () -> scenario.getCommittedHead().epoch() > 1);
  }

  private static void killNodes(Scenario scenario, Integer... nodes) {
    List.of(nodes).forEach(node -> scenario.faults.killNode(node, Scenario.UNTIL_HEALED));
    scenario.payLocally();
  }

  private static void runUntilResumed(Scenario scenario) {
    measureSeconds(scenario, () -> scenario.getEpoch().epoch() > 1);
  }

  /** The phases cover the misses of a block by an accusation, and by a freeze. */
  @ParameterizedTest
  @CsvSource({"3,1,true", "5,2,false", "5,2,true", "7,2,true", "7,3,false"})
  void pauseLastsTwoBlocksAndTheDetectionAtEveryPhase(
      int quorumSize, int failedCount, boolean isSilent) {
    for (double phase : new double[] {0.04, 0.14, 0.2, 0.45, 0.7, 0.9}) {
      Scenario scenario = startScenario(quorumSize, phase);
      List<Integer> failed = scenario.listMembers().subList(0, failedCount);
      if (isSilent) {
        scenario.faults.isolateNodes(failed, Scenario.UNTIL_HEALED);
        scenario.payLocally();
      } else {
        killNodes(scenario, failed.toArray(Integer[]::new));
      }

      assertThat(measureFirstCommit(scenario))
          .as("phase=%s", phase)
          .isLessThan(isSilent ? 22.6 : 21.2);
    }
  }

  @Test
  void nextEpochDoesNotWaitForItsDeadOperator() {
    Scenario scenario = startScenario(5, 0.2);
    killNodes(scenario, 0, 1, 2);
    runUntilResumed(scenario);

    assertThat(measureFirstCommit(scenario)).isLessThan(0.8);
  }

  @Test
  void newcomersFetchTheBaseWhichTheMembersHavePrepared() {
    Scenario scenario = startScenario(5, 0.2);
    List<String> events = scenario.recordEvents(ledger -> ledger == 0);
    List<PeerMessage.SnapshotChunk> chunks =
        scenario.recordMessages(PeerMessage.SnapshotChunk.class);
    killNodes(scenario, 1, 2);
    for (int count = 0; count < 5; count++) {
      scenario.payLocally();
      scenario.simulation.runBlocks(0.02);
    }
    measureSeconds(scenario, () -> events.contains("rollback"));
    assertThat(scenario.getEpoch().epoch()).isEqualTo(1);

    measureFirstCommit(scenario);

    long baseHeight = scenario.awaitOutcome().base().height();
    assertThat(chunks)
        .isNotEmpty()
        .allMatch(chunk -> chunk.manifest().header().height() == baseHeight);
    scenario.finishScenario();
  }

  /** The late nodes ignore the first proposal, its votes and the requests for a snapshot. */
  @ParameterizedTest
  @ValueSource(strings = {"survivors", "one survivor", "newcomers", "operator"})
  void lateBlockDelaysTheFirstCommitByNoTimeout(String lateGroup) {
    Scenario scenario = startScenario(5, 0.2);
    killNodes(scenario, 1, 2);
    List<Integer> lateNodes = new ArrayList<>();
    for (int node = 0; node < 24; node++) {
      boolean isLate =
          switch (lateGroup) {
            case "survivors" -> node >= 3 && node <= 5;
            case "one survivor" -> node == 3;
            case "newcomers" -> node > 5;
            default -> node == 0;
          };
      if (isLate) {
        lateNodes.add(node);
      }
    }
    scenario.faults.delayLinks(
        List.of(scenario.world.getNetwork().getChainEndpoint()), lateNodes, 150_000, 3);
    runUntilResumed(scenario);

    assertThat(measureFirstCommit(scenario)).isLessThan(0.7);
  }

  /** The closed connection to the operator makes every source watch the ledger. */
  @Test
  void sourceDebitsAsSoonAsTheChainResumesTheDestination() {
    Scenario scenario = startScenario(5, 0.9);
    killNodes(scenario, 0, 1, 2);
    scenario.simulation.runBlocks(1.5);
    long balance = scenario.getBalance(SOURCE);
    scenario.sendPayment(SOURCE, 0, 100);
    runUntilResumed(scenario);
    assertThat(scenario.getBalance(SOURCE)).isEqualTo(balance);
    scenario.simulation.runBlocks(0.015);

    List<SimulatedRequest> payments =
        IntStream.range(6, SOURCE).mapToObj(source -> scenario.sendPayment(source, 0, 1)).toList();

    scenario.simulation.runBlocks(0.08);

    assertThat(payments).allMatch(each -> each.getState() == SimulatedRequest.State.COMPLETED);
  }

  @ParameterizedTest
  @CsvSource({"3,1", "5,2"})
  void shortRestartOrPauseCostsNeitherAFreezeNorASeat(int quorumSize, int failedCount) {
    Scenario scenario = startScenario(quorumSize, 0.2);
    List<Integer> members = scenario.listMembers();
    scenario.faults.killNode(members.getFirst(), 0.4);
    members.subList(1, failedCount).forEach(node -> scenario.faults.pauseNode(node, 0.4));
    scenario.payLocally();
    scenario.simulation.runBlocks(0.3);
    assertThat(scenario.world.getChain().getLedger(0).removals()).hasSize(failedCount);

    scenario.simulation.runBlocks(8);

    assertThat(scenario.getEpoch().epoch()).isEqualTo(1);
    assertThat(scenario.listMembers()).isEqualTo(members);
  }

  /** Without the votes no lock forms, but the members answer the probes. */
  @Test
  void runningMembersAreNotAccused() {
    Scenario scenario = startScenario(5, 0.5);
    List<PeerMessage.Accuse> accusations = scenario.recordMessages(PeerMessage.Accuse.class);
    List<PeerMessage.FetchStatus> probes = scenario.recordMessages(PeerMessage.FetchStatus.class);
    scenario.dropMessages(
        (sender, _, message) ->
            (sender == 1 || sender == 2) && message instanceof PeerMessage.Attest);
    scenario.payLocally();

    scenario.simulation.runBlocks(0.6);

    assertThat(probes).isNotEmpty();
    assertThat(accusations.stream().flatMap(accuse -> accuse.accusations().stream()))
        .noneMatch(signed -> signed.accusation().kind() == Accusation.Kind.MISSING_VOTES);
  }
}
