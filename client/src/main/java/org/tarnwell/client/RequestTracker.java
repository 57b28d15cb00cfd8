package org.tarnwell.client;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.tarnwell.client.AnswerHandler.Disposition;
import org.tarnwell.client.RequestResult.Status;
import org.tarnwell.client.SessionSigner.DelegatedRequest;
import org.tarnwell.protocol.Limits;
import org.tarnwell.protocol.api.Answer;
import org.tarnwell.protocol.api.Call;
import org.tarnwell.protocol.api.Credential;
import org.tarnwell.protocol.api.PaymentToken;
import org.tarnwell.protocol.api.ProblemCode;
import org.tarnwell.protocol.crypto.Hashing;
import org.tarnwell.protocol.crypto.Verifier;
import org.tarnwell.protocol.update.Result;
import org.tarnwell.protocol.update.ResultProof;
import org.tarnwell.protocol.verification.AbsenceBound;
import org.tarnwell.protocol.verification.OutcomeChecks;
import org.tarnwell.protocol.verification.VerificationException;
import org.tarnwell.protocol.wallet.Action;
import org.tarnwell.protocol.wallet.Address;
import org.tarnwell.protocol.wallet.EntryType;
import org.tarnwell.protocol.wallet.Precondition;
import org.tarnwell.protocol.wallet.Request;
import org.tarnwell.protocol.wallet.RequestTerms;
import org.tarnwell.protocol.wallet.SignedRequest;

/** Drives signed requests to a final, verified status. A timeout gives the status UNKNOWN. */
@SuppressWarnings("FutureReturnValueIgnored")
final class RequestTracker {
  private static final long LOOKUP_DELAY_NS = 500_000_000;

  private final LedgerCaller caller;
  private final HistoryReader history;
  private final PayoutCollector payouts;
  private final SessionSigner sessionSigner = new SessionSigner();
  private final Verifier verifier;
  private final Scheduler scheduler;

  /** A payment's early signature may have expired, and its deadline allows a later one. */
  static final class SignatureExpiredException extends RuntimeException {
    SignatureExpiredException() {
      super(null, null, false, false);
    }
  }

  RequestTracker(LedgerCaller caller, HistoryReader history, Verifier verifier) {
    this.caller = caller;
    this.history = history;
    this.payouts = new PayoutCollector(caller);
    this.verifier = verifier;
    this.scheduler = caller.getScheduler();
  }

  SessionSigner getSessionSigner() {
    return sessionSigner;
  }

  /**
   * Sends signed, whose id has no other signature.
   *
   * @param failsIfRationed whether RATIONED ends the request, whose id can then be given more work
   */
  CompletableFuture<RequestResult> sendRequest(
      WalletReader wallet, SignedRequest signed, boolean failsIfRationed, long deadlineNs) {
    return sendRequest(wallet, signed, failsIfRationed, null, deadlineNs);
  }

  /** As above, but fails with {@link SignatureExpiredException} for a new signature. */
  CompletableFuture<RequestResult> sendRequest(
      WalletReader wallet,
      SignedRequest signed,
      boolean failsIfRationed,
      @Nullable PaymentDeadline payment,
      long deadlineNs) {
    Set<ProblemCode> finalCodes = failsIfRationed ? Set.of(ProblemCode.RATIONED) : Set.of();
    return finishSubmission(
        wallet,
        signed.request(),
        submitRequest(wallet, signed, finalCodes, payment, deadlineNs),
        deadlineNs);
  }

  /**
   * Sends signed, whose id may have an outcome. A frozen ledger answers no submission, but its
   * members still serve that outcome, so a lookup starts if the answer is late.
   */
  CompletableFuture<RequestResult> sendOrFind(
      WalletReader wallet,
      SignedRequest signed,
      @Nullable PaymentDeadline payment,
      long deadlineNs) {
    CompletableFuture<Optional<Answer.Outcome>> outcome =
        submitRequest(wallet, signed, Set.of(), payment, deadlineNs);
    Runnable startLookup =
        () -> {
          CompletableFuture<Optional<Answer.Outcome>> lookup =
              wallet.outcomes().findOutcome(signed.request().id(), 0, deadlineNs);
          lookup.thenAccept(found -> found.ifPresent(_ -> outcome.complete(found)));
          outcome.whenComplete((_, _) -> Scheduler.abandonFuture(lookup));
        };
    CoarseTimers.Timer timer =
        scheduler.getCoarseTimers().scheduleAt(System.nanoTime() + LOOKUP_DELAY_NS, startLookup);
    outcome.whenComplete((_, _) -> timer.cancelTimer());
    return finishSubmission(wallet, signed.request(), outcome, deadlineNs);
  }

