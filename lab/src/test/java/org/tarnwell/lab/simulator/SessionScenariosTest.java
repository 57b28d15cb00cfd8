package org.tarnwell.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.tarnwell.lab.byzantine.Behavior;
import org.tarnwell.lab.simulator.runtime.SimulatedNetwork;
import org.tarnwell.lab.simulator.runtime.SimulatedNode;
import org.tarnwell.lab.simulator.runtime.Topology;
import org.tarnwell.lab.simulator.traffic.SessionForger;
import org.tarnwell.lab.simulator.traffic.SessionForger.Forgery;
import org.tarnwell.lab.simulator.traffic.SimulatedRequest;
import org.tarnwell.protocol.chain.TakeoverOutcome;
import org.tarnwell.protocol.chain.Verdict;
import org.tarnwell.protocol.update.UpdateId;
import org.tarnwell.protocol.wallet.SignedRequest;
import org.tarnwell.replication.log.UncheckedSignatures;
import org.tarnwell.replication.message.PeerMessage;
import org.tarnwell.replication.storage.Rows;
import org.tarnwell.replication.storage.Table;

/** Operator 0 leads the members from 1 on, which have cached the paying wallet's delegation. */
final class SessionScenariosTest {
  private Scenario scenario;
  private SessionForger forger;

  SessionScenariosTest() {
    startScenario(3);
  }

  private void startScenario(int quorumSize) {
    scenario = new Scenario(quorumSize, 1);
    forger = new SessionForger(scenario.world, scenario.wallets);
    scenario.wallets.enableSession();
    for (int index = 0; index < 3; index++) {
      scenario.awaitOutcome(scenario.payLocally(), 1);
    }
  }

  /** Returns the update with the request that sendRequest has just sent. */
  private UpdateId awaitProposal(Supplier<SignedRequest> sendRequest) {
    List<PeerMessage.Propose> proposals = scenario.recordMessages(PeerMessage.Propose.class);
    SignedRequest request = sendRequest.get();
    scenario.simulation.runBlocks(0.005);
    return proposals.stream()
        .map(PeerMessage.Propose::update)
        .filter(update -> UncheckedSignatures.listRequests(update).contains(request))
        .findFirst()
        .orElseThrow()
        .header()
        .computeId();
  }

  private UpdateId proposeForgery(Forgery forgery) {
    scenario.corruptNodes(List.of(0), Behavior.FORGE_TAGS);
    return awaitProposal(() -> forger.sendForgery(0, forgery));
  }

  private boolean isCommitted(UpdateId update) {
    return scenario.simulation.getInvariants().getDurability().isCommitted(update);
  }

  private void assertRefused(UpdateId forged) {
    TakeoverOutcome outcome = scenario.awaitOutcome();

    assertThat(isCommitted(forged)).isFalse();
    assertThat(outcome.base().height()).isLessThan(forged.height());
    assertThat(outcome.verdict()).isEqualTo(Verdict.FRAUD);
    assertThat(scenario.world.getNodes())
        .map(SimulatedNode::getId)
        .filteredOn(scenario::isConvicted)
        .containsExactly(0);
    scenario.finishScenario();
  }

  @ParameterizedTest
  @EnumSource
  void requestWithoutAValidSignatureNeverCommits(Forgery forgery) {
    assertRefused(proposeForgery(forgery));
  }

  @ParameterizedTest
  @EnumSource
  void lockedPathRefusesAForgeryWhileAMemberIsDown(Forgery forgery) {
    startScenario(5);
    scenario.faults.crashNode(5, Scenario.UNTIL_HEALED);
    assertThat(scenario.awaitOutcome(scenario.payLocally(), 1))
        .isEqualTo(SimulatedRequest.State.COMPLETED);

    assertRefused(proposeForgery(forgery));
  }

