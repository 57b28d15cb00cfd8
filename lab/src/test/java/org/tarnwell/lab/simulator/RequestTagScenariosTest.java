package org.tarnwell.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tarnwell.testing.ExpectedFailure.expectFailure;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tarnwell.lab.byzantine.Behavior;
import org.tarnwell.lab.simulator.runtime.SimulatedChain;
import org.tarnwell.lab.simulator.runtime.SimulatedNetwork;
import org.tarnwell.lab.simulator.runtime.Topology;
import org.tarnwell.lab.simulator.traffic.SimulatedRequest;
import org.tarnwell.lab.simulator.traffic.TagForger;
import org.tarnwell.protocol.Limits;
import org.tarnwell.protocol.api.Call;
import org.tarnwell.protocol.api.LedgerCall;
import org.tarnwell.protocol.chain.EpochRequest;
import org.tarnwell.protocol.chain.Report;
import org.tarnwell.protocol.chain.SignedReport;
import org.tarnwell.protocol.chain.TakeoverOutcome;
import org.tarnwell.protocol.chain.Transaction;
import org.tarnwell.protocol.chain.Verdict;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.crypto.Hashing;
import org.tarnwell.protocol.crypto.Signature;
import org.tarnwell.protocol.update.Attestation;
import org.tarnwell.protocol.update.QuorumProof;
import org.tarnwell.protocol.update.SignedAttestation;
import org.tarnwell.protocol.update.UpdateId;
import org.tarnwell.protocol.wallet.Action;
import org.tarnwell.protocol.wallet.Address;
import org.tarnwell.protocol.wallet.RequestTags;
import org.tarnwell.protocol.wallet.SignedRequest;
import org.tarnwell.replication.log.UncheckedSignatures;
import org.tarnwell.replication.message.PeerMessage;
import org.tarnwell.replication.storage.LedgerLog;

/** Operator 0 leads the members 1, 2 and 3, which know the binding of the wallet that pays. */
final class RequestTagScenariosTest {
  private static final long SESSION_EXPIRY = 6;

  private final Scenario scenario = new Scenario(3, 1);
  private final Address wallet = scenario.getWallet(0);
  private final TagForger forger =
      new TagForger(scenario.world, scenario.simulation.getModel(), scenario.wallets);

  RequestTagScenariosTest() {
    scenario.wallets.enableTags(SESSION_EXPIRY);
    for (int index = 0; index < 3; index++) {
      scenario.awaitOutcome(scenario.payLocally(), 1);
    }
  }

  private UpdateId proposeForgery(Supplier<SignedRequest> sendForgery) {
    scenario.corruptNodes(List.of(0), Behavior.FORGE_TAGS);
    List<PeerMessage.Propose> proposals = scenario.recordMessages(PeerMessage.Propose.class);
    SignedRequest forged = sendForgery.get();
    scenario.simulation.runBlocks(0.005);
    return proposals.stream()
        .map(PeerMessage.Propose::update)
        .filter(update -> UncheckedSignatures.listRequests(update).contains(forged))
        .findFirst()
        .orElseThrow()
        .header()
        .computeId();
  }

  private boolean isCommitted(UpdateId update) {
    return scenario.simulation.getInvariants().getDurability().isCommitted(update);
  }

  private void assertOnlyOperatorIsConvicted(TakeoverOutcome outcome) {
    assertThat(outcome.verdict()).isEqualTo(Verdict.FRAUD);
    assertThat(scenario.isConvicted(0)).isTrue();
    assertThat(List.of(1, 2, 3)).noneMatch(scenario::isConvicted);
  }

  private void assertRefused(UpdateId forged) {
    TakeoverOutcome outcome = scenario.awaitOutcome();

    assertThat(outcome.base().height()).isLessThan(forged.height());
    assertOnlyOperatorIsConvicted(outcome);
    scenario.finishScenario();
  }

  @Test
  void keepsAnUpdateThatCommittedByTagsThroughRestartsAndATakeover() {
    scenario.dropMessages((_, _, message) -> message instanceof PeerMessage.Certified);
    UpdateId forged = proposeForgery(() -> forger.sendOwnPayment(wallet, _ -> true));
    assertThat(isCommitted(forged)).isTrue();

    scenario.faults.crashNode(0, Scenario.UNTIL_HEALED);
    scenario.listMembers().forEach(member -> scenario.faults.crashNode(member, 0.1));
    scenario.simulation.runBlocks(0.2);
    scenario.freezeLedger(0);

    assertThat(scenario.awaitOutcome().base().height()).isGreaterThanOrEqualTo(forged.height());
    scenario.finishScenario();
  }