  private CompletableFuture<RequestResult> finishSubmission(
      WalletReader wallet,
      Request request,
      CompletableFuture<Optional<Answer.Outcome>> submission,
      long deadlineNs) {
    return submission
        .thenCompose(
            outcome ->
                outcome.isPresent()
                    ? finishRequest(wallet, request, outcome.get(), deadlineNs)
                    : CompletableFuture.completedFuture(createExpired(request)))
        .exceptionally(failure -> createUnknown(request.id(), null, failure));
  }

  /**
   * Returns the outcome of the request's id, which may have other content, or nothing if it has
   * expired. Fails at one node's problem with one of finalCodes.
   */
  CompletableFuture<Optional<Answer.Outcome>> submitRequest(
      WalletReader wallet, SignedRequest signed, Set<ProblemCode> finalCodes, long deadlineNs) {
    return submitRequest(wallet, signed, finalCodes, null, deadlineNs);
  }

  private CompletableFuture<Optional<Answer.Outcome>> submitRequest(
      WalletReader wallet,
      SignedRequest signed,
      Set<ProblemCode> finalCodes,
      @Nullable PaymentDeadline payment,
      long deadlineNs) {
    Submission submission = new Submission(wallet, signed, finalCodes, payment, deadlineNs);
    CompletableFuture<Answer.Outcome> saved =
        caller.startCall(
            signed.request().wallet().ledger(),
            new Call.Submit(signed),
            CredentialSource.NONE,
            deadlineNs,
            submission);
    Scheduler.forwardResult(saved.thenApply(Optional::of), submission.outcome);
    submission.outcome.whenComplete((_, _) -> Scheduler.abandonFuture(saved));
    if (payment != null && payment.isEarly(signed.request().expiry())) {
      submission.watchExpiry(payment.getLastBlockTimeNs());
    }
    return submission.outcome;
  }

  /**
   * Sends signed, whose signature covers no other unsent request, only if its id has no outcome.
   */
  CompletableFuture<RequestResult> sendIfAbsent(
      WalletReader wallet, SignedRequest signed, long deadlineNs) {
    return runIfAbsent(
        wallet,
        signed.request(),
        null,
        deadlineNs,
        () -> sendRequest(wallet, signed, false, deadlineNs));
  }

  /**
   * Follows the outcome of request's id or an alias, or else calls send. A ledger remembers an id
   * for MAX_EXPIRY_BLOCKS, so whatever is saved after the proven absence is still remembered when
   * request expires.
   */
  CompletableFuture<RequestResult> runIfAbsent(
      WalletReader wallet,
      Request request,
      @Nullable PaymentDeadline payment,
      long deadlineNs,
      Supplier<CompletableFuture<RequestResult>> send) {
    long minChainHeight = request.expiry() - Limits.MAX_EXPIRY_BLOCKS;
    Map<UUID, CompletableFuture<Optional<Answer.Outcome>>> lookups = new LinkedHashMap<>();
    for (UUID id : listEquivalentIds(request)) {
      lookups.put(id, wallet.outcomes().findOutcome(id, minChainHeight, deadlineNs));
    }
    CompletableFuture<Optional<Answer.Outcome>> found =
        selectOutcome(List.copyOf(lookups.keySet()), lookups::get);
    if (payment != null) {
      payment.limitLookup(scheduler.getCoarseTimers(), found);
    }
    return found
        .whenComplete((_, _) -> lookups.values().forEach(Scheduler::abandonFuture))
        .thenCompose(
            outcome ->
                outcome.isPresent()
                    ? finishRequest(wallet, request, outcome.get(), deadlineNs)
                    : send.get())
        .exceptionally(failure -> createUnknown(request.id(), null, failure));
  }

