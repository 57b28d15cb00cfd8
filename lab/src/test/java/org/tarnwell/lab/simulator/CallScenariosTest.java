package org.tarnwell.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.tarnwell.lab.simulator.runtime.SimulatedNetwork;
import org.tarnwell.lab.simulator.runtime.Topology;
import org.tarnwell.lab.simulator.traffic.SimulatedRequest;
import org.tarnwell.protocol.Limits;
import org.tarnwell.protocol.api.Answer;
import org.tarnwell.protocol.api.Call;
import org.tarnwell.protocol.api.LedgerCall;
import org.tarnwell.protocol.api.ProblemCode;
import org.tarnwell.protocol.crypto.Signature;
import org.tarnwell.protocol.crypto.Signer;
import org.tarnwell.protocol.encoding.Json;
import org.tarnwell.protocol.update.Receipt;
import org.tarnwell.protocol.update.UpdateId;
import org.tarnwell.protocol.verification.OutcomeChecks;
import org.tarnwell.protocol.verification.ProofVerifier;
import org.tarnwell.protocol.verification.StatementTally;
import org.tarnwell.protocol.wallet.Action;
import org.tarnwell.protocol.wallet.Address;
import org.tarnwell.protocol.wallet.EntryType;
import org.tarnwell.protocol.wallet.GrantIds;
import org.tarnwell.protocol.wallet.GrantTerms;
import org.tarnwell.protocol.wallet.GrantUse;
import org.tarnwell.protocol.wallet.Request;
import org.tarnwell.protocol.wallet.SignedRequest;
import org.tarnwell.protocol.wallet.WalletKeys;
import org.tarnwell.replication.message.PeerMessage;

/** What nodes answer to single calls about ids, keys and incoming payments. */
class CallScenariosTest {
  private final Scenario scenario = new Scenario(5, 1);
  private final Address wallet = scenario.getWallet(0);
  private final Signer owner = scenario.world.createWalletSigner(0, 0);
  private final Signer stranger = scenario.world.createWalletSigner(0, 77);
  private final ProofVerifier proofs =
      new ProofVerifier(
          scenario.world.getChain().getReader()::findEpoch, scenario.world.getVerifier());

  private Answer callNode(int node, Call call) {
    List<Answer> answers = new ArrayList<>();
    scenario
        .world
        .getNode(node)
        .postInput(events -> events.onCall(new LedgerCall(0, false, call), answers::add));
    scenario.simulation.runUntil("an answer to " + call, 2, () -> !answers.isEmpty());
    return answers.getFirst();
  }

  private Request createRequest(UUID id, Action action) {
    return new Request(wallet, id, scenario.world.getChain().getHeight() + 30, action);
  }

  private Answer submitRequest(Signer signer, UUID id, Action action) {
    return callNode(
        0, new Call.Submit(SignedRequest.signRequest(signer, createRequest(id, action))));
  }

  private StatementTally askMembers(Call call) {
    scenario.simulation.runBlocks(0.3);
    StatementTally tally = new StatementTally(scenario.getEpoch(), scenario.world.getVerifier());
    for (int member : scenario.listMembers()) {
      if (callNode(member, call) instanceof Answer.SignedStatement statement) {
        tally.addAnswer(statement);
      }
    }
    return tally;
  }

  private static void assertProblem(Answer answer, ProblemCode expected) {
    assertThat(answer)
        .isInstanceOfSatisfying(
            Answer.Problem.class, problem -> assertThat(problem.code()).isEqualTo(expected));
  }

  @Test
  void membersAttestOnlyIdsWithoutAResultEvenAfterTheReplayWindow() {
    UUID paidId = scenario.payLocally().getRequest().id();
    UUID rejectedId = scenario.sendPayment(0, 1, 1_000_000).getRequest().id();
    UUID unusedId = new UUID(1, 1);
    scenario.simulation.runBlocks(70);

    StatementTally tally =
        askMembers(new Call.GetAbsence(wallet.key(), List.of(paidId, rejectedId, unusedId)));

    long chainHeight = scenario.world.getChain().getHeight();
    assertThat(tally.isAbsent(wallet, unusedId, chainHeight - 2)).isTrue();
    assertThat(tally.isAbsent(wallet, unusedId, chainHeight + 1)).isFalse();
    assertThat(tally.isAbsent(wallet, paidId, 0)).isFalse();
    assertThat(tally.isAbsent(wallet, rejectedId, 0)).isFalse();
  }

