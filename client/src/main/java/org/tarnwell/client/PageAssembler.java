package org.tarnwell.client;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.tarnwell.protocol.api.Call;
import org.tarnwell.protocol.api.ProblemCode;
import org.tarnwell.protocol.update.Result;

/**
 * Reads a page of a history in smaller parts if it does not arrive in time. On a slow link, the
 * escalated copies of a large answer would otherwise keep each other from completing.
 */
final class PageAssembler {
  /** A read of at most this many entries is never split. */
  static final int MIN_PART_ENTRIES = 16;

  private static final int PART_DIVISOR = 8;
  private static final Duration MIN_PART_TIMEOUT = Duration.ofSeconds(2);
  private static final Duration MAX_PART_TIMEOUT = Duration.ofSeconds(10);

  /** Returns a verified page. One without a nonce has all requested entries. */
  interface ReadSender {
    CompletableFuture<WalletView> sendRead(Call.Read read, long deadlineNs);
  }

  private final ReadSender sender;
  private final long blockNs;
  private final long partTimeoutNs;
  private final long deadlineNs;

  PageAssembler(ReadSender sender, long blockNs, long deadlineNs) {
    this.sender = sender;
    this.blockNs = blockNs;
    this.deadlineNs = deadlineNs;
    partTimeoutNs = Math.clamp(blockNs, MIN_PART_TIMEOUT.toNanos(), MAX_PART_TIMEOUT.toNanos());
  }

  /** A read without a nonce must name existing entries by their cursor. */
  CompletableFuture<WalletView> readPage(Call.Read read, Scheduler scheduler) {
    CompletableFuture<WalletView> page = scheduler.createFuture();
    var _ =
        sendUnlessSlow(read)
            .whenComplete(
                (whole, failure) -> {
                  if (failure != null) {
                    page.completeExceptionally(Scheduler.unwrapFailure(failure));
                  } else if (whole.isPresent()) {
                    page.complete(whole.get());
                  } else if (!page.isDone()) {
                    // A thread for every page would cost more than the read itself.
                    CompletableFuture<WalletView> parts =
                        scheduler.runBlocking(() -> readParts(read));
                    var _ = Scheduler.forwardResult(parts, page);
                    var _ = page.whenComplete((_, _) -> Scheduler.abandonFuture(parts));
                  }
                });
    return page;
  }

  /** Blocks a virtual thread. */
  private WalletView readParts(Call.Read read) throws InterruptedException {
    WalletView state =
        readUnlessSlow(new Call.Read(read.wallet(), read.nonce(), Call.Read.LATEST, 0))
            .orElseThrow();
    long sequence = read.nonce() == null ? Long.MAX_VALUE : state.state().sequence();
    long after =
        read.after() == Call.Read.LATEST ? Math.max(0, sequence - read.limit()) : read.after();
    int entryCount = Math.clamp(sequence - after, 0, read.limit());
    List<Result.WalletEntry> entries = new ArrayList<>();
    int partLimit = reduceLimit(read.limit(), PART_DIVISOR);
    while (entries.size() < entryCount) {
      int count = Math.min(partLimit, entryCount - entries.size());
      long startNs = System.nanoTime();
      Optional<WalletView> part =
          readUnlessSlow(new Call.Read(read.wallet(), null, after + entries.size(), count));
      if (part.isEmpty()) {
        partLimit = reduceLimit(count, PART_DIVISOR);
        continue;
      }
      entries.addAll(part.get().entries());
      // Such a part was escalated, and shared the link with its copies.
      if (System.nanoTime() - startNs > blockNs / 5) {
        partLimit = reduceLimit(count, 2);
      }
    }
    return new WalletView(
        state.state(),
        state.header(),
        List.copyOf(entries),
        after + entryCount,
        state.linearizable(),
        state.ageBlocks());
  }

  private static int reduceLimit(int limit, int divisor) {
    return Math.max(MIN_PART_ENTRIES, limit / divisor);
  }

  private Optional<WalletView> readUnlessSlow(Call.Read read) throws InterruptedException {
    return Scheduler.awaitResult(sendUnlessSlow(read));
  }

  private CompletableFuture<Optional<WalletView>> sendUnlessSlow(Call.Read read) {
    long partDeadlineNs = System.nanoTime() + partTimeoutNs;
    return read.limit() <= MIN_PART_ENTRIES || deadlineNs - partDeadlineNs <= 0
        ? sender.sendRead(read, deadlineNs).thenApply(Optional::of)
        : Scheduler.mapFailure(sender.sendRead(read, partDeadlineNs), ProblemCode.TIMEOUT);
  }
}
