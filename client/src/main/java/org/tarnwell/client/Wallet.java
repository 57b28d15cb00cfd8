package org.tarnwell.client;

import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.Limits;
import org.tarnwell.protocol.api.Answer;
import org.tarnwell.protocol.api.Call;
import org.tarnwell.protocol.api.ProblemCode;
import org.tarnwell.protocol.crypto.Ed25519;
import org.tarnwell.protocol.crypto.PublicKey;
import org.tarnwell.protocol.crypto.Signer;
import org.tarnwell.protocol.update.Result;
import org.tarnwell.protocol.update.ResultProof;
import org.tarnwell.protocol.verification.OutcomeChecks;
import org.tarnwell.protocol.wallet.AccountAddress;
import org.tarnwell.protocol.wallet.Action;
import org.tarnwell.protocol.wallet.Address;
import org.tarnwell.protocol.wallet.EntryType;
import org.tarnwell.protocol.wallet.Request;
import org.tarnwell.protocol.wallet.RequestTerms;
import org.tarnwell.protocol.wallet.SignedRequest;

/**
 * An address and one of its keys. Thread-safe. With a view key only the reads work, and the other
 * methods fail with UNAUTHORIZED. See {@link NetworkClient}.
 */
public final class Wallet {
  /** Without {@link #withMaxFee}, a fee may be this much or a hundredth of the amount. */
  private static final long USUAL_FEE_LIMIT = 100;

  private final NetworkClient client;
  private final WalletReader reader;
  private final Signer signer;
  private final RequestSender sender;

  /** Stores no request, since a repeat may sign other rows under the same id. */
  private final RequestSender splitRequests;

  private final AttemptSender attempts;
  private final IncomingPayments incoming;
  private final PaymentWatcher watcher;
  private final StatusFallback fallback;
  private final @Nullable Long maxFee;
  private final boolean hasAtomicBatches;
  private final List<UUID> aliases;

  Wallet(
      NetworkClient client, WalletReader reader, Signer signer, @Nullable PendingRequests pending) {
    this.client = client;
    this.reader = reader;
    this.signer = signer;
    this.sender = new RequestSender(client, reader, signer, pending);
    this.splitRequests = pending == null ? sender : new RequestSender(client, reader, signer, null);
    this.attempts = new AttemptSender(client, sender, reader);
    this.incoming = client.createIncomingPayments(reader);
    this.watcher = new PaymentWatcher(client, incoming, reader);
    this.fallback = new StatusFallback(client, reader, incoming, attempts);
    this.maxFee = null;
    this.hasAtomicBatches = false;
    this.aliases = List.of();
  }

  private Wallet(
      Wallet original, @Nullable Long maxFee, boolean hasAtomicBatches, List<UUID> aliases) {
    this.client = original.client;
    this.reader = original.reader;
    this.signer = original.signer;
    this.sender = original.sender;
    this.splitRequests = original.splitRequests;
    this.attempts = original.attempts;
    this.incoming = original.incoming;
    this.watcher = original.watcher;
    this.fallback = original.fallback;
    this.maxFee = maxFee;
    this.hasAtomicBatches = hasAtomicBatches;
    this.aliases = aliases;
  }

  public Address getAddress() {
    return reader.address();
  }

  /** Returns the signer, whose key also names a chain account. */
  public Signer getSigner() {
    return signer;
  }

  /** Returns what this wallet's ledger charges for a payment. */
  public CompletableFuture<Long> getFee() {
    return client.getRoute(getAddress().ledger()).thenApply(route -> route.ledger().fee());
  }

  /**
   * Returns this wallet with another limit on the fee of a payment. The default is 100 or a
   * hundredth of the amount, whichever is more. A higher fee gives {@link UnusualFeeException}.
   */
  public Wallet withMaxFee(long maxFee) {
    if (maxFee < 0) {
      throw new IllegalArgumentException("maxFee=" + maxFee + " must not be negative");
    }
    return new Wallet(this, maxFee, hasAtomicBatches, aliases);
  }

  /**
   * Returns this wallet, but a batch has at most 256 rows, and debits all its unpaid rows or none.
   */
  public Wallet withAtomicBatches() {
    return new Wallet(this, maxFee, true, aliases);
  }

  /**
   * Returns this wallet for one request, whose id a gateway has derived from an Idempotency-Key.
   * aliases holds that key if it is an id too. Only one of them applies, and both get its result.
   */
  public Wallet withAliases(List<UUID> aliases) {
    return new Wallet(this, maxFee, hasAtomicBatches, List.copyOf(aliases));
  }

  List<UUID> getAliases() {
    return aliases;
  }

  public WalletGrants getGrants() {
    return new WalletGrants(client, this, reader, sender);
  }

  /** Signs a request with a chosen expiry. Sends nothing. */
  public SignedRequest signRequest(UUID id, long expiry, Action action) {
    return SignedRequest.signRequest(signer, new Request(getAddress(), id, expiry, action));
  }

