package org.tarnwell.client;

import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;
import org.tarnwell.client.RequestResult.Status;
import org.tarnwell.protocol.update.Header;
import org.tarnwell.protocol.update.Result;
import org.tarnwell.protocol.verification.AbsenceBound;

/**
 * Waits for the payments of one wallet's requests. Only the ledger's results and times decide. All
 * waiters share one follower of new entries, which tells them when to look again. Thread-safe.
 */
@SuppressWarnings("FutureReturnValueIgnored")
final class PaymentWatcher {
  private static final long MIN_WAIT_MS = 100;

  private final NetworkClient client;
  private final HistoryReader history;
  private final IncomingPayments incoming;
  private final WalletReader wallet;

  // Guarded by this.
  private @Nullable Follower follower;

  PaymentWatcher(NetworkClient client, IncomingPayments incoming, WalletReader wallet) {
    this.client = client;
    this.history = client.getHistoryReader();
    this.incoming = incoming;
    this.wallet = wallet;
  }

  /** Returns COMPLETED or EXPIRED, or UNKNOWN if request can still be paid. Blocks. */
  RequestResult getStatus(PaymentRequest request, long deadlineNs) throws InterruptedException {
    return getStatus(request, readHeader(deadlineNs), deadlineNs);
  }

  private RequestResult getStatus(PaymentRequest request, Header header, long deadlineNs)
      throws InterruptedException {
    boolean isExpired = request.getTerms().isExpiredAt(header.timeMillis());
    // Every update at a later chain height follows header, and refuses the payment.
    Result.Posting credit =
        incoming.findRequestCredit(
            request.id(),
            isExpired
                ? AbsenceBound.createForCredit(header.chainHeight() + 1)
                : AbsenceBound.createBelow(0),
            deadlineNs);
    if (credit != null) {
      return incoming.proveCredit(
          request.id(), credit, Math.max(deadlineNs, client.computeDeadlineNs()));
    }
    return new RequestResult(
        request.id(),
        isExpired ? Status.EXPIRED : Status.UNKNOWN,
        null,
        null,
        (isExpired ? "no payment arrived before expiry=" : "no payment has arrived yet; expiry=")
            + request.expiry(),
        true,
        false);
  }

  private Header readHeader(long deadlineNs) throws InterruptedException {
    return Scheduler.awaitResult(history.readState(wallet, deadlineNs)).header();
  }

  CompletableFuture<RequestResult> waitForPayment(PaymentRequest request, long deadlineNs) {
    return client.runRequest(
        request.id(),
        () -> {
          Waiter waiter = new Waiter(computeKey(request.id()), new Semaphore(0));
          Follower current = addWaiter(waiter);
          try {
            return awaitPayment(request, current, waiter, deadlineNs);
          } finally {
            removeWaiter(current, waiter);
          }
        });
  }

  private RequestResult awaitPayment(
      PaymentRequest request, Follower current, Waiter waiter, long deadlineNs)
      throws InterruptedException {
    RequestResult result =
        new RequestResult(
            request.id(), Status.UNKNOWN, null, null, "the ledger did not answer", true, false);
    // The follower's start precedes the first lookup, so no entry falls between the two.
    if (awaitValue(current.start, deadlineNs) == null) {
      return result;
    }
    Header header = readHeader(deadlineNs);
    long expiryNs = estimateExpiryNs(request, header);
    while (true) {
      result = getStatus(request, header, deadlineNs);
      if (result.status() != Status.UNKNOWN) {
        return result;
      }
      // A payment under an id that is not derived from the request's gives no signal.
      long nowNs = System.nanoTime();
      long waitNs =
          Math.min(client.getTiming().blockNs(), Math.min(expiryNs - nowNs, deadlineNs - nowNs));
      var _ = waiter.signal.tryAcquire(waitNs, TimeUnit.NANOSECONDS);
      waiter.signal.drainPermits();
      if (System.nanoTime() - deadlineNs >= 0) {
        return result;
      }
      if (System.nanoTime() - expiryNs >= 0) {
        header = readHeader(deadlineNs);
        expiryNs = estimateExpiryNs(request, header);
      }
    }
  }

  /** Returns when to read the ledger's time again. */
  private static long estimateExpiryNs(PaymentRequest request, Header header) {
    long remainingMs = request.expiry().toEpochMilli() - header.timeMillis();
    return System.nanoTime()
        + TimeUnit.MILLISECONDS.toNanos(
            Math.clamp(remainingMs, MIN_WAIT_MS, TimeUnit.HOURS.toMillis(1)));
  }

  /** Returns the part of id that a request shares with its attempts. */
  private static UUID computeKey(UUID id) {
    return new UUID(id.getMostSignificantBits(), id.getLeastSignificantBits() >>> Byte.SIZE);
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
    current.waiters.computeIfAbsent(waiter.key, _ -> ConcurrentHashMap.newKeySet()).add(waiter);
    return current;
  }

  private synchronized void removeWaiter(Follower current, Waiter waiter) {
    current.waiters.computeIfPresent(
        waiter.key, (_, group) -> group.remove(waiter) && group.isEmpty() ? null : group);
    if (current.waiters.isEmpty()) {
      Scheduler.abandonFuture(current.task);
    }
  }

  private record Waiter(UUID key, Semaphore signal) {}

  private final class Follower {
    final Map<UUID, Set<Waiter>> waiters = new ConcurrentHashMap<>();
    final CompletableFuture<Long> start = new CompletableFuture<>();
    final CompletableFuture<?> task = client.runBlocking(this::followEntries);

    Follower() {
      task.whenComplete(
          (_, failure) -> {
            synchronized (PaymentWatcher.this) {
              start.completeExceptionally(failure);
              waiters.values().forEach(group -> group.forEach(waiter -> waiter.signal.release()));
            }
          });
    }

    private Result.WalletEntry followEntries() throws InterruptedException {
      long deadlineNs = Timing.computeEndlessDeadlineNs();
      long cursor = Scheduler.awaitResult(history.readState(wallet, deadlineNs)).cursor();
      start.complete(cursor);
      return history.followUntil(
          wallet,
          cursor,
          deadlineNs,
          entry -> {
            waiters
                .getOrDefault(computeKey(entry.id()), Set.of())
                .forEach(waiter -> waiter.signal.release());
            return false;
          });
    }
  }
}
