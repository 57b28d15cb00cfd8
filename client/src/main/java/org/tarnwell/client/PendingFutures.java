package org.tarnwell.client;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The futures of a client that are not yet done. Every call has one, so each is its own node of a
 * doubly linked list, and needs no hash code or callback. Thread-safe.
 */
final class PendingFutures {
  private static final int LIST_COUNT = 64;

  private final FutureList[] lists =
      Stream.generate(FutureList::new).limit(LIST_COUNT).toArray(FutureList[]::new);

  <T> CompletableFuture<T> createFuture() {
    FutureList list = lists[ThreadLocalRandom.current().nextInt(LIST_COUNT)];
    LinkedFuture<T> future = new LinkedFuture<>(list);
    list.addFuture(future);
    return future;
  }

  List<CompletableFuture<?>> listFutures() {
    List<CompletableFuture<?>> futures = new ArrayList<>();
    for (FutureList list : lists) {
      list.copyFutures(futures);
    }
    return futures;
  }

  @SuppressWarnings("ReferenceEquality")
  private static final class FutureList {
    private @Nullable LinkedFuture<?> first;

    synchronized void addFuture(LinkedFuture<?> future) {
      future.next = first;
      if (first != null) {
        first.previous = future;
      }
      first = future;
    }

    /** Has no effect if future was removed before. */
    synchronized void removeFuture(LinkedFuture<?> future) {
      if (future.previous != null) {
        future.previous.next = future.next;
      } else if (first == future) {
        first = future.next;
      }
      if (future.next != null) {
        future.next.previous = future.previous;
      }
      future.previous = null;
      future.next = null;
    }

    synchronized void copyFutures(List<CompletableFuture<?>> target) {
      for (LinkedFuture<?> future = first; future != null; future = future.next) {
        target.add(future);
      }
    }
  }

  /** Leaves its list before it runs its dependents. */
  private static final class LinkedFuture<T> extends CompletableFuture<T> {
    private final FutureList list;

    // Guarded by list.
    private @Nullable LinkedFuture<?> previous;
    private @Nullable LinkedFuture<?> next;

    LinkedFuture(FutureList list) {
      this.list = list;
    }

    @Override
    public boolean complete(T value) {
      list.removeFuture(this);
      return super.complete(value);
    }

    @Override
    public boolean completeExceptionally(Throwable failure) {
      list.removeFuture(this);
      return super.completeExceptionally(failure);
    }

    @Override
    public boolean cancel(boolean mayInterruptIfRunning) {
      list.removeFuture(this);
      return super.cancel(mayInterruptIfRunning);
    }
  }
}
