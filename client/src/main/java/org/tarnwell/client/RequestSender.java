package org.tarnwell.client;

import java.io.UncheckedIOException;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.tarnwell.client.RequestResult.Status;
import org.tarnwell.client.RequestTracker.SignatureExpiredException;
import org.tarnwell.protocol.Limits;
import org.tarnwell.protocol.api.Answer;
import org.tarnwell.protocol.api.ProblemCode;
import org.tarnwell.protocol.crypto.PublicKey;
import org.tarnwell.protocol.crypto.Signer;
import org.tarnwell.protocol.update.Result;
import org.tarnwell.protocol.update.ResultProof;
import org.tarnwell.protocol.verification.OutcomeChecks;
import org.tarnwell.protocol.wallet.Action;
import org.tarnwell.protocol.wallet.EntryType;
import org.tarnwell.protocol.wallet.GrantIds;
import org.tarnwell.protocol.wallet.GrantUse;
import org.tarnwell.protocol.wallet.Precondition;
import org.tarnwell.protocol.wallet.Reason;
import org.tarnwell.protocol.wallet.Request;
import org.tarnwell.protocol.wallet.RequestTerms;
import org.tarnwell.protocol.wallet.RequestWork;
import org.tarnwell.protocol.wallet.SignedRequest;
import org.tarnwell.protocol.wallet.WalletKeys;

/** Signs one wallet's actions, and applies each id at most once (docs/client.md). Thread-safe. */
final class RequestSender {
  private static final int FIRST_WORK_BITS = 16;
  private static final int WORK_STEP_BITS = 4;
  private static final int MAX_WORK_BITS = 24;

  private final NetworkClient client;
  private final Signer key;
  private final RequestTracker tracker;
  private final WalletReader wallet;
  private final PublicKey publicKey;
  private final RequestSigner signer;
  private final @Nullable PendingRequests pending;
  private final @Nullable GrantUse grant;
  private final @Nullable Precondition precondition;
  private final AtomicInteger storedSendCount;

  RequestSender(
      NetworkClient client, WalletReader wallet, Signer signer, @Nullable PendingRequests pending) {
    this(client, wallet, signer, pending, null);
  }

  /** With grant, every request is signed under it. */
  RequestSender(
      NetworkClient client,
      WalletReader wallet,
      Signer signer,
      @Nullable PendingRequests pending,
      @Nullable GrantUse grant) {
    this.grant = grant;
    this.key = signer;
    this.client = client;
    this.tracker = client.getRequestTracker();
    this.wallet = wallet;
    this.signer =
        new RequestSigner(
            tracker.getSessionSigner().createBatchSigner(signer, wallet.address()),
            client.getScheduler(),
            client.getQueueingDelay(wallet.address().ledger()));
    this.publicKey = signer.getPublicKey();
    this.pending = pending;
    this.precondition = null;
    this.storedSendCount = new AtomicInteger();
  }

  /** Copies original, to sign every request with precondition. */
  RequestSender(RequestSender original, @Nullable Precondition precondition) {
    this.grant = original.grant;
    this.key = original.key;
    this.client = original.client;
    this.tracker = original.tracker;
    this.wallet = original.wallet;
    this.signer = original.signer;
    this.publicKey = original.publicKey;
    this.pending = original.pending;
    this.precondition = precondition;
    this.storedSendCount = original.storedSendCount;
  }

  /** Returns this sender for one request, with aliases in place of those of its id. */
  RequestSender withAliases(List<UUID> aliases) {
    return aliases.isEmpty() ? this : new RequestSender(this, new Precondition(0, aliases));
  }

  /** Sends action under an id that was never signed before. */
  CompletableFuture<RequestResult> sendNew(
      UUID id, Action action, boolean failsIfRationed, long deadlineNs) {
    PaymentDeadline payment = startDeadline(action);
    return signWhenAdmitted(
            action,
            payment,
            deadlineNs,
            () ->
                chooseRequest(id, action, deadlineNs)
                    .thenCompose(request -> signEarly(request, payment)))
        .thenCompose(
            signed ->
                sendUntilFinal(
                        signed,
                        payment,
                        deadlineNs,
                        next ->
                            tracker.sendRequest(wallet, next, failsIfRationed, payment, deadlineNs))
                    .thenCompose(
                        result -> tracker.confirmTerms(signed.request(), result, deadlineNs)))
        .exceptionally(failure -> RequestTracker.createUnknown(id, null, failure));
  }