  /** Signs a request for {@link NetworkClient#sendRequest}. Persist it first to survive a crash. */
  public CompletableFuture<SignedRequest> prepareRequest(UUID id, Action action) {
    RequestSender.refuseRequestId(id, action);
    return client
        .chooseExpiry(getAddress().ledger())
        .thenApply(
            expiry -> SignedRequest.signRequest(signer, sender.createRequest(id, expiry, action)));
  }

  /**
   * As {@link #prepareRequest}, but cheaper, for an id that was never signed before. Concurrent
   * requests share a signature and disclose each other, so treat the result as already sent.
   */
  public CompletableFuture<SignedRequest> prepareNewRequest(UUID id, Action action) {
    return prepareNewRequest(id, action, client.getOptions().timeout());
  }

  /** Fails with TIMEOUT, and signs nothing, if an overloaded ledger has no room within timeout. */
  public CompletableFuture<SignedRequest> prepareNewRequest(
      UUID id, Action action, Duration timeout) {
    RequestSender.refuseRequestId(id, action);
    return sender.signNewId(id, action, Timing.computeDeadlineNs(timeout));
  }

  /** Returns payment's action, whose maxFee is this wallet's limit. Needs no running ledger. */
  public CompletableFuture<Action> createTransfer(Payment payment) {
    return getFee()
        .thenApply(
            fee -> createTransfer(payment.recipient(), payment.amount(), fee, payment.memo()));
  }

  /** Signs a transfer whose maxFee is this wallet's limit. */
  public CompletableFuture<SignedRequest> preparePayment(
      UUID id, Address recipient, long amount, String memo) {
    return getFee()
        .thenCompose(fee -> prepareRequest(id, createTransfer(recipient, amount, fee, memo)));
  }

  /** Signs and sends an action under an id that was never signed before. */
  public CompletableFuture<RequestResult> submitAction(UUID id, Action action) {
    RequestSender.refuseRequestId(id, action);
    return sender.sendNew(id, action, false, client.computeDeadlineNs());
  }

  /**
   * Applies action once per id: a repeat, at any time and from any process, returns the first
   * outcome, or fails with CONFLICT if it has other content. A payment under an id that belongs to
   * a payment request or to the recovery key fails with {@link ReservedIdException}.
   */
  public CompletableFuture<RequestResult> submitOnce(UUID id, Action action) {
    return sender.withAliases(aliases).sendOnce(id, action, client.computeDeadlineNs());
  }

  /**
   * As {@link #submitOnce}, for an action that pays fees. The limit on the fee of amount applies
   * only if id has no outcome, so a repeat after a fee increase still returns the first one.
   *
   * @param createAction gets that limit, to sign as maxFee
   */
  public CompletableFuture<RequestResult> submitWithFee(
      UUID id, long amount, LongFunction<Action> createAction) {
    return submitWithFee(sender, id, amount, createAction);
  }

  CompletableFuture<RequestResult> submitWithFee(
      RequestSender original, UUID id, long amount, LongFunction<Action> createAction) {
    RequestSender requests = original.withAliases(aliases);
    long deadlineNs = client.computeDeadlineNs();
    return getFee()
        .thenCompose(
            fee -> {
              long limit = getFeeLimit(amount);
              Action action = createAction.apply(limit);
              return fee <= limit
                  ? requests.sendOnce(id, action, deadlineNs)
                  : client.runBlocking(
                      () ->
                          requests
                              .findRepeat(id, action, deadlineNs)
                              .orElseThrow(() -> new UnusualFeeException(fee, limit, amount)));
            })
        .exceptionally(failure -> RequestTracker.createUnknown(id, null, failure));
  }

  /**
   * Opens the wallet and names its recovery key. Store that key first, and repeat the call until
   * COMPLETED. REJECTED with NOT_PERMITTED means that the wallet has another recovery key.
   */
  public CompletableFuture<RequestResult> openWallet(PublicKey recoveryKey) {
    Ed25519.requireValidKey(recoveryKey);
    return client.runBlocking(() -> createKeyChanger().openWallet(recoveryKey));
  }

  /**
   * Opens the wallet without a recovery key, so that a thief of its key can keep it. If it is open
   * already, the result is REJECTED with ALREADY_OPEN.
   */
  public CompletableFuture<RequestResult> openWallet() {
    return sender.sendOpening(client.computeDeadlineNs());
  }

  /**
   * Returns the result that payment under id would repeat, or nothing if id has no outcome. Fails
   * with CONFLICT or {@link ReservedIdException} if the payment would. Sends nothing.
   */
  public CompletableFuture<Optional<RequestResult>> checkPaymentId(UUID id, Payment payment) {
    long deadlineNs = client.computeDeadlineNs();
    Action.Transfer transfer =
        new Action.Transfer(payment.recipient(), payment.amount(), 0, payment.memo());
    return client.runBlocking(() -> sender.findRepeat(id, transfer, deadlineNs));
  }

