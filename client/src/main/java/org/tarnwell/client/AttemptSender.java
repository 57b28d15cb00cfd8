package org.tarnwell.client;

import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import org.tarnwell.client.RequestResult.Status;
import org.tarnwell.protocol.api.Answer;
import org.tarnwell.protocol.api.ProblemCode;
import org.tarnwell.protocol.update.Result;
import org.tarnwell.protocol.verification.AbsenceBound;
import org.tarnwell.protocol.wallet.Action;
import org.tarnwell.protocol.wallet.Address;
import org.tarnwell.protocol.wallet.EntryType;
import org.tarnwell.protocol.wallet.Precondition;
import org.tarnwell.protocol.wallet.Reason;
import org.tarnwell.protocol.wallet.Request;

/**
 * Pays payment requests and refunds credits. Each uses a fixed sequence of ids, of which the first
 * unused one is signed only once all used ones are final, so that any process can resume it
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
      UUID requestId, Action.Transfer transfer, Runnable checkFee, long deadlineNs)
      throws InterruptedException {
    int ledger = transfer.recipient().ledger();
    SlotReader attempts = createAttemptReader(requestId, ledger);
    RequestResult earlier = findDecisiveAttempt(requestId, attempts, deadlineNs);
    if (earlier != null && !allowsNextAttempt(earlier)) {
      RequestTracker.requireSameContent(
          new Request(wallet.address(), earlier.id(), 0, transfer),
          Objects.requireNonNull(earlier.outcome()));
      return confirmAttempt(requestId, earlier, deadlineNs).markAsRepeat();
    }
    if (attempts.getFreeSlotIndex() < 0) {
      throw new ClientException(
          ProblemCode.CONFLICT,
          "all %d attempts to pay id=%s have failed".formatted(RequestIds.MAX_ATTEMPTS, requestId));
    }
    checkFee.run();
    UUID id = RequestIds.deriveAttemptId(requestId, attempts.getFreeSlotIndex());
    RequestResult result = Scheduler.awaitResult(sender.sendIfAbsent(id, transfer, deadlineNs));
    return confirmAttempt(requestId, result, deadlineNs);
  }

  private SlotReader createAttemptReader(UUID requestId, @Nullable Integer counterparty) {
    return new SlotReader(
        client,
        wallet,
        RequestIds.MAX_ATTEMPTS,
        attempt -> List.of(RequestIds.deriveAttemptId(requestId, attempt)),
        counterparty);
  }

  /**
   * Returns the attempt that has not failed, or else the first that allows no other, or else the
   * last, or null.
   */
  private @Nullable RequestResult findDecisiveAttempt(
      UUID requestId, SlotReader attempts, long deadlineNs) throws InterruptedException {
    RequestResult failed = null;
    for (RequestResult attempt; (attempt = attempts.readNextResult(deadlineNs)) != null; ) {
      int freeIndex = attempts.getFreeSlotIndex();
      // No attempt was due under such an id, so a plain payment may have it.
      boolean isOutOfOrder =
          (failed != null && !allowsNextAttempt(failed))
              || (freeIndex >= 0 && RequestIds.getAttemptNumber(attempt.id()) > freeIndex);
      if (isOutOfOrder
          && attempt.status() == Status.COMPLETED
          && !isRequestPayment(requestId, attempt.getEntry(), deadlineNs)) {
        continue;
      }
      if (!attempt.hasFailed()) {
        return attempt;
      }
      if (failed == null || allowsNextAttempt(failed)) {
        failed = attempt;
      }
    }
    return failed;
  }

  private boolean isRequestPayment(UUID requestId, Result.@Nullable Posting entry, long deadlineNs)
      throws InterruptedException {
    return entry != null
        && entry.type() == EntryType.DEBIT
        && Scheduler.awaitResult(
            tracker.isRequestPayment(wallet.address(), requestId, entry, deadlineNs));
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
    RequestResult attempt =
        findDecisiveAttempt(requestId, createAttemptReader(requestId, null), deadlineNs);
    if (attempt != null && !allowsNextAttempt(attempt)) {
      return confirmAttempt(requestId, attempt, deadlineNs);
    }
    // A later attempt may be signed and still apply, so the failure is not the final status.
    return RequestResult.createUnknown(
        requestId,
        attempt == null
            ? "this wallet has not paid the payment request or been paid for it; only its recipient, with its URI, can prove an expiry"
            : "the last attempt ended with %s, and no later one has an outcome"
                .formatted(Objects.requireNonNullElse(attempt.getReason(), attempt.status())));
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
      Runnable checkFee,
      long deadlineNs)
      throws InterruptedException {
    Result.Posting credit = refund.credit();
    Address payer = transfer.recipient();
    IntFunction<List<UUID>> listSlotIds =
        slot -> RequestIds.listRefundIds(credit.id(), payer, slot);
    SlotReader slots =
        new SlotReader(client, wallet, MAX_REFUND_SLOTS, listSlotIds, payer.ledger());
    long remainingAmount = credit.amount();
    int knownEpoch = 0;
    for (; ; slots.resumeReading()) {
      for (RequestResult earlier; (earlier = slots.readNextResult(deadlineNs)) != null; ) {
        Payment payment = findPayment(earlier, payer);
        if (payment != null
            && refund.matchesMemo(payment.memo())
            && (refund.isFailureFinal() || !earlier.hasFailed())) {
          return describeRepeat(earlier, payment, refund);
        }
        if (payment != null && earlier.status() == Status.UNKNOWN) {
          return RequestResult.createUnknown(
              NO_ID, "an earlier refund of the payment has no final status: " + earlier.detail());
        }
        if (payment != null && !earlier.hasFailed()) {
          remainingAmount -= payment.amount();
        }
      }
      int epoch = slots.getView().map(view -> view.header().epoch()).orElse(0);
      boolean mayBeVoid = epoch > knownEpoch && slots.hasOutcomeBefore(epoch);
      knownEpoch = epoch;
      if (mayBeVoid) {
        // The client read these outcomes before it knew where their epoch ended.
        slots = new SlotReader(client, wallet, MAX_REFUND_SLOTS, listSlotIds, payer.ledger());
        remainingAmount = credit.amount();
        continue;
      }
      if (slots.getFreeSlotIndex() < 0) {
        throw new ClientException(
            ProblemCode.CONFLICT,
            "payment id=%s has reached the limit of %d refunds, counting failed ones"
                .formatted(credit.id(), MAX_REFUND_SLOTS));
      }
      UUID id =
          selectRefundId(listSlotIds.apply(slots.getFreeSlotIndex()), slots.getView(), deadlineNs);
      if (id == null) {
        continue;
      }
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
      checkFee.run();
      try {
        RequestSender epochSender = new RequestSender(sender, new Precondition(epoch, List.of()));
        RequestResult result =
            Scheduler.awaitResult(epochSender.sendIfAbsent(id, transfer, deadlineNs));
        // After a cancellation, another slot may hold this refund.
        if (result.status() != Status.EXPIRED) {
          return result.outcome() == null ? result.withId(NO_ID) : result;
        }
      } catch (ConflictException taken) {
        // A concurrent refund has taken the slot.
        wallet.outcomes().requireUpdate(taken.getProof().header().getHeader().height());
      }
    }
  }

  /** Returns the id to sign among those of an unused slot, or null if the slot is now used. */
  private @Nullable UUID selectRefundId(List<UUID> ids, Optional<WalletView> view, long deadlineNs)
      throws InterruptedException {
    if (ids.size() == 1 || view.isEmpty() || view.get().state().getKeys().recoveryKey() == null) {
      return ids.getFirst();
    }
    // A recovery key is never removed, so the first id cannot apply after this read.
    long minChainHeight = view.get().header().chainHeight() + 1;
    return tracker.findCurrentOutcome(wallet, ids.getFirst(), minChainHeight, deadlineNs).isEmpty()
        ? ids.getLast()
        : null;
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
}
