package org.tarnwell.client;

import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.Limits;
import org.tarnwell.protocol.api.Call;
import org.tarnwell.protocol.api.ProblemCode;
import org.tarnwell.protocol.wallet.Action;

/** The windows of one ledger, which keep one backlog from delaying other calls. Thread-safe. */
@SuppressWarnings("FutureReturnValueIgnored")
final class LedgerWindows {
  /** As many as the calls of one batch. */
  private static final int MAX_CANCELLATIONS = Limits.MAX_BATCH_CALLS;

  private final Executor executor;
  private final SubmissionQueue submissions;
  private final CallWindow reads;

  /** Transfers to a ledger that has been unavailable wait apart from the other submissions. */
  private final Map<Integer, SubmissionQueue> byDestination = new ConcurrentHashMap<>();

  /** A channel that delivers nothing must not hold the permits of the others. */
  private final Map<Integer, CallWindow> creditsBySource = new ConcurrentHashMap<>();

  private final Semaphore cancellationPermits = new Semaphore(MAX_CANCELLATIONS);

  private final ServiceHistory lookupHistory;

  private record SubmissionQueue(CallWindow window, ServiceHistory history) {}

  /** executor must not run a task on the calling thread. */
  LedgerWindows(Executor executor, Timing timing) {
    this.executor = executor;
    submissions =
        new SubmissionQueue(
            new CallWindow(executor),
            new ServiceHistory(timing.getMinOutageNs(), System.nanoTime()));
    reads = new CallWindow(executor);
    lookupHistory = new ServiceHistory(timing.getMinOutageNs(), System.nanoTime());
  }

  /** Returns the window of call, or null if it waits for no update. */
  @Nullable CallWindow findWindow(Call call) {
    return switch (call) {
      case Call.Submit submit -> getQueue(submit.request().request().action()).window;
      case Call.GetCredit get ->
          creditsBySource.computeIfAbsent(get.source(), _ -> new CallWindow(executor));
      default -> call.findNonce() == null ? null : reads;
    };
  }

  /** Returns the permits to cancel a payment that has missed its deadline. */
  Semaphore getCancellationPermits() {
    return cancellationPermits;
  }

  /** Returns the history of payments' completed lookups, and of polls that a majority refused. */
  ServiceHistory getLookupHistory() {
    return lookupHistory;
  }

  /** Returns the history of the window in which action waits. */
  ServiceHistory getHistory(Action action) {
    return getQueue(action).history;
  }

  private SubmissionQueue getQueue(Action action) {
    return action instanceof Action.Transfer transfer && !byDestination.isEmpty()
        ? byDestination.getOrDefault(transfer.recipient().ledger(), submissions)
        : submissions;
  }

  /** Gives the destination of call, if it is a transfer, a window of its own. */
  void separateDestination(Call call) {
    if (call instanceof Call.Submit submit
        && submit.request().request().action() instanceof Action.Transfer transfer) {
      byDestination.computeIfAbsent(
          transfer.recipient().ledger(),
          _ -> new SubmissionQueue(new CallWindow(executor), submissions.history.createCopy()));
    }
  }

  /**
   * Runs signer once a submission of action need not wait. Fails with TIMEOUT at deadlineNs, and
   * with {@link OverloadedException} at the signing deadline of payment. Requests that were signed
   * then would precede the unsigned ones, and expire in the queue.
   */
  <T> CompletableFuture<T> signWhenAdmitted(
      Scheduler scheduler,
      Action action,
      @Nullable PaymentDeadline payment,
      long deadlineNs,
      Supplier<CompletableFuture<T>> signer) {
    if (!getQueue(action).window.isFull()) {
      return signer.get();
    }
    CompletableFuture<T> signed = scheduler.createFuture();
    CompletableFuture<Boolean> start = new CompletableFuture<>();
    // Completing signed submits the request, which then precedes all unsigned ones.
    CompletableFuture<T> submitted =
        Scheduler.forwardResult(start.thenCompose(_ -> signer.get()), signed);
    watchDeadlines(scheduler, payment, deadlineNs, start);
    queueUnsigned(
        action,
        start::isDone,
        permit -> {
          start.complete(true);
          submitted.whenComplete(
              (_, _) -> permit.window().releasePermit(permit, CallWindow.Feedback.NONE));
        });
    return signed;
  }

  /** Fails start at the earlier deadline. An outage moves that of payment. */
  private static void watchDeadlines(
      Scheduler scheduler,
      @Nullable PaymentDeadline payment,
      long deadlineNs,
      CompletableFuture<?> start) {
    long nowNs = System.nanoTime();
    long signingDeadlineNs = payment == null ? deadlineNs : payment.getSigningDeadlineNs(nowNs);
    if (nowNs - deadlineNs >= 0) {
      start.completeExceptionally(
          new ClientException(
              ProblemCode.TIMEOUT,
              "timed out behind earlier requests to an overloaded or unavailable ledger; nothing was signed or sent"));
    } else if (nowNs - signingDeadlineNs >= 0) {
      start.completeExceptionally(OverloadedException.FAILURE);
    } else {
      CoarseTimers.Timer timer =
          scheduler
              .getCoarseTimers()
              .scheduleAt(
                  Math.min(deadlineNs, signingDeadlineNs),
                  () -> watchDeadlines(scheduler, payment, deadlineNs, start));
      start.whenComplete((_, _) -> timer.cancelTimer());
    }
  }

  /**
   * The destination of action may get its own window during the wait. Its whole backlog would then
   * be signed at once, and expire in that window.
   */
  void queueUnsigned(
      Action action, BooleanSupplier isAbandoned, Consumer<CallWindow.Permit> receiver) {
    getQueue(action)
        .window
        .queueUnsigned(
            isAbandoned,
            permit -> {
              if (permit.window() == getQueue(action).window) {
                receiver.accept(permit);
              } else {
                permit.window().releasePermit(permit, CallWindow.Feedback.NONE);
                queueUnsigned(action, isAbandoned, receiver);
              }
            });
  }
}
