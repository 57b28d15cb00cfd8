package org.tarnwell.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.tarnwell.lab.simulator.fault.FaultInjector.DiskImage;
import org.tarnwell.lab.simulator.runtime.SimulatedChain;
import org.tarnwell.lab.simulator.runtime.Topology;
import org.tarnwell.lab.simulator.traffic.SimulatedRequest.State;
import org.tarnwell.protocol.chain.TakeoverOutcome;
import org.tarnwell.protocol.update.UpdateId;
import org.tarnwell.replication.host.NodeHost;
import org.tarnwell.replication.message.PeerMessage;
import org.tarnwell.replication.storage.LedgerLog;

/** Freezes in which fewer than a majority of the members have an intact disk. */
class LostStateScenariosTest {
  private static List<DiskImage> captureDisks(Scenario scenario, List<Integer> nodes) {
    return nodes.stream().map(scenario.faults::captureDisk).toList();
  }

  private static UpdateId completePayment(Scenario scenario) {
    assertThat(scenario.awaitOutcome(scenario.payLocally(), 1)).isEqualTo(State.COMPLETED);
    return scenario.getCommittedHead();
  }

  /** Bypasses the fault injector, which ends all faults while any report window is at risk. */
  private static void stopNode(Scenario scenario, int node, double blocks) {
    scenario.simulation.getModel().markImpaired(node);
    scenario.world.getNode(node).killNode();
    scenario.world.getLoop().scheduleAfterBlocks(blocks, scenario.world.getNode(node)::startNode);
  }

  private static void assertResumesAfterDeclaration(Scenario scenario, UpdateId committed) {
    Runbook.waitForNodes(scenario);
    Runbook.declareRecoveredMembers(scenario);
    assertResumesWith(scenario, committed);
  }

  /** The invariants check that the base descends from every committed update. */
  private static void assertResumesWith(Scenario scenario, UpdateId committed) {
    assertThat(scenario.awaitOutcome().base().height()).isGreaterThanOrEqualTo(committed.height());
    assertThat(scenario.awaitOutcome(scenario.payLocally(), 25)).isEqualTo(State.COMPLETED);
    scenario.finishScenario();
    assertThat(scenario.simulation.getModel().isCaptured(0)).isFalse();
  }

  /** Drops the messages that pass a certificate to recipients without a proposal. */
  private static void dropCertificates(Scenario scenario, List<Integer> recipients) {
    scenario.dropMessages(
        (_, recipient, message) ->
            recipients.contains(recipient)
                && (message instanceof PeerMessage.Certified
                    || message instanceof PeerMessage.Announce
                    || (message instanceof PeerMessage.Updates updates
                        && updates.certificate() != null)));
  }

  /** After 36 blocks the operator is deposed for silence, and still holds the last copy. */
  @ParameterizedTest
  @CsvSource({"3,12", "5,12", "7,12", "3,36"})
  void restoredMembersWaitForTheOperatorThatHoldsTheLastCopy(int quorumSize, int absentBlocks) {
    Scenario scenario = new Scenario(quorumSize, 1);
    List<String> events = scenario.recordEvents(ledger -> ledger == 0);
    List<DiskImage> images = captureDisks(scenario, scenario.listMembers());
    UpdateId committed = completePayment(scenario);
    stopNode(scenario, 0, absentBlocks);
    scenario.faults.restoreDisks(images, 0.1);
    scenario.simulation.runBlocks(absentBlocks - 1);

    assertThat(scenario.listOutcomes()).isEmpty();
    assertThat(events).contains("freeze_waiting");
    Runbook.waitForNodes(scenario);
    Runbook.declareAtOnce(scenario);
    assertResumesWith(scenario, committed);
  }

  /** Member 3 is intact, but was cut off while the payment committed. */
  @Test
  void restoredMembersDoNotRelyOnAnIntactMemberThatLags() {
    Scenario scenario = new Scenario(5, 1);
    List<DiskImage> images = captureDisks(scenario, List.of(1, 2, 4, 5));
    scenario.faults.isolateNodes(List.of(3), 1);
    UpdateId committed = completePayment(scenario);
    stopNode(scenario, 0, 12);
    scenario.faults.restoreDisks(images, 0.1);
    assertResumesAfterDeclaration(scenario, committed);
  }