  /**
   * Returns the result of id if it has debited exactly payment. The content is the credential, so
   * this works after the wallet's key was replaced.
   */
  public CompletableFuture<Optional<RequestResult>> findDebitedPayment(UUID id, Payment payment) {
    long deadlineNs = client.computeDeadlineNs();
    return client.runBlocking(
        () -> client.getRequestTracker().findDebitedPayment(getAddress(), id, payment, deadlineNs));
  }

  /** Pays under a new id. */
  public CompletableFuture<RequestResult> sendPayment(Address recipient, long amount, String memo) {
    UUID id = RequestIds.createId();
    long deadlineNs = client.computeDeadlineNs();
    return sendTransfer(
        id,
        new Payment(recipient, amount, memo),
        (transfer, checkFee) -> {
          checkFee.run();
          return sender.sendUnderPrivateId(id, transfer, deadlineNs);
        });
  }

  /** Pays once per id, as {@link #submitOnce}. */
  public CompletableFuture<RequestResult> sendPayment(
      UUID id, Address recipient, long amount, String memo) {
    return submitWithFee(id, amount, limit -> new Action.Transfer(recipient, amount, limit, memo));
  }

  /**
   * Pays the rows that batchId has not paid yet, and returns the results in the order of the rows.
   * A repeat retries failed rows, and may reorder rows, add some and correct unpaid ones. Nothing
   * is sent if a row is invalid, a row is unpaid while a paid one is missing, or a row may have
   * been paid under another id ({@link InvalidRowException}); or if the balance does not cover the
   * unpaid rows. The run stops with CONFLICT once a concurrent one has paid a row that it lacks. If
   * a row is unpaid, it reads the wallet's whole history first. The timeout applies to each call to
   * a ledger. A result takes about 3 KB, so pay very many rows with {@link #streamBatch}.
   *
   * @param batchId any name or UUID, which no other batch of this wallet has
   * @param onResult gets each row's index and result as it ends, on one thread, and may block
   */
  public CompletableFuture<List<RequestResult>> sendBatch(
      String batchId, List<Payment> rows, BiConsumer<Integer, RequestResult> onResult) {
    return sendBatch(batchId, rows, BatchSender::refuseSimilarRows, onResult);
  }

  /**
   * As above, but checkReview decides on rows with a {@link BatchReview.SimilarPayment}. It gets
   * the review, without isRecipientOpen, before anything is sent, and throws to refuse the batch.
   * It is called again before a part if a newer debit has an unpaid row's recipient and amount,
   * with only those debits and the first review's sums. After the first part, a refusal makes the
   * remaining rows UNKNOWN.
   */
  public CompletableFuture<List<RequestResult>> sendBatch(
      String batchId,
      List<Payment> rows,
      Consumer<BatchReview> checkReview,
      BiConsumer<Integer, RequestResult> onResult) {
    return sendRows(batchId, rows, true, checkReview, onResult);
  }

  /**
   * As {@link #sendBatch(String, List, Consumer, BiConsumer)}, but only onResult gets proofs, which
   * the review and the returned results lack. It gets the rows that earlier runs have debited
   * before checkReview is called.
   */
  public CompletableFuture<List<RequestResult>> streamBatch(
      String batchId,
      List<Payment> rows,
      Consumer<BatchReview> checkReview,
      BiConsumer<Integer, RequestResult> onResult) {
    return sendRows(batchId, rows, false, checkReview, onResult);
  }

  private CompletableFuture<List<RequestResult>> sendRows(
      String batchId,
      List<Payment> rows,
      boolean keepsProofs,
      Consumer<BatchReview> checkReview,
      BiConsumer<Integer, RequestResult> onResult) {
    Callable<List<RequestResult>> run =
        prepareBatch(batchId, rows, keepsProofs, onResult, batch -> batch.sendRows(checkReview));
    return client.runBlocking(
        () -> {
          try {
            return run.call();
          } catch (InvalidRowException | UnusualFeeException refusal) {
            // A conflict follows an earlier record of the batch, or the review's own.
            if (refusal.getCode() != ProblemCode.CONFLICT) {
              Scheduler.awaitResult(recordBatchStart(batchId).handle((_, _) -> refusal));
            }
            throw refusal;
          }
        });
  }

  /**
   * Dates a batch that has no record yet, so that its later runs refuse a row that is paid singly
   * from now on. A refused run does this itself; call it if the rows cannot even be parsed. It
   * moves no money. Fails with TIMEOUT if the ledger does not answer.
   */
  public CompletableFuture<?> recordBatchStart(String batchId) {
    return BatchSender.commitEmptyPart(client, sender, BatchIds.deriveBatchUuid(batchId));
  }

  public CompletableFuture<List<RequestResult>> sendBatch(
      UUID batchId, List<Payment> rows, BiConsumer<Integer, RequestResult> onResult) {
    return sendBatch(batchId.toString(), rows, onResult);
  }

  /**
   * Reads from the ledgers which rows are paid, resemble other payments, or have no open recipient.
   * Sends nothing.
   */
  public CompletableFuture<BatchReview> reviewBatch(String batchId, List<Payment> rows) {
    return runBatch(batchId, rows, true, (_, _) -> {}, batch -> batch.readBatch(true));
  }

