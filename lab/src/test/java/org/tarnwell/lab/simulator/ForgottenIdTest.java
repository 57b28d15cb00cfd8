package org.tarnwell.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tarnwell.testing.ExpectedFailure.expectFailure;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.tarnwell.lab.simulator.coalition.Audience;
import org.tarnwell.lab.simulator.coalition.Branch;
import org.tarnwell.lab.simulator.coalition.Coalition;
import org.tarnwell.lab.simulator.coalition.Strategy;
import org.tarnwell.lab.simulator.coalition.VotingPolicy;
import org.tarnwell.lab.simulator.runtime.SimulatedNetwork;
import org.tarnwell.lab.simulator.traffic.SimulatedRequest;
import org.tarnwell.protocol.api.Answer;
import org.tarnwell.protocol.api.Call;
import org.tarnwell.protocol.api.Health;
import org.tarnwell.protocol.api.LedgerCall;
import org.tarnwell.protocol.api.ProblemCode;
import org.tarnwell.protocol.encoding.Bytes;
import org.tarnwell.protocol.update.Attestation;
import org.tarnwell.protocol.update.Entry;
import org.tarnwell.protocol.wallet.Action;
import org.tarnwell.protocol.wallet.Request;
import org.tarnwell.protocol.wallet.SignedRequest;
import org.tarnwell.replication.message.PeerMessage;
import org.tarnwell.replication.storage.Table;

/** A client signs a paid id again, without asking the members, after the state has forgotten it. */
class ForgottenIdTest {
  private static final int BLOCKS_PAST_REPLAY_WINDOW = 66;

  @ParameterizedTest
  @ValueSource(ints = {3, 5, 7})
  void membersCommitNoRepeatOfADishonestLeader(int quorumSize) {
    Scenario scenario = new Scenario(quorumSize, 1);
    SignedRequest first = payAndForget(scenario);
    long balance = scenario.getBalance(0);

    proposeRepeat(scenario, first);
    scenario.simulation.runBlocks(8);

    assertThat(scenario.getBalance(0)).isEqualTo(balance);
    assertThat(scenario.awaitOutcome(scenario.payLocally(), 8))
        .isEqualTo(SimulatedRequest.State.COMPLETED);
  }

  /**
   * The SDKs sign a chosen id without a lookup. The id is dated dateOffset after its first use, and
   * backfillingCount honest members have only a snapshot when it is signed again.
   */
  @ParameterizedTest
  @CsvSource({
    "PT0S, 0, false",
    "PT0S, 0, true",
    "PT0S, 2, false",
    "PT0S, 2, true",
    "PT60S, 2, false",
    "PT1H, 2, false",
    "PT1H, 2, true",
    "P400D, 2, false"
  })
  void dishonestLeaderGainsNothingFromADatedIdThatIsSignedAgain(
      Duration dateOffset, int backfillingCount, boolean isRow) {
    Scenario scenario = new Scenario(5, 1);
    SignedRequest first =
        scenario.wallets.signRequest(
            scenario.getWallet(0),
            createDatedId(scenario, dateOffset),
            signPayment(scenario).request().action(),
            30);
    scenario.awaitOutcome(scenario.wallets.submitRequest(first), 1);
    scenario.simulation.runBlocks(BLOCKS_PAST_REPLAY_WINDOW);
    wipeLastMembers(scenario, backfillingCount);
    long balance = scenario.getBalance(0);

    proposeRequest(scenario, isRow ? signAsRow(scenario, first) : signAgain(scenario, first));
    scenario.simulation.runBlocks(0.3);
    scenario.freezeLedger(0);
    scenario.simulation.runBlocks(40);

    assertThat(scenario.listOutcomes()).isNotEmpty();
    assertThat(scenario.getBalance(0)).isEqualTo(balance);
  }

  @Test
  void membersWithADamagedHeaderOfThePaymentCommitNoRepeatAndRepairIt() {
    Scenario scenario = new Scenario(3, 1);
    SignedRequest first = signPayment(scenario);
    scenario.awaitOutcome(scenario.wallets.submitRequest(first), 1);
    Bytes key = Bytes.wrapArray(Table.HEADER.createKey(0, scenario.getCommittedHead().height()));
    DamagedHeaderTest.sendPaymentsPastASnapshot(scenario);
    scenario.simulation.runBlocks(BLOCKS_PAST_REPLAY_WINDOW);
    List<Set<Bytes>> damagedKeys =
        Stream.of(2, 3)
            .map(node -> scenario.world.getNode(node).getDisk().getDamagedKeys())
            .toList();
    damagedKeys.forEach(keys -> keys.add(key));
    long balance = scenario.getBalance(0);

    proposeRepeat(scenario, first);
    scenario.simulation.runBlocks(8);

    assertThat(scenario.getBalance(0)).isEqualTo(balance);
    assertThat(damagedKeys).allMatch(Set::isEmpty);
  }