  @Test
  void membersStateThatTheLedgerHasNoDeclaredBase() {
    StatementTally tally = askMembers(new Call.GetDeclaration());
    long chainHeight = scenario.world.getChain().getHeight();
    assertThat(tally.confirmsDeclaration(false, chainHeight - 2)).isTrue();
    assertThat(tally.confirmsDeclaration(false, chainHeight + 1)).isFalse();
    assertThat(tally.confirmsDeclaration(true, 0)).isFalse();
  }

  @Test
  void membersConfirmOnlyCommittedUpdates() {
    UpdateId committed = scenario.getCommittedHead();
    assertThat(askMembers(new Call.GetCommit(committed.height())).isCommitted(committed)).isTrue();
    assertProblem(
        callNode(1, new Call.GetCommit(committed.height() + 1000)), ProblemCode.UNAVAILABLE);
  }

  @Test
  void payeeFindsEachSendersCreditAndPayerItsRefund() {
    UUID id = new UUID(2, 2);
    for (int source : List.of(2, 1)) {
      Request request =
          new Request(
              scenario.getWallet(source),
              id,
              30,
              new Action.Transfer(wallet, 10L * source, 10, ""));
      scenario.awaitOutcome(
          scenario.wallets.submitRequest(
              SignedRequest.signRequest(scenario.world.createWalletSigner(source, 0), request)),
          3);
    }
    SimulatedRequest refunded =
        scenario.wallets.sendPayment(wallet, scenario.wallets.getAddress(1, 99), 33);
    scenario.simulation.runBlocks(1);

    assertThat(getIncomingAmount(id, EntryType.CREDIT, null)).isEqualTo(20);
    assertThat(getIncomingAmount(id, EntryType.CREDIT, scenario.getWallet(1))).isEqualTo(10);
    assertThat(getIncomingAmount(refunded.getRequest().id(), EntryType.REFUND, null)).isEqualTo(33);
    assertProblem(
        callNode(0, new Call.GetIncoming(wallet.key(), id, EntryType.REFUND, null)),
        ProblemCode.NOT_FOUND);
    assertProblem(
        callNode(0, new Call.GetIncoming(stranger.getPublicKey(), id, EntryType.CREDIT, null)),
        ProblemCode.NOT_FOUND);
  }

  private long getIncomingAmount(UUID id, EntryType type, Address counterparty) {
    Call.GetIncoming call = new Call.GetIncoming(wallet.key(), id, type, counterparty);
    return OutcomeChecks.verifyIncoming(
            proofs, 0, call, ((Answer.Outcome) callNode(0, call)).proof())
        .amount();
  }

  @Test
  void strangerLearnsNoOutcomeBySigningAWalletsId() {
    SimulatedRequest payment = scenario.payLocally();
    scenario.awaitOutcome(payment, 2);
    UUID id = payment.getRequest().id();

    assertProblem(submitRequest(stranger, id, new Action.Cancel()), ProblemCode.UNAUTHORIZED);
    assertProblem(
        submitRequest(stranger, id, new Action.Transfer(wallet, 1, 10, "")),
        ProblemCode.UNAUTHORIZED);
  }

  @Test
  void replacedKeyGetsItsRotationsOutcomeAndNothingElse() {
    Action rotation = new Action.SetSigningKey(stranger.getPublicKey());
    Action payment = new Action.Transfer(scenario.wallets.getAddress(0, 1), 1, 10, "");
    assertThat(submitRequest(owner, new UUID(3, 1), rotation)).isInstanceOf(Answer.Outcome.class);
    assertThat(submitRequest(owner, new UUID(3, 1), rotation)).isInstanceOf(Answer.Outcome.class);

    assertProblem(submitRequest(owner, new UUID(3, 2), payment), ProblemCode.UNAUTHORIZED);
    assertThat(submitRequest(stranger, new UUID(3, 2), payment)).isInstanceOf(Answer.Outcome.class);
  }

