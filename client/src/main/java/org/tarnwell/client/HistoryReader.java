package org.tarnwell.client;

import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.Limits;
import org.tarnwell.protocol.api.Answer;
import org.tarnwell.protocol.api.Call;
import org.tarnwell.protocol.api.ProblemCode;
import org.tarnwell.protocol.update.Header;
import org.tarnwell.protocol.update.Result;
import org.tarnwell.protocol.verification.PageChecks;
import org.tarnwell.protocol.verification.ProofVerifier;

/** Verified reads of wallets. Methods that do not return a future block a virtual thread. */
final class HistoryReader {
  private static final int LATEST_PAGE_ENTRIES = 64;
  private static final long MIN_POLL_INTERVAL_MS = 100;

  private final LedgerCaller caller;
  private final ProofVerifier proofs;
  private final ChainClock clock;
  private final Map<Integer, FollowerLimits> limitsByLedger = new ConcurrentHashMap<>();

  HistoryReader(LedgerCaller caller, ProofVerifier proofs, ChainClock clock) {
    this.caller = caller;
    this.proofs = proofs;
    this.clock = clock;
  }

  /**
   * Fails with NOT_FOUND if a majority of the members does not know the wallet, and with CONFLICT
   * if a linearizable read shows that after exceeds its sequence.
   */
  CompletableFuture<WalletView> readPage(
      WalletReader wallet, boolean linearizable, long after, int limit, long deadlineNs) {
    Call.Read read =
        new Call.Read(
            wallet.address().key(), linearizable ? UUID.randomUUID() : null, after, limit);
    CompletableFuture<WalletView> page = startRead(wallet, read, deadlineNs, true);
    return linearizable && after > 0 ? page.thenApply(view -> requireCursor(view, after)) : page;
  }

  /** Reads the wallet linearizably, without entries. */
  CompletableFuture<WalletView> readState(WalletReader wallet, long deadlineNs) {
    return readPage(wallet, true, Call.Read.LATEST, 0, deadlineNs);
  }

  /** The cursor of another wallet or network would skip the entries up to it. */
  private static WalletView requireCursor(WalletView view, long after) {
    if (after > view.state().sequence()) {
      throw new ClientException(
          ProblemCode.CONFLICT,
          "after=%d exceeds the wallet's sequence=%d, so it is no cursor of this wallet"
              .formatted(after, view.state().sequence()));
    }
    return view;
  }

  /** Unless isRequired, it fails with UNAVAILABLE if a majority of the members answers that. */
  private CompletableFuture<WalletView> startRead(
      WalletReader wallet, Call.Read read, long deadlineNs, boolean isRequired) {
    PageAssembler.ReadSender sender =
        (part, partDeadlineNs) -> sendRead(wallet, part, partDeadlineNs, isRequired);
    if (read.limit() <= PageAssembler.MIN_PART_ENTRIES) {
      return sender.sendRead(read, deadlineNs);
    }
    PageAssembler assembler = new PageAssembler(sender, caller.getTiming().blockNs(), deadlineNs);
    return assembler.readPage(read, caller.getScheduler());
  }

  private CompletableFuture<WalletView> sendRead(
      WalletReader wallet, Call.Read read, long deadlineNs, boolean isRequired) {
    AnswerHandler<WalletView> verifier = answer -> verifyRead(wallet, read, answer);
    AnswerHandler<WalletView> handler =
        verifier.withDisposition(
            AnswerHandler.Disposition.FAIL_IF_CONFIRMED,
            ProblemCode.NOT_FOUND,
            ProblemCode.UNAUTHORIZED);
    return caller.startCall(
        wallet.address().ledger(),
        read,
        wallet.credentials(),
        deadlineNs,
        isRequired
            ? handler
            : handler.withDisposition(
                AnswerHandler.Disposition.FAIL_IF_CONFIRMED, ProblemCode.UNAVAILABLE));
  }

  /** Returns the state and the newest entries, or no entries if one of those is unavailable. */
  WalletView readLatest(WalletReader wallet, long deadlineNs) throws InterruptedException {
    Call.Read read =
        new Call.Read(
            wallet.address().key(), UUID.randomUUID(), Call.Read.LATEST, LATEST_PAGE_ENTRIES);
    Optional<WalletView> latest = readIfAvailable(wallet, read, deadlineNs);
    return latest.isPresent() ? latest.get() : Scheduler.awaitResult(readState(wallet, deadlineNs));
  }

  /**
   * Returns nothing if a majority of the members answers UNAVAILABLE, as for a page with a lost
   * entry. That proves nothing, so it may only select the next read.
   */
  private Optional<WalletView> readIfAvailable(WalletReader wallet, Call.Read read, long deadlineNs)
      throws InterruptedException {
    return Scheduler.awaitResult(
        Scheduler.mapFailure(startRead(wallet, read, deadlineNs, false), ProblemCode.UNAVAILABLE));
  }

