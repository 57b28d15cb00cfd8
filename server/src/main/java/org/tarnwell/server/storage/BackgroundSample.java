package org.tarnwell.server.storage;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.function.Supplier;

/**
 * The last result of a measurement that may block without limit, as on a hung network mount. At
 * most one measurement runs at a time. Not thread-safe.
 */
final class BackgroundSample<T> {
  private static final Executor EXECUTOR =
      Executors.newCachedThreadPool(Thread.ofPlatform().daemon().name("disk-sample").factory());

  private final Supplier<T> measure;
  private CompletableFuture<T> next;
  private T last;

  /** Takes the first sample on the calling thread. */
  BackgroundSample(Supplier<T> measure) {
    this.measure = measure;
    last = measure.get();
    next = CompletableFuture.completedFuture(last);
  }

  /** Returns the newest sample, and starts another unless one is in progress. */
  T pollSample() {
    if (next.isDone()) {
      last = next.join();
      next = CompletableFuture.supplyAsync(measure, EXECUTOR);
    }
    return last;
  }
}