  @Test
  void requestWithoutAValidSignatureNeverCommits() {
    UpdateId forged = proposeForgery(() -> forger.sendOwnPayment(wallet, _ -> true));

    expectFailure("unsigned-request-fails-audit", () -> assertThat(isCommitted(forged)).isFalse());
  }

  /** Had member 1 relied on its tag, member 2 could not endorse its report. */
  @Test
  void freezeEndsWithoutAThirdReportIfOneHonestMemberHadNoValidTag() {
    scenario.dropMessages(
        (sender, _, message) ->
            sender == 3
                && (message instanceof PeerMessage.Reports
                    || message instanceof PeerMessage.Endorse
                    || message instanceof PeerMessage.Invalid));
    UpdateId forged = proposeForgery(() -> forger.sendOwnPayment(wallet, member -> member != 2));
    scenario.faults.crashNode(3, Scenario.UNTIL_HEALED);

    assertRefused(forged);
  }

  /** Member 2 has confirmed the update, but never appended it, and then restarts. */
  @Test
  void restartedMemberEndorsesAnUpdateThatItHasConfirmed() {
    SimulatedNetwork.MessageFilter filter =
        scenario.dropMessages(
            (_, recipient, message) -> recipient == 2 && message instanceof PeerMessage.Confirm);
    UpdateId forged = proposeForgery(() -> forger.sendOwnPayment(wallet, _ -> true));
    assertThat(scenario.getReplica(1).headHeight()).isEqualTo(forged.height());
    assertThat(scenario.getReplica(2).headHeight()).isLessThan(forged.height());
    scenario.faults.crashNode(0, Scenario.UNTIL_HEALED);
    scenario.faults.crashNode(2, 0.1);
    scenario.world.getNetwork().getDropFilters().remove(filter);
    scenario.freezeLedger(0);
    scenario.simulation.runBlocks(0.01);
    scenario.faults.crashNode(3, Scenario.UNTIL_HEALED);
    scenario.simulation.runBlocks(0.2);
    scenario.freezeLedger(0);

    assertThat(scenario.awaitOutcome().base()).isEqualTo(forged);
    scenario.finishScenario();
  }

  /** Member 1 reports the update, and member 3 sends no report that would exclude it. */
  @Test
  void memberEndorsesAConfirmedUpdateThatItHasFoundInvalid() {
    List<String> events = scenario.recordEvents(ledger -> ledger == 0);
    scenario.dropMessages(
        (_, recipient, message) -> recipient == 2 && message instanceof PeerMessage.Confirm);
    UpdateId forged = proposeForgery(() -> forger.sendOwnPayment(wallet, _ -> true));
    scenario.faults.crashNode(3, Scenario.UNTIL_HEALED);

    TakeoverOutcome outcome = scenario.awaitOutcome();

    assertThat(events).contains("invalid_update");
    assertThat(outcome.base().height()).isGreaterThanOrEqualTo(forged.height());
    assertOnlyOperatorIsConvicted(outcome);
    scenario.finishScenario();
  }

  /** The others vote for the update, which member 2 calls invalid after its own check. */
  @Test
  void convictsNoMemberThatVotedByItsTags() {
    scenario.dropMessages(
        (_, recipient, message) -> recipient == 2 && message instanceof PeerMessage.Confirm);
    proposeForgery(() -> forger.sendOwnPayment(wallet, _ -> true));

    assertOnlyOperatorIsConvicted(scenario.awaitOutcome());
    scenario.finishScenario();
  }