  /**
   * Implements {@link Wallet#readHistory}. Each page gets a new deadline, since consumer may block.
   */
  long readRange(
      WalletReader wallet,
      @Nullable Instant from,
      @Nullable Instant to,
      EntryTimes times,
      LongSupplier deadlinesNs,
      Consumer<Result.WalletEntry> consumer)
      throws InterruptedException {
    Instant boundary = to == null ? from : to;
    WalletView latest =
        boundary == null
            ? Scheduler.awaitResult(
                readPage(
                    wallet, true, Call.Read.LATEST, LATEST_PAGE_ENTRIES, deadlinesNs.getAsLong()))
            : awaitLedgerTime(wallet, boundary, deadlinesNs);
    long entryCount = readRangeAsOf(wallet, latest, from, to, times, deadlinesNs, consumer);
    if (boundary != null && getLedgerTime(latest).isBefore(boundary)) {
      throw new OpenPeriodException(boundary, getLedgerTime(latest));
    }
    return entryCount;
  }

  /** Returns a read at or after time, or an earlier one if time is beyond the first deadline. */
  WalletView awaitLedgerTime(WalletReader wallet, Instant time, LongSupplier deadlinesNs)
      throws InterruptedException {
    long deadlineNs = deadlinesNs.getAsLong();
    while (true) {
      WalletView latest = readLatest(wallet, deadlinesNs.getAsLong());
      Duration delay = Duration.between(getLedgerTime(latest), time);
      if (!delay.isPositive()
          || delay.compareTo(Duration.ofNanos(deadlineNs - System.nanoTime())) > 0) {
        return latest;
      }
      Thread.sleep(Math.max(delay.toMillis(), MIN_POLL_INTERVAL_MS));
    }
  }

  /** No later entry has an earlier time. */
  static Instant getLedgerTime(WalletView view) {
    return Instant.ofEpochMilli(view.header().timeMillis());
  }

  /** As {@link #readRange}, but only within latest's history, whatever the ledger's time is. */
  long readRangeAsOf(
      WalletReader wallet,
      WalletView latest,
      @Nullable Instant from,
      @Nullable Instant to,
      EntryTimes times,
      LongSupplier deadlinesNs,
      Consumer<Result.WalletEntry> consumer)
      throws InterruptedException {
    Predicate<Result.WalletEntry> isAfterStart =
        entry -> from == null || !times.getTime(entry).isBefore(from);
    long cursor =
        from == null ? 0 : findCursor(wallet, latest, deadlinesNs.getAsLong(), isAfterStart);
    long entryCount = 0;
    int limit = Limits.MAX_HISTORY_PAGE_ENTRIES;
    while (cursor < latest.state().sequence()) {
      long deadlineNs = deadlinesNs.getAsLong();
      List<Result.WalletEntry> page =
          to == null
              ? readEntries(wallet, latest, cursor, limit, deadlineNs)
              : readEntriesBeforeGap(wallet, latest, cursor, limit, deadlineNs);
      limit = Math.min(2 * page.size(), Limits.MAX_HISTORY_PAGE_ENTRIES);
      for (Result.WalletEntry entry : page) {
        if (to != null && !times.getTime(entry).isBefore(to)) {
          return entryCount;
        }
        if (isAfterStart.test(entry)) {
          consumer.accept(entry);
          entryCount++;
        }
        cursor++;
      }
    }
    return entryCount;
  }

  /**
   * Returns a cursor before the first entry that isReached, by binary search of the history as of
   * latest. isReached must hold for every entry after such a one.
   */
  long findCursor(
      WalletReader wallet,
      WalletView latest,
      long deadlineNs,
      Predicate<Result.WalletEntry> isReached)
      throws InterruptedException {
    for (Result.WalletEntry entry : latest.entries().reversed()) {
      if (!isReached.test(entry)) {
        return entry.sequence();
      }
    }
    long low = 0;
    long high = latest.state().sequence() - latest.entries().size();
    while (high - low > LATEST_PAGE_ENTRIES) {
      long middle = (low + high) / 2;
      List<Result.WalletEntry> probe = findEntries(wallet, latest, middle - 1, 1, deadlineNs);
      if (probe.isEmpty()) {
        return findCursorNearGap(wallet, latest, low, high, deadlineNs, isReached);
      }
      if (isReached.test(probe.getFirst())) {
        high = middle;
      } else {
        low = middle;
      }
    }
    List<Result.WalletEntry> entries =
        findEntries(wallet, latest, low, (int) (high - low), deadlineNs);
    return entries.isEmpty()
        ? findCursorNearGap(wallet, latest, low, high, deadlineNs, isReached)
        : low + entries.stream().takeWhile(isReached.negate()).count();
  }

