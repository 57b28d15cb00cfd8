package org.tarnwell.replication.call;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.tarnwell.ledger.Admission;
import org.tarnwell.ledger.Ledger;
import org.tarnwell.protocol.api.Answer;
import org.tarnwell.protocol.api.Call;
import org.tarnwell.protocol.api.LedgerCall;
import org.tarnwell.protocol.api.ProblemCode;
import org.tarnwell.protocol.update.Result;
import org.tarnwell.protocol.verification.OutcomeChecks;
import org.tarnwell.protocol.wallet.Action;
import org.tarnwell.protocol.wallet.Delegation;
import org.tarnwell.protocol.wallet.Request;
import org.tarnwell.protocol.wallet.SignedRequest;
import org.tarnwell.protocol.wallet.WalletKeys;
import org.tarnwell.replication.context.Leadership;
import org.tarnwell.replication.context.NodeContext;
import org.tarnwell.replication.log.HashingStage;
import org.tarnwell.replication.log.LedgerHead;
import org.tarnwell.replication.storage.HistoryIndex.RequestKey;
import org.tarnwell.replication.storage.Location;

/** Takes an admitted request through its signature check to the leader's queue. */
final class SubmissionHandler {
  /** Serves a call of client from its start, admission included. */
  interface Handler {
    void handleCall(Object client, LedgerCall call, Consumer<Answer> reply);
  }

  private record Submission(
      Object client, SignedRequest request, boolean escalate, Consumer<Answer> reply) {}

  private record Lookup(@Nullable Location location, @Nullable Answer outcome) {}

  private final NodeContext context;
  private final LedgerHead log;
  private final HashingStage hashing;
  private final Leadership leadership;
  private final PendingCalls pendingCalls;
  private final Escalations escalations;
  private final RequestQueue queue;
  private final CallGate gate;
  private final DenialCheck denialCheck;
  private final Handler handler;
  private List<Submission> unverified = new ArrayList<>();

  SubmissionHandler(
      NodeContext context,
      LedgerHead log,
      Leadership leadership,
      PendingCalls pendingCalls,
      Escalations escalations,
      RequestQueue queue,
      CallGate gate,
      DenialCheck denialCheck,
      Handler handler) {
    this.context = context;
    this.log = log;
    this.hashing = log.getHashingStage();
    this.leadership = leadership;
    this.pendingCalls = pendingCalls;
    this.escalations = escalations;
    this.queue = queue;
    this.gate = gate;
    this.denialCheck = denialCheck;
    this.handler = handler;
  }

  /** Collects the submissions of the queued events into one batch of signature checks. */
  void startSubmission(Object client, Call.Submit call, boolean escalate, Consumer<Answer> reply) {
    Submission submission = new Submission(client, call.request(), escalate, reply);
    if (submission.request().request().wallet().ledger() != log.getLedgerId()) {
      submission
          .reply()
          .accept(
              Answer.Problem.createProblem(
                  ProblemCode.MALFORMED,
                  "the request's wallet is not on ledger=" + log.getLedgerId()));
      return;
    }
    // A submission returns its id's outcome, which an expired session key must not read.
    Delegation delegation = call.request().delegation();
    if (delegation != null && delegation.expiry() < context.chain().getHeight()) {
      reply.accept(PendingCalls.createProblem(call.request().request(), Admission.EXPIRED));
      return;
    }
    // Retries pile up while a destination is frozen, and must not cost a signature check each.
    // Anyone can ask this, so the answer must not depend on a balance, as RATIONED does.
    Request request = submission.request().request();
    boolean isUnavailable = isDestinationUnavailable(submission);
    if (isUnavailable && hashing.isHashing()) {
      hashing.runWhenHashed(() -> startSubmission(client, call, escalate, reply));
      return;
    }
    if (isUnavailable
        && checkRequest(submission) == Admission.DESTINATION_UNAVAILABLE
        && !log.mayHaveOutcome(RequestKey.createKey(request))) {
      submission.reply().accept(createDestinationProblem(submission));
      return;
    }
    gate.addVerifyingWeight(request.getWeight());
    unverified.add(submission);
    if (unverified.size() == 1) {
      hashing.getOverlappingHost().scheduleTask(0, this::verifyBatch);
    }
  }