  @Test
  void eachRequestOfABatchHasItsOwnOutcome() {
    List<Request> requests =
        IntStream.range(0, 40)
            .mapToObj(
                index ->
                    createRequest(
                        new UUID(4, index),
                        new Action.Transfer(
                            scenario.getWallet(index % 3), index == 7 ? 1_000_000 : 1, 10, "")))
            .toList();
    List<SimulatedRequest> rows =
        SignedRequest.signRequests(owner, requests).stream()
            .map(scenario.wallets::submitRequest)
            .toList();
    scenario.simulation.runBlocks(1);

    assertThat(rows)
        .filteredOn(row -> row.getState() != SimulatedRequest.State.COMPLETED)
        .containsExactly(rows.get(7));
    assertThat(rows.get(7).getState()).isEqualTo(SimulatedRequest.State.REJECTED);
  }

  @Test
  void noOutcomeShowsABalance() {
    UUID id = new UUID(5, 1);
    Address payee = scenario.wallets.getAddress(0, 1);
    Answer.Outcome local =
        (Answer.Outcome) submitRequest(owner, id, new Action.Transfer(payee, 1, 10, ""));
    scenario.awaitOutcome(scenario.sendPayment(1, 0, 5), 2);
    OutcomeChecks.verifyReceipt(
        proofs, new Receipt(Receipt.VERSION, local.proof(), local.credit()));

    assertThat(
            List.of(
                local,
                callNode(0, new Call.GetOutcome(wallet.key(), id)),
                callNode(0, new Call.GetCredit(1, 1)),
                callNode(0, new Call.GetIncoming(payee.key(), id, EntryType.CREDIT, null))))
        .map(Json::writeString)
        .allSatisfy(
            json -> assertThat(json).contains("redacted_entry").doesNotContain("\"balance\""));
  }

  @Test
  void sourceDefersADebitWhileTheDestinationIsStalled() {
    List.of(2, 3, 4).forEach(member -> scenario.faults.killNode(member, Scenario.UNTIL_HEALED));
    scenario.simulation.runBlocks(2);
    SimulatedRequest payment = scenario.sendPayment(5, 0, 100);
    assertThat(scenario.awaitOutcome(scenario.sendPayment(5, 5, 1), 1))
        .isEqualTo(SimulatedRequest.State.COMPLETED);
    long balance = scenario.getBalance(5);
    scenario.simulation.runBlocks(4);
    assertThat(scenario.getBalance(5))
        .isEqualTo(balance)
        .isGreaterThan(Topology.OPENING_BALANCE - 100);

    scenario.faults.healAll();
    assertThat(scenario.awaitOutcome(payment, 10)).isEqualTo(SimulatedRequest.State.COMPLETED);
  }

  /** A leader can make a request inadmissible for a moment, which must not end its escalation. */
  @Test
  void escalationSurvivesAPeriodInWhichItIsInadmissible() {
    floodWithRejections(9 * Limits.MAX_UPDATE_ENTRIES);
    long height = scenario.world.getChain().getHeight();
    scenario.simulation.runUntil(
        "the next block", 2, () -> scenario.world.getChain().getHeight() > height);
    scenario.simulation.runBlocks(0.1);
    SimulatedNetwork.MessageFilter filter =
        scenario.dropMessages((_, _, message) -> message instanceof PeerMessage.Forward);
    Address absent = new Address(0, stranger.getPublicKey());
    UUID id = new UUID(6, 1);
    Call submit =
        new Call.Submit(
            SignedRequest.signRequest(
                stranger, new Request(absent, id, height + 30, new Action.Cancel())));
    escalateCall(1, submit);
    scenario.simulation.runBlocks(0.01);

    floodWithRejections(Limits.MAX_UPDATE_ENTRIES);
    scenario.world.getNetwork().getDropFilters().remove(filter);
    assertProblem(callNode(0, submit), ProblemCode.RATIONED);
    scenario.simulation.runBlocks(2);

    assertThat(callNode(0, new Call.GetOutcome(absent.key(), id)))
        .isInstanceOf(Answer.Outcome.class);
  }

