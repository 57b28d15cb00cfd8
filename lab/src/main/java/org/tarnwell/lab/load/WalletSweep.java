package org.tarnwell.lab.load;

import java.util.Objects;
import java.util.PrimitiveIterator;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.function.BiConsumer;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/** Runs an asynchronous query for many wallets, with a bounded number outstanding. */
final class WalletSweep {
  private static final int MAX_OUTSTANDING_QUERIES = 4096;

  private WalletSweep() {}

  /** Returns when every query has ended. onFailure may be called from any thread. */
  static void queryWallets(
      IntStream wallets,
      IntFunction<CompletableFuture<?>> query,
      BiConsumer<Integer, Throwable> onFailure)
      throws InterruptedException {
    Semaphore permits = new Semaphore(MAX_OUTSTANDING_QUERIES);
    for (PrimitiveIterator.OfInt iterator = wallets.iterator(); iterator.hasNext(); ) {
      int wallet = iterator.nextInt();
      permits.acquire();
      var _ =
          query
              .apply(wallet)
              .whenComplete(
                  (_, failure) -> {
                    if (failure != null) {
                      onFailure.accept(
                          wallet, Objects.requireNonNullElse(failure.getCause(), failure));
                    }
                    permits.release();
                  });
    }
    permits.acquire(MAX_OUTSTANDING_QUERIES);
  }
}
