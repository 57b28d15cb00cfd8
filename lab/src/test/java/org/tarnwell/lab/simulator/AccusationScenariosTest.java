package org.tarnwell.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tarnwell.lab.simulator.Scenario.UNTIL_HEALED;

import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tarnwell.lab.byzantine.Behavior;
import org.tarnwell.lab.simulator.coalition.Rule;
import org.tarnwell.lab.simulator.coalition.Strategy;
import org.tarnwell.lab.simulator.runtime.EventLoop;
import org.tarnwell.lab.simulator.runtime.Topology;
import org.tarnwell.lab.simulator.traffic.SimulatedRequest.State;
import org.tarnwell.protocol.api.Call;
import org.tarnwell.protocol.api.LedgerCall;
import org.tarnwell.protocol.chain.Accusation;
import org.tarnwell.protocol.chain.StakeEvent;
import org.tarnwell.protocol.chain.Verdict;
import org.tarnwell.replication.host.NodeStatus;
import org.tarnwell.replication.message.PeerMessage;

/** Who is accused, deposed or unseated when a ledger stalls. */
class AccusationScenariosTest {
  private static final List<Integer> ACCOMPLICES = List.of(4, 5);

  @Test
  void restartWithOneMemberDownFreezesWithoutBlame() {
    Scenario scenario = new Scenario(3, 1);
    assertThat(scenario.faults.terminateNode(3)).isTrue();
    Stream.of(0, 1, 2).forEach(node -> scenario.faults.crashNode(node, 0.5));

    assertThat(scenario.awaitOutcome().verdict()).isEqualTo(Verdict.BLAMELESS);
    scenario.finishScenario();
    assertThat(scenario.getEpoch().operator()).isZero();
    assertThat(scenario.listMembers()).contains(1, 2).doesNotContain(3);
  }

  @Test
  void silenceAndCensorshipAddUpToAVacancyWithoutAFreeze() {
    Scenario scenario = new Scenario(5, 1);
    scenario.corruptNodes(List.of(0));
    scenario.deliverAccusation(1, Accusation.Kind.SILENCE, List.of(1, 2, 3));
    scenario.deliverAccusation(2, Accusation.Kind.CENSORSHIP, List.of(1, 2, 3));
    scenario.deliverAccusation(3, Accusation.Kind.STALL, List.of(1, 2, 3));
    scenario.simulation.runBlocks(1);
    assertThat(scenario.world.getChain().getLedger(0).vacancy()).isNull();

    for (int member = 1; member <= 3; member++) {
      scenario.deliverAccusation(
          member,
          member == 2 ? Accusation.Kind.CENSORSHIP : Accusation.Kind.SILENCE,
          List.of(1, 2, 3));
    }
    scenario.awaitVacancy(1.2);
    assertThat(scenario.awaitOutcome(scenario.payLocally(), 0.25)).isEqualTo(State.COMPLETED);
    scenario.simulation.runUntil("a new operator", 5, () -> scenario.getEpoch().operator() != 0);
    scenario.finishScenario();
    assertThat(scenario.listOutcomes()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 5})
  void ledgerRecoversWhenOneMemberFreezesAlone(int quorumSize) {
    Scenario scenario = new Scenario(quorumSize, 1);
    scenario.dropMessages(
        (sender, _, message) -> sender == 1 && message instanceof PeerMessage.Accuse);
    for (int member = 2; member <= 2 + quorumSize / 2; member++) {
      scenario.deliverAccusation(member, Accusation.Kind.STALL, List.of(1));
    }
    scenario.simulation.runBlocks(0.1);
    assertThat(Objects.requireNonNull(scenario.world.getNode(1).findStatus()).replicas())
        .anyMatch(replica -> replica.ledger() == 0 && replica.phase() == NodeStatus.Phase.FROZEN);

    assertThat(scenario.awaitOutcome(scenario.payLocally(), 10)).isEqualTo(State.COMPLETED);
    scenario.finishScenario();
    assertThat(scenario.getEpoch().operator()).isZero();
  }

  @Test
  void falseAccusersAndOneStallDeposeNobody() {
    Scenario scenario = new Scenario(5, 1);
    scenario.corruptNodes(
        ACCOMPLICES, Behavior.WITHHOLD_VOTES, Behavior.FALSE_ACCUSATION, Behavior.FALSE_REPORT);
    scenario.payLocally();

    assertThat(scenario.awaitOutcome().verdict()).isEqualTo(Verdict.BLAMELESS);
    scenario.finishScenario();
    assertThat(scenario.getEpoch().operator()).isZero();
  }

