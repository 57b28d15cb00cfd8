package org.tarnwell.cli.gateway;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.tarnwell.cli.common.Errors;
import org.tarnwell.cli.gateway.Messages.Event;
import org.tarnwell.cli.gateway.Messages.EventPage;
import org.tarnwell.client.ClientException;
import org.tarnwell.client.FeedCursor;
import org.tarnwell.client.FeedEvent;
import org.tarnwell.client.NetworkClient;
import org.tarnwell.protocol.api.ProblemCode;

/** Reads one page of events from all ledgers at once, so that a stalled one blocks no other. */
@SuppressWarnings("FutureReturnValueIgnored")
final class EventPageReader {
  /** How long a page with events waits for the remaining ledgers. */
  private static final Duration LEDGER_WAIT = Duration.ofSeconds(2);

  /** As {@link NetworkClient#readFeed}, with the gateway's view key. */
  @FunctionalInterface
  interface FeedSource {
    CompletableFuture<?> readFeed(FeedCursor after, Consumer<FeedEvent> consumer);
  }

  private final FeedSource source;
  private final Predicate<FeedEvent> filter;
  private final int limit;
  private final CompletableFuture<EventPage> result = new CompletableFuture<>();
  private final List<Event> events = new ArrayList<>();

  /** The ledgers whose first pass has not ended. */
  private final Set<Integer> pendingLedgers;

  private FeedCursor cursor;

  /** Includes the events that filter has refused. */
  private int readCount;

  private @Nullable Throwable firstFailure;

  /** filter may block. */
  EventPageReader(FeedSource source, Predicate<FeedEvent> filter, FeedCursor start, int limit) {
    this.source = source;
    this.filter = filter;
    this.limit = limit;
    cursor = start;
    pendingLedgers = new HashSet<>(start.positions().keySet());
  }

  /** Blocks. A ledger's failure is thrown only for a wrong cursor, or if no ledger has an event. */
  EventPage readPage() {
    List.copyOf(pendingLedgers).forEach(this::startPass);
    return result.join();
  }

  private synchronized void startPass(int ledger) {
    if (result.isDone()) {
      return;
    }
    FeedCursor after = FeedCursor.createStart(ledger).withPosition(ledger, getPosition(ledger));
    CompletableFuture<?> pass =
        source.readFeed(after, event -> addEvent(event, filter.test(event)));
    result.whenComplete((_, _) -> pass.cancel(true));
    pass.whenComplete((_, failure) -> finishPass(ledger, failure));
  }

  private FeedCursor.Position getPosition(int ledger) {
    return Objects.requireNonNull(cursor.positions().get(ledger));
  }

  private synchronized void addEvent(FeedEvent event, boolean isOwn) {
    if (readCount == limit) {
      finishPage(true);
    }
    if (result.isDone()) {
      throw new CancellationException("the page has ended");
    }
    int ledger = event.wallet().ledger();
    cursor =
        cursor.withPosition(ledger, Objects.requireNonNull(event.cursor().positions().get(ledger)));
    if (isOwn) {
      events.add(
          Event.createEvent(
              new FeedEvent(event.wallet(), event.sequence(), event.entry(), cursor)));
    }
    if (++readCount == 1) {
      runAfterWait(() -> finishPage(true));
    }
  }

  private synchronized void finishPass(int ledger, @Nullable Throwable failure) {
    if (failure != null
        && Errors.unwrapCause(failure) instanceof ClientException refusal
        && refusal.getCode() == ProblemCode.CONFLICT) {
      result.completeExceptionally(refusal);
    }
    if (pendingLedgers.remove(ledger) && firstFailure == null) {
      firstFailure = failure;
    }
    if (!pendingLedgers.isEmpty()) {
      // This ledger's next events must not wait for the timeout of a stalled one.
      runAfterWait(() -> startPass(ledger));
    } else if (firstFailure != null && readCount == 0) {
      result.completeExceptionally(new CompletionException(Errors.unwrapCause(firstFailure)));
    } else {
      finishPage(firstFailure != null);
    }
  }

  private synchronized void finishPage(boolean hasMore) {
    result.complete(new EventPage(List.copyOf(events), cursor.toString(), hasMore));
  }

  private static void runAfterWait(Runnable action) {
    CompletableFuture.delayedExecutor(
            LEDGER_WAIT.toMillis(), TimeUnit.MILLISECONDS, Thread::startVirtualThread)
        .execute(action);
  }
}