  /** Looks up request without submitting it, and proves its expiry if that is past. */
  CompletableFuture<RequestResult> getStatus(
      WalletReader wallet, Request request, long deadlineNs) {
    return scheduler
        .runBlocking(
            () -> {
              Optional<Answer.Outcome> outcome =
                  Scheduler.awaitResult(askLeader(wallet, request.id(), deadlineNs));
              boolean isPastExpiry = false;
              if (outcome.isEmpty()) {
                long chainHeight =
                    Scheduler.awaitResult(caller.getHead(wallet.address().ledger(), deadlineNs))
                        .header()
                        .chainHeight();
                isPastExpiry =
                    Math.max(
                            chainHeight,
                            caller.getClock().getVerifiedHeight(wallet.address().ledger()) - 2)
                        > request.expiry();
                outcome =
                    Scheduler.awaitResult(
                        isPastExpiry
                            ? findOutcomeAtExpiry(wallet, request, deadlineNs)
                            : wallet.outcomes().findOutcome(request.id(), 0, deadlineNs));
              }
              Optional<Answer.Outcome> own = outcome;
              outcome =
                  Scheduler.awaitResult(
                      selectOutcome(
                          listEquivalentIds(request),
                          id ->
                              id.equals(request.id())
                                  ? CompletableFuture.completedFuture(own)
                                  : fetchCurrentOutcome(wallet, id, deadlineNs)));
              if (outcome.isPresent()) {
                return Scheduler.awaitResult(
                    finishRequest(wallet, request, outcome.get(), deadlineNs));
              }
              return isPastExpiry ? createExpired(request) : createAbsent(request.id());
            })
        .exceptionally(failure -> createUnknown(request.id(), null, failure));
  }

  /**
   * Returns the outcome of request's id, or nothing once request has expired without any effect.
   * Fails as {@link #findOutcomeByRows}.
   */
  CompletableFuture<Optional<Answer.Outcome>> findOutcomeAtExpiry(
      WalletReader wallet, Request request, long deadlineNs) {
    AbsenceBound bound = AbsenceBound.createForExpiry(request);
    CompletableFuture<Optional<Answer.Outcome>> own =
        wallet.outcomes().findOutcome(request.id(), bound, deadlineNs);
    return request.listRows().isEmpty()
        ? own
        : own.thenCompose(
            outcome ->
                outcome.isPresent() ? own : findOutcomeByRows(wallet, request, bound, deadlineNs));
  }

  /**
   * Returns nothing if no row of request has an outcome, and otherwise the outcome of its id. Fails
   * with {@link ConflictException} if only a row has one, as after a repair.
   */
  private CompletableFuture<Optional<Answer.Outcome>> findOutcomeByRows(
      WalletReader wallet, Request request, AbsenceBound bound, long deadlineNs) {
    List<UUID> rowIds = request.listRows().stream().map(Action.Row::id).toList();
    return wallet
        .outcomes()
        .findOutcomes(rowIds, bound, deadlineNs)
        .thenCompose(
            rows -> {
              if (rows.isEmpty()) {
                return CompletableFuture.completedFuture(Optional.empty());
              }
              Map.Entry<UUID, Answer.Outcome> row = rows.entrySet().iterator().next();
              ResultProof proof = row.getValue().proof();
              wallet.outcomes().requireUpdate(proof.header().getHeader().height());
              return wallet
                  .outcomes()
                  .findOutcome(request.id(), 0, deadlineNs)
                  .thenApply(
                      own ->
                          Optional.of(
                              own.orElseThrow(() -> new ConflictException(row.getKey(), proof))));
            });
  }

  /** Looks up the wallet's own request with id. */
  CompletableFuture<RequestResult> getStatus(WalletReader wallet, UUID id, long deadlineNs) {
    return getStatus(wallet, RequestIds.listEquivalentIds(id), deadlineNs);
  }

  /** As above, for an id followed by its aliases. */
  CompletableFuture<RequestResult> getStatus(WalletReader wallet, List<UUID> ids, long deadlineNs) {
    UUID id = ids.getFirst();
    return selectOutcome(ids, candidate -> fetchCurrentOutcome(wallet, candidate, deadlineNs))
        .thenCompose(
            outcome ->
                outcome.isEmpty()
                    ? CompletableFuture.completedFuture(createAbsent(id))
                    : finishOutcome(wallet, id, outcome.get(), deadlineNs))
        .exceptionally(failure -> createUnknown(id, null, failure));
  }

  private CompletableFuture<Optional<Answer.Outcome>> fetchCurrentOutcome(
      WalletReader wallet, UUID id, long deadlineNs) {
    return scheduler.runBlocking(() -> findCurrentOutcome(wallet, id, deadlineNs));
  }

