package org.tarnwell.client;

import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;
import org.tarnwell.client.RequestResult.Status;
import org.tarnwell.protocol.Limits;
import org.tarnwell.protocol.api.Call;
import org.tarnwell.protocol.update.Result;
import org.tarnwell.protocol.wallet.EntryType;

/**
 * Waits for the payments of one wallet's requests. Each waiter searches the history since its
 * request was created, and all of them share one follower of new entries. Thread-safe.
 */
@SuppressWarnings("FutureReturnValueIgnored")
final class PaymentWatcher {
  private static final long GRACE_BLOCKS = 3;

  /** The clocks of two leaders can differ by this much. */
  private static final long CLOCK_MARGIN_MS = 2 * Limits.MAX_CLOCK_SKEW_MILLIS;

  private final NetworkClient client;
  private final HistoryReader history;
  private final WalletReader wallet;

  // Guarded by this.
  private @Nullable Follower follower;

  PaymentWatcher(NetworkClient client, WalletReader wallet) {
    this.client = client;
    this.history = client.getHistoryReader();
    this.wallet = wallet;
  }

  CompletableFuture<RequestResult> waitForPayment(PaymentRequest request, long deadlineNs) {
    return client
        .getScheduler()
        .runBlocking(
            () -> {
              Waiter waiter = new Waiter(request, new CompletableFuture<>());
              Follower current = addWaiter(waiter);
              try {
                return awaitPayment(current, waiter, deadlineNs);
              } finally {
                removeWaiter(current, waiter);
              }
            })
        .exceptionally(failure -> RequestTracker.createUnknown(request.id(), null, failure));
  }

  private RequestResult awaitPayment(Follower current, Waiter waiter, long deadlineNs)
      throws InterruptedException {
    PaymentRequest request = waiter.request;
    Instant expiry = request.expiry();
    // A payment debited just before the expiry can take GRACE_BLOCKS to be credited.
    long endMs =
        expiry == null
            ? Long.MAX_VALUE
            : expiry.toEpochMilli() + GRACE_BLOCKS * client.getNetwork().blockIntervalMs();
    // The follower's start precedes the read below, so no entry falls between the two.
    boolean isFollowing = awaitValue(current.start, deadlineNs) != null;
    while (isFollowing) {
      WalletView latest = history.readLatest(wallet, deadlineNs);
      Result.WalletEntry credit =
          history.findEarliest(
              wallet,
              latest,
              computeStartMs(request, latest),
              deadlineNs,
              entry -> isPayment(request, entry));
      long remainingMs = endMs - latest.header().timeMillis();
      if (credit == null && remainingMs < 0) {
        return new RequestResult(
            request.id(),
            Status.EXPIRED,
            null,
            null,
            "no payment arrived before expiry=" + expiry,
            true);
      }
      if (credit == null) {
        long waitNs =
            Math.min(
                deadlineNs - System.nanoTime(),
                TimeUnit.MILLISECONDS.toNanos(Math.max(100, remainingMs)));
        credit = awaitValue(waiter.credit, System.nanoTime() + waitNs);
      }
      if (credit != null) {
        return Scheduler.awaitResult(
            client
                .getRequestTracker()
                .proveCredit(wallet, credit, Math.max(deadlineNs, client.computeDeadlineNs())));
      }
      isFollowing = System.nanoTime() - deadlineNs < 0;
    }
    return new RequestResult(
        request.id(), Status.UNKNOWN, null, null, "no payment was seen before the timeout", true);
  }

  /** Returns a ledger time before the request's creation, even if this machine's clock is wrong. */
  private static long computeStartMs(PaymentRequest request, WalletView latest) {
    if (request.id().version() != 7) {
      return 0;
    }
    long createdMs = request.id().getMostSignificantBits() >>> 16;
    long ledgerLagMs = Math.max(0, System.currentTimeMillis() - latest.header().timeMillis());
    return Math.min(createdMs, System.currentTimeMillis()) - ledgerLagMs - CLOCK_MARGIN_MS;
  }

  private static boolean isPayment(PaymentRequest request, Result.WalletEntry entry) {
    return entry.type() == EntryType.CREDIT && request.isPaidBy(entry.id(), entry.amount());
  }

  /** Returns null at deadlineNs. */
  private static <T> @Nullable T awaitValue(CompletableFuture<T> future, long deadlineNs)
      throws InterruptedException {
    try {
      return future.get(deadlineNs - System.nanoTime(), TimeUnit.NANOSECONDS);
    } catch (TimeoutException _) {
      return null;
    } catch (ExecutionException _) {
      return Scheduler.awaitResult(future);
    }
  }

  private synchronized Follower addWaiter(Waiter waiter) {
    if (follower == null || follower.task.isDone()) {
      follower = new Follower();
    }
    Follower current = follower;
    current.waiters.compute(
        waiter.request.id(),
        (_, existing) -> {
          List<Waiter> waiters = existing == null ? new ArrayList<>() : new ArrayList<>(existing);
          waiters.add(waiter);
          return waiters;
        });
    return current;
  }

  private synchronized void removeWaiter(Follower current, Waiter waiter) {
    current.waiters.computeIfPresent(
        waiter.request.id(),
        (_, existing) -> {
          List<Waiter> waiters = existing.stream().filter(other -> !other.equals(waiter)).toList();
          return waiters.isEmpty() ? null : waiters;
        });
    if (current.waiters.isEmpty()) {
      Scheduler.abandonFuture(current.task);
    }
  }

  private record Waiter(PaymentRequest request, CompletableFuture<Result.WalletEntry> credit) {}

  private final class Follower {
    final Map<UUID, List<Waiter>> waiters = new ConcurrentHashMap<>();
    final CompletableFuture<Long> start = new CompletableFuture<>();
    final CompletableFuture<?> task = client.getScheduler().runBlocking(this::followEntries);

    Follower() {
      task.whenComplete(
          (_, failure) -> {
            synchronized (PaymentWatcher.this) {
              start.completeExceptionally(failure);
              waiters
                  .values()
                  .forEach(
                      group ->
                          group.forEach(waiter -> waiter.credit.completeExceptionally(failure)));
            }
          });
    }

    private Result.WalletEntry followEntries() throws InterruptedException {
      long deadlineNs = Timing.computeEndlessDeadlineNs();
      long cursor =
          Scheduler.awaitResult(history.readPage(wallet, true, Call.Read.LATEST, 0, deadlineNs))
              .cursor();
      start.complete(cursor);
      return history.followUntil(
          wallet,
          cursor,
          deadlineNs,
          entry -> {
            for (Waiter waiter :
                waiters.getOrDefault(PaymentRequest.setLastByte(entry.id(), 0), List.of())) {
              if (isPayment(waiter.request, entry)) {
                waiter.credit.complete(entry);
              }
            }
            return false;
          });
    }
  }
}