  /**
   * With the dishonest members, one that lacks the history is a majority for a freeze's base, and
   * memberCount / 2 reach the vote threshold of 5 or 7.
   */
  @ParameterizedTest
  @CsvSource({"3, 1", "5, 1", "5, 2", "7, 3"})
  void backfillingMembersCommitNoRepeatOfADishonestLeader(int memberCount, int backfillingCount) {
    Scenario scenario = new Scenario(memberCount, 1);
    SignedRequest first = payAndForget(scenario);
    wipeLastMembers(scenario, backfillingCount);
    long balance = scenario.getBalance(0);

    proposeRepeat(scenario, first);
    scenario.simulation.runBlocks(0.3);
    assertThat(scenario.getReplica(memberCount).headHeight())
        .isEqualTo(scenario.getReplica(memberCount - backfillingCount).headHeight());
    scenario.freezeLedger(0);
    scenario.simulation.runBlocks(40);

    assertThat(scenario.listOutcomes()).isNotEmpty();
    assertThat(scenario.getBalance(0)).isEqualTo(balance);
  }

  @Test
  void backfillingMemberProposesNoForwardedRepeat() {
    Scenario scenario = new Scenario(5, 1);
    SignedRequest first = payAndForget(scenario);
    wipeLastMembers(scenario, 1);
    int view = scenario.getReplica(0).view() + 5;
    scenario.dropMessages((_, _, message) -> message instanceof PeerMessage.RequestView);
    // Node 5 finds no successor, because every other participant has just led.
    for (int next = view - 4; next <= view; next++) {
      passLead(scenario, next);
    }
    List<PeerMessage.Propose> proposals = scenario.recordMessages(PeerMessage.Propose.class);

    scenario.injectMessage(
        1, 5, new PeerMessage.Forward(0, List.of(signAgain(scenario, first)), List.of()));
    scenario.simulation.runBlocks(0.5);

    assertThat(proposals)
        .isNotEmpty()
        .flatMap(proposal -> proposal.update().body().entries())
        .noneMatch(Entry.Submission.class::isInstance);
  }

  private static void passLead(Scenario scenario, int view) {
    int leader = scenario.simulation.findLeader(0);
    PeerMessage request = new PeerMessage.RequestView(0, scenario.getEpoch().epoch(), view);
    scenario.listMembers().forEach(member -> scenario.injectMessage(leader, member, request));
    scenario.simulation.runBlocks(0.15);
    assertThat(scenario.simulation.findLeader(0)).isEqualTo(leader + 1);
  }

  @Test
  void backfillingOperatorRefusesARepeatAndPassesTheLead() {
    Scenario scenario = new Scenario(5, 1);
    SignedRequest first = payAndForget(scenario);
    long balance = scenario.getBalance(0);
    SimulatedNetwork.MessageFilter filter = wipeWithoutBackfill(scenario, List.of(0));

    // The operator leads each new epoch at first, and again whenever its silence would depose it.
    List<Answer> answers = new ArrayList<>();
    for (int step = 0; step < 800; step++) {
      Call call = new Call.Submit(signAgain(scenario, first));
      scenario.world.getNode(0).receiveCall(new LedgerCall(0, false, call), answers::add);
      scenario.simulation.runBlocks(0.05);
    }

    assertThat(scenario.getReplica(0).backfillHeight()).isPositive();
    assertThat(scenario.getBalance(0)).isEqualTo(balance);
    assertThat(answers)
        .isNotEmpty()
        .allSatisfy(
            answer ->
                assertThat(((Answer.Problem) answer).code())
                    .isIn(ProblemCode.UNAVAILABLE, ProblemCode.NOT_OPERATOR));
    for (int index = 0; index < 30; index++) {
      assertThat(scenario.awaitOutcome(scenario.payLocally(), 2))
          .isEqualTo(SimulatedRequest.State.COMPLETED);
      scenario.simulation.runBlocks(1);
    }
    assertThat(scenario.world.getChain().getLedger(0).vacancy()).isNull();

    scenario.world.getNetwork().getDropFilters().remove(filter);
    scenario.simulation.runUntil(
        "the lead of an operator that holds the history",
        10,
        () ->
            scenario.getReplica(0).backfillHeight() == 0 && scenario.simulation.findLeader(0) == 0);
    scenario.finishScenario();
  }

