package org.tarnwell.client;

import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Bounds the lookups that one thread has in flight, and handles their results on that thread. The
 * bound shrinks on a slow link, so that no lookup spends its timeout behind the others.
 */
@SuppressWarnings("FutureReturnValueIgnored")
final class LookupWindow {
  private static final int MIN_LOOKUP_COUNT = 64;
  private static final int MAX_LOOKUP_COUNT = 2048;
  private static final long TARGET_LATENCY_NS = 1_000_000_000;

  private final BlockingQueue<Runnable> completions = new LinkedBlockingQueue<>();
  private final AtomicInteger maxOpenCount = new AtomicInteger(MIN_LOOKUP_COUNT);
  private int openCount;

  /** Starts a lookup once there is room. A later call of this window throws its failure. */
  <T> void startLookup(Supplier<CompletableFuture<T>> start, Consumer<T> onResult)
      throws InterruptedException {
    while (openCount >= maxOpenCount.get() || !completions.isEmpty()) {
      completions.take().run();
    }
    CompletableFuture<T> lookup = start.get();
    openCount++;
    lookup.whenComplete(
        (result, failure) ->
            completions.add(
                () -> {
                  openCount--;
                  if (failure != null) {
                    throw Scheduler.unwrapFailure(failure) instanceof RuntimeException cause
                        ? cause
                        : new IllegalStateException(failure);
                  }
                  onResult.accept(result);
                }));
  }

  /** Adapts the bound to the latency of call, which a node must be able to answer at once. */
  <T> CompletableFuture<T> measureLatency(CompletableFuture<T> call) {
    long startNs = System.nanoTime();
    return call.whenComplete(
        (_, _) -> {
          int step = System.nanoTime() - startNs < TARGET_LATENCY_NS ? 1 : -1;
          maxOpenCount.updateAndGet(
              count -> Math.clamp((long) count + step, MIN_LOOKUP_COUNT, MAX_LOOKUP_COUNT));
        });
  }

  void awaitLookups() throws InterruptedException {
    while (openCount > 0) {
      completions.take().run();
    }
  }

  /** Handles the lookups that end until future is done. */
  void awaitCompletion(CompletableFuture<?> future) throws InterruptedException {
    future.whenComplete((_, _) -> completions.add(() -> {}));
    while (!future.isDone()) {
      completions.take().run();
    }
  }
}
