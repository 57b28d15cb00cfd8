package org.tarnwell.lab.load;

import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import org.tarnwell.client.WalletView;
import org.tarnwell.protocol.Limits;

/** Fetches the rest of a wallet's history, several pages at a time, and delivers them in order. */
final class HistoryJob implements WalletSweep.Job {
  static final int PAGE_ENTRIES = Limits.MAX_HISTORY_PAGE_ENTRIES;

  private final LongFunction<CompletableFuture<WalletView>> pageReader;
  private final Consumer<WalletView> pageConsumer;

  // Only the chain of futures of the current step writes these.
  private long cursor;
  private long expectedSequence;

  /**
   * Starts no read.
   *
   * @param pageReader returns a verified page of PAGE_ENTRIES past a sequence, or fewer at the end
   * @param cursor the sequence after which the first page starts
   * @param expectedSequence an estimate of the history's length, which affects only the speed
   * @param pageConsumer gets consecutive pages, through the first for which {@link #isLastPage}
   */
  HistoryJob(
      LongFunction<CompletableFuture<WalletView>> pageReader,
      long cursor,
      long expectedSequence,
      Consumer<WalletView> pageConsumer) {
    this.pageReader = pageReader;
    this.cursor = cursor;
    this.expectedSequence = expectedSequence;
    this.pageConsumer = pageConsumer;
  }

  static boolean isLastPage(WalletView page) {
    return !page.hasMore() || page.entries().isEmpty();
  }

  @Override
  public WalletSweep.Step startStep(int costBudget) {
    long after = cursor;
    long through = expectedSequence;
    int cost = 0;
    CompletableFuture<Boolean> finished = CompletableFuture.completedFuture(false);
    do {
      finished =
          finished.thenCombine(
              pageReader.apply(after), (isFinished, page) -> isFinished || deliverPage(page));
      cost += WalletSweep.READ_COST + Math.clamp(through - after, 0, PAGE_ENTRIES);
      after += PAGE_ENTRIES;
    } while (after < through && cost < costBudget);
    return new WalletSweep.Step(cost, finished);
  }

  private boolean deliverPage(WalletView page) {
    pageConsumer.accept(page);
    cursor = page.cursor();
    expectedSequence = page.state().sequence();
    return isLastPage(page);
  }
}