  /** Only the operator's backup is recent, and its updates arrive late. */
  @Test
  void restoredMembersCatchUpWithARestoredPeer() {
    Scenario scenario = new Scenario(3, 1);
    List<DiskImage> images = captureDisks(scenario, scenario.listMembers());
    UpdateId committed = completePayment(scenario);
    scenario.faults.restoreDisks(captureDisks(scenario, List.of(0)), 0.1);
    scenario.faults.restoreDisks(images, 0.1);
    scenario.dropMessages(
        (_, _, message) ->
            message instanceof PeerMessage.Updates || message instanceof PeerMessage.Certified);
    scenario.simulation.runBlocks(11);

    assertThat(scenario.listOutcomes()).isEmpty();
    scenario.world.getNetwork().getDropFilters().clear();
    assertResumesAfterDeclaration(scenario, committed);
  }

  /**
   * The operator stores forkLength proposals that nobody receives, and stops for 3 blocks. Member 1
   * then commits other updates, which this returns the last of, and the last member gets no
   * certificate. It stops for 4.5 blocks, and the others are restored and copy the operator's fork.
   */
  private static UpdateId loseCommitBesideFork(Scenario scenario, int forkLength) {
    scenario.simulation.runUntil(
        "equal certified heads",
        1,
        () ->
            scenario.getEpoch().listParticipants().stream()
                .map(scenario::getReplica)
                .allMatch(
                    replica ->
                        replica.certifiedHeight() == replica.headHeight()
                            && replica.headHeight() == scenario.getCommittedHead().height()));
    long forkHeight = scenario.getCommittedHead().height();
    List<Integer> members = scenario.listMembers();
    List<DiskImage> images = captureDisks(scenario, members.subList(0, members.size() - 1));
    scenario.dropMessages((sender, _, _) -> sender == 0);
    while (scenario.getReplica(0).headHeight() < forkHeight + forkLength) {
      scenario.payLocally();
      scenario.simulation.runBlocks(0.01);
    }
    stopNode(scenario, 0, 3);
    scenario.world.getNetwork().getDropFilters().clear();
    dropCertificates(scenario, List.of(members.getLast()));
    while (scenario.getCommittedHead().height() == forkHeight) {
      scenario.simulation.runBlocks(0.0001);
    }
    UpdateId committed = scenario.getCommittedHead();
    assertThat(scenario.getReplica(members.getLast()).certifiedHeight()).isEqualTo(forkHeight);
    stopNode(scenario, members.getLast(), 4.5);
    scenario.faults.restoreDisks(images, 0.1);
    scenario.world.getNetwork().getDropFilters().clear();
    scenario.simulation.runBlocks(4.4);
    // The operator extends its fork if it leads again.
    assertThat(scenario.getReplica(1).headHeight())
        .isEqualTo(scenario.getReplica(0).headHeight())
        .isGreaterThanOrEqualTo(forkHeight + forkLength);
    return committed;
  }

  /** With 3 members every commit needs all votes, so the intact member rules out the fork. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void restoredMembersLeaveAForkThatAnIntactMemberRulesOut(int forkLength) {
    Scenario scenario = new Scenario(3, 1);
    assertResumesAfterDeclaration(scenario, loseCommitBesideFork(scenario, forkLength));
  }

  /** With 5 members the fork may have been committed without the one intact member. */
  @Test
  void restoredMembersDoNotChooseBetweenTwoUnprovenLogs() {
    Scenario scenario = new Scenario(5, 1);
    List<DiskImage> images = captureDisks(scenario, List.of(0, 1, 2, 3, 4));
    UpdateId committed = loseCommitBesideFork(scenario, 3);
    scenario.simulation.runBlocks(10);
    assertThat(scenario.listOutcomes()).isEmpty();

    // The administrators discard the fork.
    for (DiskImage image : images) {
      stopNode(scenario, image.node(), 0.1);
      scenario.world.getNode(image.node()).replaceDisk(image.disk().createCopy(), true);
    }
    assertResumesAfterDeclaration(scenario, committed);
  }

  /** The intact member's report decides, once the others are declared. */
  @Test
  void ledgerResumesBesideTwoUnprovenLogs() {
    Scenario scenario = new Scenario(5, 1);
    assertResumesAfterDeclaration(scenario, loseCommitBesideFork(scenario, 3));
  }

  /** The destination's nodes bring the debit's certificate to the report window. */
  @Test
  void ledgerResumesAfterTheLossOfACreditedDebit() {
    Scenario scenario = Scenario.createWithLostCommits(Topology.createTopology(8, 3), 1, 0);
    List<DiskImage> images = captureDisks(scenario, scenario.listMembers());
    long backupHeight = scenario.getReplica(0).headHeight();
    assertThat(scenario.awaitOutcome(scenario.sendPayment(0, 4, 5), 2)).isEqualTo(State.COMPLETED);
    stopNode(scenario, 0, 1000);
    scenario.listMembers().forEach(member -> stopNode(scenario, member, 0.1));
    images.forEach(
        image -> scenario.world.getNode(image.node()).replaceDisk(image.disk().createCopy(), true));
    Runbook.declareRecoveredMembers(scenario);
    assertThat(scenario.awaitOutcome().base().height()).isGreaterThan(backupHeight);
    scenario.simulation.runBlocks(8);
    Runbook.declareBase(scenario, 0, 0);
    scenario.simulation.runBlocks(25);

    assertThat(scenario.getCommittedHead().epoch()).isGreaterThan(1);
  }