  /** As {@link #sendNew}. Nobody else knows id, so an overload is final without a cancellation. */
  CompletableFuture<RequestResult> sendUnderPrivateId(UUID id, Action action, long deadlineNs) {
    return sendNew(id, action, false, deadlineNs)
        .exceptionallyCompose(
            failure ->
                Scheduler.unwrapFailure(failure) instanceof OverloadedException
                    ? CompletableFuture.completedFuture(
                        new RequestResult(
                            id,
                            Status.EXPIRED,
                            null,
                            null,
                            "the ledgers had no capacity for the payment before its deadline"))
                    : CompletableFuture.failedFuture(failure));
  }

  /**
   * Sends change. A leader could apply an abandoned signature later, for example after the key's
   * revocation. So changes that can undo each other share a sequence of ids, and a later one uses
   * up the id of an abandoned one. The others revoke their own signer's right to sign them.
   */
  CompletableFuture<RequestResult> sendKeyChange(Action.KeyChange change, long deadlineNs) {
    UUID newId = RequestIds.createId();
    return client.runRequest(
        newId,
        () -> {
          if (publicKey.equals(readKeys(deadlineNs).recoveryKey())) {
            return sendInFreeSlot(
                slot -> RequestIds.deriveRecoveryId(publicKey, slot), change, deadlineNs);
          }
          if (change.getEntryType() == EntryType.VIEW_KEY_ADDED
              || change instanceof Action.RemoveViewKey) {
            return sendInFreeSlot(
                slot -> RequestIds.deriveViewKeyId(change.key(), slot), change, deadlineNs);
          }
          SignedRequest signed = Scheduler.awaitResult(signNewId(newId, change, deadlineNs));
          return Scheduler.awaitResult(tracker.sendRequest(wallet, signed, false, deadlineNs));
        });
  }

  private RequestResult sendInFreeSlot(
      IntFunction<UUID> deriveId, Action.KeyChange change, long deadlineNs)
      throws InterruptedException {
    for (int slot = 0; ; slot++) {
      UUID id = deriveId.apply(slot);
      long expiry =
          Scheduler.awaitResult(client.chooseExpiry(wallet.address().ledger(), deadlineNs));
      Request request = createRequest(id, expiry, change);
      Optional<Answer.Outcome> outcome =
          tracker.findCurrentOutcome(wallet, id, expiry - Limits.MAX_EXPIRY_BLOCKS, deadlineNs);
      if (outcome.isEmpty()) {
        SignedRequest signed = Scheduler.awaitResult(signer.signRequest(request));
        try {
          return Scheduler.awaitResult(tracker.sendRequest(wallet, signed, false, deadlineNs));
        } catch (ConflictException _) {
          // The other change may be the later one.
          throw new ClientException(
              ProblemCode.CONFLICT,
              "another key change has taken id=%s, so this one did not apply. Check the wallet's keys, and repeat it if it is still needed"
                  .formatted(id));
        }
      }
      // This slot may be newer than the history in which the caller has searched for the key.
      if (change instanceof Action.SetSigningKey
          && outcome.get().proof().result() instanceof Result.Posting entry
          && OutcomeChecks.hasSameContent(request, entry)) {
        throw KeyChanger.createReplacedKeyError(change.key());
      }
    }
  }

  private WalletKeys readKeys(long deadlineNs) throws InterruptedException {
    return readState(deadlineNs).state().getKeys();
  }

  /** Reads the wallet linearizably. */
  WalletView readState(long deadlineNs) throws InterruptedException {
    return Scheduler.awaitResult(client.getHistoryReader().readState(wallet, deadlineNs));
  }

