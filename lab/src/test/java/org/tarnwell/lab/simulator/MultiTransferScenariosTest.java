package org.tarnwell.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tarnwell.lab.byzantine.Behavior;
import org.tarnwell.protocol.Limits;
import org.tarnwell.protocol.api.Answer;
import org.tarnwell.protocol.api.Call;
import org.tarnwell.protocol.api.LedgerCall;
import org.tarnwell.protocol.api.ProblemCode;
import org.tarnwell.protocol.chain.Vacancy;
import org.tarnwell.protocol.update.Result;
import org.tarnwell.protocol.wallet.Address;
import org.tarnwell.protocol.wallet.SignedRequest;
import org.tarnwell.replication.call.Escalations;
import org.tarnwell.replication.message.PeerMessage;

/** A MultiTransfer on a node: its rows' ids, its weight in the queues, and its escalation. */
class MultiTransferScenariosTest {
  private static SignedRequest signPart(Scenario scenario, int rowCount) {
    return scenario.wallets.signMultiTransfer(
        scenario.getWallet(0),
        Collections.nCopies(rowCount, scenario.wallets.getAddress(0, 1)),
        1,
        false);
  }

  private static List<Answer> sendCall(Scenario scenario, int node, SignedRequest request) {
    List<Answer> answers = new ArrayList<>();
    scenario
        .world
        .getNode(node)
        .receiveCall(new LedgerCall(0, node != 0, new Call.Submit(request)), answers::add);
    return answers;
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void forgottenIdInARowIsAConflict(int node) {
    Scenario scenario = new Scenario(3, 1);
    SignedRequest part =
        ForgottenIdTest.signAsRow(scenario, ForgottenIdTest.payAndForget(scenario));
    long balance = scenario.getBalance(0);

    List<Answer> answers = sendCall(scenario, node, part);
    scenario.injectMessage(2, 0, new PeerMessage.Forward(0, List.of(part), List.of()));
    List<String> events = scenario.recordEvents(ledger -> ledger == 0);
    scenario.simulation.runBlocks(3);

    assertThat(((Answer.Problem) answers.getFirst()).code()).isEqualTo(ProblemCode.CONFLICT);
    assertThat(scenario.getBalance(0)).isEqualTo(balance);
    assertThat(events).doesNotContain("repeated_id");
  }

  /** Every member gets its own parts, 448 in all, whose rows would fill 28 updates. */
  @Test
  void floodOfEscalatedPartsDeposesNoHonestOperator() {
    Scenario scenario = new Scenario(7, 1);
    List<String> events = scenario.recordEvents(ledger -> ledger == 0);
    List<PeerMessage.Accuse> accusations = scenario.recordMessages(PeerMessage.Accuse.class);
    List<PeerMessage.Propose> proposals = scenario.recordMessages(PeerMessage.Propose.class);
    List<PeerMessage.Forward> forwards = scenario.recordMessages(PeerMessage.Forward.class);
    // The parts accumulate at the members, and then all reach the leader with one tick.
    scenario.dropMessages((_, _, message) -> message instanceof PeerMessage.Forward);
    List<Address> recipients = Collections.nCopies(Limits.MAX_TRANSFER_ROWS, scenario.getWallet(0));
    for (int count = 0; count < Escalations.MAX_OPEN; count++) {
      for (int member : scenario.listMembers()) {
        sendCall(
            scenario,
            member,
            scenario.wallets.signMultiTransfer(scenario.getWallet(0), recipients, 1, false));
      }
      scenario.simulation.runBlocks(0.001);
    }
    scenario.world.getNetwork().getDropFilters().clear();
    scenario.simulation.runBlocks(2);

    assertThat(
            proposals.stream()
                .map(PeerMessage.Propose::update)
                .distinct()
                .flatMap(update -> update.body().entries().stream()))
        .hasSizeGreaterThan(7 * 10);
    assertThat(forwards.stream().map(forward -> forward.requests().size())).containsOnly(1);
    assertThat(events).doesNotContain("escalation_overdue");
    assertThat(accusations).isEmpty();
    assertThat(scenario.simulation.findLeader(0)).isZero();
  }

  @Test
  void escalatedPartsAreAllAppliedInTurn() {
    Scenario scenario = new Scenario(3, 1);
    List<List<Answer>> answers =
        Stream.generate(() -> sendCall(scenario, 1, signPart(scenario, 3))).limit(4).toList();
    scenario.simulation.runBlocks(1);

    assertThat(answers)
        .allSatisfy(
            answer ->
                assertThat(((Answer.Outcome) answer.getFirst()).proof().result())
                    .isInstanceOf(Result.RowOutcomes.class));
  }

  @Test
  void operatorThatOmitsAnEscalatedPartIsDeposed() {
    Scenario scenario = new Scenario(3, 1);
    scenario.corruptNodes(List.of(0), Behavior.CENSOR);
    Address censored =
        IntStream.range(0, 100)
            .mapToObj(index -> scenario.wallets.getAddress(0, index))
            .filter(wallet -> Byte.toUnsignedInt(wallet.key().getArray()[0]) % 10 == 0)
            .findFirst()
            .orElseThrow();
    SignedRequest part =
        scenario.wallets.signMultiTransfer(censored, List.of(censored, censored), 1, false);
    scenario.listMembers().forEach(member -> sendCall(scenario, member, part));
    assertThat(scenario.awaitVacancy(6).cause()).isEqualTo(Vacancy.Cause.CENSORSHIP);
  }

  @Test
  void leaderAdmitsRowsUpToItsQueueLimit() {
    Scenario scenario = new Scenario(3, 1);
    List<Answer> answers = new ArrayList<>();
    List<SignedRequest> parts =
        Stream.generate(() -> signPart(scenario, Limits.MAX_TRANSFER_ROWS)).limit(40).toList();
    scenario
        .world
        .getNode(0)
        .postInput(
            node ->
                parts.forEach(
                    part ->
                        node.onCall(
                            new LedgerCall(0, false, new Call.Submit(part)), answers::add)));
    scenario.simulation.runBlocks(1);

    assertThat(answers).hasSize(parts.size()).anyMatch(Answer.Outcome.class::isInstance);
    assertThat(answers)
        .filteredOn(
            answer ->
                answer instanceof Answer.Problem problem
                    && problem.code() == ProblemCode.OVERLOADED)
        .hasSizeGreaterThanOrEqualTo(8);
  }
}
