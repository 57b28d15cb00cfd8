package org.tarnwell.client;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.tarnwell.protocol.wallet.Request;
import org.tarnwell.protocol.wallet.SignedRequest;

/**
 * Signs one wallet's requests, so that concurrent ones share a signature, whose check is the
 * largest cost of a transfer (journal/transfer-cpu.md). Thread-safe.
 */
final class RequestSigner {
  private static final long MIN_WINDOW_NS = 10_000_000;
  private static final long MAX_WINDOW_NS = 100_000_000;

  private record Waiter(Request request, CompletableFuture<SignedRequest> signed) {}

  private final Function<List<Request>, List<SignedRequest>> signer;
  private final Scheduler scheduler;
  private final Coalescer<Waiter> waiters;

  /** The window grows with queueing, so that the work per request falls when a ledger is behind. */
  RequestSigner(
      Function<List<Request>, List<SignedRequest>> signer,
      Scheduler scheduler,
      QueueingDelay queueing) {
    this.signer = signer;
    this.scheduler = scheduler;
    this.waiters =
        new Coalescer<>(
            scheduler,
            () -> Math.min(MIN_WINDOW_NS + queueing.getDelayNs() / 4, MAX_WINDOW_NS),
            this::signBatch);
  }

  CompletableFuture<SignedRequest> signRequest(Request request) {
    CompletableFuture<SignedRequest> signed = new CompletableFuture<>();
    waiters.addItem(new Waiter(request, signed));
    return signed.isDone() ? signed : scheduler.trackFuture(signed);
  }

  private void signBatch(List<Waiter> batch) {
    try {
      List<SignedRequest> signed = signer.apply(batch.stream().map(Waiter::request).toList());
      for (int index = 0; index < batch.size(); index++) {
        batch.get(index).signed().complete(signed.get(index));
      }
    } catch (RuntimeException failure) {
      batch.forEach(waiter -> waiter.signed().completeExceptionally(failure));
    }
  }
}