  private void verifyBatch() {
    List<Submission> batch = unverified;
    unverified = new ArrayList<>();
    hashing
        .getOverlappingHost()
        .verifySignatures(
            batch.stream().map(Submission::request).toList(),
            passed -> {
              gate.addVerifyingWeight(
                  -batch.stream().mapToInt(item -> item.request().request().getWeight()).sum());
              for (int index = 0; index < batch.size(); index++) {
                Submission submission = batch.get(index);
                if (passed.get(index)) {
                  answerSubmission(submission, false);
                } else {
                  submission.reply().accept(refuseForgery(submission));
                }
              }
            });
  }

  /**
   * Answers a request with an invalid signature. While its destination is unavailable, reaching the
   * signature check shows that its id is used or its signer replaced, so the answer hides that.
   */
  private Answer refuseForgery(Submission submission) {
    return isDestinationUnavailable(submission)
        ? createDestinationProblem(submission)
        : Answer.Problem.createProblem(
            ProblemCode.BAD_SIGNATURE,
            "the signature is not the signer's, for this request on this network");
  }

  /** Depends on no wallet, signer or id, as {@link #isDestinationUnavailable}. */
  private Answer createDestinationProblem(Submission submission) {
    SignedRequest signed = submission.request();
    return !queue.hasStalledDestination(signed)
            && queue.isRefusingDestination(submission.client(), signed)
        ? Answer.Problem.ABOVE_RATE
        : PendingCalls.createProblem(signed.request(), Admission.DESTINATION_UNAVAILABLE);
  }

  /** Depends on no wallet, signer or id. */
  private boolean isDestinationUnavailable(Submission submission) {
    SignedRequest signed = submission.request();
    Ledger ledger = log.findUnhashedLedger();
    return queue.isRefusingDestination(submission.client(), signed)
        || (ledger != null && ledger.isDestinationUnavailable(signed.request(), context.chain()));
  }

  private void answerSubmission(Submission submission, boolean hasSlot) {
    // Only a leader with the whole history queues a request without reading more than its keys.
    if (hashing.isHashing() && !(leadership.isLeading() && log.hasHistory())) {
      hashing.runWhenHashed(() -> answerSubmission(submission, hasSlot));
      return;
    }
    Answer answer = submitRequest(submission, hasSlot);
    if (answer != null) {
      submission.reply().accept(answer);
    }
  }

  /** Returns the answer, or null if gate or pendingCalls has taken over the call. */
  private @Nullable Answer submitRequest(Submission submission, boolean hasSlot) {
    SignedRequest signed = submission.request();
    RequestKey key = RequestKey.createKey(signed.request());
    Lookup lookup = lookUpRequest(key).orElse(null);
    if (lookup == null) {
      return PendingCalls.DAMAGED_UPDATE;
    }
    Location location = lookup.location();
    Ledger ledger = log.findUnhashedLedger();
    if (ledger == null) {
      return CallGate.createUnavailable("this node is syncing ledger=" + log.getLedgerId());
    }
    if (!ledger.isAuthorized(signed)) {
      Answer outcome = findOwnOutcome(signed.request(), location);
      if (outcome == null) {
        hashing.runWhenHashed(() -> confirmUnauthorized(submission));
      }
      return outcome;
    }
    Answer answer = lookup.outcome();
    if (answer == null) {
      answer = gate.findRefusal(submission.escalate());
    }
    if (answer == null && location == null) {
      answer = findUsedRowId(signed.request());
    }
    if (answer != null) {
      return answer;
    }

    // The missing history may hold the id. Members that have it still forward escalations.
    if (location == null && HistoryGap.mayHoldId(context, log, signed.request())) {
      return CallGate.createUnavailable(
          "this node is fetching the history of ledger=" + log.getLedgerId());
    }
    if (location == null && !leadership.isLeading()) {
      Admission admission = checkRequest(submission);
      if (admission != Admission.APPLIED) {
        return PendingCalls.createProblem(signed.request(), admission);
      }
      if (!HistoryGap.canMajorityCheckIds(context, log, leadership, signed.request())) {
        return pendingCalls.createMembersBackfilling();
      }
      if (!hasSlot) {
        gate.admitEscalation(
            submission.client(),
            signed.request().getWeight(),
            () -> answerSubmission(submission, true),
            submission.reply());
        return null;
      }
      escalations.addRequest(signed);
    }
    pendingCalls.awaitSubmission(signed.request(), submission.reply());
    if (location == null && leadership.isLeading()) {
      queue.addRequest(submission.client(), signed);
    }
    return null;
  }