  /** Each block admits one such request, so an honest leader takes many blocks for all of them. */
  @Test
  void escalationsThatCompeteForARationBlameNobody() {
    floodWithRejections(9 * Limits.MAX_UPDATE_ENTRIES);
    long height = scenario.world.getChain().getHeight();
    scenario.simulation.runUntil(
        "the next block", 2, () -> scenario.world.getChain().getHeight() > height);
    scenario.simulation.runBlocks(0.5);
    Address absent = scenario.wallets.getAddress(0, 79);
    for (int index = 0; index < 60; index++) {
      Call submit = new Call.Submit(scenario.wallets.signRequest(absent, new Action.Cancel(), 55));
      scenario.listMembers().forEach(member -> escalateCall(member, submit));
    }
    scenario.simulation.runBlocks(20);

    assertThat(scenario.getEpoch().epoch()).isEqualTo(1);
    assertThat(scenario.world.getChain().getLedger(0).vacancy()).isNull();
    assertThat(scenario.getReplica(1).view()).isZero();
  }

  /** The first rotation of each update invalidates the others, until the wallet reverts it. */
  @Test
  void escalationsThatRevokeTheirOwnKeyBlameNobody() {
    for (int index = 0; index < 60; index++) {
      Request rotation =
          createRequest(new UUID(10, index), new Action.SetSigningKey(stranger.getPublicKey()));
      Call submit = new Call.Submit(SignedRequest.signRequest(owner, rotation));
      scenario.listMembers().forEach(member -> escalateCall(member, submit));
    }
    for (int index = 0; index < 2000; index++) {
      Request reversal = createRequest(new UUID(11, index), new Action.SetSigningKey(wallet.key()));
      escalateCall(0, new Call.Submit(SignedRequest.signRequest(stranger, reversal)));
      scenario.simulation.runBlocks(0.001);
    }
    scenario.simulation.runBlocks(3);

    assertThat(scenario.getEpoch().epoch()).isEqualTo(1);
    assertThat(scenario.world.getChain().getLedger(0).vacancy()).isNull();
    assertThat(scenario.getReplica(1).view()).isZero();
  }

  @Test
  void thiefsRotationsDoNotExcuseCensorshipOfARecovery() {
    Signer recovery = scenario.world.createWalletSigner(0, 76);
    submitRequest(owner, new UUID(12, 0), new Action.SetRecoveryKey(recovery.getPublicKey()));
    List<String> events = scenario.recordEvents(ledger -> ledger == 0);
    scenario.dropMessages((_, _, message) -> message instanceof PeerMessage.Forward);
    Request request =
        createRequest(
            WalletKeys.createRecoveryId(new UUID(12, 1)),
            new Action.SetSigningKey(stranger.getPublicKey()));
    escalateCall(1, new Call.Submit(SignedRequest.signRequest(recovery, request)));

    for (int index = 0; index < 10; index++) {
      submitRequest(owner, new UUID(13, index), new Action.SetSigningKey(wallet.key()));
      scenario.simulation.runBlocks(0.1);
    }

    assertThat(events).contains("escalation_overdue");
  }

  @Test
  void payersRotationsDoNotExcuseCensorshipOfACapture() {
    UUID holdId = new UUID(17, 0);
    Address payee = scenario.wallets.getAddress(0, 1);
    GrantTerms terms =
        GrantTerms.createHold(stranger.getPublicKey(), payee, 100, Duration.ofDays(1));
    submitRequest(owner, holdId, new Action.CreateGrant(terms, 10));
    List<String> events = scenario.recordEvents(ledger -> ledger == 0);
    scenario.dropMessages((_, _, message) -> message instanceof PeerMessage.Forward);
    Request capture =
        new Request(
            wallet,
            new UUID(GrantIds.computeScope(wallet.key(), terms.key(), holdId), 1),
            scenario.world.getChain().getHeight() + 30,
            new Action.Transfer(payee, 100, 10, ""),
            new GrantUse(holdId, true));
    escalateCall(1, new Call.Submit(SignedRequest.signRequest(stranger, capture)));

    for (int index = 0; index < 10; index++) {
      submitRequest(owner, new UUID(18, index), new Action.SetSigningKey(wallet.key()));
      scenario.simulation.runBlocks(0.1);
    }

    assertThat(events).contains("escalation_overdue");
  }

