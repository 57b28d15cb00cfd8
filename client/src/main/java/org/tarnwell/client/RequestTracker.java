package org.tarnwell.client;

import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.tarnwell.client.RequestResult.Status;
import org.tarnwell.protocol.api.Answer;
import org.tarnwell.protocol.api.Call;
import org.tarnwell.protocol.api.Credential;
import org.tarnwell.protocol.api.ProblemCode;
import org.tarnwell.protocol.crypto.Verifier;
import org.tarnwell.protocol.update.Result;
import org.tarnwell.protocol.update.ResultProof;
import org.tarnwell.protocol.verification.OutcomeChecks;
import org.tarnwell.protocol.verification.ProofVerifier;
import org.tarnwell.protocol.wallet.Address;
import org.tarnwell.protocol.wallet.EntryType;
import org.tarnwell.protocol.wallet.Request;
import org.tarnwell.protocol.wallet.SignedRequest;

/** Drives requests to a final, verified status. */
@SuppressWarnings("FutureReturnValueIgnored")
final class RequestTracker {
  private final LedgerCaller caller;
  private final HistoryReader history;
  private final ProofVerifier proofs;
  private final Verifier verifier;
  private final ChainClock clock;
  private final Scheduler scheduler;
  private final Function<Address, WalletReader> readers;

  RequestTracker(
      LedgerCaller caller,
      HistoryReader history,
      ProofVerifier proofs,
      Verifier verifier,
      ChainClock clock,
      Function<Address, WalletReader> readers) {
    this.readers = readers;
    this.caller = caller;
    this.history = history;
    this.proofs = proofs;
    this.verifier = verifier;
    this.clock = clock;
    this.scheduler = caller.getScheduler();
  }

  CompletableFuture<RequestResult> sendRequest(SignedRequest signed, long deadlineNs) {
    Request request = signed.request();
    Submission submission = new Submission(signed, deadlineNs);
    CompletableFuture<Answer.Outcome> saved =
        caller.startCall(
            request.wallet().ledger(),
            new Call.Submit(signed),
            CredentialSource.NONE,
            deadlineNs,
            submission);
    submission.expiryProof.whenComplete((_, _) -> saved.cancel(false));
    saved.whenComplete((_, _) -> submission.finished.complete(true));
    return saved
        .handle(
            (outcome, failure) -> {
              if (failure == null) {
                requireSameContent(request, outcome);
                return finishRequest(request.wallet(), request.id(), outcome, deadlineNs);
              }
              return submission.expiryProof.isDone()
                  ? submission.expiryProof
                  : CompletableFuture.completedFuture(createUnknown(request.id(), null, failure));
            })
        .thenCompose(Function.identity());
  }

  /** Looks up (wallet, id) without submitting. Only a known request can be proven expired. */
  CompletableFuture<RequestResult> getStatus(
      Address wallet, UUID id, @Nullable Request request, long deadlineNs) {
    return lookUpRequest(
        wallet,
        id,
        request,
        deadlineNs,
        latest -> CompletableFuture.completedFuture(createAbsent(id, request, latest)));
  }

  /**
   * Sends signed only if the verified history lacks its id. Members forget an id some time after
   * its expiry, so a dishonest operator could apply a later signature of the same id a second time.
   */
  CompletableFuture<RequestResult> sendIfAbsent(SignedRequest signed, long deadlineNs) {
    Request request = signed.request();
    return lookUpRequest(
            request.wallet(),
            request.id(),
            request,
            deadlineNs,
            _ -> sendRequest(signed, deadlineNs))
        .exceptionallyCompose(
            failure ->
                Scheduler.unwrapFailure(failure) instanceof ClientException exception
                        && exception.getCode() == ProblemCode.NOT_FOUND
                    ? sendRequest(signed, deadlineNs) // A wallet that is not open has no history.
                    : CompletableFuture.failedFuture(failure));
  }

