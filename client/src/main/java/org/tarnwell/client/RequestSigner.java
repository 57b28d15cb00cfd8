package org.tarnwell.client;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.tarnwell.protocol.crypto.Signer;
import org.tarnwell.protocol.wallet.Request;
import org.tarnwell.protocol.wallet.SignedRequest;

/**
 * Signs one wallet's requests at most once per interval, so that concurrent ones share a signature,
 * whose check is the largest cost of a transfer (journal/transfer-cpu.md). Thread-safe.
 */
final class RequestSigner {
  /** About one commit on loopback, so that a caller that pays in sequence is not delayed. */
  private static final long INTERVAL_NS = 10_000_000;

  private record Waiter(Request request, CompletableFuture<SignedRequest> signed) {}

  private final Signer signer;
  private final Scheduler scheduler;

  // Guarded by this.
  private List<Waiter> waiters = List.of();
  private long signedAtNs = System.nanoTime() - INTERVAL_NS;

  RequestSigner(Signer signer, Scheduler scheduler) {
    this.signer = signer;
    this.scheduler = scheduler;
  }

  CompletableFuture<SignedRequest> signRequest(Request request) {
    synchronized (this) {
      long nowNs = System.nanoTime();
      long delayNs = signedAtNs + INTERVAL_NS - nowNs;
      if (waiters.isEmpty() && delayNs > 0) {
        waiters = new ArrayList<>();
        var _ = scheduler.scheduleTask(delayNs, this::signWaiters);
      }
      if (delayNs > 0 || !waiters.isEmpty()) {
        waiters.add(new Waiter(request, scheduler.createFuture()));
        return waiters.getLast().signed();
      }
      signedAtNs = nowNs;
    }
    return CompletableFuture.completedFuture(SignedRequest.signRequest(signer, request));
  }

  private void signWaiters() {
    List<Waiter> batch;
    synchronized (this) {
      batch = waiters;
      waiters = List.of();
      signedAtNs = System.nanoTime();
    }
    try {
      List<SignedRequest> signed =
          SignedRequest.signRequests(signer, batch.stream().map(Waiter::request).toList());
      for (int index = 0; index < batch.size(); index++) {
        batch.get(index).signed().complete(signed.get(index));
      }
    } catch (RuntimeException failure) {
      batch.forEach(waiter -> waiter.signed().completeExceptionally(failure));
    }
  }
}
