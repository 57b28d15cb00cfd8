package org.tarnwell.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tarnwell.lab.simulator.Scenario.UNTIL_HEALED;
import static org.tarnwell.lab.simulator.traffic.SimulatedRequest.State.COMPLETED;
import static org.tarnwell.testing.ExpectedFailure.expectFailure;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tarnwell.lab.simulator.fault.FaultInjector;
import org.tarnwell.protocol.chain.Transaction;
import org.tarnwell.protocol.update.Attestation;
import org.tarnwell.protocol.update.SignedAttestation;
import org.tarnwell.protocol.update.Update;
import org.tarnwell.protocol.update.UpdateId;
import org.tarnwell.replication.message.PeerMessage;

/** Restarts while member 5, which may hold a signature that a disk has lost, is down. */
class UndetectedRollbackTest {
  private final Scenario scenario = new Scenario(5, 1);

  /** Rolls the disk of leader back to before a proposal that has reached only member 5. */
  private void rollBackProposal(int leader, double downBlocks, double holderDownBlocks) {
    FaultInjector.DiskImage image = scenario.faults.captureDisk(leader);
    scenario.dropMessages(
        (sender, recipient, message) ->
            sender == 5
                || (sender == leader
                    && recipient != 5
                    && !(message instanceof PeerMessage.Beacon)));
    scenario.simulation.runUntil(
        "a proposal at member 5",
        0.4,
        () -> scenario.getReplica(5).headHeight() > scenario.getReplica(4).headHeight());
    scenario.simulation.runBlocks(0.005);
    scenario.faults.crashNode(5, holderDownBlocks);
    assertThat(scenario.faults.restoreDisk(image, false, downBlocks)).isTrue();
    scenario.world.getNetwork().getDropFilters().clear();
  }

  @ParameterizedTest
  @ValueSource(doubles = {1, 2.8, 5})
  void operatorIsNotConvictedAfterARestartOfAllParticipants(double holderDownBlocks) {
    rollBackProposal(0, 0.3, holderDownBlocks);
    IntStream.range(1, 5).forEach(member -> scenario.faults.crashNode(member, 0.3));
    assertThat(scenario.awaitOutcome(scenario.payLocally(), 5)).isEqualTo(COMPLETED);
    scenario.simulation.runBlocks(8);

    assertThat(scenario.isConvicted(0)).isFalse();
    assertThat(scenario.listMembers()).containsExactly(1, 2, 3, 4, 5);
    scenario.finishScenario();
  }

  @Test
  void lastMemberThatStartsLateChangesNoLeader() {
    IntStream.rangeClosed(0, 5)
        .forEach(node -> scenario.faults.crashNode(node, node < 5 ? 0.3 : 1.5));
    scenario.simulation.runBlocks(1.5);

    assertThat(scenario.awaitOutcome(scenario.payLocally(), 0.5)).isEqualTo(COMPLETED);
    assertThat(scenario.getReplica(0).view()).isZero();
  }

