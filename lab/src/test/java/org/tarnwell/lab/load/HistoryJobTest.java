package org.tarnwell.lab.load;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.LongFunction;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.tarnwell.client.WalletView;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.update.Result.WalletEntry;
import org.tarnwell.protocol.wallet.EntryType;
import org.tarnwell.protocol.wallet.WalletState;

class HistoryJobTest {
  private static final int COST_BUDGET = 10_000;

  /** Answers after a random delay, so that pages arrive out of order. */
  private static LongFunction<CompletableFuture<WalletView>> createReader(long length) {
    return after -> {
      List<WalletEntry> entries =
          LongStream.rangeClosed(after + 1, Math.min(length, after + HistoryJob.PAGE_ENTRIES))
              .mapToObj(
                  sequence ->
                      new WalletEntry(
                          null,
                          sequence,
                          Hash.ZERO,
                          0,
                          EntryType.CREDIT,
                          1,
                          0,
                          0,
                          new UUID(0, 0),
                          null,
                          0,
                          ""))
              .toList();
      WalletView page =
          new WalletView(
              new WalletState(null, 0, length, Hash.ZERO),
              null,
              entries,
              after + entries.size(),
              true,
              0);
      return new CompletableFuture<WalletView>()
          .completeOnTimeout(page, ThreadLocalRandom.current().nextInt(3), TimeUnit.MILLISECONDS);
    };
  }

  /** Returns the step count, after asserting that each entry and one last page were delivered. */
  private static int assertDelivery(
      LongFunction<CompletableFuture<WalletView>> reader,
      long cursor,
      long expectedSequence,
      long lastSequence) {
    List<WalletView> pages = new ArrayList<>();
    HistoryJob job = new HistoryJob(reader, cursor, expectedSequence, pages::add);
    int stepCount = 1;
    while (!job.startStep(COST_BUDGET).finished().join()) {
      stepCount++;
    }
    assertThat(
            pages.stream()
                .flatMap(page -> page.entries().stream())
                .map(WalletEntry::sequence)
                .toList())
        .isEqualTo(LongStream.rangeClosed(cursor + 1, lastSequence).boxed().toList());
    assertThat(pages.stream().filter(HistoryJob::isLastPage)).containsExactly(pages.getLast());
    return stepCount;
  }

  @Test
  void deliversEachEntryOnceForAnyCursorAndEstimate() {
    long[] lengths = {0, 1, 1000, 1001, 2500, 12_000};
    for (long length : lengths) {
      for (long expectedSequence : lengths) {
        for (long cursor : lengths) {
          assertDelivery(createReader(length), cursor, expectedSequence, length);
        }
      }
    }
  }

  @Test
  void readsPagesConcurrently() {
    assertThat(assertDelivery(createReader(20_000), 0, 20_000, 20_000)).isEqualTo(2);
  }

  @Test
  void dropsPagesAfterShortPageOfStaleMember() {
    assertDelivery(after -> createReader(after == 1000 ? 1500 : 5000).apply(after), 0, 5000, 1500);
  }

  @Test
  void deliversNoPageAfterFailedOne() {
    List<WalletView> pages = new ArrayList<>();
    HistoryJob job =
        new HistoryJob(
            after ->
                after == 2000
                    ? CompletableFuture.failedFuture(new IOException("refused"))
                    : createReader(5000).apply(after),
            0,
            5000,
            pages::add);
    assertThat(job.startStep(COST_BUDGET).finished().handle((_, failure) -> failure).join())
        .hasCauseInstanceOf(IOException.class);
    assertThat(pages).extracting(WalletView::cursor).containsExactly(1000L, 2000L);
  }
}
