package org.tarnwell.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Instant;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.tarnwell.protocol.api.Answer;
import org.tarnwell.protocol.api.ProblemCode;

/** Reads whose period or cursor is beyond what the ledger has. */
class StatementBoundaryTest extends NetworkFixture {
  private final List<Long> sequences = new CopyOnWriteArrayList<>();

  @BeforeEach
  void createHistory() {
    openClient(LONG_BLOCK_MS, ClientOptions.DEFAULTS);
    source.appendCredits(SENDER.getPublicKey(), 2);
  }

  @Test
  void statementIncludesAnEntryThatIsCommittedBeforeItsPeriodEnds() {
    Instant to = Instant.ofEpochMilli(source.timeMillis + 200);
    AtomicBoolean isFirstRead = new AtomicBoolean(true);
    network.behaviors.put(
        0,
        call -> {
          Answer answer = network.answerHonestly(call);
          if (answer instanceof Answer.WalletPage && isFirstRead.getAndSet(false)) {
            source.appendCredits(SENDER.getPublicKey(), 1);
            source.timeMillis = to.toEpochMilli();
          }
          return answer;
        });
    assertThat(wallet.readHistory(null, to, _ -> {}).join()).isEqualTo(3);
  }

  @Test
  void statementFailsAfterItsEntriesIfABoundaryIsBeyondTheTimeout() {
    Instant boundary = Instant.ofEpochMilli(source.timeMillis).plusSeconds(3600);
    assertThatThrownBy(
            wallet.readHistory(null, boundary, entry -> sequences.add(entry.sequence()))::join)
        .hasCauseInstanceOf(OpenPeriodException.class);
    assertThat(sequences).containsExactly(1L, 2L);
    assertThatThrownBy(wallet.readHistory(boundary, null, _ -> {})::join)
        .hasCauseInstanceOf(OpenPeriodException.class);
  }

  @Test
  void cursorBeyondTheSequenceIsRefused() {
    assertThat(wallet.getHistory(2, 10).join().entries()).isEmpty();
    assertFailsWith(wallet.getHistory(3, 10), ProblemCode.CONFLICT);
    assertFailsWith(wallet.followHistory(3, _ -> {}), ProblemCode.CONFLICT);
  }
}