  @Test
  void noParticipantAdmitsARecoveryToAReplacedKeyAfterARestart() {
    Call submit = new Call.Submit(signRecoveryToStranger());
    installAndReplaceStranger();
    scenario.faults.killNode(1, Scenario.UNTIL_HEALED);
    scenario.simulation.runBlocks(1);
    scenario.faults.healAll();
    scenario.simulation.runBlocks(2);

    assertProblem(callNode(0, submit), ProblemCode.UNAVAILABLE);
    List<List<Answer>> answers =
        scenario.listMembers().stream().map(member -> escalateCall(member, submit)).toList();
    scenario.simulation.runBlocks(5);

    answers.forEach(answer -> assertProblem(answer.getFirst(), ProblemCode.UNAVAILABLE));
    assertThat(scenario.getEpoch().epoch()).isEqualTo(1);
  }

  @Test
  void recoveryToAReplacedKeyIsRefusedFinallyOnlyAfterItsExpiry() {
    Call submit = new Call.Submit(signRecoveryToStranger());
    installAndReplaceStranger();
    assertThat(((Answer.Problem) callNode(0, submit)).code().isRetryable()).isTrue();

    scenario.simulation.runBlocks(Limits.MAX_EXPIRY_BLOCKS + 5);
    assertProblem(callNode(0, submit), ProblemCode.EXPIRED);
  }

  @Test
  void refusalOfAnExpiredCopyDoesNotAnswerAnUnexpiredOne() {
    scenario.simulation.runBlocks(5);
    Request fresh = createRequest(new UUID(16, 1), new Action.Cancel());
    Request expired = new Request(wallet, fresh.id(), 1, fresh.action());
    List<Answer> expiredAnswers = new ArrayList<>();
    List<Answer> freshAnswers = new ArrayList<>();
    Call freshCall = new Call.Submit(SignedRequest.signRequest(owner, fresh));
    Call expiredCall = new Call.Submit(SignedRequest.signRequest(owner, expired));
    scenario
        .world
        .getNode(0)
        .postInput(
            events -> {
              events.onCall(new LedgerCall(0, false, expiredCall), expiredAnswers::add);
              events.onCall(new LedgerCall(0, false, freshCall), freshAnswers::add);
            });
    scenario.simulation.runUntil(
        "both answers", 2, () -> !expiredAnswers.isEmpty() && !freshAnswers.isEmpty());
    assertProblem(expiredAnswers.getFirst(), ProblemCode.EXPIRED);
    assertProblem(freshAnswers.getFirst(), ProblemCode.UNAVAILABLE);
    assertThat(callNode(0, freshCall)).isInstanceOf(Answer.Outcome.class);
  }

  @Test
  void thiefCannotBlockARecoveryByInstallingItsKey() {
    SignedRequest recovery = signRecoveryToStranger();
    submitRequest(owner, new UUID(15, 2), new Action.SetSigningKey(stranger.getPublicKey()));
    assertThat(callNode(0, new Call.Submit(recovery))).isInstanceOf(Answer.Outcome.class);
  }

  @Test
  void membersDropAnEscalatedRecoveryOnceItsKeyIsReplaced() {
    SignedRequest recovery = signRecoveryToStranger();
    scenario.dropMessages((_, _, message) -> message instanceof PeerMessage.Forward);
    submitRequest(owner, new UUID(15, 2), new Action.SetSigningKey(stranger.getPublicKey()));
    scenario.listMembers().forEach(member -> escalateCall(member, new Call.Submit(recovery)));
    scenario.simulation.runBlocks(0.005);
    assertThat(submitRequest(stranger, new UUID(15, 3), new Action.SetSigningKey(wallet.key())))
        .isInstanceOf(Answer.Outcome.class);
    scenario.simulation.runBlocks(0.5);
    scenario.world.getNetwork().getDropFilters().clear();
    scenario.simulation.runBlocks(5);

    assertProblem(
        callNode(0, new Call.GetOutcome(wallet.key(), recovery.request().id())),
        ProblemCode.NOT_FOUND);
    assertThat(scenario.getEpoch().epoch()).isEqualTo(1);
  }