  /** As {@link #reviewBatch}, for very many rows: the results have no proofs. */
  public CompletableFuture<BatchReview> summarizeBatch(String batchId, List<Payment> rows) {
    return runBatch(batchId, rows, false, (_, _) -> {}, batch -> batch.readBatch(true));
  }

  /**
   * Debits all of at most 256 rows or none. On another ledger, each credit completes or is refunded
   * by itself. It is a batch without a review: a repeat of id retries only the failed rows. Fails
   * with CONFLICT if {@link #submitSplit} or a gateway has debited a split with id.
   */
  public CompletableFuture<List<RequestResult>> sendSplit(UUID id, List<Payment> rows) {
    return withAtomicBatches()
        .runBatch(id.toString(), rows, true, (_, _) -> {}, BatchSender::sendUnreviewedRows);
  }

  /**
   * As {@link #sendSplit}, with fixed rows: a repeat returns each row's first outcome, also a
   * failure, and fails with CONFLICT if it has other rows. A row that was not debited has the
   * result of the request, under id. After a repair, a repeat sends only the rows that are void.
   */
  public CompletableFuture<List<RequestResult>> submitSplit(UUID id, List<Payment> payments) {
    List<Action.Row> rows = SplitSender.createRows(id, payments);
    long minAmount = rows.stream().mapToLong(Action.Row::amount).min().orElse(0);
    Wallet aliasedWallet = withAliases(SplitSender.listAliases(id, aliases));
    SplitSender.Submitter submitter =
        openRows ->
            aliasedWallet.submitWithFee(
                splitRequests,
                id,
                minAmount,
                limit -> new Action.MultiTransfer(openRows, limit, id, true));
    return client
        .runBlocking(() -> new SplitSender(client, reader).sendSplit(id, rows, submitter))
        .exceptionally(
            failure ->
                Collections.nCopies(rows.size(), RequestTracker.createUnknown(id, null, failure)));
  }

  private interface BatchOperation<T> {
    T runOperation(BatchSender batch) throws InterruptedException;
  }

  private <T> CompletableFuture<T> runBatch(
      String batchId,
      List<Payment> rows,
      boolean keepsProofs,
      BiConsumer<Integer, RequestResult> onResult,
      BatchOperation<T> operation) {
    return client.runBlocking(prepareBatch(batchId, rows, keepsProofs, onResult, operation));
  }

  private <T> Callable<T> prepareBatch(
      String batchId,
      List<Payment> callerRows,
      boolean keepsProofs,
      BiConsumer<Integer, RequestResult> onResult,
      BatchOperation<T> operation) {
    List<Payment> rows = List.copyOf(callerRows);
    UUID uuid = BatchIds.deriveBatchUuid(batchId);
    return () -> {
      requireValidRows(rows);
      long minAmount = rows.stream().mapToLong(Payment::amount).min().orElse(0);
      PartSender.Payer payer =
          new PartSender.Payer(
              reader,
              signer,
              sender,
              getFeeLimit(minAmount),
              fee -> checkFee(fee, minAmount),
              hasAtomicBatches,
              BatchIds.formatStoredId(batchId));
      return operation.runOperation(
          new BatchSender(client, payer, uuid, rows, keepsProofs, onResult));
    };
  }

  private void requireValidRows(List<Payment> rows) {
    if (hasAtomicBatches && rows.size() > Limits.MAX_TRANSFER_ROWS) {
      throw new InvalidRowException(
          Limits.MAX_TRANSFER_ROWS,
          ProblemCode.TOO_LARGE,
          "an atomic batch has at most " + Limits.MAX_TRANSFER_ROWS + " rows");
    }
    for (int rowIndex = 0; rowIndex < rows.size(); rowIndex++) {
      Payment row = rows.get(rowIndex);
      try {
        var _ = new Action.Transfer(row.recipient(), row.amount(), 0, row.memo());
      } catch (IllegalArgumentException exception) {
        throw new InvalidRowException(rowIndex, ProblemCode.MALFORMED, "" + exception.getMessage());
      }
    }
  }

  /**
   * Pays request. A repeat returns the earlier payment with {@link RequestResult#isRepeat}, or
   * tries again after a failed one. If the request has expired or another wallet has paid it, the
   * result is REJECTED or REFUNDED with the reason REQUEST_EXPIRED or ALREADY_PAID.
   */
  public CompletableFuture<RequestResult> payRequest(PaymentRequest request) {
    long deadlineNs = client.computeDeadlineNs();
    return sendTransfer(
        request.id(),
        new Payment(request.recipient(), request.amount(), request.reference()),
        (plain, checkFee) -> {
          Action.Transfer transfer =
              new Action.Transfer(
                  plain.recipient(),
                  plain.amount(),
                  plain.maxFee(),
                  plain.memo(),
                  request.getTerms());
          return client.runBlocking(
              () -> attempts.payRequest(request.id(), transfer, checkFee, deadlineNs));
        });
  }

