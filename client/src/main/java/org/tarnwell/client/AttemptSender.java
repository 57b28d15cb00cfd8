package org.tarnwell.client;

import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.tarnwell.client.RequestResult.Status;
import org.tarnwell.protocol.api.Answer;
import org.tarnwell.protocol.api.ProblemCode;
import org.tarnwell.protocol.update.Result;
import org.tarnwell.protocol.verification.AbsenceBound;
import org.tarnwell.protocol.wallet.Action;
import org.tarnwell.protocol.wallet.Address;
import org.tarnwell.protocol.wallet.EntryType;
import org.tarnwell.protocol.wallet.Reason;
import org.tarnwell.protocol.wallet.Request;

/**
 * Pays payment requests and refunds credits. Each uses a fixed sequence of ids, of which the next
 * is signed only once the earlier ones are final, so that any process can resume it
 * (docs/client-operations.md). Its methods block a virtual thread.
 */
final class AttemptSender {
  /** The id of a refund that has no slot yet. That of a slot could become another refund's. */
  static final UUID NO_ID = new UUID(0, 0);

  static final int MAX_REFUND_SLOTS = 256;

  private final NetworkClient client;
  private final RequestTracker tracker;
  private final RequestSender sender;
  private final WalletReader wallet;

  AttemptSender(NetworkClient client, RequestSender sender, WalletReader wallet) {
    this.client = client;
    this.tracker = client.getRequestTracker();
    this.sender = sender;
    this.wallet = wallet;
  }

  /**
   * Returns the result under requestId, and not under the id of its attempt.
   *
   * @param checkFee throws to refuse transfer, before it is signed
   */
  RequestResult payRequest(
      UUID requestId, Action.Transfer transfer, Consumer<Action.Transfer> checkFee, long deadlineNs)
      throws InterruptedException {
    for (int attempt = 0; attempt < RequestIds.MAX_ATTEMPTS; attempt++) {
      UUID id = RequestIds.deriveAttemptId(requestId, attempt);
      RequestResult earlier = findResult(id, deadlineNs);
      if (earlier == null) {
        checkFee.accept(transfer);
        RequestResult result = Scheduler.awaitResult(sender.sendIfAbsent(id, transfer, deadlineNs));
        return confirmAttempt(requestId, result, deadlineNs);
      }
      if (!allowsNextAttempt(earlier)) {
        RequestTracker.requireSameContent(
            new Request(wallet.address(), id, 0, transfer),
            Objects.requireNonNull(earlier.outcome()));
        return confirmAttempt(requestId, earlier, deadlineNs).markAsRepeat();
      }
    }
    throw new ClientException(
        ProblemCode.CONFLICT,
        "all %d attempts to pay id=%s have failed".formatted(RequestIds.MAX_ATTEMPTS, requestId));
  }

  /**
   * Returns the status of a payment request that this wallet was paid, or else pays, or of its own
   * request whose derived id has the same form.
   */
  RequestResult getRequestStatus(UUID requestId, IncomingPayments incoming, long deadlineNs)
      throws InterruptedException {
    Optional<Answer.Outcome> own = tracker.findCurrentOutcome(wallet, requestId, deadlineNs);
    Result.Posting credit =
        incoming.findRequestCredit(requestId, AbsenceBound.createBelow(0), deadlineNs);
    if (own.isPresent()) {
      UUID attemptId = RequestIds.deriveAttemptId(requestId, 0);
      UUID markerId = DerivedIds.deriveMarkerId(requestId);
      if (credit == null
          && tracker.findCurrentOutcome(wallet, attemptId, deadlineNs).isEmpty()
          && (DerivedIds.showsDerivation(requestId, own.get().proof().result())
              || tracker.findCurrentOutcome(wallet, markerId, deadlineNs).isPresent())) {
        return Scheduler.awaitResult(
            tracker.finishOutcome(wallet, requestId, own.get(), deadlineNs));
      }
      throw new ConflictException(
          "id=%s is ambiguous: it is that of a payment request, and this wallet has signed another payment under it; look up the request by its URI, and the payment in the history"
              .formatted(requestId),
          own.get().proof());
    }
    return credit != null
        ? incoming.proveCredit(requestId, credit, deadlineNs)
        : getPayerStatus(requestId, deadlineNs);
  }

  /** Returns the status of this wallet's attempts to pay requestId. */
  RequestResult getPayerStatus(UUID requestId, long deadlineNs) throws InterruptedException {
    RequestResult failed = null;
    for (int attempt = 0; attempt < RequestIds.MAX_ATTEMPTS; attempt++) {
      RequestResult result = findResult(RequestIds.deriveAttemptId(requestId, attempt), deadlineNs);
      if (result == null) {
        break;
      }
      if (!allowsNextAttempt(result)) {
        return confirmAttempt(requestId, result, deadlineNs);
      }
      failed = result;
    }
    // A later attempt may be signed and still apply, so the failure is not the final status.
    return RequestResult.createUnknown(
        requestId,
        failed == null
            ? "this wallet has not paid the payment request or been paid for it; only its recipient, with its URI, can prove an expiry"
            : "the last attempt ended with %s, and no later one has an outcome"
                .formatted(Objects.requireNonNullElse(failed.getReason(), failed.status())));
  }

  private RequestResult confirmAttempt(UUID requestId, RequestResult attempt, long deadlineNs)
      throws InterruptedException {
    return Scheduler.awaitResult(
        tracker.confirmAttempt(wallet.address(), requestId, attempt, deadlineNs));
  }