  @Test
  void forwardedRecoveryDoesNotReinstallAReplacedKey() {
    SignedRequest recovery = signRecoveryToStranger();
    installAndReplaceStranger();
    scenario.injectMessage(1, 0, new PeerMessage.Forward(0, List.of(recovery), List.of()));
    scenario.simulation.runBlocks(1);

    Answer outcome = callNode(0, new Call.GetOutcome(wallet.key(), recovery.request().id()));
    assertProblem(outcome, ProblemCode.NOT_FOUND);
  }

  private SignedRequest signRecoveryToStranger() {
    Signer recovery = scenario.world.createWalletSigner(0, 76);
    submitRequest(owner, new UUID(15, 0), new Action.SetRecoveryKey(recovery.getPublicKey()));
    return SignedRequest.signRequest(
        recovery,
        createRequest(
            WalletKeys.createRecoveryId(new UUID(15, 1)),
            new Action.SetSigningKey(stranger.getPublicKey())));
  }

  private void installAndReplaceStranger() {
    assertThat(
            submitRequest(
                owner, new UUID(15, 2), new Action.SetSigningKey(stranger.getPublicKey())))
        .isInstanceOf(Answer.Outcome.class);
    assertThat(submitRequest(stranger, new UUID(15, 3), new Action.SetSigningKey(wallet.key())))
        .isInstanceOf(Answer.Outcome.class);
  }

  @Test
  void forgedRequestLearnsNothingAboutABalance() {
    floodWithRejections(wallet, 9 * Limits.MAX_UPDATE_ENTRIES);
    Signature forged = stranger.signRecord(createRequest(new UUID(7, 0), new Action.Cancel()));
    long balance = scenario.getBalance(0);

    List<Answer> answers = new ArrayList<>();
    for (long amount : List.of(balance, balance + 1)) {
      floodWithRejections(wallet, Limits.MAX_UPDATE_ENTRIES);
      Request request =
          createRequest(new UUID(7, 1), new Action.Withdraw(stranger.getPublicKey(), amount));
      answers.add(callNode(0, new Call.Submit(new SignedRequest(request, forged))));
    }

    answers.forEach(answer -> assertProblem(answer, ProblemCode.BAD_SIGNATURE));
  }

  @Test
  void forgedRequestLearnsNothingAboutAnIdWhileItsDestinationIsStalled() {
    Address payer = scenario.getWallet(5);
    SimulatedRequest payment = scenario.sendPayment(5, 5, 1);
    scenario.awaitOutcome(payment, 2);
    List.of(2, 3, 4).forEach(member -> scenario.faults.killNode(member, Scenario.UNTIL_HEALED));
    scenario.simulation.runBlocks(2);
    scenario.sendPayment(5, 0, 100);
    scenario.simulation.runBlocks(1);

    List<Answer> answers = new ArrayList<>();
    for (UUID id : List.of(payment.getRequest().id(), new UUID(14, 1))) {
      Request request = new Request(payer, id, 30, new Action.Transfer(wallet, 1, 10, ""));
      Call submit = new Call.Submit(new SignedRequest(request, stranger.signRecord(request)));
      scenario
          .world
          .getNode(5)
          .postInput(events -> events.onCall(new LedgerCall(5, true, submit), answers::add));
    }
    scenario.simulation.runUntil("both answers", 1, () -> answers.size() == 2);

    answers.forEach(answer -> assertProblem(answer, ProblemCode.DESTINATION_UNAVAILABLE));
  }

