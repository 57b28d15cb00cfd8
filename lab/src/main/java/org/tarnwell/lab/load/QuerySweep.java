package org.tarnwell.lab.load;

import java.util.Objects;
import java.util.PrimitiveIterator;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.function.BiConsumer;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/**
 * Runs an asynchronous query for many wallet or ledger indexes, with a bounded number outstanding.
 */
final class QuerySweep {
  private static final int MAX_OUTSTANDING_QUERIES = 1024;

  private QuerySweep() {}

  /** Returns when every query has ended. onFailure may be called from any thread. */
  static void runQueries(
      IntStream indexes,
      IntFunction<CompletableFuture<?>> query,
      BiConsumer<Integer, Throwable> onFailure)
      throws InterruptedException {
    Semaphore permits = new Semaphore(MAX_OUTSTANDING_QUERIES);
    for (PrimitiveIterator.OfInt iterator = indexes.iterator(); iterator.hasNext(); ) {
      int index = iterator.nextInt();
      permits.acquire();
      var _ =
          query
              .apply(index)
              .whenComplete(
                  (_, failure) -> {
                    if (failure != null) {
                      onFailure.accept(
                          index, Objects.requireNonNullElse(failure.getCause(), failure));
                    }
                    permits.release();
                  });
    }
    permits.acquire(MAX_OUTSTANDING_QUERIES);
  }
}