  @Test
  void rollingRestartWithADeadMemberNeedsNoChain() {
    scenario.faults.crashChain(UNTIL_HEALED);
    scenario.faults.killNode(5, UNTIL_HEALED);
    for (int node = 0; node < 5; node++) {
      scenario.faults.killNode(node, 0.2);
      assertThat(scenario.awaitOutcome(scenario.payLocally(), 1)).isEqualTo(COMPLETED);
      scenario.simulation.runBlocks(2);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {5, 7})
  void simultaneousRestartWithADeadMemberNeedsNoChain(int memberCount) {
    Scenario restarted = new Scenario(memberCount, 1);
    restarted.faults.crashChain(UNTIL_HEALED);
    restarted.faults.killNode(memberCount, UNTIL_HEALED);
    // The second restart finds a member in the lead.
    for (int restartCount = 0; restartCount < 2; restartCount++) {
      IntStream.range(0, memberCount).forEach(node -> restarted.faults.killNode(node, 0.2));
      assertThat(restarted.awaitOutcome(restarted.payLocally(), 5)).isEqualTo(COMPLETED);
    }
  }

  @Test
  void deadMemberAddsNoWaitToASimultaneousRestart() {
    assertThat(isPaidWithinABlockOfARestart(false)).isTrue();
    boolean isPaid = isPaidWithinABlockOfARestart(true);
    expectFailure("restarts-beside-dead-member-pause-ledger", () -> assertThat(isPaid).isTrue());
  }

  private static boolean isPaidWithinABlockOfARestart(boolean isMemberDead) {
    Scenario restarted = new Scenario(5, 1);
    restarted.faults.crashChain(UNTIL_HEALED);
    if (isMemberDead) {
      restarted.faults.killNode(5, UNTIL_HEALED);
    }
    IntStream.range(0, 5).forEach(node -> restarted.faults.killNode(node, 0.2));
    var payment = restarted.payLocally();
    restarted.simulation.runBlocks(1);
    return payment.getState() == COMPLETED;
  }

  @Test
  void operatorIsNotConvictedAfterARestartOfAllParticipantsWithoutTheChain() {
    rollBackProposal(0, 0.3, 8);
    scenario.faults.crashChain(8);
    IntStream.range(1, 5).forEach(member -> scenario.faults.crashNode(member, 0.3));
    assertThat(scenario.awaitOutcome(scenario.payLocally(), 5)).isEqualTo(COMPLETED);
    scenario.simulation.runBlocks(12);

    assertThat(scenario.isConvicted(0)).isFalse();
    scenario.finishScenario();
  }

  /** Member 5 submits the lost proposal of member 1, and any vote of it at that height. */
  private void rollBackLeadingMember(
      double downBlocks, double holderDownBlocks, List<Integer> restartedNodes) {
    scenario.faults.killNode(0, 10);
    assertThat(scenario.awaitOutcome(scenario.payLocally(), 1)).isEqualTo(COMPLETED);
    scenario.simulation.runBlocks(0.15);
    assertThat(scenario.getReplica(5).leader()).isEqualTo(1);
    List<PeerMessage.Propose> proposals = scenario.recordMessages(PeerMessage.Propose.class);
    rollBackProposal(1, downBlocks, holderDownBlocks);
    restartedNodes.forEach(node -> scenario.faults.crashNode(node, downBlocks));
    Update lost = proposals.getFirst().update();
    UpdateId lostId = lost.header().computeId();
    SignedAttestation proposal =
        new SignedAttestation(
            new Attestation(Attestation.Kind.PROPOSE, lostId), 1, lost.signature());
    List<PeerMessage.Attest> votes = scenario.recordMessages(PeerMessage.Attest.class);
    assertThat(scenario.awaitOutcome(scenario.payLocally(), 5)).isEqualTo(COMPLETED);
    votes.stream()
        .map(PeerMessage.Attest::attestation)
        .filter(vote -> vote.signer() == 1 && vote.attestation().update().conflictsWith(lostId))
        .findFirst()
        .ifPresent(
            vote ->
                scenario
                    .world
                    .getChain()
                    .submitFromNode(5, new Transaction.Equivocation(proposal, vote)));
    scenario.simulation.runBlocks(5);
  }

  @Test
  void memberOnAnUndetectedOldDiskIsNotConvicted() {
    rollBackLeadingMember(0.001, 1, List.of());

    expectFailure(
        "undetected-member-rollback", () -> assertThat(scenario.isConvicted(1)).isFalse());
  }

  /** Without member 5 a commit needs the vote of member 1, so only a new epoch protects it. */
  @Test
  void memberIsNotConvictedAfterARestartOfAllParticipants() {
    rollBackLeadingMember(0.3, 2, List.of(2, 3, 4));

    assertThat(scenario.isConvicted(1)).isFalse();
  }
}