  /**
   * Searches after the unavailable entries, and then before them. The result is minCursor, or the
   * sequence of a verified entry that is not reached.
   */
  private long findCursorNearGap(
      WalletReader wallet,
      WalletView latest,
      long minCursor,
      long maxCursor,
      long deadlineNs,
      Predicate<Result.WalletEntry> isReached)
      throws InterruptedException {
    long cursor = minCursor;
    long high = maxCursor;
    for (boolean isGapEarlier : List.of(true, false)) {
      long low = cursor;
      while (low < high) {
        long middle = (low + high + 1) / 2;
        List<Result.WalletEntry> probe = findEntries(wallet, latest, middle - 1, 1, deadlineNs);
        if (probe.isEmpty() ? isGapEarlier : !isReached.test(probe.getFirst())) {
          low = middle;
          cursor = probe.isEmpty() ? cursor : middle;
        } else {
          high = middle - 1;
        }
      }
    }
    return cursor;
  }

  /**
   * Returns the first entry of latest's history that isReached, or null. See {@link #findCursor}.
   */
  Result.@Nullable WalletEntry findFirstEntry(
      WalletReader wallet,
      WalletView latest,
      LongSupplier deadlinesNs,
      Predicate<Result.WalletEntry> isReached)
      throws InterruptedException {
    long cursor = findCursor(wallet, latest, deadlinesNs.getAsLong(), isReached);
    // Near a lost entry, the cursor can be earlier than necessary.
    for (; cursor < latest.state().sequence(); cursor++) {
      Result.WalletEntry entry =
          readEntries(wallet, latest, cursor, 1, deadlinesNs.getAsLong()).getFirst();
      if (isReached.test(entry)) {
        return entry;
      }
    }
    return null;
  }

  /** Returns the newest entry of latest's history that isMatch accepts, or null. */
  Result.@Nullable WalletEntry findNewestEntry(
      WalletReader wallet,
      WalletView latest,
      LongSupplier deadlinesNs,
      Predicate<Result.WalletEntry> isMatch)
      throws InterruptedException {
    long end = latest.state().sequence();
    for (int limit = LATEST_PAGE_ENTRIES; end > 0; limit = Limits.MAX_HISTORY_PAGE_ENTRIES) {
      int count = (int) Math.min(limit, end);
      end -= count;
      for (Result.WalletEntry entry :
          readEntries(wallet, latest, end, count, deadlinesNs.getAsLong()).reversed()) {
        if (isMatch.test(entry)) {
          return entry;
        }
      }
    }
    return null;
  }

  /** Halves an unavailable page, because a period may end before its lost entry. */
  private List<Result.WalletEntry> readEntriesBeforeGap(
      WalletReader wallet, WalletView latest, long after, int limit, long deadlineNs)
      throws InterruptedException {
    for (int count = (int) Math.min(limit, latest.state().sequence() - after);
        count > 1;
        count /= 2) {
      List<Result.WalletEntry> entries = findEntries(wallet, latest, after, count, deadlineNs);
      if (!entries.isEmpty()) {
        return entries;
      }
    }
    return readEntries(wallet, latest, after, 1, deadlineNs);
  }

  /** Returns the next entries past after, up to limit and to the end of latest's history. */
  private List<Result.WalletEntry> readEntries(
      WalletReader wallet, WalletView latest, long after, int limit, long deadlineNs)
      throws InterruptedException {
    return fetchEntries(wallet, latest, after, limit, true, deadlineNs);
  }

  /** As {@link #readEntries}, but returns no entries if one is unavailable. */
  private List<Result.WalletEntry> findEntries(
      WalletReader wallet, WalletView latest, long after, int limit, long deadlineNs)
      throws InterruptedException {
    return fetchEntries(wallet, latest, after, limit, false, deadlineNs);
  }

  private List<Result.WalletEntry> fetchEntries(
      WalletReader wallet,
      WalletView latest,
      long after,
      int limit,
      boolean isRequired,
      long deadlineNs)
      throws InterruptedException {
    int count = (int) Math.min(limit, latest.state().sequence() - after);
    long offset = after - (latest.state().sequence() - latest.entries().size());
    if (offset >= 0) {
      return latest.entries().subList((int) offset, (int) offset + count);
    }
    Call.Read read = new Call.Read(wallet.address().key(), null, after, count);
    return isRequired
        ? Scheduler.awaitResult(startRead(wallet, read, deadlineNs, true)).entries()
        : readIfAvailable(wallet, read, deadlineNs).map(WalletView::entries).orElse(List.of());
  }

