package org.tarnwell.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tarnwell.testing.ExpectedFailure.expectFailure;

import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.tarnwell.lab.byzantine.Behavior;
import org.tarnwell.lab.byzantine.FalseHead;
import org.tarnwell.lab.simulator.runtime.EventLoop;
import org.tarnwell.lab.simulator.runtime.SimulatedNetwork;
import org.tarnwell.lab.simulator.runtime.Topology;
import org.tarnwell.lab.simulator.traffic.SimulatedRequest;
import org.tarnwell.protocol.chain.Accusation;
import org.tarnwell.protocol.chain.Report;
import org.tarnwell.protocol.chain.SignedAccusation;
import org.tarnwell.protocol.chain.SignedReport;
import org.tarnwell.protocol.chain.StakeEvent;
import org.tarnwell.protocol.chain.Verdict;
import org.tarnwell.protocol.chain.WitnessSet;
import org.tarnwell.protocol.update.UpdateId;
import org.tarnwell.replication.host.NodeStatus;
import org.tarnwell.replication.message.PeerMessage;

/** The epoch without witnesses that follows a stall by one member beside unwritable witnesses. */
class UnwitnessedEpochTest {
  private static Scenario createScenario(int operatorCount, int quorumSize) {
    return new Scenario(Topology.createTopology(operatorCount, quorumSize).withEncoding(false), 1);
  }

  private static WitnessSet getWitnessSet(Scenario scenario) {
    return Objects.requireNonNull(scenario.world.getChain().getState().findWitnessSet(0));
  }

  /** Makes the last member and all later operators ignore ledger 0. They keep their seats. */
  private static SimulatedNetwork.MessageFilter silenceLastOperators(Scenario scenario) {
    int lastMember = scenario.listMembers().getLast();
    return scenario.dropMessages((sender, _, _) -> sender >= lastMember);
  }

  private static void assertPaymentCompletes(Scenario scenario, double timeoutBlocks) {
    assertThat(scenario.awaitOutcome(scenario.payLocally(), timeoutBlocks))
        .isEqualTo(SimulatedRequest.State.COMPLETED);
  }

  /** Every quorum that a redraw could select has a silent member. */
  @ParameterizedTest
  @CsvSource({"8,5", "10,7", "24,5"})
  void oneSilentMemberStallsNoLedgerBesideSilentWitnesses(int operatorCount, int quorumSize) {
    Scenario scenario = createScenario(operatorCount, quorumSize);
    silenceLastOperators(scenario);

    assertPaymentCompletes(scenario, 7);

    assertThat(getWitnessSet(scenario).isUnwitnessed()).isTrue();
    scenario.simulation.runBlocks(13);
    assertPaymentCompletes(scenario, 0.2);
    assertThat(scenario.listOutcomes()).hasSize(1);
    scenario.finishScenario();
  }

  @Test
  void renewalRestoresTheWitnessesAndALastingFaultRemovesThemAgain() {
    Scenario scenario = createScenario(8, 5);
    silenceLastOperators(scenario);
    assertPaymentCompletes(scenario, 7);

    scenario.simulation.runUntil("witnesses", 105, () -> !getWitnessSet(scenario).isUnwitnessed());

    assertPaymentCompletes(scenario, 10);
    assertThat(getWitnessSet(scenario).isUnwitnessed()).isTrue();
    scenario.finishScenario();
  }