  @Test
  void backfillingOperatorDoesNotKeepTheLead() {
    Scenario scenario = new Scenario(5, 1);
    payAndForget(scenario);
    wipeWithoutBackfill(scenario, List.of(0));
    awaitNextEpoch(scenario);

    assertThat(scenario.getReplica(0).backfillHeight()).isPositive();
    assertThat(scenario.simulation.findLeader(0)).isPositive();
  }

  /** No participant will ever hold the start of the history again. */
  @Test
  void permanentGapRefusesOnlyTheIdsThatItMayHold() {
    Scenario scenario = new Scenario(3, 1);
    SignedRequest first = signWithdrawal(scenario, Duration.ZERO);
    scenario.awaitOutcome(scenario.wallets.submitRequest(first), 5);
    loseHistory(scenario);
    assertThat(scenario.getReplica(0).health()).isEqualTo(Health.DEGRADED);
    assertThat(isRefused(scenario, signAgain(scenario, first))).isTrue();
    SignedRequest delayed = signWithdrawal(scenario, Duration.ofHours(1));

    scenario.world.skipTime(Duration.ofHours(25));
    scenario.simulation.runBlocks(10);

    assertThat(isRefused(scenario, signAgain(scenario, first))).isTrue();
    scenario.simulation.runBlocks(BLOCKS_PAST_REPLAY_WINDOW);
    assertThat(isRefused(scenario, signAgain(scenario, delayed)))
        .as("an old id from after the gap")
        .isFalse();
    assertThat(isRefused(scenario, signPayment(scenario))).as("an id without a time").isTrue();
    SimulatedRequest withdrawal =
        scenario.wallets.submitRequest(signWithdrawal(scenario, Duration.ZERO));
    assertThat(scenario.awaitOutcome(withdrawal, 5)).isEqualTo(SimulatedRequest.State.COMPLETED);
  }

  /** Members 2 and 3 backfill, and the other participants cannot serve one update. */
  private static Scenario createUnservedUpdate() {
    Scenario scenario = new Scenario(3, 1);
    scenario.awaitOutcome(scenario.payLocally(), 5);
    long damagedHeight = scenario.getReplica(0).certifiedHeight();
    scenario.simulation.runBlocks(BLOCKS_PAST_REPLAY_WINDOW);
    wipeLastMembers(scenario, 2);
    for (int holder : List.of(0, 1)) {
      scenario.world.getNode(holder).getDisk().deleteKey(Table.BODY.createKey(0, damagedHeight));
    }
    scenario.world.getNetwork().getDropFilters().clear();
    scenario.simulation.runBlocks(5);
    assertThat(List.of(2, 3))
        .allMatch(member -> scenario.getReplica(member).backfillHeight() == damagedHeight);
    return scenario;
  }

  @Test
  void ledgerIsDegradedWhileMostMembersLackAnUpdate() {
    Scenario scenario = createUnservedUpdate();

    assertThat(List.of(0, 1, 2, 3))
        .map(node -> scenario.getReplica(node).health())
        .containsOnly(Health.DEGRADED);
  }

  @Test
  void newIdIsAdmittedOnTheDayOfALostUpdate() {
    Scenario scenario = createUnservedUpdate();

    SimulatedRequest withdrawal =
        scenario.wallets.submitRequest(signWithdrawal(scenario, Duration.ZERO));

    assertThat(scenario.awaitOutcome(withdrawal, 1)).isEqualTo(SimulatedRequest.State.COMPLETED);
  }

  /** Peers cannot tell a deleted body from a damaged one. */
  @Test
  void updateThatNoHolderCanServeRefusesOnlyTheIdsThatTheGapMayHold() {
    Scenario scenario = createUnservedUpdate();
    assertThat(isRefused(scenario, signWithdrawal(scenario, Duration.ofHours(-1)))).isTrue();

    scenario.world.skipTime(Duration.ofHours(25));
    scenario.simulation.runBlocks(10);

    assertThat(isRefused(scenario, signPayment(scenario))).as("an id without a time").isTrue();
    SimulatedRequest withdrawal =
        scenario.wallets.submitRequest(signWithdrawal(scenario, Duration.ZERO));
    assertThat(scenario.awaitOutcome(withdrawal, 5)).isEqualTo(SimulatedRequest.State.COMPLETED);
    assertThat(scenario.simulation.findLeader(0)).isZero();
    assertThat(isRefused(scenario, signWithdrawal(scenario, Duration.ZERO))).isFalse();
  }