  /** Implements {@link Wallet#findDebitedPayment}. */
  Optional<RequestResult> findDebitedPayment(
      Address payer, UUID id, Payment payment, long deadlineNs) throws InterruptedException {
    PaymentToken content =
        new PaymentToken(id, payer, payment.recipient(), payment.amount(), payment.memo());
    Credential token = new Credential.Payment(Hashing.hashRecord(content));
    WalletReader reader = new WalletReader(caller, payer, (_, _) -> token);
    CompletableFuture<Optional<Answer.Outcome>> lookup =
        requestOutcome(
            reader, id, createHandler(reader, id), Disposition.FAIL_IF_CONFIRMED, deadlineNs);
    Optional<Answer.Outcome> debit =
        Scheduler.awaitResult(Scheduler.mapFailure(lookup, ProblemCode.UNAUTHORIZED))
            .flatMap(outcome -> outcome)
            .filter(
                outcome ->
                    token.equals(
                        Credential.Payment.findCredential(
                            payer.ledger(), outcome.proof().result())));
    return debit.isEmpty()
        ? Optional.empty()
        : Optional.of(Scheduler.awaitResult(finishOutcome(reader, id, debit.get(), deadlineNs)));
  }

  /** Returns the id of request, followed by its aliases. */
  static List<UUID> listEquivalentIds(Request request) {
    Precondition precondition = request.precondition();
    return precondition == null
        ? RequestIds.listEquivalentIds(request.id())
        : RequestIds.prependId(request.id(), precondition.unusedIds());
  }

  /** Returns the first outcome of ids that is no cancellation, or else the first cancellation. */
  private static CompletableFuture<Optional<Answer.Outcome>> selectOutcome(
      List<UUID> ids, Function<UUID, CompletableFuture<Optional<Answer.Outcome>>> lookup) {
    CompletableFuture<Optional<Answer.Outcome>> first = lookup.apply(ids.getFirst());
    if (ids.size() == 1) {
      return first;
    }
    return first.thenCompose(
        outcome ->
            isUncancelled(outcome)
                ? first
                : selectOutcome(ids.subList(1, ids.size()), lookup)
                    .thenApply(
                        other -> outcome.isEmpty() || isUncancelled(other) ? other : outcome));
  }

  private static boolean isUncancelled(Optional<Answer.Outcome> outcome) {
    return outcome.isPresent()
        && !(outcome.get().proof().result() instanceof Result.Rejection rejection
            && rejection.request().action() instanceof Action.Cancel);
  }

  /** Returns the verified outcome, or nothing if neither the leader nor a majority knows one. */
  Optional<Answer.Outcome> findCurrentOutcome(WalletReader wallet, UUID id, long deadlineNs)
      throws InterruptedException {
    return findCurrentOutcome(wallet, id, 0, deadlineNs);
  }

  /** As above, where nothing also proves that no update below minChainHeight has an outcome. */
  Optional<Answer.Outcome> findCurrentOutcome(
      WalletReader wallet, UUID id, long minChainHeight, long deadlineNs)
      throws InterruptedException {
    return findCurrentOutcome(
        wallet,
        id,
        AbsenceBound.createBelow(minChainHeight),
        createHandler(wallet, id),
        deadlineNs);
  }

  /** Asks the leader first, because the members learn of a commit after its client does. */
  Optional<Answer.Outcome> findCurrentOutcome(
      WalletReader wallet,
      UUID id,
      AbsenceBound bound,
      AnswerHandler<Answer.Outcome> handler,
      long deadlineNs)
      throws InterruptedException {
    Optional<Answer.Outcome> outcome =
        Scheduler.awaitResult(requestOutcome(wallet, id, handler, Disposition.FAIL, deadlineNs));
    return outcome.isPresent()
        ? outcome
        : Scheduler.awaitResult(wallet.outcomes().findOutcome(id, bound, handler, deadlineNs));
  }

  /** Returns the verified outcome, or nothing if none was committed before this call. */
  Optional<Answer.Outcome> findConfirmedOutcome(WalletReader wallet, UUID id, long deadlineNs)
      throws InterruptedException {
    return findConfirmedOutcome(wallet, id, createHandler(wallet, id), deadlineNs);
  }

  /** As above, for an id followed by its aliases. */
  CompletableFuture<Optional<Answer.Outcome>> findConfirmedOutcome(
      WalletReader wallet, List<UUID> ids, long deadlineNs) {
    return selectOutcome(
        ids, id -> scheduler.runBlocking(() -> findConfirmedOutcome(wallet, id, deadlineNs)));
  }

  /** A majority's NOT_FOUND includes an honest one, which follows a linearizable read. */
  Optional<Answer.Outcome> findConfirmedOutcome(
      WalletReader wallet, UUID id, AnswerHandler<Answer.Outcome> handler, long deadlineNs)
      throws InterruptedException {
    return Scheduler.awaitResult(
        requestOutcome(wallet, id, handler, Disposition.FAIL_IF_CONFIRMED, deadlineNs));
  }

