package org.tarnwell.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.tarnwell.lab.byzantine.Behavior;
import org.tarnwell.lab.simulator.runtime.SimulatedChain;
import org.tarnwell.lab.simulator.runtime.SimulatedNetwork;
import org.tarnwell.lab.simulator.runtime.SimulatedNode;
import org.tarnwell.lab.simulator.runtime.Topology;
import org.tarnwell.lab.simulator.traffic.SessionForger;
import org.tarnwell.lab.simulator.traffic.SessionForger.Forgery;
import org.tarnwell.lab.simulator.traffic.SimulatedRequest;
import org.tarnwell.protocol.api.Answer;
import org.tarnwell.protocol.api.Call;
import org.tarnwell.protocol.api.LedgerCall;
import org.tarnwell.protocol.api.ProblemCode;
import org.tarnwell.protocol.chain.EpochRequest;
import org.tarnwell.protocol.chain.Report;
import org.tarnwell.protocol.chain.SignedReport;
import org.tarnwell.protocol.chain.TakeoverOutcome;
import org.tarnwell.protocol.chain.Transaction;
import org.tarnwell.protocol.chain.Verdict;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.crypto.Hashing;
import org.tarnwell.protocol.crypto.Signature;
import org.tarnwell.protocol.crypto.Signer;
import org.tarnwell.protocol.update.Attestation;
import org.tarnwell.protocol.update.QuorumProof;
import org.tarnwell.protocol.update.SignedAttestation;
import org.tarnwell.protocol.update.UpdateId;
import org.tarnwell.protocol.wallet.Action;
import org.tarnwell.protocol.wallet.Address;
import org.tarnwell.protocol.wallet.Delegation;
import org.tarnwell.protocol.wallet.Request;
import org.tarnwell.protocol.wallet.SignedRequest;
import org.tarnwell.replication.log.UncheckedSignatures;
import org.tarnwell.replication.message.PeerMessage;
import org.tarnwell.replication.storage.LedgerLog;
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
    assertOnlyOperatorIsConvicted(outcome);
    scenario.finishScenario();
  }

  private void assertOnlyOperatorIsConvicted(TakeoverOutcome outcome) {
    assertThat(outcome.verdict()).isEqualTo(Verdict.FRAUD);
    assertThat(scenario.world.getNodes())
        .map(SimulatedNode::getId)
        .filteredOn(scenario::isConvicted)
        .containsExactly(0);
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
   * signature of its payment fails their checks from then on. The dishonest operator stays down.
   */
  private void upgradeAfterConfirmation(SimulatedRequest payment, UpdateId update) {
    scenario.corruptNodes(List.of(0));
    scenario.faults.crashNode(0, Scenario.UNTIL_HEALED);
    for (int member : scenario.listMembers()) {
      restartWithConfirmation(member, update);
      scenario.world.getNode(member).rejectSignature(payment.getSignedRequest().signature());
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

  /**
   * Upgrades after the members 1 and 3 have prevoted an update by its tags. Member 2 has only
   * confirmed it, and checks its signature when the dishonest operator repeats the proposal.
   */
  private UpdateId upgradeBeforeMemberTwoAppends() {
    scenario.corruptNodes(List.of(0));
    SimulatedNetwork.MessageFilter filter =
        scenario.dropMessages((_, recipient, _) -> recipient == 2);
    SimulatedRequest payment = scenario.payLocally();
    UpdateId tagged = awaitProposal(payment::getSignedRequest);
    List.of(1, 3)
        .forEach(member -> scenario.injectMessage(2, member, new PeerMessage.Echo(0, tagged)));
    scenario.simulation.runBlocks(0.005);
    for (int member : scenario.listMembers()) {
      restartWithConfirmation(member, tagged);
      scenario.world.getNode(member).rejectSignature(payment.getSignedRequest().signature());
    }
    scenario.simulation.runBlocks(0.2);
    scenario.world.getNetwork().getDropFilters().remove(filter);
    return tagged;
  }

  /** Member 1 reports the update, and member 3 sends no report that would exclude it. */
  @Test
  void upgradedMemberEndorsesAConfirmedUpdateThatItHasFoundInvalid() {
    List<String> events = scenario.recordEvents(ledger -> ledger == 0);
    UpdateId tagged = upgradeBeforeMemberTwoAppends();
    scenario.dropMessages(
        (sender, _, message) -> sender == 3 && message instanceof PeerMessage.Reports);
    scenario.simulation.runUntil("member 2's check", 2, () -> events.contains("invalid_update"));
    scenario.faults.crashNode(3, Scenario.UNTIL_HEALED);

    TakeoverOutcome outcome = scenario.awaitOutcome();

    assertThat(outcome.base().height()).isGreaterThanOrEqualTo(tagged.height());
    assertOnlyOperatorIsConvicted(outcome);
    scenario.finishScenario();
  }

  @Test
  void upgradeConvictsNoMemberThatVotedByItsTags() {
    List<PeerMessage.Attest> attests = scenario.recordMessages(PeerMessage.Attest.class);
    UpdateId tagged = upgradeBeforeMemberTwoAppends();

    assertOnlyOperatorIsConvicted(scenario.awaitOutcome());
    assertThat(attests)
        .map(message -> message.attestation().attestation())
        .contains(new Attestation(Attestation.Kind.VOTE, tagged));
    scenario.finishScenario();
  }

  /** Restarts member on a store in which format 4 has confirmed update. */
  private void restartWithConfirmation(int member, UpdateId update) {
    scenario.faults.crashNode(member, 0.1);
    new Rows(scenario.world.getNode(member).getDisk())
        .putRow(UpdateId.class, Table.CONFIRMED_UPDATE.createKey(0, update.height()), update);
  }

  /** One honest verdict and a dishonest one would convict a member that has voted by its tags. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void upgradedMemberThatHasConfirmedSignsNoVerdictAgainstTheVoters(boolean isDiskLost) {
    List<PeerMessage.Invalid> verdicts = scenario.recordMessages(PeerMessage.Invalid.class);
    scenario.corruptNodes(List.of(0));
    SimulatedNetwork.MessageFilter filter =
        scenario.dropMessages((_, recipient, _) -> recipient == 2);
    scenario.faults.crashChain(3);
    SimulatedRequest payment = scenario.payLocally();
    UpdateId tagged = awaitProposal(payment::getSignedRequest);
    scenario.world.getNode(2).rejectSignature(payment.getSignedRequest().signature());
    if (isDiskLost) {
      scenario.faults.wipeDisks(List.of(2), 0.01);
    } else {
      restartWithConfirmation(2, tagged);
    }
    scenario.world.getNetwork().getDropFilters().remove(filter);
    scenario.awaitOutcome();

    assertThat(verdicts).isNotEmpty().allMatch(PeerMessage.Invalid::isProposerOnly);
    assertThat(List.of(1, 2, 3)).noneMatch(scenario::isConvicted);
  }

  /**
   * Member 1 is frozen in epoch 1, whose handover the chain lacks. A false report extends that
   * epoch's selection to an update of epoch 2, which member 1 alone has confirmed in format 4.
   */
  @Test
  void selectionOfAnEarlierEpochSkipsNoCheckBeforeAVote() {
    renewEpochAndCrashChain();
    scenario.corruptNodes(List.of(0, 3));
    List<PeerMessage.Attest> attests = scenario.recordMessages(PeerMessage.Attest.class);
    List<PeerMessage.Invalid> verdicts = scenario.recordMessages(PeerMessage.Invalid.class);
    scenario.dropMessages(
        (_, _, message) ->
            message instanceof PeerMessage.Invalid
                || message instanceof PeerMessage.Conflict
                || message instanceof PeerMessage.Reports);
    Transaction.Equivocation evidence =
        new Transaction.Equivocation(
            signProposal(Hash.ZERO), signProposal(Hashing.hashBytes(new byte[1])));
    scenario.injectMessage(3, 1, new PeerMessage.Conflict(0, evidence));
    scenario.simulation.runBlocks(0.1);
    SimulatedNetwork.MessageFilter filter =
        scenario.dropMessages(
            (_, recipient, message) ->
                recipient == 1
                    && (message instanceof PeerMessage.Propose
                        || message instanceof PeerMessage.Updates));

    UpdateId forged = proposeForgery(Forgery.UNSIGNED_REQUEST);
    restartWithConfirmation(1, forged);
    scenario.simulation.runBlocks(0.15);
    scenario.injectMessage(3, 1, new PeerMessage.Reports(0, List.of(signFalseReport(forged))));
    scenario.simulation.runBlocks(0.01);
    scenario.world.getNetwork().getDropFilters().remove(filter);
    scenario.simulation.runBlocks(0.5);

    assertThat(verdicts).anyMatch(verdict -> !verdict.isProposerOnly());
    assertThat(attests)
        .map(PeerMessage.Attest::attestation)
        .filteredOn(signed -> signed.attestation().update().equals(forged))
        .map(SignedAttestation::signer)
        .doesNotContain(1);
    scenario.finishScenario();
  }

  private void renewEpochAndCrashChain() {
    EpochRequest renewal = new EpochRequest(0, 1, 0, EpochRequest.Kind.RENEW);
    Signature signature = scenario.world.getNode(0).getSigner().signRecord(renewal);
    SimulatedChain chain = scenario.world.getChain();
    chain.submitTransaction(0, new Transaction.RequestEpoch(renewal, signature));
    scenario.simulation.runUntil("a pending epoch", 3, () -> chain.getLedger(0).pendingEpoch() > 0);
    scenario.simulation.runBlocks(0.1);
    scenario.faults.crashChain(Scenario.UNTIL_HEALED);
    scenario.simulation.runUntil("the handover", 4, () -> scenario.getCommittedHead().epoch() == 2);
  }

  private SignedAttestation signProposal(Hash hash) {
    Attestation proposal = new Attestation(Attestation.Kind.PROPOSE, new UpdateId(0, 1, 100, hash));
    return new SignedAttestation(
        proposal, 0, scenario.world.getNode(0).getSigner().signRecord(proposal));
  }

  /** Returns member 3's report of epoch 1, which lists the updates after the handover to head. */
  private SignedReport signFalseReport(UpdateId head) {
    LedgerLog log = new LedgerLog(scenario.world.getNode(1).getDisk(), 0);
    QuorumProof handover = Objects.requireNonNull(log.findHandover());
    List<Hash> hashes = new ArrayList<>();
    for (long height = handover.header().height() + 1; height < head.height(); height++) {
      hashes.add(log.getUpdate(height).header().computeId().hash());
    }
    hashes.add(head.hash());
    Report report =
        new Report(
            0, 1, 3, handover, hashes, null, Verdict.BLAMELESS, null, List.of(), false, Hash.ZERO);
    return new SignedReport(report, scenario.world.getNode(3).getSigner().signRecord(report));
  }

  @Test
  void expiredDelegationLearnsNothingAboutAnId() {
    Signer owner = scenario.world.createWalletSigner(0, 0);
    Signer sessionKey = scenario.world.createAccountSigner(77);
    Address wallet = scenario.getWallet(0);
    long expiry = scenario.world.getChain().getHeight();
    Delegation delegation =
        Delegation.signDelegation(owner, wallet, sessionKey.getPublicKey(), expiry);
    scenario.simulation.runBlocks(1.5);
    SimulatedRequest later = scenario.payLocally();
    scenario.awaitOutcome(later, 1);

    List<Answer> answers = new ArrayList<>();
    for (UUID id : List.of(later.getRequest().id(), new UUID(7, 7))) {
      Request guess = new Request(wallet, id, expiry, new Action.Transfer(wallet, 1, 0, ""));
      SignedRequest signed =
          SignedRequest.signWithSession(
                  sessionKey,
                  List.of(new SignedRequest(guess, sessionKey.signRecord(guess))),
                  List.of(delegation))
              .getFirst();
      for (int node = 0; node < 2; node++) {
        scenario
            .world
            .getNode(node)
            .receiveCall(new LedgerCall(0, node > 0, new Call.Submit(signed)), answers::add);
      }
    }
    scenario.simulation.runBlocks(0.5);

    assertThat(answers)
        .hasSize(4)
        .allMatch(
            answer ->
                answer instanceof Answer.Problem problem && problem.code() == ProblemCode.EXPIRED);
  }
}