  CompletableFuture<RequestResult> sendOpening(long deadlineNs) {
    return sendWithWork(new Action.Open(), deadlineNs);
  }

  /** Sends action under a new id, with the work that its ledger demands. */
  CompletableFuture<RequestResult> sendWithWork(Action action, long deadlineNs) {
    return sendWithWork(RequestIds.createId(), action, FIRST_WORK_BITS, deadlineNs);
  }

  private CompletableFuture<RequestResult> sendWithWork(
      UUID id, Action action, int nextBitCount, long deadlineNs) {
    return sendNew(id, action, nextBitCount <= MAX_WORK_BITS, deadlineNs)
        .exceptionallyCompose(
            failure ->
                ClientException.hasCode(failure, ProblemCode.RATIONED)
                    ? client
                        .runBlocking(
                            () ->
                                RequestWork.findId(
                                    wallet.address().key(), RequestIds.createId(), nextBitCount))
                        .thenCompose(
                            nextId ->
                                sendWithWork(
                                    nextId, action, nextBitCount + WORK_STEP_BITS, deadlineNs))
                    : CompletableFuture.failedFuture(failure));
  }

  /** Returns the outcome of id, which is that of action if id has none yet. */
  CompletableFuture<RequestResult> sendOnce(UUID id, Action action, long deadlineNs) {
    if (!mayBeReserved(id) || !(isPayment(action) || mayBeOfGrant(id))) {
      return sendUnreserved(id, action, deadlineNs);
    }
    return client.runRequest(
        id,
        () -> {
          checkPaymentId(id, deadlineNs);
          return Scheduler.awaitResult(sendUnreserved(id, action, deadlineNs));
        });
  }

  /** Returns or throws what {@link #sendOnce} would, or nothing if that would send action. */
  Optional<RequestResult> findRepeat(UUID id, Action action, long deadlineNs)
      throws InterruptedException {
    Request request = createRequest(id, 0, action);
    Optional<Answer.Outcome> outcome =
        Scheduler.awaitResult(
            tracker.findConfirmedOutcome(
                wallet, RequestTracker.listEquivalentIds(request), deadlineNs));
    if (outcome.isPresent()) {
      return Optional.of(
          Scheduler.awaitResult(tracker.finishRequest(wallet, request, outcome.get(), deadlineNs)));
    }
    requireUnreservedId(id, deadlineNs);
    SignedRequest stored = pending == null ? null : findOwnRequest(pending, id);
    if (stored != null && !hasSameContent(request, stored)) {
      throw createPendingConflict(id);
    }
    return Optional.empty();
  }

  /** The ledger refuses the signature of a key that has been replaced. */
  private @Nullable SignedRequest findOwnRequest(PendingRequests store, UUID id) {
    SignedRequest signed = store.findRequest(id);
    return signed != null && signed.getSigner().equals(publicKey) ? signed : null;
  }

  private static boolean hasSameContent(Request request, SignedRequest stored) {
    return OutcomeChecks.hasSameContent(
        request, new Result.Rejection(stored.request(), Reason.EXPIRED));
  }

  private static ClientException createPendingConflict(UUID id) {
    return new ClientException(
        ProblemCode.CONFLICT,
        "id="
            + id
            + " has a pending request with different content, which may still apply; get its status before you pay under another id");
  }

  /** Throws {@link ReservedIdException} if {@link #sendOnce} would refuse a payment under id. */
  private void checkPaymentId(UUID id, long deadlineNs) throws InterruptedException {
    // The id of a batch's row or of a refund may have any form.
    if (mayBeReserved(id) && tracker.findCurrentOutcome(wallet, id, deadlineNs).isEmpty()) {
      requireUnreservedId(id, deadlineNs);
    }
  }

  private boolean mayBeReserved(UUID id) {
    return RequestIds.getAttemptNumber(id) >= 0
        || RequestIds.hasRecoveryPrefix(id)
        || mayBeOfGrant(id);
  }

  private boolean mayBeOfGrant(UUID id) {
    return grant == null && GrantIds.mayBeInScope(id);
  }

