package org.tarnwell.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tarnwell.lab.simulator.traffic.SimulatedRequest;
import org.tarnwell.protocol.api.Answer;
import org.tarnwell.protocol.api.Call;
import org.tarnwell.protocol.api.LedgerCall;
import org.tarnwell.protocol.api.ProblemCode;
import org.tarnwell.protocol.api.Statement;
import org.tarnwell.protocol.wallet.Address;
import org.tarnwell.protocol.wallet.EntryType;
import org.tarnwell.replication.call.Escalations;
import org.tarnwell.replication.context.NodeContext;
import org.tarnwell.replication.message.PeerMessage;

/** Lookups at members that lack a completed payment's update or its certificate. */
class UncommittedLookupTest {
  private final Scenario scenario = new Scenario(5, 1);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void membersWithoutTheCertificateDenyNoCompletedPayment(boolean restartsMembers) {
    List<Integer> members = scenario.listMembers();
    Set<Integer> cosigners = new HashSet<>();
    // A member receives nothing after it has co-signed the payment's update.
    scenario.dropMessages(
        (sender, recipient, message) -> {
          if (members.contains(sender) && Scenario.isCosignature(message)) {
            cosigners.add(sender);
          }
          return cosigners.contains(recipient);
        });
    SimulatedRequest payment = scenario.payLocally();
    assertThat(scenario.awaitOutcome(payment, 1)).isEqualTo(SimulatedRequest.State.COMPLETED);
    if (restartsMembers) {
      scenario.simulation.runBlocks(0.05);
      members.forEach(member -> scenario.faults.killNode(member, 0.01));
    }
    scenario.simulation.runBlocks(0.2);

    UUID id = payment.getRequest().id();
    Address payer = scenario.getWallet(0);
    Address payee = scenario.wallets.getAddress(0, 1);
    List<Call> lookups =
        List.of(
            new Call.GetIncoming(payee.key(), id, EntryType.CREDIT, payer),
            new Call.GetIncoming(payee.key(), id, EntryType.CREDIT, null),
            new Call.GetOutcome(payer.key(), id));
    assertThat(callNodes(members, lookups))
        .allSatisfy(
            answer ->
                assertThat(answer)
                    .isInstanceOfSatisfying(
                        Answer.Problem.class,
                        problem ->
                            assertThat(problem.code().isRetryable()).as("%s", problem).isTrue()));

    scenario.world.getNetwork().getDropFilters().clear();
    scenario.simulation.runBlocks(1);
    assertThat(callNodes(members, lookups)).hasOnlyElementsOfType(Answer.Outcome.class);
  }

  /** Node 0 is the leader, and node 1 a member. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void partitionedNodeDeniesNoCompletedPaymentOrOpenWallet(int node) {
    scenario.dropMessages((sender, recipient, _) -> sender == node || recipient == node);
    scenario.blockChainAccess(List.of(node));
    Address newWallet = scenario.wallets.getAddress(0, 7);
    scenario.simulation.getAccounts().depositFunds(newWallet, 5000);
    scenario.simulation.runUntil(
        "the deposit",
        20,
        () -> scenario.simulation.getInvariants().getLinearHistory().getBalance(newWallet) > 0);
    SimulatedRequest payment = scenario.payLocally();
    assertThat(scenario.awaitOutcome(payment, 20)).isEqualTo(SimulatedRequest.State.COMPLETED);

    assertThat(callNodes(List.of(node), createLookups(payment.getRequest().id(), newWallet)))
        .allMatch(
            answer -> answer instanceof Answer.Problem problem && problem.code().isRetryable());
  }

  @Test
  void denialsExceedTheEscalationLimitWithADeadMemberAndNoChain() {
    scenario.faults.killNode(5, Scenario.UNTIL_HEALED);
    scenario.blockChainAccess(List.of(0, 1, 2, 3, 4));
    List<Call> lookups = createLookups(new UUID(1, 1), scenario.wallets.getAddress(0, 7));
    List<Answer> answers = callNodes(Collections.nCopies(Escalations.MAX_OPEN, 1), lookups);
    for (int index = 0; index < 2 * Escalations.MAX_OPEN; index++) {
      answers.addAll(callNodes(List.of(0, 1), lookups));
    }

    assertThat(answers)
        .allMatch(
            answer ->
                answer instanceof Answer.Problem problem
                    && problem.code() == ProblemCode.NOT_FOUND);
  }

  @Test
  void consecutiveDenialsOfAMemberWaitForNoTick() {
    List<Answer> answers = new ArrayList<>();
    repeatCheckOpen(1, answers);
    scenario.simulation.runBlocks(1);

    assertThat(answers)
        .hasSizeGreaterThan(3 * NodeContext.TICKS_PER_BLOCK)
        .allMatch(
            answer ->
                answer instanceof Answer.Problem problem
                    && problem.code() == ProblemCode.NOT_FOUND);
  }

  /** The Java SDK of 0.3.0 looks up a request's attempt only after the denial of its id. */
  @Test
  void leaderThatCannotCommitServesAPaymentAndDeniesNoId() {
    SimulatedRequest attempt = scenario.payLocally();
    assertThat(scenario.awaitOutcome(attempt, 1)).isEqualTo(SimulatedRequest.State.COMPLETED);
    scenario.blockChainAccess(List.of(0, 1, 2, 3));
    List.of(4, 5).forEach(member -> scenario.faults.killNode(member, Scenario.UNTIL_HEALED));
    Address payer = scenario.getWallet(0);
    Call attemptLookup = new Call.GetOutcome(payer.key(), attempt.getRequest().id());
    assertThat(callNodes(List.of(0), List.of(attemptLookup)))
        .hasOnlyElementsOfType(Answer.Outcome.class);

    Call requestLookup = new Call.GetOutcome(payer.key(), new UUID(1, 1));
    Answer.Problem answer =
        (Answer.Problem) callNodes(List.of(0), List.of(requestLookup)).getFirst();
    assertThat(answer.code()).isNotEqualTo(ProblemCode.NOT_FOUND);
  }