  /** As {@link #waitForPayment(PaymentRequest, Duration)}, with the client's timeout. */
  public CompletableFuture<RequestResult> waitForPayment(PaymentRequest request) {
    return waitForPayment(request, client.getOptions().timeout());
  }

  /**
   * Returns COMPLETED with the receipt once request is paid, even if that was before this call;
   * EXPIRED once its ledger proves that it never will be; or UNKNOWN after timeout.
   */
  public CompletableFuture<RequestResult> waitForPayment(PaymentRequest request, Duration timeout) {
    if (!request.recipient().equals(getAddress())) {
      throw new IllegalArgumentException(
          "the request has recipient=" + request.recipient() + "; expected " + getAddress());
    }
    return watcher.waitForPayment(request, Timing.computeDeadlineNs(timeout));
  }

  /**
   * Returns the verified CREDIT that paid this wallet's payment request with id, or else the one
   * that payer sent with id. Fails with NOT_FOUND if there is none, and with CONFLICT if payer has
   * made both.
   *
   * @param payer may be null for a payment request; otherwise anyone could have chosen the id
   */
  public CompletableFuture<Result.Posting> findCredit(UUID id, @Nullable Address payer) {
    long deadlineNs = client.computeDeadlineNs();
    return client.runBlocking(
        () -> {
          Result.Posting credit = incoming.findCredit(id, payer, deadlineNs);
          if (credit == null) {
            throw new ClientException(ProblemCode.NOT_FOUND, describeMissingCredit(id, payer));
          }
          if (payer != null
              && !credit.id().equals(id)
              && incoming.findPlainCredit(id, payer, deadlineNs) != null) {
            throw new ClientException(
                ProblemCode.CONFLICT,
                "payer=%s has paid the request with id=%s, and made another payment under that id; take the credit from the history"
                    .formatted(payer, id));
          }
          return credit;
        });
  }

  /** Refunds in full the payment of this wallet's payment request with requestId. */
  public CompletableFuture<RequestResult> refundPayment(UUID requestId) {
    return refundInFull(requestId, null, null);
  }

  /**
   * Refunds in full the credit that {@link #findCredit} returns. Fails with CONFLICT if payer has
   * used id for payments of different amounts.
   */
  public CompletableFuture<RequestResult> refundInFull(
      UUID id, @Nullable Address payer, @Nullable String refundId) {
    return findCredit(id, payer)
        .thenCompose(
            credit ->
                sendRefund(
                    new Refund(getAddress(), credit, credit.amount(), refundId, false),
                    payer != null && credit.id().equals(id)));
  }

  /** As {@link #refundPayment(Result.Posting, long, String)}, for the credit's whole amount. */
  public CompletableFuture<RequestResult> refundPayment(Result.Posting credit, long amount) {
    return sendRefund(new Refund(getAddress(), credit, amount, null, false), false);
  }

  /**
   * Pays amount of a verified credit back, once per credit and refundId. A repeat returns the
   * earlier refund with {@link RequestResult#isRepeat}, or tries again after a failed one. Fails
   * with CONFLICT if the credit's refunds, from any process, would exceed it.
   *
   * @param refundId up to 64 letters, digits and ._:- such as a return's number; the payer sees it
   */
  public CompletableFuture<RequestResult> refundPayment(
      Result.Posting credit, long amount, String refundId) {
    return sendRefund(
        new Refund(getAddress(), credit, amount, Objects.requireNonNull(refundId), false), false);
  }

  /**
   * As {@link #refundPayment(Result.Posting, long, String)}, but a failure is final too: a repeat
   * returns it, and another attempt needs another refundId. The status is never EXPIRED.
   */
  public CompletableFuture<RequestResult> refundOnce(
      Result.Posting credit, long amount, String refundId) {
    return sendRefund(
        new Refund(getAddress(), credit, amount, Objects.requireNonNull(refundId), true), false);
  }

  private CompletableFuture<RequestResult> sendRefund(Refund refund, boolean requiresUniqueAmount) {
    long deadlineNs = client.computeDeadlineNs();
    return sendTransfer(
        AttemptSender.NO_ID,
        refund.createPayment(),
        (transfer, checkFee) ->
            client.runBlocking(
                () ->
                    attempts.refundCredit(
                        refund, requiresUniqueAmount, transfer, checkFee, deadlineNs)));
  }

  /** Lets key read this wallet, until it is revoked or the signing key changes. */
  public CompletableFuture<RequestResult> addViewKey(PublicKey key) {
    return changeKey(new Action.AddViewKey(Ed25519.requireValidKey(key)));
  }

  /**
   * As {@link #addViewKey}, for a key that was never added. Fails with CONFLICT if it has been
   * revoked since its creation, also before this call.
   */
  public CompletableFuture<RequestResult> addNewViewKey(PublicKey key) {
    return sender.sendIfAbsent(
        RequestIds.deriveViewKeyId(key, 0),
        new Action.AddViewKey(Ed25519.requireValidKey(key)),
        client.computeDeadlineNs());
  }