  /** With two Byzantine members, one such denial is a majority, on which a client gives up. */
  @Test
  void laggingMemberDoesNotDenyANewSigningKey() {
    scenario.dropMessages((_, recipient, _) -> recipient == 1);
    assertThat(
            submitRequest(owner, new UUID(8, 1), new Action.SetSigningKey(stranger.getPublicKey())))
        .isInstanceOf(Answer.Outcome.class);
    Action payment = new Action.Transfer(scenario.wallets.getAddress(0, 1), 1, 10, "");
    Call submit =
        new Call.Submit(
            SignedRequest.signRequest(stranger, createRequest(new UUID(8, 2), payment)));

    List<Answer> answers = escalateCall(1, submit);
    assertThat(callNode(0, submit)).isInstanceOf(Answer.Outcome.class);
    scenario.world.getNetwork().getDropFilters().clear();
    scenario.simulation.runUntil("the member's answer", 3, () -> !answers.isEmpty());

    assertThat(answers.getFirst())
        .matches(
            answer -> !(answer instanceof Answer.Problem problem) || problem.code().isRetryable());
  }

  @Test
  void laggingMemberDoesNotRepeatADenialFromBeforeARotation() {
    scenario.dropMessages((_, recipient, _) -> recipient == 1);
    Action payment = new Action.Transfer(scenario.wallets.getAddress(0, 1), 1, 10, "");
    Call submit =
        new Call.Submit(
            SignedRequest.signRequest(stranger, createRequest(new UUID(8, 2), payment)));
    assertProblem(callNode(0, submit), ProblemCode.UNAUTHORIZED);
    assertThat(
            submitRequest(owner, new UUID(8, 1), new Action.SetSigningKey(stranger.getPublicKey())))
        .isInstanceOf(Answer.Outcome.class);

    List<Answer> answers = escalateCall(1, submit);
    scenario.simulation.runBlocks(0.01);
    scenario.world.getNetwork().getDropFilters().clear();
    scenario.simulation.runUntil("the member's answer", 3, () -> !answers.isEmpty());

    assertThat(answers.getFirst())
        .matches(
            answer -> !(answer instanceof Answer.Problem problem) || problem.code().isRetryable());
  }

  @Test
  void memberDeniesAKeyThatCannotSign() {
    Call submit =
        new Call.Submit(
            SignedRequest.signRequest(
                stranger, createRequest(new UUID(9, 1), new Action.Cancel())));
    List<Answer> answers = escalateCall(1, submit);
    scenario.simulation.runBlocks(0.2);
    assertProblem(answers.getFirst(), ProblemCode.UNAUTHORIZED);
  }

  @Test
  void backfillingMemberGivesAStrangerOneAnswerForUsedAndUnusedIds() {
    scenario.dropMessages((_, _, message) -> message instanceof PeerMessage.History);
    scenario.faults.wipeDisk(1, 0.01);
    scenario.simulation.runBlocks(4);
    SimulatedRequest payment = scenario.payLocally();
    scenario.awaitOutcome(payment, 2);
    scenario.simulation.runBlocks(0.2);

    List<List<Answer>> answers =
        Stream.of(payment.getRequest().id(), new UUID(9, 2))
            .map(id -> SignedRequest.signRequest(stranger, createRequest(id, new Action.Cancel())))
            .map(signed -> escalateCall(1, new Call.Submit(signed)))
            .toList();
    scenario.simulation.runBlocks(0.5);

    assertThat(scenario.getReplica(1).backfillHeight()).isPositive();
    assertThat(answers.getFirst()).hasSize(1).isEqualTo(answers.getLast());
  }

  /** Returns the list that receives the answer. */
  private List<Answer> escalateCall(int member, Call call) {
    List<Answer> answers = new ArrayList<>();
    scenario
        .world
        .getNode(member)
        .postInput(events -> events.onCall(new LedgerCall(0, true, call), answers::add));
    return answers;
  }

  private void floodWithRejections(int requestCount) {
    floodWithRejections(scenario.wallets.getAddress(0, 78), requestCount);
  }

  private void floodWithRejections(Address sender, int requestCount) {
    for (int count = 0; count < requestCount; count += Limits.MAX_UPDATE_ENTRIES) {
      for (int index = 0; index < Limits.MAX_UPDATE_ENTRIES; index++) {
        Call submit =
            new Call.Submit(scenario.wallets.signRequest(sender, new Action.Cancel(), 30));
        scenario
            .world
            .getNode(0)
            .postInput(events -> events.onCall(new LedgerCall(0, false, submit), _ -> {}));
      }
      scenario.simulation.runBlocks(0.25);
    }
  }
}
