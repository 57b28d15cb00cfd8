package org.tarnwell.client;

import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.api.Call;
import org.tarnwell.protocol.api.ProblemCode;
import org.tarnwell.protocol.wallet.Action;

/** The windows of one ledger, which keep one backlog from delaying other calls. Thread-safe. */
@SuppressWarnings("FutureReturnValueIgnored")
final class LedgerWindows {
  private final Executor executor;
  private final CallWindow submissions;
  private final CallWindow reads;

  /** Transfers to a ledger that has been unavailable wait apart from the other submissions. */
  private final Map<Integer, CallWindow> byDestination = new ConcurrentHashMap<>();

  /** executor must not run a task on the calling thread. */
  LedgerWindows(Executor executor) {
    this.executor = executor;
    submissions = new CallWindow(executor);
    reads = new CallWindow(executor);
  }

  /** Returns the window of call, or null if it creates no work for the quorum. */
  @Nullable CallWindow findWindow(Call call) {
    return switch (call) {
      case Call.Submit submit -> getWindow(submit.request().request().action());
      default -> call.findNonce() == null ? null : reads;
    };
  }

  private CallWindow getWindow(Action action) {
    return action instanceof Action.Transfer transfer && !byDestination.isEmpty()
        ? byDestination.getOrDefault(transfer.recipient().ledger(), submissions)
        : submissions;
  }

  /** Gives the destination of call, if it is a transfer, a window of its own. */
  void separateDestination(Call call) {
    if (call instanceof Call.Submit submit
        && submit.request().request().action() instanceof Action.Transfer transfer) {
      byDestination.computeIfAbsent(transfer.recipient().ledger(), _ -> new CallWindow(executor));
    }
  }

  /**
   * Runs signer once a submission of action need not wait, or fails with TIMEOUT at deadlineNs.
   * Requests that were signed then would precede the unsigned ones, and expire in the queue.
   */
  <T> CompletableFuture<T> signWhenAdmitted(
      Scheduler scheduler, Action action, long deadlineNs, Supplier<CompletableFuture<T>> signer) {
    CallWindow window = getWindow(action);
    if (!window.isFull()) {
      return signer.get();
    }
    CompletableFuture<T> signed = scheduler.createFuture();
    CompletableFuture<Boolean> start = new CompletableFuture<>();
    // Completing signed submits the request, which then precedes all unsigned ones.
    CompletableFuture<T> submitted =
        Scheduler.forwardResult(start.thenCompose(_ -> signer.get()), signed);
    CoarseTimers.Timer timer =
        scheduler
            .getCoarseTimers()
            .scheduleAt(
                deadlineNs,
                () ->
                    start.completeExceptionally(
                        new ClientException(
                            ProblemCode.TIMEOUT,
                            "timed out behind earlier requests to an overloaded or unavailable ledger; nothing was signed or sent")));
    queueUnsigned(
        action,
        permit -> {
          timer.cancelTimer();
          start.complete(true);
          submitted.whenComplete(
              (_, _) -> permit.window().releasePermit(permit, CallWindow.Feedback.NONE));
        });
    return signed;
  }

  /**
   * The destination of action may get its own window during the wait. Its whole backlog would then
   * be signed at once, and expire in that window.
   */
  void queueUnsigned(Action action, Consumer<CallWindow.Permit> receiver) {
    getWindow(action)
        .queueUnsigned(
            permit -> {
              if (permit.window() == getWindow(action)) {
                receiver.accept(permit);
              } else {
                permit.window().releasePermit(permit, CallWindow.Feedback.NONE);
                queueUnsigned(action, receiver);
              }
            });
  }
}