  static boolean isPayment(Action action) {
    return action instanceof Action.Transfer
        || action instanceof Action.MultiTransfer
        || action instanceof Action.Withdraw;
  }

  /** Throws if action pays under the id of a payment request, which its payment does not use. */
  static void refuseRequestId(UUID id, Action action) {
    if (isPayment(action) && RequestTerms.isRequestId(id)) {
      throw new ReservedIdException(id, ReservedIdException.OF_PAYMENT_REQUEST);
    }
  }

  /** A debit does not show its terms, so a plain one under an attempt's id would pass for it. */
  private void requireUnreservedId(UUID id, long deadlineNs) throws InterruptedException {
    int attemptNumber = RequestIds.getAttemptNumber(id);
    UUID firstAttemptId = RequestIds.deriveAttemptId(RequestIds.removeAttemptNumber(id), 0);
    if (attemptNumber >= 0
        && (attemptNumber <= 1
            || tracker.findCurrentOutcome(wallet, firstAttemptId, deadlineNs).isPresent())) {
      throw new ReservedIdException(id, ReservedIdException.OF_PAYMENT_REQUEST);
    }
    if (RequestIds.hasRecoveryPrefix(id) && readKeys(deadlineNs).recoveryKey() != null) {
      throw new ReservedIdException(id, ReservedIdException.OF_RECOVERY_KEY);
    }
    if (mayBeOfGrant(id)
        && Scheduler.awaitResult(
                Scheduler.mapNotFound(client.getGrantReader().readGrants(wallet, deadlineNs)))
            .stream()
            .flatMap(view -> view.grants().stream())
            .anyMatch(open -> GrantIds.isInScope(open.computeScope(), id))) {
      throw new ReservedIdException(id, ReservedIdException.OF_GRANT);
    }
  }

  private CompletableFuture<RequestResult> sendUnreserved(UUID id, Action action, long deadlineNs) {
    PendingRequests store = pending;
    PaymentDeadline payment = startDeadline(action);
    CompletableFuture<RequestResult> result =
        store == null
            ? sendIfAbsent(id, action, payment, deadlineNs)
            : client.runBlocking(
                () -> {
                  try {
                    boolean isAlone = storedSendCount.getAndIncrement() == 0;
                    return sendStored(store, isAlone, id, action, payment, deadlineNs);
                  } finally {
                    storedSendCount.decrementAndGet();
                  }
                });
    return result
        .exceptionallyCompose(
            failure ->
                Scheduler.unwrapFailure(failure) instanceof OverloadedException
                    ? cancelOverloaded(createRequest(id, 0, action), failure, deadlineNs)
                    : CompletableFuture.failedFuture(failure))
        .thenCompose(sent -> tracker.confirmTerms(createRequest(id, 0, action), sent, deadlineNs))
        .exceptionally(failure -> RequestTracker.createUnknown(id, null, failure));
  }

  /**
   * Uses up the id of a payment that has missed its deadline, and otherwise fails with overload. A
   * cancellation costs its ledger as much as a payment, so it is bounded in time and in number.
   */
  private CompletableFuture<RequestResult> cancelOverloaded(
      Request request, Throwable overload, long deadlineNs) {
    Semaphore permits = client.getWindows(wallet.address().ledger()).getCancellationPermits();
    if (!permits.tryAcquire()) {
      return CompletableFuture.failedFuture(overload);
    }
    long endNs =
        Math.min(deadlineNs, System.nanoTime() + client.getTiming().getOverloadPeriodNs() / 4);
    // An earlier call may have paid, or a repair may still repeat its payment.
    return tracker
        .findOutcomeAtExpiry(wallet, request, endNs)
        .thenCompose(
            outcome ->
                outcome.isPresent()
                    ? tracker.finishRequest(wallet, request, outcome.get(), deadlineNs)
                    : cancelIfExpired(request, RequestTracker.createExpired(request), endNs))
        .exceptionally(failure -> RequestTracker.createUnknown(request.id(), null, failure))
        .whenComplete((_, _) -> permits.release())
        .thenCompose(
            result ->
                result.outcome() == null
                    ? CompletableFuture.failedFuture(overload)
                    : CompletableFuture.completedFuture(result));
  }

