package org.tarnwell.client;

import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.api.Answer;
import org.tarnwell.protocol.update.Result;
import org.tarnwell.protocol.wallet.Address;
import org.tarnwell.protocol.wallet.RequestTerms;

/**
 * Status lookups for a ledger that cannot commit, and so cannot answer NOT_FOUND. They exclude the
 * other meanings of an id by absence statements of any age, so only their proven outcomes count.
 */
final class StatusFallback {
  private static final long START_DELAY_MS = 1000;

  private final NetworkClient client;
  private final WalletReader wallet;
  private final IncomingPayments incoming;
  private final AttemptSender attempts;

  StatusFallback(
      NetworkClient client,
      WalletReader wallet,
      IncomingPayments incoming,
      AttemptSender attempts) {
    this.client = client;
    this.wallet = wallet;
    this.incoming = incoming;
    this.attempts = attempts;
  }

  /**
   * Returns status. If it is pending after START_DELAY_MS, a final result of lookup completes it.
   */
  @SuppressWarnings("FutureReturnValueIgnored")
  CompletableFuture<RequestResult> addLookup(
      CompletableFuture<RequestResult> status, Callable<RequestResult> lookup) {
    CompletableFuture<Boolean> task =
        client.runBlocking(
            () -> {
              Thread.sleep(START_DELAY_MS);
              RequestResult result = lookup.call();
              return result.status() != RequestResult.Status.UNKNOWN && status.complete(result);
            });
    status.whenComplete((_, _) -> Scheduler.abandonFuture(task));
    return status;
  }

  /** Leaves an ambiguous id UNKNOWN. */
  RequestResult getStatus(UUID id, long deadlineNs) throws InterruptedException {
    Optional<Answer.Outcome> own = findOutcome(id, deadlineNs);
    if (!RequestTerms.isRequestId(id)) {
      // The regular lookup finds such an own outcome without a commit.
      return own.isPresent()
          ? RequestTracker.createAbsent(id)
          : proveCredit(id, incoming.findEarlierFormatCredit(id, deadlineNs), deadlineNs);
    }
    Result.Posting credit = incoming.findSavedRequestCredit(id, deadlineNs);
    if (own.isEmpty()) {
      return credit != null
          ? incoming.proveCredit(id, credit, deadlineNs)
          : attempts.getPayerStatus(id, deadlineNs);
    }
    return credit == null
            && findOutcome(RequestIds.deriveAttemptId(id, 0), deadlineNs).isEmpty()
            && (DerivedIds.showsDerivation(id, own.get().proof().result())
                || findOutcome(DerivedIds.deriveMarkerId(id), deadlineNs).isPresent())
        ? Scheduler.awaitResult(
            client.getRequestTracker().finishOutcome(wallet, id, own.get(), deadlineNs))
        : RequestTracker.createAbsent(id);
  }

  RequestResult getRecipientStatus(UUID requestId, long deadlineNs) throws InterruptedException {
    return proveCredit(
        requestId, incoming.findSavedRequestCredit(requestId, deadlineNs), deadlineNs);
  }

  RequestResult getIncomingStatus(UUID id, Address payer, long deadlineNs)
      throws InterruptedException {
    return RequestTerms.isRequestId(id) && incoming.findSavedRequestCredit(id, deadlineNs) == null
        ? proveCredit(id, incoming.findPlainCredit(id, payer, deadlineNs), deadlineNs)
        : RequestTracker.createAbsent(id);
  }

  private Optional<Answer.Outcome> findOutcome(UUID id, long deadlineNs)
      throws InterruptedException {
    return Scheduler.awaitResult(wallet.outcomes().findOutcome(id, 0, deadlineNs));
  }

  private RequestResult proveCredit(UUID id, Result.@Nullable Posting credit, long deadlineNs)
      throws InterruptedException {
    return credit == null
        ? RequestTracker.createAbsent(id)
        : incoming.proveCredit(id, credit, deadlineNs);
  }
}