  /**
   * As {@link #addViewKey} on the operator's wallet, but key reads and follows every wallet of the
   * ledger, until another operator has it. For any other wallet the result is NOT_PERMITTED.
   */
  public CompletableFuture<RequestResult> addLedgerViewKey(PublicKey key) {
    return changeKey(new Action.AddLedgerViewKey(Ed25519.requireValidKey(key)));
  }

  public CompletableFuture<RequestResult> revokeViewKey(PublicKey key) {
    return changeKey(new Action.RemoveViewKey(key));
  }

  /**
   * Names the key that can replace the signing key. After that only the recovery key can call this.
   */
  public CompletableFuture<RequestResult> setRecoveryKey(PublicKey key) {
    PublicKey validKey = Ed25519.requireValidKey(key);
    return client.runBlocking(() -> createKeyChanger().setRecoveryKey(validKey, reader));
  }

  /**
   * As {@link #setRecoveryKey(PublicKey)}. A recovery key that has replaced itself cannot read the
   * wallet, so only this form can report its repeat as COMPLETED.
   */
  public CompletableFuture<RequestResult> setRecoveryKey(KeyFile key) {
    KeyChanger changer = createKeyChanger();
    return client.runBlocking(
        () ->
            changer.setRecoveryKey(
                key.getPublicKey(), changer.createReader(key, KeyFile.Role.RECOVERY)));
  }

  /** As {@link #rotateKey(KeyFile, PublicKey)}, for the recovery key or a wallet without one. */
  public CompletableFuture<RequestResult> rotateKey(KeyFile newKey) {
    return rotateKey(newKey, null);
  }

  /**
   * Replaces the signing key and revokes all view keys; the address stays. The signing key or the
   * recovery key may call it. Store newKey first, and repeat the call until COMPLETED. Fails with
   * {@link UnexpectedRecoveryKeyException} if, before or after the change, the wallet has a
   * recovery key other than the caller's and expectedRecoveryKey. If newKey is the signing key
   * already, the result is a repeat, or a CONFLICT if the wallet has applied another request of its
   * own since. A key that has been replaced is a CONFLICT too.
   */
  public CompletableFuture<RequestResult> rotateKey(
      KeyFile newKey, @Nullable PublicKey expectedRecoveryKey) {
    return client.runBlocking(
        () -> createKeyChanger().rotateKey(newKey, false, expectedRecoveryKey));
  }

  /**
   * As {@link #rotateKey(KeyFile, PublicKey)}, for the first call with a key that the caller has
   * just generated. It does not search the history for newKey, so use rotateKey for any repeat.
   */
  public CompletableFuture<RequestResult> rotateToNewKey(
      KeyFile newKey, @Nullable PublicKey expectedRecoveryKey) {
    return client.runBlocking(
        () -> createKeyChanger().rotateKey(newKey, true, expectedRecoveryKey));
  }

  private KeyChanger createKeyChanger() {
    return new KeyChanger(client, reader, sender, signer.getPublicKey());
  }

  /**
   * Returns the status of the payment request with id, which this wallet pays or was paid; or, if
   * id does not have that form, of this wallet's own request. A wallet from a key file also proves
   * its own request's expiry. Fails with CONFLICT if the wallet has signed a payment request's id.
   * A request with rows has their common status, or UNKNOWN if they have none.
   */
  public CompletableFuture<RequestResult> getStatus(UUID id) {
    long deadlineNs = client.computeDeadlineNs();
    return fallback
        .addLookup(getCurrentStatus(id, deadlineNs), () -> fallback.getStatus(id, deadlineNs))
        .thenCompose(request -> client.summarizeRows(reader, id, request));
  }

  private CompletableFuture<RequestResult> getCurrentStatus(UUID id, long deadlineNs) {
    return RequestTerms.isRequestId(id)
        ? client.runRequest(id, () -> attempts.getRequestStatus(id, incoming, deadlineNs))
        : sender
            .getStatus(id, deadlineNs)
            .thenCompose(
                own ->
                    own.equals(RequestTracker.createAbsent(id))
                        ? client.runRequest(id, () -> getEarlierRequestStatus(id, deadlineNs))
                        : CompletableFuture.completedFuture(own))
            .exceptionally(failure -> RequestTracker.createUnknown(id, null, failure));
  }

  /** The id of a payment request of release 0.2 has no special form. */
  private RequestResult getEarlierRequestStatus(UUID id, long deadlineNs)
      throws InterruptedException {
    Result.Posting credit = incoming.findEarlierFormatCredit(id, deadlineNs);
    return credit == null
        ? RequestTracker.createAbsent(id)
        : incoming.proveCredit(id, credit, deadlineNs);
  }