  @ParameterizedTest
  @EnumSource
  void honestLeaderProposesNoForgeryThatAClientOrMemberSends(Forgery forgery) {
    List<PeerMessage.Propose> proposals = scenario.recordMessages(PeerMessage.Propose.class);

    SignedRequest forged = forger.sendForgery(0, forgery);
    scenario.injectMessage(3, 0, new PeerMessage.Forward(0, List.of(forged), List.of()));
    scenario.awaitOutcome(scenario.payLocally(), 1);

    assertThat(proposals)
        .flatMap(proposal -> UncheckedSignatures.listRequests(proposal.update()))
        .isNotEmpty()
        .doesNotContain(forged);
    scenario.finishScenario();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void convictsAMemberThatVotesForATheft(boolean hasDelegation) {
    scenario.corruptNodes(List.of(3), Behavior.DOUBLE_VOTE);
    if (hasDelegation) {
      proposeForgery(Forgery.FOREIGN_DELEGATION);
    } else {
      scenario.corruptNodes(List.of(0), Behavior.FORGE_TRANSFER);
      scenario.payLocally();
    }

    assertThat(scenario.awaitOutcome().verdict()).isEqualTo(Verdict.FRAUD);
    scenario.simulation.runBlocks(3);

    assertThat(List.of(0, 1, 2, 3)).filteredOn(scenario::isConvicted).containsExactly(0, 3);
    scenario.finishScenario();
  }

  /** Random seeds draw this attack too rarely to cover its variants. */
  @Test
  void randomForgeriesKeepEveryPromise() {
    int convictionCount = 0;
    for (long seed = 1; seed <= 12; seed++) {
      Topology topology = Topology.createTopology(8, seed % 2 == 0 ? 3 : 5).withEncoding(false);
      Scenario attacked = new Scenario(topology, seed);
      attacked.wallets.enableSession();
      attacked.simulation.getTraffic().scheduleOperations(20, 1);
      new RandomAttacks(attacked.simulation).forgeTags(attacked.getEpoch());
      attacked.simulation.runBlocks(3);
      attacked.finishScenario();
      convictionCount += attacked.isConvicted(0) ? 1 : 0;
    }
    assertThat(convictionCount).isPositive();
  }

  /**
   * Restarts the members on stores in which format 4 has confirmed update by its tags. The
   * signature of its payment fails their checks from then on. The operator stays down.
   */
  private void upgradeAfterConfirmation(SimulatedRequest payment, UpdateId update) {
    scenario.faults.crashNode(0, Scenario.UNTIL_HEALED);
    for (int member : scenario.listMembers()) {
      SimulatedNode node = scenario.world.getNode(member);
      scenario.faults.crashNode(member, 0.1);
      node.rejectSignature(payment.getSignedRequest().signature());
      new Rows(node.getDisk())
          .putRow(UpdateId.class, Table.CONFIRMED_UPDATE.createKey(0, update.height()), update);
    }
  }

  @Test
  void upgradeKeepsAnUpdateThatCommittedByTags() {
    scenario.dropMessages((_, _, message) -> message instanceof PeerMessage.Certified);
    SimulatedRequest payment = scenario.payLocally();
    UpdateId tagged = awaitProposal(payment::getSignedRequest);
    assertThat(isCommitted(tagged)).isTrue();
    upgradeAfterConfirmation(payment, tagged);
    scenario.simulation.runBlocks(0.2);
    scenario.freezeLedger(0);

    assertThat(scenario.awaitOutcome().base().height()).isGreaterThanOrEqualTo(tagged.height());
    assertThat(List.of(0, 1, 2, 3)).noneMatch(scenario::isConvicted);
    scenario.finishScenario();
  }

  /**
   * Member 2 has echoed the update and not appended it, member 1 reports it, and member 3 sends no
   * report.
   */
  @Test
  void upgradedMemberEndorsesAnUpdateThatItHasConfirmed() {
    SimulatedNetwork.MessageFilter filter =
        scenario.dropMessages((_, recipient, _) -> recipient == 2);
    SimulatedRequest payment = scenario.payLocally();
    UpdateId tagged = awaitProposal(payment::getSignedRequest);
    List.of(1, 3)
        .forEach(member -> scenario.injectMessage(2, member, new PeerMessage.Echo(0, tagged)));
    scenario.simulation.runBlocks(0.005);
    upgradeAfterConfirmation(payment, tagged);
    scenario.simulation.runBlocks(0.2);
    assertThat(scenario.getReplica(1).headHeight()).isEqualTo(tagged.height());
    assertThat(scenario.getReplica(2).headHeight()).isLessThan(tagged.height());
    scenario.freezeLedger(0);
    scenario.faults.crashNode(3, Scenario.UNTIL_HEALED);
    scenario.world.getNetwork().getDropFilters().remove(filter);

    assertThat(scenario.awaitOutcome().base()).isEqualTo(tagged);
    scenario.finishScenario();
  }
}