  /** Payment requests, named batches, view keys and key recoveries have version 8 ids. */
  @Test
  void permanentGapAdmitsAnUnusedDerivedId() {
    Scenario scenario = new Scenario(3, 1);
    scenario.awaitOutcome(scenario.payLocally(), 5);
    loseHistory(scenario);
    scenario.world.skipTime(Duration.ofHours(25));
    scenario.simulation.runBlocks(10);
    assertThat(isRefused(scenario, signWithdrawal(scenario, Duration.ZERO))).isFalse();

    boolean isDerivedIdRefused =
        isRefused(scenario, signWithdrawal(scenario, new UUID(0x8000, Long.MIN_VALUE | 0x100)));

    expectFailure(
        "history-gap-refuses-derived-ids", () -> assertThat(isDerivedIdRefused).isFalse());
  }

  /** A statement asks this for one in 256 plain debits, and for each returned one. */
  @Test
  void permanentGapLeavesALaterOutcomeWithoutABatch() {
    Scenario scenario = new Scenario(3, 1);
    SignedRequest lost = signPayment(scenario);
    scenario.awaitOutcome(scenario.wallets.submitRequest(lost), 5);
    loseHistory(scenario);
    scenario.world.skipTime(Duration.ofHours(25));
    scenario.simulation.runBlocks(10);
    SignedRequest later =
        scenario.wallets.signRequest(
            scenario.getWallet(0),
            createDatedId(scenario, Duration.ZERO),
            lost.request().action(),
            30);
    assertThat(scenario.awaitOutcome(scenario.wallets.submitRequest(later), 5))
        .isEqualTo(SimulatedRequest.State.COMPLETED);

    List<Answer> answers = new ArrayList<>();
    for (Request request : List.of(later.request(), lost.request())) {
      Call call = new Call.GetRowOutcomes(request.wallet().key(), request.id());
      int answerCount = answers.size();
      scenario
          .world
          .getNode(scenario.simulation.findLeader(0))
          .receiveCall(new LedgerCall(0, false, call), answers::add);
      scenario.simulation.runUntil("an answer", 1, () -> answers.size() > answerCount);
    }

    assertThat(answers)
        .map(answer -> ((Answer.Problem) answer).code())
        .containsExactly(ProblemCode.NOT_FOUND, ProblemCode.UNAVAILABLE);
  }

  private static void loseHistory(Scenario scenario) {
    scenario.simulation.runBlocks(BLOCKS_PAST_REPLAY_WINDOW);
    scenario.dropMessages((_, _, message) -> message instanceof PeerMessage.History);
    for (int node : scenario.getEpoch().listParticipants()) {
      scenario.faults.wipeDisks(List.of(node), 0.1);
      awaitNextEpoch(scenario);
    }
    assertThat(scenario.getEpoch().listParticipants())
        .allMatch(node -> scenario.getReplica(node).backfillHeight() > 0);
  }

  /** The id is a version 7 UUID whose time is clockOffset from now. */
  private static SignedRequest signWithdrawal(Scenario scenario, Duration clockOffset) {
    return signWithdrawal(scenario, createDatedId(scenario, clockOffset));
  }

  private static UUID createDatedId(Scenario scenario, Duration clockOffset) {
    long timeMillis = scenario.world.getEpochMillis() + clockOffset.toMillis();
    return new UUID(timeMillis << 16 | 0x7000, Long.MIN_VALUE);
  }

  /** Signs the payment of first again, as the row of a MultiTransfer with a new id. */
  static SignedRequest signAsRow(Scenario scenario, SignedRequest first) {
    Action.Transfer transfer = (Action.Transfer) first.request().action();
    Action.Row row =
        new Action.Row(first.request().id(), transfer.recipient(), transfer.amount(), "");
    return scenario.wallets.signRequest(
        scenario.getWallet(0),
        scenario.wallets.createDatedId(),
        new Action.MultiTransfer(List.of(row), transfer.maxFee(), row.id(), false),
        30);
  }

