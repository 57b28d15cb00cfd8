package org.tarnwell.client;

import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.tarnwell.protocol.api.ProblemCode;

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
  private volatile long lastAnswerNs = System.nanoTime();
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

  /**
   * Adapts the bound to the latency of call, which a node must be able to answer at once. Exchanges
   * share a slow link equally, so small ones can starve a large one: a call that times out while
   * others are still being answered starts again.
   */
  <T> CompletableFuture<T> runCall(Supplier<CompletableFuture<T>> call) {
    long startNs = System.nanoTime();
    return call.get()
        .whenComplete(
            (_, failure) -> {
              long nowNs = System.nanoTime();
              if (failure == null) {
                lastAnswerNs = nowNs;
              }
              int step = nowNs - startNs < TARGET_LATENCY_NS ? 1 : -1;
              maxOpenCount.updateAndGet(
                  count -> Math.clamp((long) count + step, MIN_LOOKUP_COUNT, MAX_LOOKUP_COUNT));
            })
        .exceptionallyCompose(
            failure ->
                ClientException.hasCode(failure, ProblemCode.TIMEOUT) && isAnswering(startNs)
                    ? runCall(call)
                    : CompletableFuture.failedFuture(failure));
  }

  /** Returns whether an answer came in the last tenth of the time since startNs. */
  private boolean isAnswering(long startNs) {
    long nowNs = System.nanoTime();
    return nowNs - lastAnswerNs < (nowNs - startNs) / 10;
  }

  void awaitLookups() throws InterruptedException {
    while (openCount > 0) {
      completions.take().run();
    }
  }

  /** As {@link #awaitLookups}, and ignores the lookups that the network fails. */
  void drainLookups() throws InterruptedException {
    while (openCount > 0) {
      try {
        awaitLookups();
      } catch (ClientException _) {
        // The caller has handled the first such failure.
      }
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