  /** Returns the verified outcome of an id that is known to have one. */
  CompletableFuture<Answer.Outcome> fetchOutcome(WalletReader wallet, UUID id, long deadlineNs) {
    return requestOutcome(wallet, id, createHandler(wallet, id), Disposition.RETRY, deadlineNs)
        .thenApply(Optional::orElseThrow);
  }

  /** Returns the verified outcome, or nothing on one node's word. */
  CompletableFuture<Optional<Answer.Outcome>> askLeader(
      WalletReader wallet, UUID id, long deadlineNs) {
    return requestOutcome(wallet, id, createHandler(wallet, id), Disposition.FAIL, deadlineNs);
  }

  private AnswerHandler<Answer.Outcome> createHandler(WalletReader wallet, UUID id) {
    return answer -> caller.verifyOutcome(wallet.address(), id, answer);
  }

  private CompletableFuture<Optional<Answer.Outcome>> requestOutcome(
      WalletReader wallet,
      UUID id,
      AnswerHandler<Answer.Outcome> handler,
      Disposition notFoundDisposition,
      long deadlineNs) {
    Address address = wallet.address();
    return Scheduler.mapNotFound(
        caller.startCall(
            address.ledger(),
            new Call.GetOutcome(address.key(), id),
            wallet.credentials(),
            deadlineNs,
            handler
                .withDisposition(notFoundDisposition, ProblemCode.NOT_FOUND)
                .withDisposition(Disposition.FAIL_IF_CONFIRMED, ProblemCode.UNAUTHORIZED)));
  }

  /** As {@link #finishOutcome}; throws {@link ConflictException} if request has other content. */
  CompletableFuture<RequestResult> finishRequest(
      WalletReader wallet, Request request, Answer.Outcome outcome, long deadlineNs) {
    return resolveOutcome(
        wallet,
        request.id(),
        outcome,
        deadlineNs,
        (id, resolved) -> {
          requireSameContent(request, resolved.proof());
          return followOutcome(wallet, id, resolved, deadlineNs);
        });
  }

  /** Follows a verified outcome to its credit, refund or payout. */
  CompletableFuture<RequestResult> finishOutcome(
      WalletReader wallet, UUID id, Answer.Outcome outcome, long deadlineNs) {
    return resolveOutcome(
        wallet,
        id,
        outcome,
        deadlineNs,
        (usedId, resolved) -> followOutcome(wallet, usedId, resolved, deadlineNs));
  }

  /** Passes finish the outcome of id or an alias, or the one that it names, with that one's id. */
  private CompletableFuture<RequestResult> resolveOutcome(
      WalletReader wallet,
      UUID id,
      Answer.Outcome outcome,
      long deadlineNs,
      BiFunction<UUID, Answer.Outcome, CompletableFuture<RequestResult>> finish) {
    Request saved = outcome.proof().result().findRequest();
    Precondition violated = saved == null ? null : saved.precondition();
    if (violated != null && !violated.unusedIds().isEmpty()) {
      UUID alias = violated.unusedIds().getFirst();
      return fetchOutcome(wallet, alias, deadlineNs)
          .thenCompose(used -> resolveOutcome(wallet, alias, used, deadlineNs, finish));
    }
    return finish.apply(getSavedId(outcome.proof(), id), outcome);
  }

  /** Returns the id under which outcome is saved, which may be an alias of requestId. */
  private static UUID getSavedId(ResultProof outcome, UUID requestId) {
    if (outcome.result() instanceof Result.Posting entry) {
      return entry.id();
    }
    Request saved = outcome.result().findRequest();
    return saved == null ? requestId : saved.id();
  }