  private static SignedRequest signWithdrawal(Scenario scenario, UUID id) {
    return SignedRequest.signRequest(
        scenario.world.createWalletSigner(0, 0),
        new Request(
            scenario.getWallet(0),
            id,
            scenario.world.getChain().getHeight() + 30,
            new Action.Withdraw(scenario.simulation.getAccounts().getPayoutAccount(), 100)));
  }

  private static boolean isRefused(Scenario scenario, SignedRequest request) {
    List<Answer> answers = new ArrayList<>();
    scenario
        .world
        .getNode(scenario.simulation.findLeader(0))
        .receiveCall(new LedgerCall(0, false, new Call.Submit(request)), answers::add);
    scenario.simulation.runUntil("an answer", 1, () -> !answers.isEmpty());
    return answers.getFirst() instanceof Answer.Problem problem
        && problem.detail().contains("fetching the history");
  }

  /** The invariants exempt a ledger on which dishonest and wiped members are a majority. */
  private static void awaitNextEpoch(Scenario scenario) {
    int epoch = scenario.getEpoch().epoch();
    scenario.simulation.runUntil("the next epoch", 10, () -> scenario.getEpoch().epoch() > epoch);
    scenario.simulation.runBlocks(3);
  }

  static SignedRequest signPayment(Scenario scenario) {
    return scenario.wallets.signRequest(
        scenario.getWallet(0),
        new Action.Transfer(scenario.wallets.getAddress(0, 1), 3000, 10, ""),
        30);
  }

  private static void proposeRepeat(Scenario scenario, SignedRequest first) {
    proposeRequest(scenario, signAgain(scenario, first));
  }

  /** Corrupts the operator and the largest minority of the members, who sign every proposal. */
  private static void proposeRequest(Scenario scenario, SignedRequest request) {
    assertThat(scenario.simulation.findLeader(0)).isZero();
    List<VotingPolicy.Schedule> schedules =
        Stream.of(Attestation.Kind.PREVOTE, Attestation.Kind.VOTE, Attestation.Kind.COSIGN)
            .map(
                kind ->
                    new VotingPolicy.Schedule(
                        kind, VotingPolicy.Recipients.EVERYONE, Audience.EVERYONE, 0))
            .toList();
    Coalition coalition =
        scenario.simulation.startCoalition(
            IntStream.rangeClosed(0, scenario.listMembers().size() / 2).boxed().toList(),
            ledger -> ledger == 0,
            new Strategy(true, false, 0, new VotingPolicy(schedules, false), null, List.of()));
    Branch branch = Objects.requireNonNull(coalition.startBranch(0, 0));
    branch.requestLock();
    branch.proposeUpdate(List.of(new Entry.Submission(request)));
  }

  static SignedRequest payAndForget(Scenario scenario) {
    SignedRequest first = signPayment(scenario);
    assertThat(scenario.awaitOutcome(scenario.wallets.submitRequest(first), 1))
        .isEqualTo(SimulatedRequest.State.COMPLETED);
    scenario.simulation.runBlocks(BLOCKS_PAST_REPLAY_WINDOW);
    return first;
  }

  /** Leaves count members without the history until the drop filters are cleared. */
  static void wipeLastMembers(Scenario scenario, int count) {
    List<Integer> members = scenario.listMembers().reversed().subList(0, count);
    for (int member : members) {
      int epoch = scenario.getEpoch().epoch();
      wipeWithoutBackfill(scenario, List.of(member));
      // A handover waits 10 blocks for a majority with the history.
      scenario.simulation.runUntil("the next epoch", 20, () -> scenario.getEpoch().epoch() > epoch);
      scenario.simulation.runBlocks(3);
    }
    assertThat(members).allMatch(member -> scenario.getReplica(member).backfillHeight() > 0);
  }

  private static SimulatedNetwork.MessageFilter wipeWithoutBackfill(
      Scenario scenario, List<Integer> nodes) {
    SimulatedNetwork.MessageFilter filter =
        scenario.dropMessages((_, _, message) -> message instanceof PeerMessage.History);
    scenario.faults.wipeDisks(nodes, 0.1);
    return filter;
  }

  private static SignedRequest signAgain(Scenario scenario, SignedRequest first) {
    Request request = first.request();
    return SignedRequest.signRequest(
        scenario.world.createWalletSigner(0, 0),
        new Request(
            request.wallet(),
            request.id(),
            scenario.world.getChain().getHeight() + 30,
            request.action()));
  }
}
