package org.tarnwell.cli.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.tarnwell.cli.gateway.Messages.EventPage;
import org.tarnwell.client.ClientException;
import org.tarnwell.client.FeedCursor;
import org.tarnwell.client.FeedEvent;
import org.tarnwell.client.KeyFile;
import org.tarnwell.protocol.api.ProblemCode;

class EventPageReaderTest {
  private static final ClientException TIMEOUT = new ClientException(ProblemCode.TIMEOUT, "stall");

  /** Ledger 0 has the pass stalledPass. Ledger 1 has one event, in its pass number eventPass. */
  private static EventPage readPage(CompletableFuture<?> stalledPass, int eventPass) {
    AtomicInteger passCount = new AtomicInteger();
    EventPageReader.FeedSource source =
        (after, consumer) -> {
          if (after.positions().containsKey(0)) {
            return stalledPass;
          }
          if (passCount.incrementAndGet() == eventPass) {
            consumer.accept(
                new FeedEvent(
                    KeyFile.generateKey(1).getAddress(), 1, null, FeedCursor.parseCursor("1:1")));
          }
          return CompletableFuture.completedFuture(after);
        };
    return new EventPageReader(source, _ -> true, FeedCursor.parseCursor("0:7,1:0"), 10).readPage();
  }

  private static void requireEventOfServingLedger(EventPage page) {
    assertThat(page.cursor()).isEqualTo("0:7,1:1");
    assertThat(page.events()).extracting(event -> event.data().cursor()).containsExactly("0:7,1:1");
    assertThat(page.hasMore()).isTrue();
  }

  @Test
  void eventDuringAStallEndsThePage() {
    requireEventOfServingLedger(readPage(new CompletableFuture<>(), 2));
  }

  @Test
  void failedLedgerDiscardsNoEvent() {
    requireEventOfServingLedger(readPage(CompletableFuture.failedFuture(TIMEOUT), 1));
  }

  @Test
  void failureIsReportedWithoutEventsOrForAWrongCursor() {
    assertThatThrownBy(() -> readPage(CompletableFuture.failedFuture(TIMEOUT), 0))
        .hasCause(TIMEOUT);
    ClientException conflict = new ClientException(ProblemCode.CONFLICT, "cursor");
    assertThatThrownBy(() -> readPage(CompletableFuture.failedFuture(conflict), 1))
        .hasCause(conflict);
  }
}