  /**
   * Returns the status of a payment request: for its recipient that of {@link #waitForPayment},
   * without waiting for a payment; for any other wallet that of its own payment.
   */
  public CompletableFuture<RequestResult> getStatus(PaymentRequest request) {
    long deadlineNs = client.computeDeadlineNs();
    UUID id = request.id();
    return request.recipient().equals(getAddress())
        ? fallback.addLookup(
            client.runRequest(id, () -> watcher.getStatus(request, deadlineNs)),
            () -> fallback.getRecipientStatus(id, deadlineNs))
        : client.runRequest(id, () -> attempts.getPayerStatus(id, deadlineNs));
  }

  /** Returns COMPLETED with the receipt of payer's payment to this wallet with id, or UNKNOWN. */
  public CompletableFuture<RequestResult> getIncomingStatus(UUID id, Address payer) {
    long deadlineNs = client.computeDeadlineNs();
    return fallback.addLookup(
        getCurrentIncomingStatus(id, payer, deadlineNs),
        () -> fallback.getIncomingStatus(id, payer, deadlineNs));
  }

  private CompletableFuture<RequestResult> getCurrentIncomingStatus(
      UUID id, Address payer, long deadlineNs) {
    return client.runRequest(
        id,
        () -> {
          Result.Posting credit = incoming.findCredit(id, payer, deadlineNs);
          return credit != null
              ? incoming.proveCredit(id, credit, deadlineNs)
              : new RequestResult(
                  id,
                  RequestResult.Status.UNKNOWN,
                  null,
                  null,
                  describeMissingCredit(id, payer),
                  true,
                  false);
        });
  }

  private String describeMissingCredit(UUID id, @Nullable Address payer) {
    return payer == null
        ? "wallet=%s has no paid payment request with id=%s; name the payer of any other payment"
            .formatted(getAddress(), id)
        : "wallet=%s has received no payment with id=%s from %s".formatted(getAddress(), id, payer);
  }

  /** See {@link NetworkClient#getBalance}. */
  public CompletableFuture<WalletView> getBalance() {
    return client.readBalance(reader);
  }

  /** See {@link NetworkClient#getCachedBalance}. */
  public CompletableFuture<WalletView> getCachedBalance() {
    return client
        .getHistoryReader()
        .readPage(reader, false, Call.Read.LATEST, 0, client.computeDeadlineNs());
  }

  /** See {@link NetworkClient#getHistory}. */
  public CompletableFuture<WalletView> getHistory(long after, int limit) {
    return client
        .getHistoryReader()
        .readPage(reader, true, after, limit, client.computeDeadlineNs());
  }

  /** See {@link NetworkClient#followHistory}. */
  public CompletableFuture<?> followHistory(long after, Consumer<Result.WalletEntry> consumer) {
    return client.getHistoryReader().followHistory(reader, after, consumer);
  }

  /**
   * Passes the entries with from &lt;= time &lt; to to consumer, in order, on a thread of its own,
   * and returns their number. An entry of format 1 has no time, and is dated by its chain block.
   */
  public CompletableFuture<Long> readHistory(
      @Nullable Instant from, @Nullable Instant to, Consumer<Result.WalletEntry> consumer) {
    return client.runBlocking(() -> client.readHistory(reader, from, to, consumer));
  }

  /**
   * Returns the balances of the period from &lt;= time &lt; to. Waits up to the timeout for the
   * ledger's time to reach to, or from without it, and then fails with {@link OpenPeriodException}.
   */
  public CompletableFuture<WalletStatement> getStatement(
      @Nullable Instant from, @Nullable Instant to) {
    if (from != null && to != null && from.isAfter(to)) {
      throw new IllegalArgumentException("from=" + from + " is later than to=" + to);
    }
    return client.runBlocking(() -> client.createStatementReader(reader).readStatement(from, to));
  }

  /**
   * Passes statement's rows to consumer, in order, on a thread of its own. Returns their number.
   */
  public CompletableFuture<Long> readStatementRows(
      WalletStatement statement, Consumer<StatementRow> consumer) {
    return client.runBlocking(
        () -> client.createStatementReader(reader).readRows(statement, consumer));
  }

  /** As {@link #getHistory}, with the origin of each entry. */
  public CompletableFuture<List<StatementRow>> getStatementRows(long after, int limit) {
    return client.runBlocking(() -> client.createStatementReader(reader).readPage(after, limit));
  }

  /** Deposits under a new id, which the message of a TIMEOUT names. */
  public CompletableFuture<Result.WalletEntry> depositFunds(Signer account, long amount) {
    return depositWithNewId(RequestIds.createId(), account, amount);
  }

  /**
   * Moves amount from a chain account into this open wallet, once per id, and returns the DEPOSIT
   * entry. After a TIMEOUT, repeat the call with the same id. A repeat from another account fails
   * with CONFLICT, unless both accounts are those of the wallet's present or former signing keys.
   */
  public CompletableFuture<Result.WalletEntry> depositFunds(UUID id, Signer account, long amount) {
    return sendDeposit(id, false, account, amount);
  }

  /** As {@link #depositFunds(UUID, Signer, long)}, for an id that was never signed before. */
  public CompletableFuture<Result.WalletEntry> depositWithNewId(
      UUID id, Signer account, long amount) {
    return sendDeposit(id, true, account, amount);
  }