  /** As {@link #sendOnce}, but stores no request, and an overload leaves id unused. */
  CompletableFuture<RequestResult> sendIfAbsent(UUID id, Action action, long deadlineNs) {
    return sendIfAbsent(id, action, startDeadline(action), deadlineNs);
  }

  private CompletableFuture<RequestResult> sendIfAbsent(
      UUID id, Action action, @Nullable PaymentDeadline payment, long deadlineNs) {
    return runIfAbsent(
            id, action, payment, deadlineNs, request -> signAndSend(request, payment, deadlineNs))
        .exceptionally(failure -> RequestTracker.createUnknown(id, null, failure));
  }

  CompletableFuture<RequestResult> getStatus(UUID id, long deadlineNs) {
    PendingRequests store = pending;
    if (store == null) {
      return tracker.getStatus(wallet, id, deadlineNs);
    }
    return client.runBlocking(
        () -> {
          SignedRequest stored = store.findRequest(id);
          if (stored != null) {
            Request request = stored.request();
            try {
              return awaitStored(
                  store,
                  id,
                  tracker
                      .getStatus(wallet, request, deadlineNs)
                      .thenCompose(result -> cancelIfExpired(request, result, deadlineNs)));
            } catch (ConflictException _) {
              // The id's outcome is that of an earlier request.
            }
          }
          return Scheduler.awaitResult(tracker.getStatus(wallet, id, deadlineNs));
        });
  }

  /**
   * Sends the stored request of id, or a new one.
   *
   * @param isAlone whether to store a new request before it is sent. A file costs several times the
   *     rest of a payment, so concurrent requests are stored only if they end without an outcome.
   */
  private RequestResult sendStored(
      PendingRequests store,
      boolean isAlone,
      UUID id,
      Action action,
      @Nullable PaymentDeadline payment,
      long deadlineNs)
      throws InterruptedException {
    SignedRequest signed = findOwnRequest(store, id);
    if (signed == null) {
      return Scheduler.awaitResult(
          runIfAbsent(
              id,
              action,
              payment,
              deadlineNs,
              created ->
                  client.runBlocking(
                      () -> storeAndSend(store, isAlone, created, payment, deadlineNs))));
    }
    Request request = createRequest(id, 0, action);
    if (hasSameContent(request, signed)) {
      return awaitStored(
          store,
          id,
          // The proposal renews the chain height, from which the early expiry follows.
          client
              .proposeExpiry(wallet.address().ledger(), deadlineNs)
              .thenCompose(
                  _ ->
                      tracker.runIfAbsent(
                          wallet,
                          signed.request(),
                          payment,
                          deadlineNs,
                          () -> signAndSend(signed.request(), payment, deadlineNs))));
    }
    // The stored request may be the mistaken repeat, and this one the original.
    Answer.Outcome outcome =
        Scheduler.awaitResult(wallet.outcomes().findOutcome(id, 0, deadlineNs))
            .orElseThrow(() -> createPendingConflict(id));
    store.deleteRequest(id);
    return Scheduler.awaitResult(tracker.finishRequest(wallet, request, outcome, deadlineNs));
  }

  /**
   * The stored request has the latest expiry. Its signature covers no other request, whose path
   * would disclose it.
   */
  private RequestResult storeAndSend(
      PendingRequests store,
      boolean isAlone,
      Request request,
      @Nullable PaymentDeadline payment,
      long deadlineNs)
      throws InterruptedException {
    if (isAlone) {
      store.storeRequest(SignedRequest.signRequest(key, request));
      return awaitStored(store, request.id(), signAndSend(request, payment, deadlineNs));
    }
    RequestResult result = Scheduler.awaitResult(signAndSend(request, payment, deadlineNs));
    if (result.outcome() == null) {
      try {
        store.storeRequest(SignedRequest.signRequest(key, request));
      } catch (UncheckedIOException _) {
        // The request is sent, so the caller needs its status. The file only proves an expiry.
      }
    }
    return result;
  }