  CompletableFuture<Optional<Result>> findOutcome(Address wallet, UUID id, long deadlineNs) {
    AnswerHandler<Optional<Result>> handler =
        answer -> Optional.of(verifyOutcome(wallet, id, answer).proof().result());
    return caller
        .startCall(
            wallet.ledger(),
            new Call.GetOutcome(wallet.key(), id),
            readers.apply(wallet).credentials(),
            deadlineNs,
            handler.withDisposition(AnswerHandler.Disposition.FAIL, ProblemCode.NOT_FOUND))
        .exceptionallyCompose(
            failure ->
                Scheduler.unwrapFailure(failure) instanceof ClientException exception
                        && exception.getCode() == ProblemCode.NOT_FOUND
                    ? CompletableFuture.completedFuture(Optional.empty())
                    : CompletableFuture.failedFuture(failure));
  }

  private CompletableFuture<RequestResult> lookUpRequest(
      Address wallet,
      UUID id,
      @Nullable Request request,
      long deadlineNs,
      Function<WalletView, CompletableFuture<RequestResult>> onAbsent) {
    return scheduler
        .runBlocking(
            () -> {
              Call call = new Call.GetOutcome(wallet.key(), id);
              AnswerHandler<Answer.Outcome> handler = answer -> verifyOutcome(wallet, id, answer);
              Answer.Outcome outcome;
              try {
                outcome =
                    Scheduler.awaitResult(
                        caller.startCall(
                            wallet.ledger(),
                            call,
                            readers.apply(wallet).credentials(),
                            deadlineNs,
                            handler.withDisposition(
                                AnswerHandler.Disposition.FAIL, ProblemCode.NOT_FOUND)));
              } catch (ClientException exception) {
                if (exception.getCode() != ProblemCode.NOT_FOUND) {
                  throw exception;
                }
                WalletView latest = history.readLatest(readers.apply(wallet), deadlineNs);
                if (!history.containsRequest(readers.apply(wallet), id, latest, deadlineNs)) {
                  return Scheduler.awaitResult(onAbsent.apply(latest));
                }
                outcome =
                    Scheduler.awaitResult(
                        caller.startCall(
                            wallet.ledger(),
                            call,
                            readers.apply(wallet).credentials(),
                            deadlineNs,
                            handler));
              }
              if (request != null) {
                requireSameContent(request, outcome);
              }
              return Scheduler.awaitResult(finishRequest(wallet, id, outcome, deadlineNs));
            })
        .exceptionally(failure -> createUnknown(id, null, failure));
  }

  private CompletableFuture<RequestResult> finishRequest(
      Address wallet, UUID id, Answer.Outcome outcome, long deadlineNs) {
    ResultProof proof = outcome.proof();
    if (!(proof.result() instanceof Result.WalletEntry entry)) {
      return CompletableFuture.completedFuture(
          new RequestResult(id, Status.REJECTED, proof, null, ""));
    }
    if (entry.type() != EntryType.DEBIT || outcome.credit() != null) {
      return CompletableFuture.completedFuture(
          new RequestResult(id, Status.COMPLETED, proof, outcome.credit(), ""));
    }
    Call call = new Call.GetCredit(wallet.ledger(), entry.channelSequence());
    return caller
        .startCall(
            OutcomeChecks.getRecipient(entry).ledger(),
            call,
            (_, _) -> Credential.Payment.findCredential(wallet.ledger(), entry),
            deadlineNs,
            answer -> {
              ResultProof decision =
                  AnswerHandler.requireType(Answer.Outcome.class, answer).proof();
              OutcomeChecks.verifyDecision(proofs, proof, decision);
              caller.recordCertificate(decision.header().certificate());
              return decision;
            })
        .thenCompose(
            decision ->
                decision.result() instanceof Result.Refusal
                    ? scheduler.runBlocking(
                        () -> waitForRefund(wallet, entry, proof, decision, deadlineNs))
                    : CompletableFuture.completedFuture(
                        new RequestResult(id, Status.COMPLETED, proof, decision, "")))
        .exceptionally(failure -> createUnknown(id, proof, failure));
  }

