package org.tarnwell.client;

import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.api.Answer;
import org.tarnwell.protocol.api.Call;
import org.tarnwell.protocol.api.Credential;
import org.tarnwell.protocol.api.ProblemCode;
import org.tarnwell.protocol.update.Result;
import org.tarnwell.protocol.update.ResultProof;
import org.tarnwell.protocol.verification.AbsenceBound;
import org.tarnwell.protocol.verification.OutcomeChecks;
import org.tarnwell.protocol.verification.VerificationException;
import org.tarnwell.protocol.wallet.Address;
import org.tarnwell.protocol.wallet.EntryType;
import org.tarnwell.protocol.wallet.RequestTerms;

/**
 * Finds and proves the payments to one wallet. Anyone can send a credit with any id, so a payment
 * is named by its payer and id, or by the payment request that it paid. Its methods block a virtual
 * thread.
 */
final class IncomingPayments {
  private final NetworkClient client;
  private final LedgerCaller caller;
  private final RequestTracker tracker;
  private final WalletReader wallet;

  IncomingPayments(
      NetworkClient client, LedgerCaller caller, RequestTracker tracker, WalletReader wallet) {
    this.client = client;
    this.caller = caller;
    this.tracker = tracker;
    this.wallet = wallet;
  }

  /**
   * Returns the CREDIT that paid the payment request with id, or else payer's CREDIT with id, or
   * null if a majority of the members knows neither.
   */
  Result.@Nullable Posting findCredit(UUID id, @Nullable Address payer, long deadlineNs)
      throws InterruptedException {
    if (payer == null && !RequestTerms.isRequestId(id)) {
      return findEarlierFormatCredit(id, deadlineNs);
    }
    Result.Posting credit =
        RequestTerms.isRequestId(id)
            ? fetchRequestCredit(
                id,
                tracker.findConfirmedOutcome(
                    wallet, RequestTerms.computeLookupId(id), createPaymentHandler(id), deadlineNs),
                deadlineNs)
            : null;
    if (payer == null || (credit != null && payer.equals(credit.counterparty()))) {
      return credit;
    }
    return findPlainCredit(id, payer, deadlineNs);
  }

  /**
   * Before format 3, a payment request was paid by the earliest CREDIT with its id. Returns that
   * credit, or null if there is none or it is newer.
   */
  Result.@Nullable Posting findEarlierFormatCredit(UUID id, long deadlineNs)
      throws InterruptedException {
    Result.Posting credit = findPlainCredit(id, null, deadlineNs);
    if (credit == null || credit.timeMillis() == 0) {
      return credit;
    }
    // An outcome is redacted, so only the history shows the format.
    Instant time = Instant.ofEpochMilli(credit.timeMillis());
    List<Result.WalletEntry> entries = new ArrayList<>();
    HistoryReader history = client.getHistoryReader();
    history.readRangeAsOf(
        wallet,
        history.readLatest(wallet, deadlineNs),
        time,
        time.plusMillis(1),
        new EntryTimes(client.getChain(), client::computeDeadlineNs),
        client::computeDeadlineNs,
        entries::add);
    return entries.stream()
            .anyMatch(
                entry ->
                    entry.predatesFormatThree() && entry.computeHash().equals(credit.computeHash()))
        ? credit
        : null;
  }

  /** Returns payer's earliest CREDIT with id, or null if a majority of the members knows none. */
  Result.@Nullable Posting findPlainCredit(UUID id, @Nullable Address payer, long deadlineNs)
      throws InterruptedException {
    return Scheduler.awaitResult(
            Scheduler.mapNotFound(
                fetchCredit(
                    id, payer, deadlineNs, ProblemCode.NOT_FOUND, ProblemCode.UNAUTHORIZED)))
        .map(proof -> (Result.Posting) proof.result())
        .orElse(null);
  }

  /** Returns the CREDIT that paid requestId, or null on an absence that covers bound. */
  Result.@Nullable Posting findRequestCredit(UUID requestId, AbsenceBound bound, long deadlineNs)
      throws InterruptedException {
    Optional<Answer.Outcome> outcome =
        tracker.findCurrentOutcome(
            wallet,
            RequestTerms.computeLookupId(requestId),
            bound,
            createPaymentHandler(requestId),
            deadlineNs);
    return fetchRequestCredit(requestId, outcome, deadlineNs);
  }