  /** Waits for the result of a stored request, and deletes that once its id has an outcome. */
  private static RequestResult awaitStored(
      PendingRequests store, UUID id, CompletableFuture<RequestResult> future)
      throws InterruptedException {
    try {
      RequestResult result = Scheduler.awaitResult(future);
      if (result.outcome() != null) {
        store.deleteRequest(id);
      }
      return result;
    } catch (ConflictException | OverloadedException exception) {
      store.deleteRequest(id);
      throw exception;
    }
  }

  private @Nullable PaymentDeadline startDeadline(Action action) {
    return client.startPaymentDeadline(wallet.address().ledger(), action);
  }

  /** Only a payment waits for its window unsigned, so a cancellation precedes the backlog. */
  private CompletableFuture<RequestResult> signAndSend(
      Request request, @Nullable PaymentDeadline payment, long deadlineNs) {
    CompletableFuture<SignedRequest> first =
        payment == null
            ? signer.signRequest(request)
            : signWhenAdmitted(
                request.action(), payment, deadlineNs, () -> signEarly(request, payment));
    return first
        .thenCompose(
            signed ->
                sendUntilFinal(
                    signed,
                    payment,
                    deadlineNs,
                    next -> tracker.sendOrFind(wallet, next, payment, deadlineNs)))
        .exceptionally(failure -> RequestTracker.createUnknown(request.id(), null, failure));
  }

  /**
   * Signs request with the first expiry of payment, and lets no renewal exceed its own. Several
   * signatures are safe only once the ledger admits the latest one.
   */
  private CompletableFuture<SignedRequest> signEarly(
      Request request, @Nullable PaymentDeadline payment) {
    int ledger = wallet.address().ledger();
    return signer.signRequest(
        payment == null || !client.getLagDetector().isExpiryAdmitted(ledger, request.expiry())
            ? request
            : request.withExpiry(payment.chooseFirstExpiry(request.expiry(), System.nanoTime())));
  }

  /** Fails with {@link OverloadedException} once an early signature has expired for good. */
  private CompletableFuture<RequestResult> sendUntilFinal(
      SignedRequest signed,
      @Nullable PaymentDeadline payment,
      long deadlineNs,
      Function<SignedRequest, CompletableFuture<RequestResult>> send) {
    Request request = signed.request();
    if (payment == null || !payment.isEarly(request.expiry())) {
      return send.apply(signed).thenCompose(result -> cancelIfExpired(request, result, deadlineNs));
    }
    return send.apply(signed)
        .thenApply(
            result -> {
              if (result.status() == Status.EXPIRED && result.outcome() == null) {
                throw OverloadedException.FAILURE;
              }
              return result;
            })
        .exceptionallyCompose(
            failure ->
                Scheduler.unwrapFailure(failure) instanceof SignatureExpiredException
                    ? signer
                        .signRequest(
                            request.withExpiry(
                                payment.chooseNextExpiry(request.expiry(), System.nanoTime())))
                        .thenCompose(next -> sendUntilFinal(next, payment, deadlineNs, send))
                    : CompletableFuture.failedFuture(failure));
  }

  /** Uses up the id of an expired request, so that EXPIRED is also the answer to every repeat. */
  CompletableFuture<RequestResult> cancelIfExpired(
      Request request, RequestResult result, long deadlineNs) {
    if (result.status() != Status.EXPIRED || result.outcome() != null) {
      return CompletableFuture.completedFuture(result);
    }
    return sendIfAbsent(request.id(), new Action.Cancel(), deadlineNs)
        .thenApply(
            cancelled -> {
              ResultProof outcome = cancelled.outcome();
              if (outcome != null) {
                RequestTracker.requireSameContent(request, outcome);
              }
              return cancelled;
            })
        .exceptionally(failure -> RequestTracker.createUnknown(request.id(), null, failure));
  }

