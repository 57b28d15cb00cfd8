package org.tarnwell.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.tarnwell.protocol.api.Answer;
import org.tarnwell.protocol.update.Result;

/** Reads of a history whose larger pages never arrive, as on a slow link. */
class SlowPageTest extends NetworkFixture {
  private static final int ENTRY_COUNT = 300;

  private void createHistory(int maxPageEntries) {
    openClient(SHORT_BLOCK_MS, ClientOptions.DEFAULTS);
    source.appendCredits(SENDER.getPublicKey(), ENTRY_COUNT);
    for (int node : List.of(0, 2, 3, 4)) {
      network.behaviors.put(
          node,
          call -> {
            Answer answer = network.answerByRole(node, call);
            return answer instanceof Answer.WalletPage page
                    && page.entries().size() > maxPageEntries
                ? null
                : answer;
          });
    }
  }

  @ParameterizedTest
  @CsvSource({"16, 10, 1000, 11, 300", "100, 10, 200, 11, 210", "100, -1, 200, 101, 300"})
  void pageArrivesInParts(int maxPageEntries, long after, int limit, long first, long last) {
    createHistory(maxPageEntries);

    WalletView page = wallet.getHistory(after, limit).join();

    assertThat(page.entries())
        .map(Result.WalletEntry::sequence)
        .isEqualTo(LongStream.rangeClosed(first, last).boxed().toList());
    assertThat(page.cursor()).isEqualTo(last);
    assertThat(page.state().sequence()).isEqualTo(ENTRY_COUNT);
    assertThat(page.linearizable()).isTrue();
  }

  @Test
  void statementArrivesInParts() {
    createHistory(100);
    List<Long> sequences = new CopyOnWriteArrayList<>();

    wallet.readHistory(null, null, entry -> sequences.add(entry.sequence())).join();

    assertThat(sequences).isEqualTo(LongStream.rangeClosed(1, ENTRY_COUNT).boxed().toList());
  }
}