  private CompletableFuture<RequestResult> followOutcome(
      WalletReader wallet, UUID id, Answer.Outcome outcome, long deadlineNs) {
    ResultProof proof = outcome.proof();
    if (proof.result() instanceof Result.GrantOutcome
        || proof.result() instanceof Result.RowOutcomes) {
      return CompletableFuture.completedFuture(
          new RequestResult(id, Status.COMPLETED, proof, null, ""));
    }
    if (!(proof.result() instanceof Result.Posting entry)) {
      return CompletableFuture.completedFuture(
          proof.result() instanceof Result.Rejection rejection
                  && rejection.request().action() instanceof Action.Cancel
              ? new RequestResult(
                  id, Status.EXPIRED, proof, null, "the request expired, and its id is used up")
              : new RequestResult(id, Status.REJECTED, proof, null, ""));
    }
    RequestResult completed = new RequestResult(id, Status.COMPLETED, proof, outcome.credit(), "");
    if (entry.isPayableWithdrawal()) {
      return payouts
          .collectPayout(wallet, id, proof, deadlineNs)
          .thenApply(payout -> completed.withSlotFee(payout.slotFee()))
          .exceptionally(failure -> createUnknown(id, proof, failure));
    }
    if (entry.type() != EntryType.DEBIT || outcome.credit() != null) {
      return CompletableFuture.completedFuture(completed);
    }
    int source = wallet.address().ledger();
    Credential token = Credential.Payment.findCredential(source, entry);
    return caller
        .startCall(
            OutcomeChecks.getRecipient(entry).ledger(),
            new Call.GetCredit(source, entry.channelSequence()),
            (_, _) -> token,
            deadlineNs,
            answer -> {
              ResultProof decision =
                  AnswerHandler.requireType(Answer.Outcome.class, answer).proof();
              OutcomeChecks.verifyDecision(caller.getProofs(), proof, decision);
              caller.recordCertificate(decision.header().certificate());
              return decision;
            })
        .thenCompose(
            decision ->
                decision.result() instanceof Result.Refusal
                    ? waitForRefund(wallet, entry, deadlineNs)
                        .thenApply(_ -> new RequestResult(id, Status.REFUNDED, proof, decision, ""))
                    : CompletableFuture.completedFuture(
                        new RequestResult(id, Status.COMPLETED, proof, decision, "")))
        .exceptionally(failure -> createUnknown(id, proof, failure));
  }

  /** Applies {@link #confirmAttempt} if request is a transfer with terms, and keeps its id. */
  CompletableFuture<RequestResult> confirmTerms(
      Request request, RequestResult result, long deadlineNs) {
    if (!(request.action() instanceof Action.Transfer transfer) || transfer.terms() == null) {
      return CompletableFuture.completedFuture(result);
    }
    UUID requestId =
        transfer.terms().computeRequestId(transfer.recipient(), transfer.amount(), transfer.memo());
    return confirmAttempt(request.wallet(), requestId, result, deadlineNs)
        .thenApply(confirmed -> confirmed.withId(request.id()));
  }

  /**
   * Returns the result of payer's attempt under requestId. A debit does not show its terms, so
   * COMPLETED needs the recipient ledger's proof that it has paid the request.
   */
  CompletableFuture<RequestResult> confirmAttempt(
      Address payer, UUID requestId, RequestResult attempt, long deadlineNs) {
    if (attempt.status() != Status.COMPLETED) {
      return CompletableFuture.completedFuture(attempt.withId(requestId));
    }
    Result.Posting debit = Objects.requireNonNull(attempt.getEntry());
    RequestResult unconfirmed =
        new RequestResult(
            requestId,
            Status.UNKNOWN,
            attempt.outcome(),
            null,
            "id=%s has completed, but the recipient's ledger does not show it as the payment of this request; ask the recipient before you pay in another way"
                .formatted(debit.id()));
    if (debit.type() != EntryType.DEBIT) {
      return CompletableFuture.completedFuture(unconfirmed);
    }
    return isRequestPayment(payer, requestId, debit, deadlineNs)
        .thenApply(isPayment -> isPayment ? attempt.withId(requestId) : unconfirmed)
        .exceptionally(failure -> createUnknown(requestId, attempt.outcome(), failure));
  }

  /** Returns whether the recipient's ledger has committed debit as the payment of requestId. */
  CompletableFuture<Boolean> isRequestPayment(
      Address payer, UUID requestId, Result.Posting debit, long deadlineNs) {
    Credential token = Credential.Payment.findCredential(payer.ledger(), debit);
    return isRequestPayment(
        payer, OutcomeChecks.getRecipient(debit), requestId, debit.id(), token, deadlineNs);
  }

  /** Implements {@link NetworkClient#findPaidRequest}. */
  CompletableFuture<Optional<UUID>> findPaidRequest(
      int ledger, Result.Posting credit, long deadlineNs) {
    Address payer = credit.counterparty();
    if (credit.type() != EntryType.CREDIT
        || payer == null
        || RequestIds.getAttemptNumber(credit.id()) < 1) {
      return CompletableFuture.completedFuture(Optional.empty());
    }
    UUID requestId = RequestIds.removeAttemptNumber(credit.id());
    Credential token = Credential.Payment.findCredential(ledger, credit);
    return isRequestPayment(
            payer, new Address(ledger, credit.wallet()), requestId, credit.id(), token, deadlineNs)
        .thenApply(isPayment -> isPayment ? Optional.of(requestId) : Optional.empty());
  }