  /** Signs action without a lookup of id, perhaps with a shared signature. */
  CompletableFuture<SignedRequest> signNewId(UUID id, Action action, long deadlineNs) {
    return signWhenAdmitted(
        action,
        startDeadline(action),
        deadlineNs,
        () -> chooseRequest(id, action, deadlineNs).thenCompose(signer::signRequest));
  }

  private CompletableFuture<SignedRequest> signWhenAdmitted(
      Action action,
      @Nullable PaymentDeadline payment,
      long deadlineNs,
      Supplier<CompletableFuture<SignedRequest>> sign) {
    return client
        .getWindows(wallet.address().ledger())
        .signWhenAdmitted(client.getScheduler(), action, payment, deadlineNs, sign);
  }

  private CompletableFuture<Request> chooseRequest(UUID id, Action action, long deadlineNs) {
    return client
        .chooseExpiry(wallet.address().ledger(), deadlineNs)
        .thenApply(expiry -> createRequest(id, expiry, action));
  }

  /**
   * Follows the outcome of id, or passes send a request for action if id has none. The check
   * precedes the signature, because requests that share a signature disclose each other. An id of
   * version 7 is signed unchecked, unless the ledger may be stalled: the members refuse its repeat,
   * and its submission returns the first outcome.
   */
  private CompletableFuture<RequestResult> runIfAbsent(
      UUID id,
      Action action,
      @Nullable PaymentDeadline payment,
      long deadlineNs,
      Function<Request, CompletableFuture<RequestResult>> send) {
    int ledger = wallet.address().ledger();
    return client
        .proposeExpiry(ledger, deadlineNs)
        .thenCompose(
            expiry ->
                (id.version() == 7
                            && id.variant() == 2
                            && (precondition == null || precondition.unusedIds().isEmpty())
                            && client.getLagDetector().isExpiryAdmitted(ledger, expiry)
                        ? send.apply(createRequest(id, expiry, action))
                        : runAfterLookup(id, action, expiry, payment, deadlineNs, send))
                    .exceptionally(failure -> RequestTracker.createUnknown(id, null, failure)));
  }

  private CompletableFuture<RequestResult> runAfterLookup(
      UUID id,
      Action action,
      long proposedExpiry,
      @Nullable PaymentDeadline payment,
      long deadlineNs,
      Function<Request, CompletableFuture<RequestResult>> send) {
    return confirmExpiry(id, proposedExpiry, deadlineNs)
        .thenCompose(
            expiry -> {
              Request request = createRequest(id, expiry, action);
              return tracker.runIfAbsent(
                  wallet, request, payment, deadlineNs, () -> send.apply(request));
            });
  }

  /**
   * Chooses again when a stalled ledger resumes. Returns expiry if the lookup of id ends first: id
   * then has an outcome, or the members have reached a chain height that admits expiry.
   */
  private CompletableFuture<Long> confirmExpiry(UUID id, long expiry, long deadlineNs) {
    int ledger = wallet.address().ledger();
    if (client.getLagDetector().isExpiryAdmitted(ledger, expiry)) {
      return CompletableFuture.completedFuture(expiry);
    }
    CompletableFuture<?> lookup =
        wallet.outcomes().findOutcome(id, expiry - Limits.MAX_EXPIRY_BLOCKS, deadlineNs);
    CompletableFuture<Long> admittedExpiry = client.awaitAdmittedExpiry(ledger, deadlineNs);
    return lookup
        .thenApply(_ -> expiry)
        .applyToEither(admittedExpiry, Function.identity())
        .whenComplete(
            (_, _) -> {
              Scheduler.abandonFuture(lookup);
              Scheduler.abandonFuture(admittedExpiry);
            });
  }

  Request createRequest(UUID id, long expiry, Action action) {
    UUID nonce = grant != null && grant.isFinal() ? GrantUse.FINAL_NONCE : null;
    Precondition signedPrecondition =
        precondition != null
            ? precondition
            : RequestIds.createPrecondition(RequestIds.listAliases(id));
    return new Request(wallet.address(), id, expiry, action, grant, nonce, signedPrecondition);
  }
}