  @Test
  void earlierClientChecksEveryOpenRecipientAndSomeUnopenedOnes() {
    assertThat(countUncheckedRecipients(scenario.getWallet(0))).isZero();
    int uncheckedCount = countUncheckedRecipients(scenario.wallets.getAddress(0, 7));
    // The first 64 checks need no answer to start.
    assertThat(uncheckedCount).isLessThan(10_000 - 64);
  }

  /**
   * Models a review by the TypeScript SDK of 0.3.0, at one member. Its 2,048 concurrent checks
   * share 64 slots. Each tries to take one every twentieth of a block, and times out after 10
   * tries.
   */
  private int countUncheckedRecipients(Address recipient) {
    LedgerCall call = new LedgerCall(0, true, new Call.CheckOpen(recipient.key()));
    int[] failureCounts = new int[2048];
    int stepsPerRetry = 64;
    List<Answer> answers = new ArrayList<>();
    int sentCount = 0;
    for (int step = 0; sentCount < 10_000; step++) {
      for (int index = step % stepsPerRetry; index < failureCounts.length; index += stepsPerRetry) {
        if (sentCount - answers.size() < 64) {
          sentCount++;
          failureCounts[index] = 0;
          scenario.world.getNode(1).receiveCall(call, answers::add);
        } else if (++failureCounts[index] == 10) {
          return 10_000 - sentCount;
        }
      }
      scenario.simulation.runBlocks(0.05 / stepsPerRetry);
    }
    return 0;
  }

  private void repeatCheckOpen(int node, List<Answer> answers) {
    Call call = new Call.CheckOpen(scenario.wallets.getAddress(0, 7).key());
    scenario
        .world
        .getNode(node)
        .receiveCall(
            new LedgerCall(0, true, call),
            answer -> {
              answers.add(answer);
              repeatCheckOpen(node, answers);
            });
  }

  @Test
  void memberWithoutHistoryOmitsAUsedIdAndStatesNoAbsence() {
    SimulatedRequest oldPayment = scenario.payLocally();
    scenario.simulation.runBlocks(66);
    scenario.dropMessages((_, _, message) -> message instanceof PeerMessage.History);
    scenario.faults.wipeDisks(List.of(5), 0.1);
    scenario.simulation.runBlocks(5);
    SimulatedRequest payment = scenario.payLocally();
    scenario.simulation.runBlocks(1);
    assertThat(scenario.getReplica(5).backfillHeight()).isPositive();

    UUID oldId = oldPayment.getRequest().id();
    Address payer = scenario.getWallet(0);
    Call call = new Call.GetAbsence(payer.key(), List.of(oldId, payment.getRequest().id()));
    assertThat(callNodes(List.of(5), List.of(call)))
        .singleElement()
        .isInstanceOfSatisfying(
            Answer.SignedStatement.class,
            signed -> assertThat(((Statement.Absence) signed.statement()).ids()).isEmpty());
  }

  private List<Call> createLookups(UUID paymentId, Address wallet) {
    return List.of(
        new Call.GetIncoming(
            scenario.wallets.getAddress(0, 1).key(), paymentId, EntryType.CREDIT, null),
        new Call.GetOutcome(scenario.getWallet(0).key(), paymentId),
        new Call.CheckOpen(wallet.key()),
        new Call.Read(wallet.key(), null, Call.Read.LATEST, 0),
        new Call.Watch(wallet.key(), 0));
  }

  private List<Answer> callNodes(List<Integer> nodes, List<Call> calls) {
    List<Answer> answers = new ArrayList<>();
    for (int node : nodes) {
      for (Call call : calls) {
        scenario.world.getNode(node).receiveCall(new LedgerCall(0, true, call), answers::add);
      }
    }
    scenario.simulation.runUntil(
        "an answer to each call", 4, () -> answers.size() == nodes.size() * calls.size());
    return answers;
  }
}