  /** Reports a refund only once it is in the balance, so that the caller can spend it. */
  private RequestResult waitForRefund(
      Address wallet,
      Result.WalletEntry debit,
      ResultProof proof,
      ResultProof refusal,
      long deadlineNs)
      throws InterruptedException {
    history.followUntil(
        readers.apply(wallet),
        debit.sequence(),
        deadlineNs,
        entry -> entry.type() == EntryType.REFUND && entry.id().equals(debit.id()));
    return new RequestResult(debit.id(), Status.REFUNDED, proof, refusal, "");
  }

  private Answer.Outcome verifyOutcome(Address wallet, UUID id, Answer answer) {
    Answer.Outcome outcome = AnswerHandler.requireType(Answer.Outcome.class, answer);
    OutcomeChecks.verifyOutcome(proofs, wallet, id, outcome);
    caller.recordCertificate(outcome.proof().header().certificate());
    return outcome;
  }

  private static void requireSameContent(Request request, Answer.Outcome outcome) {
    if (!OutcomeChecks.hasSameContent(request, outcome.proof().result())) {
      throw new ConflictException(request.id(), outcome.proof());
    }
  }

  private static RequestResult createAbsent(UUID id, @Nullable Request request, WalletView latest) {
    long chainHeight = latest.header().chainHeight();
    Status status =
        request != null && chainHeight > request.expiry() ? Status.EXPIRED : Status.UNKNOWN;
    return new RequestResult(
        id,
        status,
        null,
        null,
        "the verified history as of chainHeight=" + chainHeight + " has no entry for the id");
  }

  /** Maps a timeout to UNKNOWN, and rethrows every other failure. */
  static RequestResult createUnknown(UUID id, @Nullable ResultProof outcome, Throwable failure) {
    Throwable cause = Scheduler.unwrapFailure(failure);
    if (cause instanceof ClientException exception && exception.getCode() == ProblemCode.TIMEOUT) {
      return new RequestResult(id, Status.UNKNOWN, outcome, null, "" + exception.getMessage());
    }
    throw new java.util.concurrent.CompletionException(cause);
  }

  /** Handles the answers to Submit, which carries on while a claim of expiry is being checked. */
  private final class Submission implements AnswerHandler<Answer.Outcome> {
    private final SignedRequest signed;
    private final Request request;
    private final long deadlineNs;
    private final AtomicBoolean checkingExpiry = new AtomicBoolean();
    private final CompletableFuture<RequestResult> expiryProof = new CompletableFuture<>();
    private final CompletableFuture<Boolean> finished = new CompletableFuture<>();

    Submission(SignedRequest signed, long deadlineNs) {
      this.signed = signed;
      this.request = signed.request();
      this.deadlineNs = deadlineNs;
    }

    @Override
    public Answer.Outcome verifyAnswer(Answer answer) {
      return verifyOutcome(request.wallet(), request.id(), answer);
    }

    @Override
    public Disposition classifyProblem(Answer.Problem problem) {
      if (problem.code() == ProblemCode.BAD_SIGNATURE
          && !verifier.verifySignature(signed.createCheck())) {
        return Disposition.FAIL;
      }
      boolean mayBeExpired =
          problem.code() == ProblemCode.EXPIRED || clock.getVerifiedHeight() > request.expiry();
      if (mayBeExpired && checkingExpiry.compareAndSet(false, true)) {
        CompletableFuture<WalletView> read =
            history.readAfterExpiry(readers.apply(request.wallet()), request.expiry(), deadlineNs);
        finished.thenRun(() -> read.cancel(false));
        read.thenCompose(latest -> scheduler.runBlocking(() -> scanHistory(latest)))
            .whenComplete((_, failure) -> checkingExpiry.set(failure == null));
      }
      return Disposition.RETRY;
    }

    /** Returns whether the request expired. If it has an entry, Submit will fetch its proof. */
    private boolean scanHistory(WalletView latest) throws InterruptedException {
      return !history.containsRequest(
              readers.apply(request.wallet()), request.id(), latest, deadlineNs)
          && expiryProof.complete(createAbsent(request.id(), request, latest));
    }
  }
}