  /** Member 3 misses a commit, and then hears only two liars. No witness holds the lock. */
  @Test
  void freezeWaitsForAFourthReportAndKeepsAHiddenCommit() {
    Scenario scenario = createScenario(8, 5);
    SimulatedNetwork.MessageFilter silence = silenceLastOperators(scenario);
    assertPaymentCompletes(scenario, 7);
    scenario.world.getNetwork().getDropFilters().remove(silence);
    scenario.simulation.runBlocks(1);
    scenario.faults.setFalseHead(FalseHead.ECHOED);
    scenario.corruptNodes(List.of(1, 2), Behavior.FALSE_REPORT);
    scenario.dropMessages(
        (_, recipient, message) ->
            recipient == 3
                && !(message instanceof PeerMessage.Status
                    || message instanceof PeerMessage.Reports
                    || message instanceof PeerMessage.Endorse
                    || message instanceof PeerMessage.LockRead));
    assertPaymentCompletes(scenario, 1);
    UpdateId committed = scenario.getCommittedHead();
    assertThat(scenario.getReplica(3).headHeight()).isLessThan(committed.height());
    List.of(0, 4, 5).forEach(node -> scenario.faults.pauseNode(node, 12));
    scenario.freezeLedger(0);

    scenario.simulation.runBlocks(11);

    assertThat(Objects.requireNonNull(scenario.findTakeover()).reporters()).contains(1, 2, 3);
    assertThat(Objects.requireNonNull(scenario.getReplica(3).freezeWait()).members())
        .containsExactly(4, 5);
    scenario.world.getNetwork().getDropFilters().clear();
    scenario.simulation.runUntil("the second outcome", 6, () -> scenario.listOutcomes().size() > 1);
    assertThat(scenario.listOutcomes().getLast().base().height())
        .isGreaterThanOrEqualTo(committed.height());
    assertThat(getWitnessSet(scenario).isUnwitnessed()).isFalse();
    scenario.finishScenario();
  }

  /** Operators 5 to 7 send only acknowledgements, and only to two honest members. */
  private static void acknowledgeSelectively(Scenario scenario) {
    List<Integer> dishonest = List.of(5, 6, 7);
    // Their production code would otherwise complete a certificate, and answer the wallet.
    scenario.dropMessages(
        (_, recipient, message) ->
            dishonest.contains(recipient) && Scenario.isCosignature(message));
    scenario.dropMessages(
        (sender, recipient, message) ->
            dishonest.contains(sender)
                && !(message instanceof PeerMessage.Locked
                    && scenario.listMembers().stream()
                        .filter(member -> !dishonest.contains(member))
                        .limit(2)
                        .anyMatch(member -> member == recipient)));
  }

  @Test
  void selectiveAcknowledgementsStallNoLedgerOfALargeNetwork() {
    Scenario scenario = createScenario(24, 5);
    acknowledgeSelectively(scenario);

    assertPaymentCompletes(scenario, 0.2);

    assertThat(scenario.listOutcomes()).isEmpty();
  }

  @Test
  void smallNetworkWaitsSafelyBesideSelectiveAcknowledgementsAndResumes() {
    Scenario scenario = createScenario(8, 5);
    acknowledgeSelectively(scenario);
    SimulatedRequest payment = scenario.payLocally();

    scenario.simulation.runBlocks(20);

    SimulatedRequest.State state = payment.getState();
    assertThat(scenario.listOutcomes()).isNotEmpty();
    scenario.finishScenario();
    assertThat(payment.getState()).isEqualTo(SimulatedRequest.State.COMPLETED);
    expectFailure(
        "minority-stalls-every-redraw",
        () -> assertThat(state).isEqualTo(SimulatedRequest.State.COMPLETED));
  }

  /** Two members that vote and withhold their acknowledgements also leave an uncertified lock. */
  @Test
  void minorityCannotRemoveWritableWitnesses() {
    Scenario scenario = createScenario(24, 5);
    List<PeerMessage.Reports> reports = scenario.recordMessages(PeerMessage.Reports.class);
    scenario.dropMessages(
        (sender, _, message) ->
            (sender == 4 || sender == 5)
                && (message instanceof PeerMessage.Echo
                    || message instanceof PeerMessage.Locked
                    || message instanceof PeerMessage.SignedLocked));

    scenario.awaitOutcome();

    assertThat(reports)
        .flatMap(PeerMessage.Reports::reports)
        .isNotEmpty()
        .allMatch(signed -> signed.report().notVoting().isEmpty());
    assertThat(getWitnessSet(scenario).isUnwitnessed()).isFalse();
  }

