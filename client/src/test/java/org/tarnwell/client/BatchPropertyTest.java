package org.tarnwell.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.tarnwell.client.RequestResult.Status;
import org.tarnwell.protocol.api.Answer;
import org.tarnwell.protocol.api.Call;
import org.tarnwell.protocol.api.LedgerCall;
import org.tarnwell.protocol.api.ProblemCode;
import org.tarnwell.protocol.update.Result;
import org.tarnwell.protocol.wallet.Address;

/**
 * Runs of one batch with random edits start, overlap and are abandoned, while the leader hides
 * outcomes, invents problems and applies old signatures late. No run has any state of another.
 */
class BatchPropertyTest extends NetworkFixture {
  private static final List<Address> RECIPIENTS =
      List.of(RECIPIENT, new Address(0, RECIPIENT.key()), new Address(1, SENDER.getPublicKey()));
  private static final List<ProblemCode> FALSE_PROBLEMS =
      List.of(
          ProblemCode.CONFLICT,
          ProblemCode.DESTINATION_UNAVAILABLE,
          ProblemCode.TOO_LARGE,
          ProblemCode.EXPIRED,
          ProblemCode.TIMEOUT);

  private final List<List<Payment>> files = new CopyOnWriteArrayList<>();
  private final List<LedgerCall> withheldParts = new ArrayList<>();
  private final List<String> violations = new CopyOnWriteArrayList<>();
  private boolean isLeaderHonest;

  static IntStream listSeeds() {
    return IntStream.range(0, 20);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void paymentsAreAlwaysRowsOfOneFile(int seed) {
    Random leaderRandom = new Random(~seed);
    network.behaviors.put(0, call -> answerDishonestly(call, leaderRandom));
    Random random = new Random(seed);
    List<Payment> rows = new ArrayList<>();
    List<CompletableFuture<List<RequestResult>>> runs = new ArrayList<>();
    for (int runIndex = 0; runIndex < 12; runIndex++) {
      editRows(rows, random);
      files.add(List.copyOf(rows));
      CompletableFuture<List<RequestResult>> run = sendRows(rows);
      runs.add(run);
      int callCount = network.receivedCalls.size() + random.nextInt(80);
      waitUntil(() -> run.isDone() || network.receivedCalls.size() >= callCount);
      if (random.nextInt(3) == 0) {
        runs.get(random.nextInt(runs.size())).cancel(true);
      }
    }
    // A call that is already being answered must not make the destination refuse again.
    synchronized (network) {
      isLeaderHonest = true;
      network.ledgers.get(1).isRefusing = false;
    }

    for (int runIndex = 0; runIndex < runs.size(); runIndex++) {
      checkResults(files.get(runIndex), runs.get(runIndex));
    }
    List<Payment> lastFile = new ArrayList<>(listPayments());
    lastFile.add(createRow(random));
    files.add(lastFile);
    assertThat(sendRows(lastFile).join())
        .extracting(RequestResult::status)
        .containsOnly(Status.COMPLETED);
    withheldParts.forEach(this::answerAndCheck);
    assertThat(listPayments()).containsExactlyInAnyOrderElementsOf(lastFile);
    assertThat(violations).isEmpty();
  }

  private CompletableFuture<List<RequestResult>> sendRows(List<Payment> rows) {
    return wallet.sendBatch("March", rows, (_, _) -> {});
  }

  private static Payment createRow(Random random) {
    return new Payment(
        RECIPIENTS.get(random.nextInt(RECIPIENTS.size())), 1 + random.nextInt(3), "");
  }

  private static void editRows(List<Payment> rows, Random random) {
    if (!rows.isEmpty() && random.nextInt(4) == 0) {
      rows.set(random.nextInt(rows.size()), createRow(random));
    }
    for (int count = random.nextInt(4); count > 0; count--) {
      rows.add(createRow(random));
    }
    Collections.shuffle(rows, random);
  }

  private Answer answerDishonestly(LedgerCall call, Random random) {
    synchronized (network) {
      if (isLeaderHonest) {
        return answerAndCheck(call);
      }
      if (!withheldParts.isEmpty() && random.nextInt(15) == 0) {
        answerAndCheck(withheldParts.get(random.nextInt(withheldParts.size())));
      }
      if (call.call() instanceof Call.GetOutcome && random.nextInt(4) == 0) {
        return FakeNetwork.createProblem(ProblemCode.NOT_FOUND);
      }
      if (findPart(call) == null) {
        return network.answerHonestly(call);
      }
      network.ledgers.get(1).isRefusing = random.nextInt(4) == 0;
      withheldParts.add(call);
      Answer honestAnswer = random.nextBoolean() ? answerAndCheck(call) : null;
      return honestAnswer != null && random.nextBoolean()
          ? honestAnswer
          : FakeNetwork.createProblem(FALSE_PROBLEMS.get(random.nextInt(FALSE_PROBLEMS.size())));
    }
  }

  private Answer answerAndCheck(LedgerCall call) {
    synchronized (network) {
      Answer answer = network.answerHonestly(call);
      List<Payment> payments = listPayments();
      if (files.stream().noneMatch(file -> containsAll(file, payments))) {
        violations.add("no file has all of " + payments);
      }
      return answer;
    }
  }

  private static boolean containsAll(List<Payment> file, List<Payment> payments) {
    return payments.stream().allMatch(new ArrayList<>(file)::remove);
  }

  /** A run is abandoned or refused as an edit, or its completed rows have distinct debits. */
  private void checkResults(List<Payment> file, CompletableFuture<List<RequestResult>> run) {
    Throwable failure = run.handle((_, thrown) -> thrown).join();
    if (failure != null) {
      assertThat(run.isCancelled() || ClientException.hasCode(failure, ProblemCode.CONFLICT))
          .as("%s", failure)
          .isTrue();
      return;
    }
    List<RequestResult> results = run.join();
    assertThat(results).extracting(RequestResult::id).doesNotHaveDuplicates();
    for (int rowIndex = 0; rowIndex < file.size(); rowIndex++) {
      Result.Posting debit = results.get(rowIndex).getEntry();
      assertThat(new Payment(debit.counterparty(), debit.amount(), debit.memo()))
          .isEqualTo(file.get(rowIndex));
    }
  }
}