  private CompletableFuture<Boolean> isRequestPayment(
      Address payer,
      Address recipient,
      UUID requestId,
      UUID paymentId,
      @Nullable Credential token,
      long deadlineNs) {
    AnswerHandler<ResultProof> handler =
        answer -> {
          ResultProof proof = AnswerHandler.requireType(Answer.Outcome.class, answer).proof();
          VerificationException.requireEqual(
              "result",
              new Result.RequestPayment(recipient.key(), requestId, payer, paymentId),
              proof.result());
          caller.getProofs().verifyResult(recipient.ledger(), proof);
          return proof;
        };
    return Scheduler.mapNotFound(
            caller.startCall(
                recipient.ledger(),
                new Call.GetOutcome(recipient.key(), RequestTerms.computeLookupId(requestId)),
                (_, _) -> token,
                deadlineNs,
                handler.withDisposition(Disposition.FAIL_IF_CONFIRMED, ProblemCode.NOT_FOUND)))
        .thenApply(Optional::isPresent);
  }

  /**
   * Completes once the refund is in the balance, so that the caller can spend it. Without a key
   * that reads the wallet, the refusal has to do.
   */
  private CompletableFuture<?> waitForRefund(
      WalletReader wallet, Result.Posting debit, long deadlineNs) {
    CompletableFuture<?> refund;
    if (debit instanceof Result.WalletEntry entry && entry.salt() == null) {
      // Nodes do not index the refunds of format 1.
      refund =
          scheduler.runBlocking(
              () ->
                  history.followUntil(
                      wallet,
                      entry.sequence(),
                      deadlineNs,
                      later -> later.type() == EntryType.REFUND && later.id().equals(debit.id())));
    } else {
      Call.GetIncoming call =
          new Call.GetIncoming(debit.wallet(), debit.id(), EntryType.REFUND, debit.counterparty());
      refund = fetchIncoming(wallet, call, deadlineNs, ProblemCode.UNAUTHORIZED);
    }
    return Scheduler.mapFailure(refund, ProblemCode.UNAUTHORIZED);
  }

  /** Returns whether the wallet has the refund of a debit, by a linearizable read. */
  CompletableFuture<Boolean> hasRefund(
      WalletReader wallet, UUID id, Address recipient, long deadlineNs) {
    Call.GetIncoming call =
        new Call.GetIncoming(wallet.address().key(), id, EntryType.REFUND, recipient);
    return Scheduler.mapNotFound(
            fetchIncoming(
                wallet, call, deadlineNs, ProblemCode.NOT_FOUND, ProblemCode.UNAUTHORIZED))
        .thenApply(Optional::isPresent);
  }

  CompletableFuture<ResultProof> fetchIncoming(
      WalletReader wallet, Call.GetIncoming call, long deadlineNs, ProblemCode... finalCodes) {
    int ledger = wallet.address().ledger();
    AnswerHandler<ResultProof> handler =
        answer -> {
          ResultProof proof = AnswerHandler.requireType(Answer.Outcome.class, answer).proof();
          OutcomeChecks.verifyIncoming(caller.getProofs(), ledger, call, proof);
          return proof;
        };
    return caller.startCall(
        ledger,
        call,
        wallet.credentials(),
        deadlineNs,
        handler.withDisposition(Disposition.FAIL_IF_CONFIRMED, finalCodes));
  }

  static void requireSameContent(Request request, ResultProof outcome) {
    if (!OutcomeChecks.hasSameContent(request, outcome.result())) {
      throw new ConflictException(getSavedId(outcome, request.id()), outcome);
    }
  }

  /** Maps a timeout to UNKNOWN, and rethrows every other failure. */
  static RequestResult createUnknown(UUID id, @Nullable ResultProof outcome, Throwable failure) {
    Throwable cause = Scheduler.unwrapFailure(failure);
    if (ClientException.hasCode(cause, ProblemCode.TIMEOUT)) {
      return new RequestResult(id, Status.UNKNOWN, outcome, null, "" + cause.getMessage());
    }
    throw failure instanceof CompletionException wrapped ? wrapped : new CompletionException(cause);
  }

  static RequestResult createAbsent(UUID id) {
    return RequestResult.createUnknown(id, "the ledger has no entry for the id");
  }

