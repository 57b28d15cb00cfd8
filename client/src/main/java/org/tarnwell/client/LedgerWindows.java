package org.tarnwell.client;

import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.api.Call;
import org.tarnwell.protocol.wallet.Action;

/** The windows of one ledger, which keep one backlog from delaying other calls. Thread-safe. */
@SuppressWarnings("FutureReturnValueIgnored")
final class LedgerWindows {
  private final Scheduler scheduler;
  private final CallWindow submissions;
  private final CallWindow reads;

  /** Transfers to a ledger that has been unavailable wait apart from the other submissions. */
  private final Map<Integer, CallWindow> byDestination = new ConcurrentHashMap<>();

  LedgerWindows(Scheduler scheduler) {
    this.scheduler = scheduler;
    submissions = createWindow(true);
    reads = createWindow(true);
  }

  private CallWindow createWindow(boolean measuresCapacity) {
    return new CallWindow(task -> scheduler.scheduleTask(0, task), measuresCapacity);
  }

  /** Returns the window of call, or null if it creates no work for the quorum. */
  @Nullable CallWindow findWindow(Call call) {
    return switch (call) {
      case Call.Submit submit -> getWindow(submit.request().request().action());
      case Call.Read read when read.nonce() != null -> reads;
      default -> null;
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
      byDestination.computeIfAbsent(transfer.recipient().ledger(), _ -> createWindow(false));
    }
  }

  /** Runs signer once a submission of action need not wait, and at the latest at deadlineNs. */
  <T> CompletableFuture<T> signWhenAdmitted(
      Action action, long deadlineNs, Supplier<CompletableFuture<T>> signer) {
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
        scheduler.getCoarseTimers().scheduleAt(deadlineNs, () -> start.complete(true));
    window.queueUnsigned(
        permit -> {
          timer.cancelTimer();
          start.complete(true);
          submitted.whenComplete((_, _) -> window.releasePermit(permit, CallWindow.Feedback.NONE));
        });
    return signed;
  }
}