  /** No honest member can confirm a theft, so no honest member votes for it by its tags. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void convictsAMemberThatVotesForATheft(boolean hasTags) {
    scenario.corruptNodes(List.of(3), Behavior.DOUBLE_VOTE);
    if (hasTags) {
      proposeForgery(() -> forger.stealWithOtherTags(wallet));
    } else {
      scenario.corruptNodes(List.of(0), Behavior.FORGE_TRANSFER);
      scenario.payLocally();
    }

    assertThat(scenario.awaitOutcome().verdict()).isEqualTo(Verdict.FRAUD);
    scenario.simulation.runBlocks(3);

    assertThat(List.of(0, 1, 2, 3)).filteredOn(scenario::isConvicted).containsExactly(0, 3);
    scenario.finishScenario();
  }

  /** One honest verdict and a dishonest one would convict member 1, which has voted by its tags. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void memberThatHasConfirmedSignsNoVerdictAgainstTheVoters(boolean isDiskLost) {
    List<PeerMessage.Invalid> verdicts = scenario.recordMessages(PeerMessage.Invalid.class);
    scenario.dropMessages(
        (_, recipient, message) -> recipient == 2 && message instanceof PeerMessage.Confirm);
    scenario.faults.crashChain(3);
    proposeForgery(() -> forger.sendOwnPayment(wallet, _ -> true));
    if (isDiskLost) {
      scenario.faults.wipeDisks(List.of(2), 0.01);
    }

    assertOnlyOperatorIsConvicted(scenario.awaitOutcome());
    assertThat(verdicts).isNotEmpty().allMatch(PeerMessage.Invalid::isProposerOnly);
    scenario.finishScenario();
  }

  /**
   * Member 1 is frozen in epoch 1, whose handover the chain lacks. A false report extends that
   * epoch's selection to an update of epoch 2, which member 1 has confirmed and member 2 has not.
   */
  @Test
  void selectionOfAnEarlierEpochSkipsNoCheckBeforeAVote() {
    renewEpochAndCrashChain();
    scenario.corruptNodes(List.of(0, 3));
    List<PeerMessage.Confirm> confirmations = scenario.recordMessages(PeerMessage.Confirm.class);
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

    UpdateId forged = proposeForgery(() -> forger.sendOwnPayment(wallet, 2, member -> member != 2));
    assertThat(confirmations).map(PeerMessage.Confirm::update).contains(forged);
    scenario.injectMessage(3, 1, new PeerMessage.Reports(0, List.of(signFalseReport(forged))));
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

  /** Random seeds draw this attack too rarely to cover its variants. */
  @Test
  void randomForgeriesKeepEveryPromise() {
    int commitCount = 0;
    for (long seed = 1; seed <= 12; seed++) {
      Topology topology = Topology.createTopology(8, seed % 2 == 0 ? 3 : 5).withEncoding(false);
      Scenario attacked = new Scenario(topology, seed);
      attacked.wallets.enableTags(Long.MAX_VALUE);
      attacked.simulation.getTraffic().scheduleOperations(20, 1);
      new RandomAttacks(attacked.simulation).forgeTags(attacked.getEpoch());
      attacked.simulation.runBlocks(3);
      attacked.finishScenario();
      commitCount +=
          attacked.simulation.getReachedPoints().contains(CoveragePoint.INVALID_SIGNATURE_COMMITTED)
              ? 1
              : 0;
    }
    assertThat(commitCount).isPositive();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void refusesATheft(boolean hasOtherSession) {
    assertRefused(
        proposeForgery(
            () ->
                hasOtherSession
                    ? forger.stealWithOtherSession(wallet)
                    : forger.stealWithOtherTags(wallet)));
  }

  @Test
  void refusesTheTagsOfAnExpiredSession() {
    scenario.simulation.runBlocks(SESSION_EXPIRY + 1);

    assertRefused(proposeForgery(() -> forger.sendOwnPayment(wallet, _ -> true)));
  }

  @Test
  void invalidTagsOfASignedRequestCauseNoTimeoutOrAccusation() {
    List<String> events = scenario.recordEvents(ledger -> ledger == 0);
    List<PeerMessage.Confirm> confirmations = scenario.recordMessages(PeerMessage.Confirm.class);
    SignedRequest request =
        scenario.wallets.signRequest(
            wallet,
            new Action.Transfer(scenario.wallets.getAddress(0, 1), 7, 10, ""),
            Limits.MAX_EXPIRY_BLOCKS / 2);
    RequestTags tags = scenario.wallets.getSession().createTags(request, member -> member == 1);
    long balance = scenario.getBalance(0);

    scenario
        .world
        .getNode(0)
        .receiveCall(new LedgerCall(0, false, new Call.Submit(request, tags)), _ -> {});
    scenario.simulation.runBlocks(1);

    assertThat(scenario.getBalance(0)).isLessThanOrEqualTo(balance - 7);
    assertThat(confirmations).hasSize(6);
    assertThat(events).doesNotContain("unanimity_timeout", "invalid_update", "freeze");
    scenario.finishScenario();
  }

  @Test
  void withheldConfirmationLeadsToTheLockedPath() {
    scenario.dropMessages(
        (sender, _, message) -> sender == 3 && message instanceof PeerMessage.Confirm);
    List<String> events = scenario.recordEvents(ledger -> ledger == 0);

    assertThat(scenario.awaitOutcome(scenario.payLocally(), 0.15))
        .isEqualTo(SimulatedRequest.State.COMPLETED);
    assertThat(events).contains("unanimity_timeout").doesNotContain("leader_change", "freeze");
    scenario.finishScenario();
  }
}