  static RequestResult createExpired(Request request) {
    return new RequestResult(
        request.id(),
        Status.EXPIRED,
        null,
        null,
        "the ledger passed expiry=" + request.expiry() + " and has no entry for the id");
  }

  /** Handles the answers to Submit, which carries on while a claim of expiry is being checked. */
  private final class Submission implements AnswerHandler<Answer.Outcome> {
    private final WalletReader wallet;
    private final SignedRequest signed;
    private final Set<ProblemCode> finalCodes;
    private final @Nullable PaymentDeadline payment;
    private final long deadlineNs;
    private final AtomicBoolean isCheckingExpiry = new AtomicBoolean();
    private final AtomicBoolean isCheckingRows = new AtomicBoolean();

    private volatile @Nullable DelegatedRequest delegated;

    /** Empty if the request has expired. */
    private final CompletableFuture<Optional<Answer.Outcome>> outcome = new CompletableFuture<>();

    Submission(
        WalletReader wallet,
        SignedRequest signed,
        Set<ProblemCode> finalCodes,
        @Nullable PaymentDeadline payment,
        long deadlineNs) {
      this.payment = payment;
      this.wallet = wallet;
      this.signed = signed;
      this.finalCodes = finalCodes;
      this.deadlineNs = deadlineNs;
      delegated = sessionSigner.takeDelegatedRequest(signed);
    }

    @Override
    public @Nullable DelegatedRequest findDelegatedRequest() {
      return delegated;
    }

    @Override
    public @Nullable PaymentDeadline findPaymentDeadline() {
      return payment;
    }

    @Override
    public Answer.Outcome verifyAnswer(Answer answer) {
      return caller.verifyOutcome(wallet.address(), signed.request().id(), answer);
    }

    @Override
    public Disposition classifyProblem(Answer.Problem problem) {
      ProblemCode code = problem.code();
      if ((code == ProblemCode.BAD_SIGNATURE && !signed.verifySignatures(verifier))
          || finalCodes.contains(code)) {
        return Disposition.FAIL;
      }
      if (code == ProblemCode.MALFORMED || code == ProblemCode.EXPIRED) {
        delegated = null; // The ledger may lack format 5, or the delegation may have expired.
      }
      Request request = signed.request();
      if (code == ProblemCode.EXPIRED || isPastExpiry()) {
        handleExpiry();
      }
      if (code == ProblemCode.CONFLICT
          && !request.listRows().isEmpty()
          && isCheckingRows.compareAndSet(false, true)) {
        watchCheck(
            findOutcomeByRows(wallet, request, AbsenceBound.createBelow(0), deadlineNs),
            found -> {
              found.ifPresent(_ -> outcome.complete(found));
              isCheckingRows.set(false);
            });
      }
      return code == ProblemCode.UNAUTHORIZED ? Disposition.FAIL_IF_CONFIRMED : Disposition.RETRY;
    }

    private boolean isPastExpiry() {
      return caller.getClock().getVerifiedHeight(wallet.address().ledger())
          > signed.request().expiry();
    }

    private void handleExpiry() {
      Request request = signed.request();
      if (payment != null && payment.shouldRenew(request.expiry(), System.nanoTime())) {
        outcome.completeExceptionally(new SignatureExpiredException());
      } else if (isCheckingExpiry.compareAndSet(false, true)) {
        watchCheck(findOutcomeAtExpiry(wallet, request, deadlineNs), outcome::complete);
      }
    }

    /** A call that waits for its window gets no answer that would show its expiry. */
    void watchExpiry(long timeNs) {
      Runnable checkExpiry =
          () -> {
            if (isPastExpiry()) {
              handleExpiry();
            } else {
              long intervalNs = caller.getTiming().getPollIntervalNs();
              watchExpiry(System.nanoTime() + Timing.addJitter(intervalNs));
            }
          };
      CoarseTimers.Timer timer = scheduler.getCoarseTimers().scheduleAt(timeNs, checkExpiry);
      outcome.whenComplete((_, _) -> timer.cancelTimer());
    }

    /** Of the failures of check, only a proven conflict ends the submission. */
    private void watchCheck(
        CompletableFuture<Optional<Answer.Outcome>> check,
        Consumer<Optional<Answer.Outcome>> onResult) {
      check.whenComplete(
          (found, failure) -> {
            if (failure == null) {
              onResult.accept(found);
            } else if (Scheduler.unwrapFailure(failure) instanceof ConflictException conflict) {
              outcome.completeExceptionally(conflict);
            }
          });
      outcome.whenComplete((_, _) -> Scheduler.abandonFuture(check));
    }
  }
}