  @Test
  void secondStallByLiveMembersRedrawsTheWholeQuorum() {
    Scenario scenario = new Scenario(Topology.createTopology(20, 5), 1);
    scenario.corruptNodes(ACCOMPLICES, Behavior.WITHHOLD_VOTES);
    assertThat(scenario.awaitOutcome(scenario.payLocally(), 8)).isEqualTo(State.COMPLETED);
    scenario.simulation.runBlocks(30);
    scenario.finishScenario();

    assertThat(scenario.listOutcomes())
        .hasSize(2)
        .allMatch(outcome -> outcome.verdict() == Verdict.BLAMELESS);
    assertThat(scenario.world.getChain().getEpoch(0, 2).listMembers())
        .containsExactly(1, 2, 3, 4, 5);
    assertThat(scenario.listMembers().containsAll(ACCOMPLICES)).isFalse();
    assertThat(scenario.getEpoch().operator()).isZero();
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6})
  void successorIsNotBlamedForCensorshipOfItsPredecessor(long seed) {
    Scenario scenario = new Scenario(3, seed);
    scenario.corruptNodes(List.of(0));
    List<StakeEvent> seizures = scenario.recordStakeEvents(StakeEvent.Kind.SEIZED);
    Rule censorship = ScriptedLeader.createRule(Rule.Effect.IGNORE, 0, PeerMessage.Forward.class);
    scenario.simulation.startCoalition(
        List.of(0),
        ledger -> ledger == 0,
        new Strategy(true, false, 0, null, null, List.of(censorship)));
    scenario.faults.blockLinks(
        List.of(scenario.world.getNetwork().getWalletEndpoint()), List.of(0), UNTIL_HEALED);

    assertThat(scenario.awaitOutcome(scenario.payLocally(), 6)).isEqualTo(State.COMPLETED);
    scenario.simulation.runBlocks(8);
    assertThat(seizures).extracting(StakeEvent::operator).containsExactly(0);
    assertThat(scenario.getEpoch().operator()).isNotZero();
  }

  /** The operator keeps the ledger through three epochs whose newcomers cannot sync. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6})
  void epochsThatCommitNothingDoNotAddUpToCensorship(long seed) {
    Scenario scenario = new Scenario(3, seed);
    List<PeerMessage.Accuse> messages = scenario.recordMessages(PeerMessage.Accuse.class);
    scenario.dropMessages((_, _, message) -> message instanceof PeerMessage.SnapshotChunk);
    // The payments fill the operator's pipeline before it receives the escalated read.
    for (int round = 0; round < 1000; round++) {
      scenario.payLocally();
      scenario.simulation.runBlocks(0.01);
      if (round == 20) {
        scenario.faults.crashNode(3, UNTIL_HEALED);
      } else if (round == 40) {
        Call read = new Call.Read(scenario.getWallet(0).key(), new UUID(1, 1), 0, 0);
        scenario
            .world
            .getNode(1)
            .postInput(node -> node.onCall(new LedgerCall(0, true, read), _ -> {}));
      }
    }

    assertThat(scenario.listOutcomes()).hasSizeGreaterThan(1);
    assertThat(messages)
        .flatExtracting(PeerMessage.Accuse::accusations)
        .extracting(signed -> signed.accusation().kind())
        .contains(Accusation.Kind.STALL)
        .doesNotContain(Accusation.Kind.SILENCE, Accusation.Kind.CENSORSHIP);
  }

  /** A quorum of 3 needs its newcomer's vote, and each newcomer starts its download anew. */
  @ParameterizedTest
  @ValueSource(ints = {5, 8})
  void ledgerRecoversWhenEveryNewcomerSyncsSlowly(int syncBlocks) {
    Scenario scenario = new Scenario(3, 1);
    scenario.dropMessages(
        (_, _, message) ->
            message instanceof PeerMessage.SnapshotChunk
                && scenario.world.getChain().getHeight()
                    < scenario.getEpoch().registeredAt() + syncBlocks);
    scenario.faults.crashNode(3, UNTIL_HEALED);

    assertThat(scenario.awaitOutcome(scenario.payLocally(), 25)).isEqualTo(State.COMPLETED);
    scenario.finishScenario();
  }

  /** One newcomer of each epoch gets no state, which looks the same as a false claim to sync. */
  @Test
  void newcomerThatNeverSyncsDoesNotProlongAnEpochInWhichAnotherHasSynced() {
    Scenario scenario = new Scenario(Topology.createTopology(10, 3).withEncoding(false), 1);
    scenario.dropMessages(
        (_, recipient, message) ->
            (message instanceof PeerMessage.SnapshotChunk || message instanceof PeerMessage.Updates)
                && recipient == scenario.listMembers().getLast());
    scenario.faults.crashNode(3, UNTIL_HEALED);
    scenario.simulation.runUntil(
        "a redraw with two newcomers", 30, () -> scenario.listMembers().get(1) > 3);

    for (int round = 0; round < 2; round++) {
      int epoch = scenario.getEpoch().epoch();
      scenario.simulation.runUntil("a new epoch", 4.5, () -> scenario.getEpoch().epoch() > epoch);
    }
    scenario.finishScenario();
  }

  @Test
  void quorumKeepsItsSizeAndServesWhileNoCandidateExists() {
    Scenario scenario = new Scenario(Topology.createTopology(6, 5), 1);
    scenario.faults.crashNode(5, 12);
    for (int round = 0; round < 16; round++) {
      assertThat(scenario.awaitOutcome(scenario.payLocally(), 0.125)).isEqualTo(State.COMPLETED);
      scenario.simulation.runBlocks(1);
      assertThat(scenario.listMembers()).containsExactly(1, 2, 3, 4, 5);
    }
    scenario.finishScenario();
    assertThat(scenario.simulation.getOutcomes()).isEmpty();
  }

  @Test
  void overloadedOperatorKeepsItsLedger() {
    Scenario scenario = new Scenario(5, 1);
    scenario.faults.slowDisk(0, EventLoop.BLOCK_MICROS / 4, 8);
    for (int round = 0; round < 60; round++) {
      for (int ledger = 0; ledger < scenario.world.getLedgerCount(); ledger++) {
        scenario.sendPayment(ledger, 0, 1);
      }
      scenario.simulation.runBlocks(0.1);
    }
    scenario.simulation.runBlocks(3);
    scenario.finishScenario();

    assertThat(scenario.listOutcomes()).isEmpty();
    assertThat(scenario.getEpoch().operator()).isZero();
  }
}