  private static boolean allowsNextAttempt(RequestResult result) {
    return result.hasFailed()
        && result.getReason() != Reason.REQUEST_EXPIRED
        && result.getReason() != Reason.ALREADY_PAID;
  }

  /**
   * Sends transfer, the payment of refund, unless a slot holds that refund already.
   *
   * @param requiresUniqueAmount whether the caller has named only the credit's payer and id
   * @param checkFee as in {@link #payRequest}
   */
  RequestResult refundCredit(
      Refund refund,
      boolean requiresUniqueAmount,
      Action.Transfer transfer,
      Consumer<Action.Transfer> checkFee,
      long deadlineNs)
      throws InterruptedException {
    Result.Posting credit = refund.credit();
    Address payer = transfer.recipient();
    long remainingAmount = credit.amount();
    int slot = 0;
    while (slot < MAX_REFUND_SLOTS) {
      UUID id = RequestIds.deriveRefundId(credit.id(), payer, slot);
      RequestResult earlier = findResult(id, deadlineNs);
      if (earlier == null && RequestIds.hasRecoveryPrefix(id)) {
        WalletView view = sender.readState(deadlineNs);
        if (view.state().getKeys().recoveryKey() != null) {
          // A recovery key is never removed, so id cannot apply after this read.
          long minChainHeight = view.header().chainHeight() + 1;
          if (tracker.findCurrentOutcome(wallet, id, minChainHeight, deadlineNs).isEmpty()) {
            id = RequestIds.deriveAlternateId(id);
          }
          earlier = findResult(id, deadlineNs);
        }
      }
      if (earlier == null) {
        if (requiresUniqueAmount) {
          // Each page has its own timeout, or no repeat could finish in a long history.
          long scanStartNs = System.nanoTime();
          requireUniqueAmount(credit);
          deadlineNs += System.nanoTime() - scanStartNs;
        }
        if (refund.amount() > remainingAmount) {
          throw new ClientException(
              ProblemCode.CONFLICT,
              "amount=%d exceeds the remaining %d of a payment of %d; nothing was sent"
                  .formatted(refund.amount(), remainingAmount, credit.amount()));
        }
        checkFee.accept(transfer);
        try {
          RequestResult result =
              Scheduler.awaitResult(sender.sendIfAbsent(id, transfer, deadlineNs));
          if (refund.isFailureFinal() && result.status() == Status.EXPIRED) {
            continue; // A cancellation has no memo, so no repeat could return it.
          }
          return result.outcome() == null ? result.withId(NO_ID) : result;
        } catch (ConflictException _) {
          continue; // A concurrent refund has taken the slot.
        }
      }
      Payment payment = findPayment(earlier, payer);
      if (payment != null
          && refund.matchesMemo(payment.memo())
          && (refund.isFailureFinal() || !earlier.hasFailed())) {
        return describeRepeat(earlier, payment, refund);
      }
      if (payment != null && !earlier.hasFailed()) {
        if (earlier.status() == Status.UNKNOWN) {
          return RequestResult.createUnknown(
              NO_ID, "an earlier refund of the payment has no final status: " + earlier.detail());
        }
        remainingAmount -= payment.amount();
      }
      slot++;
    }
    throw new ClientException(
        ProblemCode.CONFLICT,
        "payment id=%s has reached the limit of %d refunds, counting failed ones"
            .formatted(credit.id(), MAX_REFUND_SLOTS));
  }

  /** A payer with a dishonest leader can apply an id twice. Reads the whole history. */
  private void requireUniqueAmount(Result.Posting credit) throws InterruptedException {
    client.readHistory(
        wallet,
        null,
        null,
        entry -> {
          if (entry.type() == EntryType.CREDIT
              && entry.id().equals(credit.id())
              && Objects.equals(entry.counterparty(), credit.counterparty())
              && entry.amount() != credit.amount()) {
            throw new ClientException(
                ProblemCode.CONFLICT,
                "payer=%s used id=%s for several payments, of %d and %d; nothing was sent. Give the amount or the history entry"
                    .formatted(
                        credit.counterparty(), credit.id(), credit.amount(), entry.amount()));
          }
        });
  }

  /** Returns the debited or rejected payment of result, or null if it has none to recipient. */
  static @Nullable Payment findPayment(RequestResult result, Address recipient) {
    return switch (Objects.requireNonNull(result.outcome()).result()) {
      case Result.Posting debit
          when debit.type() == EntryType.DEBIT && recipient.equals(debit.counterparty()) ->
          new Payment(recipient, debit.amount(), debit.memo());
      case Result.Rejection rejection
          when rejection.request().action() instanceof Action.Transfer transfer
              && recipient.equals(transfer.recipient()) ->
          new Payment(recipient, transfer.amount(), transfer.memo());
      default -> null;
    };
  }

  private static RequestResult describeRepeat(
      RequestResult earlier, Payment payment, Refund refund) {
    if (payment.amount() != refund.amount()) {
      throw new ConflictException(
          "\"%s\" was already sent with amount=%d, not %d; another refund needs another refund id"
              .formatted(refund.getName(), payment.amount(), refund.amount()),
          Objects.requireNonNull(earlier.outcome()));
    }
    return earlier.markAsRepeat();
  }

  /** Follows the outcome of id, or returns null if a majority of the members knows none. */
  private @Nullable RequestResult findResult(UUID id, long deadlineNs) throws InterruptedException {
    Optional<Answer.Outcome> outcome = tracker.findCurrentOutcome(wallet, id, deadlineNs);
    return outcome.isEmpty()
        ? null
        : Scheduler.awaitResult(tracker.finishOutcome(wallet, id, outcome.get(), deadlineNs));
  }
}
