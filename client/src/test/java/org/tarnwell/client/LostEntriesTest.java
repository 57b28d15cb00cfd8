package org.tarnwell.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tarnwell.testing.ExpectedFailure.expectFailure;

import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.tarnwell.protocol.api.Answer;
import org.tarnwell.protocol.api.ProblemCode;

/** Statements of a wallet with entries that no node holds. */
class LostEntriesTest extends NetworkFixture {
  private final List<Long> sequences = new CopyOnWriteArrayList<>();
  private long startMillis;

  @ParameterizedTest
  @CsvSource({
    "9, 1, 3, 9, 9",
    "9, 1, 3, 5, 9",
    "300, 1, 3, 5, 20",
    "300, 100, 200, 202, 210",
    "300, 100, 200, 20, 98",
    "300, 290, 295, 1, 288",
    "300, 290, 295, 301, 300"
  })
  void statementCompletesIfItsEntriesAndBothAdjacentOnesAreRetained(
      int entryCount, long firstLost, long lastLost, long first, long last) {
    openClient(LONG_BLOCK_MS, ClientOptions.DEFAULTS);
    createHistory(entryCount, firstLost, lastLost);
    network.stopNode(4);
    readStatement(first, last).join();
    assertThat(sequences).isEqualTo(LongStream.rangeClosed(first, last).boxed().toList());
  }

  @ParameterizedTest
  @CsvSource({"90, 110", "150, 160", "200, 210", "90, 210"})
  void statementOmitsNoLostEntry(long first, long last) {
    openClient(LONG_BLOCK_MS, ClientOptions.DEFAULTS.withTimeout(Duration.ofSeconds(2)));
    createHistory(300, 100, 200);
    assertFailsWith(readStatement(first, last), ProblemCode.TIMEOUT);
    assertThat(sequences).allMatch(sequence -> sequence < 100);
  }

  @Test
  void statementHasNoEarlierEntryIfTheSearchForItsStartIsUnavailable() {
    openClient(LONG_BLOCK_MS, ClientOptions.DEFAULTS);
    createHistory(300, 0, 0);
    for (int node : List.of(0, 2, 3, 4)) {
      network.behaviors.put(
          node,
          call -> {
            Answer answer = network.answerByRole(node, call);
            return answer instanceof Answer.WalletPage page && page.entries().size() == 1
                ? FakeNetwork.createProblem(ProblemCode.UNAVAILABLE)
                : answer;
          });
    }
    readStatement(100, 110).join();
    assertThat(sequences).isEqualTo(LongStream.rangeClosed(100, 110).boxed().toList());
  }

  @Test
  void statementOfAPeriodAfterTheLostEntriesCompletes() {
    openClient(LONG_BLOCK_MS, ClientOptions.DEFAULTS.withTimeout(Duration.ofSeconds(2)));
    createHistory(4, 1, 3);
    CompletableFuture<Long> statement = readStatement(4, 4);
    statement
        .exceptionally(
            failure -> {
              assertThat(ClientException.hasCode(failure, ProblemCode.TIMEOUT)).isTrue();
              return 0L;
            })
        .join();
    expectFailure("gap-blocks-statement", () -> assertThat(statement).isCompletedWithValue(1L));
  }

  /** Entry N has the time startMillis + N. */
  private void createHistory(int entryCount, long firstLost, long lastLost) {
    startMillis = source.timeMillis;
    for (int sequence = 1; sequence <= entryCount; sequence++) {
      source.timeMillis = startMillis + sequence;
      source.appendCredits(SENDER.getPublicKey(), 1);
    }
    source.timeMillis++;
    for (int node : List.of(0, 2, 3, 4)) {
      network.behaviors.put(
          node,
          call -> {
            Answer answer = network.answerByRole(node, call);
            return answer instanceof Answer.WalletPage page
                    && page.entries().stream()
                        .anyMatch(
                            entry -> entry.sequence() >= firstLost && entry.sequence() <= lastLost)
                ? FakeNetwork.createProblem(ProblemCode.UNAVAILABLE)
                : answer;
          });
    }
  }

  private CompletableFuture<Long> readStatement(long first, long last) {
    return wallet.readHistory(
        Instant.ofEpochMilli(startMillis + first),
        Instant.ofEpochMilli(startMillis + last + 1),
        entry -> sequences.add(entry.sequence()));
  }
}