  private CompletableFuture<Result.WalletEntry> sendDeposit(
      UUID id, boolean isNewId, Signer account, long amount) {
    long deadlineNs = client.computeDeadlineNs();
    return client.runBlocking(
        () ->
            new DepositSender(client, reader)
                .sendDeposit(id, isNewId, account, amount, deadlineNs));
  }

  /**
   * Moves amount to the chain account with a twa1... address, as {@link #submitOnce}. COMPLETED
   * means that the chain has paid.
   */
  public CompletableFuture<RequestResult> withdrawFunds(
      UUID id, String accountAddress, long amount) {
    return submitOnce(
        id, new Action.Withdraw(AccountAddress.parseAddress(accountAddress).key(), amount));
  }

  /** As above, to a key. That has no checksum, so it must pass {@link RawAccounts#checkAccount}. */
  public CompletableFuture<RequestResult> withdrawFunds(UUID id, PublicKey account, long amount) {
    Action withdrawal = new Action.Withdraw(Ed25519.requireValidKey(account), amount);
    return RawAccounts.checkAccount(client, this, id, account)
        .thenCompose(_ -> submitOnce(id, withdrawal))
        .exceptionally(failure -> RequestTracker.createUnknown(id, null, failure));
  }

  /**
   * As above, to the account of the signing key. A withdrawal to a key that it has replaced is also
   * a repeat.
   */
  public CompletableFuture<RequestResult> withdrawFunds(UUID id, long amount) {
    return withdrawFunds(id, signer.getPublicKey(), amount)
        .exceptionallyCompose(
            failure ->
                Scheduler.unwrapFailure(failure) instanceof ConflictException conflict
                    ? client.runRequest(id, () -> repeatFormerWithdrawal(id, amount, conflict))
                    : CompletableFuture.failedFuture(failure));
  }

  /** Follows the outcome of id if it withdrew amount to a replaced key, or else throws conflict. */
  private RequestResult repeatFormerWithdrawal(UUID id, long amount, ConflictException conflict)
      throws InterruptedException {
    for (PublicKey key : SigningKeyHistory.readHistory(client, reader).getKeys()) {
      Action earlier = new Action.Withdraw(key, amount);
      if (OutcomeChecks.hasSameContent(
          new Request(getAddress(), id, 0, earlier), conflict.getProof().result())) {
        return Scheduler.awaitResult(
            client
                .getRequestTracker()
                .finishOutcome(
                    reader,
                    id,
                    new Answer.Outcome(conflict.getProof(), null),
                    client.computeDeadlineNs()));
      }
    }
    throw conflict;
  }

  /** As {@link #getStatus}, but fails with CONFLICT if id is that of another kind of request. */
  public CompletableFuture<RequestResult> resumeWithdrawal(UUID id) {
    return sender
        .getStatus(id, client.computeDeadlineNs())
        .thenApply(
            result -> {
              ResultProof outcome = result.outcome();
              if (outcome != null && !mayBeOfWithdrawal(outcome.result())) {
                throw new ConflictException(id, outcome);
              }
              return result;
            });
  }

  private static boolean mayBeOfWithdrawal(Result outcome) {
    Request saved = outcome.findRequest();
    return saved == null
        ? outcome instanceof Result.Posting entry && entry.type() == EntryType.WITHDRAWAL
        : saved.action() instanceof Action.Withdraw || saved.action() instanceof Action.Cancel;
  }

  private CompletableFuture<RequestResult> changeKey(Action.KeyChange change) {
    return sender.sendKeyChange(change, client.computeDeadlineNs());
  }

  /** send gets the transfer, and a check of the ledger's fee that it must run before it signs. */
  private CompletableFuture<RequestResult> sendTransfer(
      UUID id,
      Payment payment,
      BiFunction<Action.Transfer, Runnable, CompletableFuture<RequestResult>> send) {
    long amount = payment.amount();
    return getFee()
        .thenCompose(
            fee ->
                send.apply(
                    new Action.Transfer(
                        payment.recipient(), amount, getFeeLimit(amount), payment.memo()),
                    () -> checkFee(fee, amount)))
        .exceptionally(failure -> RequestTracker.createUnknown(id, null, failure));
  }

  /** Is signed as maxFee, since the ledger may charge another fee than a cached route shows. */
  long getFeeLimit(long amount) {
    return maxFee == null ? Math.max(USUAL_FEE_LIMIT, amount / 100) : maxFee;
  }

  private Action.Transfer createTransfer(Address recipient, long amount, long fee, String memo) {
    Action.Transfer transfer = new Action.Transfer(recipient, amount, getFeeLimit(amount), memo);
    checkFee(fee, amount);
    return transfer;
  }

  private void checkFee(long fee, long amount) {
    long limit = getFeeLimit(amount);
    if (fee > limit) {
      throw new UnusualFeeException(fee, limit, amount);
    }
  }
}