  /** Returns the CREDIT that paid requestId, or null on a majority's absence of any age. */
  Result.@Nullable Posting findSavedRequestCredit(UUID requestId, long deadlineNs)
      throws InterruptedException {
    UUID id = RequestTerms.computeLookupId(requestId);
    Optional<Answer.Outcome> outcome =
        Scheduler.awaitResult(
            wallet
                .outcomes()
                .findOutcome(
                    id, AbsenceBound.createBelow(0), createPaymentHandler(requestId), deadlineNs));
    return fetchRequestCredit(requestId, outcome, deadlineNs);
  }

  private AnswerHandler<Answer.Outcome> createPaymentHandler(UUID requestId) {
    return answer -> {
      Answer.Outcome outcome = AnswerHandler.requireType(Answer.Outcome.class, answer);
      OutcomeChecks.verifyRequestPayment(
          caller.getProofs(), wallet.address(), requestId, outcome.proof());
      return outcome;
    };
  }

  private Result.@Nullable Posting fetchRequestCredit(
      UUID requestId, Optional<Answer.Outcome> outcome, long deadlineNs)
      throws InterruptedException {
    if (outcome.isEmpty()) {
      return null;
    }
    Result.Posting credit = findPayingCredit(outcome.get().proof(), deadlineNs);
    if (credit == null) {
      Result.RequestPayment payment = (Result.RequestPayment) outcome.get().proof().result();
      throw new ClientException(
          ProblemCode.CONFLICT,
          "request id=%s is paid, but payer=%s used id=%s for several payments; take the credit from the history"
              .formatted(requestId, payment.payer(), payment.paymentId()));
    }
    return credit;
  }

  /**
   * Returns the credit of a verified RequestPayment, or null if an earlier one has its payer and
   * id. A payer with a dishonest leader can apply an id twice, and its other credit has any amount.
   */
  Result.@Nullable Posting findPayingCredit(ResultProof proof, long deadlineNs)
      throws InterruptedException {
    Result.RequestPayment payment = (Result.RequestPayment) proof.result();
    ResultProof credit =
        Scheduler.awaitResult(
            fetchCredit(
                payment.paymentId(), payment.payer(), deadlineNs, ProblemCode.UNAUTHORIZED));
    return isDirectlyBefore(credit, proof) ? (Result.Posting) credit.result() : null;
  }

  private static boolean isDirectlyBefore(ResultProof first, ResultProof second) {
    return first.header().getHeader().equals(second.header().getHeader())
        && first.path().index() + 1 == second.path().index();
  }

  /** Fetches the receipt of a verified CREDIT, and returns it under id. */
  RequestResult proveCredit(UUID id, Result.Posting credit, long deadlineNs)
      throws InterruptedException {
    Address payer = Objects.requireNonNull(credit.counterparty());
    Credential token = Credential.Payment.findCredential(wallet.address().ledger(), credit);
    RequestResult result =
        Scheduler.awaitResult(
            caller
                .startCall(
                    payer.ledger(),
                    new Call.GetOutcome(payer.key(), credit.id()),
                    (_, _) -> token,
                    deadlineNs,
                    answer -> {
                      Answer.Outcome outcome = caller.verifyOutcome(payer, credit.id(), answer);
                      if (!Objects.equals(
                          token,
                          Credential.Payment.findCredential(
                              payer.ledger(), outcome.proof().result()))) {
                        throw new VerificationException("the debit does not match the credit");
                      }
                      return outcome;
                    })
                .thenCompose(
                    debit ->
                        tracker.finishOutcome(
                            new WalletReader(caller, payer, CredentialSource.NONE),
                            credit.id(),
                            debit,
                            deadlineNs))
                .exceptionally(failure -> RequestTracker.createUnknown(id, null, failure)));
    return new RequestResult(
        id, result.status(), result.outcome(), result.decision(), result.detail(), true, false);
  }

  private CompletableFuture<ResultProof> fetchCredit(
      UUID id, @Nullable Address payer, long deadlineNs, ProblemCode... finalCodes) {
    Call.GetIncoming call =
        new Call.GetIncoming(wallet.address().key(), id, EntryType.CREDIT, payer);
    return tracker.fetchIncoming(wallet, call, deadlineNs, finalCodes);
  }
}