  private @Nullable Answer findUsedRowId(Request request) {
    for (Action.Row row : request.listRows()) {
      Lookup lookup = lookUpRequest(new RequestKey(request.wallet().key(), row.id())).orElse(null);
      if (lookup == null) {
        return PendingCalls.DAMAGED_UPDATE;
      }
      if (lookup.location() != null) {
        // An uncommitted outcome may still be rolled back.
        return PendingCalls.createProblem(
            request, lookup.outcome() == null ? Admission.DUPLICATE : Admission.ROW_ID_USED);
      }
    }
    return null;
  }

  private Admission checkRequest(Submission submission) {
    SignedRequest signed = submission.request();
    Admission admission =
        Objects.requireNonNull(log.findLedger()).checkRequest(signed, context.chain());
    return (admission == Admission.APPLIED || admission == Admission.RATIONED)
            && queue.isRefusingDestination(submission.client(), signed)
        ? Admission.DESTINATION_UNAVAILABLE
        : admission;
  }

  /**
   * A request may be repeated after its signer was replaced, even by that very request. Anyone can
   * sign, so the answer is an entry only if the request already holds its content.
   */
  private @Nullable Answer findOwnOutcome(Request request, @Nullable Location location) {
    return pendingCalls.findOutcome(location) instanceof Answer.Outcome outcome
            && !(outcome.proof().result() instanceof Result.Rejection)
            && !(request.action() instanceof Action.Cancel)
            && OutcomeChecks.hasSameContent(request, outcome.proof().result())
        ? outcome
        : null;
  }

  /** Reads the wallet's keys linearizably, because this node's head may lag or be uncommitted. */
  private void confirmUnauthorized(Submission submission) {
    SignedRequest signed = submission.request();
    denialCheck.readWallet(
        (read, reply) -> handler.handleCall(submission.client(), read, reply),
        log.getLedgerId(),
        signed.request().wallet().key(),
        submission.escalate(),
        page ->
            submission
                .reply()
                .accept(
                    log.getDamagedUpdates()
                        .readOrDefault(
                            () -> answerUnauthorized(signed, page), PendingCalls.DAMAGED_UPDATE)),
        submission.reply());
  }

  private Answer answerUnauthorized(SignedRequest signed, Answer page) {
    Request request = signed.request();
    Location location = log.getStorage().getIndex().findRequest(RequestKey.createKey(request));
    Answer outcome = findOwnOutcome(request, location);
    if (outcome != null) {
      return outcome;
    }
    WalletKeys keys =
        page instanceof Answer.WalletPage open
            ? open.state().getKeys()
            : WalletKeys.createDefault(request.wallet().key());
    // During a backfill the answer must not depend on location, or it would show the id's use.
    boolean isOutcomeUnknown =
        log.getStorage().getState().backfillHeight() > 0
            || (location != null && pendingCalls.findOutcome(location) == null);
    // The page does not show who has succeeded a grant's key.
    Ledger ledger = log.findUnhashedLedger();
    boolean canSign =
        (request.grant() != null && ledger != null)
            ? ledger.isAuthorized(signed)
            : keys.canSign(signed.getSigner(), request);
    return isOutcomeUnknown || canSign
        ? CallGate.createUnavailable(
            "this node lacks committed updates of ledger=" + log.getLedgerId())
        : Answer.Problem.createProblem(
            ProblemCode.UNAUTHORIZED,
            "the request's signer may not sign this action or id for wallet=" + request.wallet());
  }

  /** Returns nothing if a damaged update hides whether or how the id was used. */
  private Optional<Lookup> lookUpRequest(RequestKey key) {
    return log.getDamagedUpdates()
        .readOrDefault(
            () -> {
              Location location = log.getStorage().getIndex().findRequest(key);
              return Optional.of(new Lookup(location, pendingCalls.findOutcome(location)));
            },
            Optional.empty());
  }
}