  /**
   * Members 1 and 2 freeze member 3 alone, with accusations that expire before it can relay them.
   * Its report and theirs fence every witness, so the writes of members 4 and 5 get no quorum.
   */
  @Test
  void minorityCannotRemoveWitnessesByFencingThem() {
    Scenario scenario = createScenario(24, 5);
    List<PeerMessage.Reports> reports = scenario.recordMessages(PeerMessage.Reports.class);
    freezeAlone(scenario, 3);
    List<SignedReport> majority =
        List.of(signReport(scenario, 1), signReport(scenario, 2), getReport(reports, 3));
    getWitnessSet(scenario)
        .witnesses()
        .forEach(
            witness ->
                scenario.injectMessage(1, witness, new PeerMessage.ReadLock(0, 1, majority)));

    // Members 1 and 2 run the production code, and so name whom members 4 and 5 name.
    assertPaymentCompletes(scenario, 4);

    assertThat(scenario.listOutcomes()).hasSize(1);
    assertThat(getWitnessSet(scenario).isUnwitnessed()).isFalse();
    assertThat(getReport(reports, 4).report().notVoting()).isEmpty();
    scenario.finishScenario();
  }

  /** member suspects a stall, and gets a block half a tick after the others. */
  private static void freezeAlone(Scenario scenario, int member) {
    long expiry = scenario.world.getChain().getHeight() + 1;
    scenario.faults.delayLinks(
        List.of(scenario.world.getNetwork().getChainEndpoint()),
        List.of(member),
        EventLoop.convertBlocksToMicros(0.05),
        0.6);
    scenario.simulation.runBlocks(0.52);
    assertThat(scenario.world.getChain().getHeight()).isEqualTo(expiry);
    scenario.deliverAccusation(member, Accusation.Kind.STALL, List.of(member));
    for (int accuser : List.of(1, 2)) {
      Accusation accusation = new Accusation(0, 1, accuser, 0, Accusation.Kind.STALL, expiry);
      SignedAccusation signed =
          new SignedAccusation(
              accusation, scenario.world.getNode(accuser).getSigner().signRecord(accusation));
      scenario.injectMessage(accuser, member, new PeerMessage.Accuse(0, List.of(signed)));
    }
    scenario.simulation.runBlocks(0.1);
    assertThat(scenario.listMembers())
        .filteredOn(id -> scenario.getReplica(id).phase() == NodeStatus.Phase.FROZEN)
        .containsExactly(member);
  }

  private static SignedReport signReport(Scenario scenario, int member) {
    Report report =
        new Report(
            0, 1, member, null, List.of(), null, Verdict.BLAMELESS, null, List.of(), false, null);
    return new SignedReport(report, scenario.world.getNode(member).getSigner().signRecord(report));
  }

  private static SignedReport getReport(List<PeerMessage.Reports> messages, int member) {
    return messages.stream()
        .flatMap(message -> message.reports().stream())
        .filter(signed -> signed.report().member() == member)
        .findFirst()
        .orElseThrow();
  }

  /** Among 8 operators, two members are more witnesses than a write tolerates. */
  @Test
  void minorityThatRemovesTheWitnessesOfASmallNetworkLosesItsStakesAndNoCommit() {
    Scenario scenario = createScenario(8, 5);
    List<StakeEvent> seizures = scenario.recordStakeEvents(StakeEvent.Kind.SEIZED);
    scenario.dropMessages(
        (sender, recipient, message) ->
            sender == 5
                || ((sender == 4 || recipient == 4) && message instanceof PeerMessage.LockWritten));
    assertPaymentCompletes(scenario, 7);
    assertThat(getWitnessSet(scenario).isUnwitnessed()).isTrue();
    assertThat(scenario.listMembers()).contains(4, 5);

    scenario.corruptNodes(List.of(4, 5), Behavior.WITHHOLD_VOTES, Behavior.WITHHOLD_REVEAL);
    SimulatedRequest payment = scenario.payLocally();
    scenario.simulation.runUntil(
        "two seizures", Topology.DEFAULT_SILENCE_BLOCKS + 6, () -> seizures.size() >= 2);

    assertThat(seizures).map(StakeEvent::operator).containsOnly(4, 5);
    assertThat(scenario.listOutcomes()).hasSize(1);
    scenario.world.getChain().declareLost(true, false, 4, 5);
    scenario.simulation.runUntil("the second outcome", 8, () -> scenario.listOutcomes().size() > 1);
    scenario.finishScenario();
    assertThat(payment.isFinal()).isTrue();
  }
}