  /** The members' own copies are complete, but they cannot know that. */
  @Test
  void restoredMembersResumeWithoutALostOperator() {
    Scenario scenario = new Scenario(3, 1);
    UpdateId committed = completePayment(scenario);
    stopNode(scenario, 0, 22);
    scenario.simulation.runBlocks(1);
    scenario.faults.restoreDisks(captureDisks(scenario, List.of(1, 2)), 0.1);
    scenario.simulation.runBlocks(12);
    assertThat(scenario.listOutcomes()).isEmpty();

    scenario.world.getChain().declareLost(false, true, 1, 2);
    scenario.awaitOutcome();
    assertThat(scenario.world.getNode(0).isRunning()).isFalse();
    assertResumesWith(scenario, committed);
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 5, 7})
  void intactMajorityResumesWithoutTheOperator(int quorumSize) {
    Scenario scenario = new Scenario(quorumSize, 1);
    List<DiskImage> images =
        captureDisks(scenario, scenario.listMembers().subList(0, quorumSize / 2));
    UpdateId committed = completePayment(scenario);
    stopNode(scenario, 0, 20);
    scenario.faults.restoreDisks(images, 0.1);
    assertThat(scenario.awaitOutcome(scenario.payLocally(), 15)).isEqualTo(State.COMPLETED);
    scenario.freezeLedger(0);
    scenario.awaitOutcome();
    assertThat(scenario.world.getNode(0).isRunning()).isFalse();
    assertResumesWith(scenario, committed);
  }

  /** The members wrongly declare the operator lost, so the chain voids the payment. */
  @Test
  void operatorKeepsACopyOfCertifiedUpdatesThatTheChainVoided() {
    Scenario scenario = new Scenario(3, 1);
    List<String> events = scenario.recordEvents(ledger -> ledger == 0);
    List<DiskImage> images = captureDisks(scenario, scenario.listMembers());
    UpdateId committed = completePayment(scenario);
    scenario.simulation.getModel().recordCapture(scenario.getEpoch());
    stopNode(scenario, 0, 15);
    scenario.faults.restoreDisks(images, 0.1);
    scenario.simulation.runBlocks(1);
    Runbook.declareRecoveredMembers(scenario);
    assertThat(scenario.awaitOutcome().base().height()).isLessThan(committed.height());
    scenario.simulation.runBlocks(15);

    assertThat(events).containsOnlyOnce(NodeHost.CERTIFIED_ROLLBACK_EVENT);
    assertThat(new LedgerLog(scenario.world.getNode(0).getDisk(), 0).listVoidUpdates(100))
        .filteredOn(copy -> copy.executed().update().header().computeId().equals(committed))
        .singleElement()
        .satisfies(copy -> assertThat(copy.certificate()).isNotNull());
    assertThat(scenario.getReplica(0).certifiedHeight()).isGreaterThan(committed.height());
  }

  /** Ledger 0 keeps 3 members of 7. Ledger 1 keeps 1 of 5, so it stays frozen and never answers. */
  @Test
  void paymentToASilentPeerIsProvenExpiredAfterADeclarationWithSurvivors() {
    Scenario scenario = new Scenario(Topology.createTopology(10, 7).withOtherQuorumSize(5), 1);
    List<Integer> lost = List.of(2, 3, 4, 6);
    scenario.faults.wipeDisks(lost, 0.5);
    scenario.simulation.runBlocks(8);
    SimulatedChain chain = scenario.world.getChain();
    chain.declareLost(
        chain.getState().createLedgerDeclaration(0, lost, true), List.of(), List.of());
    assertThat(scenario.awaitOutcome().baseSource())
        .isEqualTo(TakeoverOutcome.BaseSource.DECLARATION);

    assertThat(
            scenario.awaitOutcome(
                scenario.wallets.sendPayment(scenario.getWallet(0), scenario.getWallet(1), 5, 2),
                8))
        .isEqualTo(State.EXPIRED);
    assertThat(chain.getLedger(1).takeover()).isNotNull();
  }
}