  /** Implements {@link NetworkClient#followHistory}. */
  CompletableFuture<?> followHistory(
      WalletReader wallet, long after, Consumer<Result.WalletEntry> consumer) {
    if (after < 0) {
      throw new IllegalArgumentException("after=" + after + " must not be negative");
    }
    return caller
        .getScheduler()
        .runBlocking(
            () ->
                followUntil(
                    wallet,
                    after,
                    Timing.computeEndlessDeadlineNs(),
                    limitsByLedger.computeIfAbsent(
                        wallet.address().ledger(), _ -> new FollowerLimits()),
                    entry -> {
                      if (Thread.currentThread().isInterrupted()) {
                        return true;
                      }
                      consumer.accept(entry);
                      return false;
                    }));
  }

  /**
   * Passes each entry past after to visitor, in order, until it returns true; returns that entry. A
   * watch cannot prove that nothing happened, so an unproductive one is followed by a linearizable
   * read.
   */
  Result.WalletEntry followUntil(
      WalletReader wallet, long after, long deadlineNs, Predicate<Result.WalletEntry> visitor)
      throws InterruptedException {
    return followUntil(wallet, after, deadlineNs, new FollowerLimits(), visitor);
  }

  private Result.WalletEntry followUntil(
      WalletReader wallet,
      long after,
      long deadlineNs,
      FollowerLimits limits,
      Predicate<Result.WalletEntry> visitor)
      throws InterruptedException {
    long nextCursor = after;
    boolean caughtUp = false;
    while (true) {
      long cursor = nextCursor;
      WalletView view =
          caughtUp
              ? limits
                  .runWatch(
                      caller.getTiming().blockNs(),
                      () -> Optional.ofNullable(watchWallet(wallet, cursor, deadlineNs)))
                  .orElse(null)
              : null;
      if (view == null) {
        view =
            limits.runRead(
                () ->
                    Scheduler.awaitResult(
                        readPage(
                            wallet, true, cursor, Limits.MAX_HISTORY_PAGE_ENTRIES, deadlineNs)));
      }
      for (Result.WalletEntry entry : view.entries()) {
        if (visitor.test(entry)) {
          return entry;
        }
      }
      nextCursor = view.cursor();
      caughtUp = !view.hasMore();
    }
  }

  private @Nullable WalletView watchWallet(WalletReader wallet, long after, long deadlineNs)
      throws InterruptedException {
    Call.Watch watch = new Call.Watch(wallet.address().key(), after);
    long watchDeadlineNs = Math.min(deadlineNs, System.nanoTime() + caller.getTiming().blockNs());
    AnswerHandler<WalletView> handler =
        answer -> {
          Answer.WalletPage page = AnswerHandler.requireType(Answer.WalletPage.class, answer);
          PageChecks.verifyWatch(proofs, wallet.address().ledger(), watch, page);
          return createView(page, after, false);
        };
    try {
      // The read that follows checks the claim of a revoked key with the members.
      return Scheduler.awaitResult(
          caller.startCall(
              wallet.address().ledger(),
              watch,
              wallet.credentials(),
              watchDeadlineNs,
              handler.withDisposition(AnswerHandler.Disposition.FAIL, ProblemCode.UNAUTHORIZED)));
    } catch (ClientException exception) {
      return null;
    }
  }

  private WalletView verifyRead(WalletReader wallet, Call.Read read, Answer answer) {
    Answer.WalletPage page = AnswerHandler.requireType(Answer.WalletPage.class, answer);
    PageChecks.verifyRead(proofs, wallet.address().ledger(), read, page);
    WalletView view = createView(page, read.after(), read.nonce() != null);
    // A cached read asks only for entries that are known to exist.
    if (read.nonce() == null && page.entries().size() < read.limit()) {
      throw new ClientException(
          ProblemCode.UNAVAILABLE,
          "the cached page ends before sequence=" + (read.after() + read.limit()));
    }
    return view;
  }

  private WalletView createView(Answer.WalletPage page, long after, boolean linearizable) {
    Header header = page.header().getHeader();
    caller.recordCertificate(page.header().certificate());
    if (linearizable) {
      clock.confirmHeaders(header.ledger());
    }
    long cursor =
        !page.entries().isEmpty()
            ? page.entries().getLast().sequence()
            : after == Call.Read.LATEST ? page.state().sequence() : after;
    long ageBlocks =
        linearizable
            ? 0
            : Math.max(0, clock.estimateHeight(header.ledger()) - header.chainHeight());
    return new WalletView(page.state(), header, page.entries(), cursor, linearizable, ageBlocks);
  }
}
