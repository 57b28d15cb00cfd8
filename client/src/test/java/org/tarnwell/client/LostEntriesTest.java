package org.tarnwell.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tarnwell.testing.ExpectedFailure.expectFailure;

import java.time.Instant;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tarnwell.protocol.api.Answer;
import org.tarnwell.protocol.api.ProblemCode;

/** Statements of a wallet whose oldest entries no node holds. */
class LostEntriesTest extends NetworkFixture {
  private static final int LOST_ENTRY_COUNT = 3;

  @ParameterizedTest
  @ValueSource(ints = {0, 5})
  void statementOfAPeriodAfterTheLostEntriesCompletes(int retainedEarlierCount) {
    CompletableFuture<Long> statement = readNewestEntryByTime(retainedEarlierCount);
    expectFailure("gap-blocks-statement", () -> assertThat(statement).isCompletedWithValue(1L));
  }

  /** Returns once the statement is complete, or has asked for a lost entry. */
  private CompletableFuture<Long> readNewestEntryByTime(int retainedEarlierCount) {
    source.appendCredits(SENDER.getPublicKey(), LOST_ENTRY_COUNT + retainedEarlierCount);
    source.timeMillis += 1000;
    source.appendCredits(SENDER.getPublicKey(), 1);
    CompletableFuture<Boolean> refusal = new CompletableFuture<>();
    openClient(LONG_BLOCK_MS, ClientOptions.DEFAULTS);
    network.behaviors.put(
        0,
        call -> {
          Answer answer = network.answerByRole(0, call);
          if (answer instanceof Answer.WalletPage page
              && page.entries().stream().anyMatch(entry -> entry.sequence() <= LOST_ENTRY_COUNT)) {
            refusal.complete(true);
            return FakeNetwork.createProblem(ProblemCode.UNAVAILABLE);
          }
          return answer;
        });
    CompletableFuture<Long> statement =
        wallet.readHistory(Instant.ofEpochMilli(source.timeMillis), null, _ -> {});
    CompletableFuture.anyOf(statement, refusal).join();
    return statement;
  }
}
