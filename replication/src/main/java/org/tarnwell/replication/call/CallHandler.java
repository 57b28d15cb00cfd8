package org.tarnwell.replication.call;

import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.tarnwell.ledger.Admission;
import org.tarnwell.ledger.Ledger;
import org.tarnwell.protocol.Limits;
import org.tarnwell.protocol.api.Answer;
import org.tarnwell.protocol.api.Call;
import org.tarnwell.protocol.api.LedgerCall;
import org.tarnwell.protocol.api.ProblemCode;
import org.tarnwell.protocol.crypto.PublicKey;
import org.tarnwell.protocol.update.QuorumProof;
import org.tarnwell.protocol.update.ReadNonce;
import org.tarnwell.protocol.update.Result;
import org.tarnwell.protocol.verification.OutcomeChecks;
import org.tarnwell.protocol.wallet.Action;
import org.tarnwell.protocol.wallet.Request;
import org.tarnwell.protocol.wallet.SignedRequest;
import org.tarnwell.protocol.wallet.WalletKeys;
import org.tarnwell.replication.channel.InboundChannels;
import org.tarnwell.replication.context.Leadership;
import org.tarnwell.replication.context.NodeContext;
import org.tarnwell.replication.log.LedgerHead;
import org.tarnwell.replication.storage.HistoryIndex;
import org.tarnwell.replication.storage.HistoryIndex.CreditKey;
import org.tarnwell.replication.storage.HistoryIndex.RequestKey;
import org.tarnwell.replication.storage.Location;

/** Admits the wallet API's calls, and answers those that need no new update. */
public final class CallHandler {
  private static final int MAX_HELD_CALLS = 2 * Limits.MAX_UPDATE_ENTRIES;
  private static final int MAX_PENDING_CALLS = 65_536;

  /** A call is held for at most this many failover timeouts. */
  private static final int HOLD_TIMEOUTS = 2;

  /** With the wait for a commit, the wait for admission stays below the SDKs' exchange timeout. */
  private static final int MAX_ADMISSION_WAIT_TICKS = 4;

  private record HeldCall(
      Object client, LedgerCall call, Consumer<Answer> reply, long deadlineMicros) {}

  private record Submission(
      Object client,
      SignedRequest request,
      boolean refusesRepeat,
      boolean escalate,
      Consumer<Answer> reply) {}

  private record Lookup(@Nullable Location location, @Nullable Answer outcome) {}

  private final NodeContext context;
  private final LedgerHead log;
  private final Leadership leadership;
  private final InboundChannels inbound;
  private final PendingCalls pendingCalls;
  private final Escalations escalations;
  private final RequestQueue queue;
  private final MemberStatements statements;
  private final ReadBarrier barrier;

  /** Admits submissions to the signature check, and so to a leader's queue. */
  private final FairAdmission submissionAdmission = new FairAdmission(this::hasRoomForSubmission);

  /** Admits calls to a member's escalation slots, and reads to a leader's queue. */
  private final FairAdmission slotAdmission = new FairAdmission(this::hasFreeSlot);

  /** The calls that arrived while the ledger had no leader, oldest first. */
  private final Deque<HeldCall> heldCalls = new ArrayDeque<>();

  private boolean wasLeading;
  private List<Submission> unverified = new ArrayList<>();

  /** The weight of the submissions whose signatures are being checked. */
  private int verifyingCount;

  public CallHandler(
      NodeContext context,
      LedgerHead log,
      Leadership leadership,
      InboundChannels inbound,
      PendingCalls pendingCalls,
      Escalations escalations,
      RequestQueue queue) {
    this.context = context;
    this.log = log;
    this.leadership = leadership;
    this.inbound = inbound;
    this.pendingCalls = pendingCalls;
    this.escalations = escalations;
    this.queue = queue;
    statements = new MemberStatements(context, log);
    barrier =
        new ReadBarrier(
            context,
            log.getLedgerId(),
            leadership,
            (call, reply) -> answerCall(ReadBarrier.class, call, reply));
  }

  /**
   * Clients take NOT_FOUND as final, and any replica may lag without knowing it. So a call gets
   * that answer only if it still holds after a linearizable read.
   */
  public void handleCall(Object client, LedgerCall ledgerCall, Consumer<Answer> reply) {
    boolean isLinearizable = ledgerCall.call() instanceof Call.Read read && read.nonce() != null;
    answerCall(
        client,
        ledgerCall,
        answer -> {
          if (!isLinearizable
              && answer instanceof Answer.Problem problem
              && problem.code() == ProblemCode.NOT_FOUND) {
            barrier.addCall(() -> answerCall(client, ledgerCall, reply), reply);
          } else {
            reply.accept(answer);
          }
        });
  }

  private void answerCall(Object client, LedgerCall ledgerCall, Consumer<Answer> reply) {
    Call call = ledgerCall.call();
    boolean escalate = ledgerCall.escalate();
    Answer committed = readAnswer(() -> findCommittedAnswer(call));
    if (committed == null
        && !escalate
        && leadership.getLeader() == Leadership.NO_LEADER
        && !leadership.isFrozen()
        && heldCalls.size() < MAX_HELD_CALLS) {
      long holdMicros =
          Math.min(
              context.getBlockMicros(), HOLD_TIMEOUTS * context.settings().failoverTimeoutMicros());
      heldCalls.add(new HeldCall(client, ledgerCall, reply, context.getTimeMicros() + holdMicros));
      return;
    }
    Answer answer = committed != null ? committed : findRefusal(escalate);
    if (answer != null) {
      reply.accept(answer);
      return;
    }
    // A credit's debit is already committed, so waiting for it needs no admission. A cached read
    // takes no escalation slot, so a flood cannot hide an expiry from its sender.
    boolean isLeading = leadership.isLeading();
    Runnable start = () -> startCall(client, ledgerCall, reply);
    switch (call) {
      case Call.Submit _ when !isLeading && slotAdmission.isRefusing(client) ->
          reply.accept(pendingCalls.createOverloaded());
      case Call.Submit submit ->
          offerCall(
              submissionAdmission, client, submit.request().request().getWeight(), start, reply);
      case Call.Read read when isLeading || read.nonce() != null ->
          offerCall(slotAdmission, client, 1, start, reply);
      default -> start.run();
    }
  }

  private boolean hasRoomForSubmission() {
    return leadership.isLeading()
        ? queue.hasRoomForRequest(verifyingCount)
        : verifyingCount < Escalations.MAX_OPEN;
  }

  private boolean hasFreeSlot() {
    return leadership.isLeading() ? queue.hasRoomForNonce() : !escalations.isFull();
  }

  private void offerCall(
      FairAdmission admission,
      Object client,
      int weight,
      Runnable onAdmitted,
      Consumer<Answer> reply) {
    admission.offerCall(
        client,
        weight,
        context.getTimeMicros() + MAX_ADMISSION_WAIT_TICKS * context.getTickMicros(),
        onAdmitted,
        () -> reply.accept(pendingCalls.createOverloaded()));
  }

  /** Checks this node's role again, because the call may have waited for admission. */
  private void startCall(Object client, LedgerCall ledgerCall, Consumer<Answer> reply) {
    Call call = ledgerCall.call();
    boolean escalate = ledgerCall.escalate();
    Answer refusal = findRefusal(escalate);
    if (refusal != null) {
      reply.accept(refusal);
      return;
    }
    Ledger ledger = Objects.requireNonNull(log.findLedger());
    switch (call) {
      case Call.Submit submit ->
          verifyLater(
              new Submission(client, submit.request(), submit.refusesRepeat(), escalate, reply));
      case Call.GetOutcome get -> getOutcome(new RequestKey(get.wallet(), get.id()), reply);
      case Call.GetCredit get -> getCredit(ledger, get, reply);
      case Call.Read read -> readWallet(ledger, read, reply);
      case Call.Watch watch -> {
        if (requireWallet(ledger, watch.wallet(), reply)) {
          pendingCalls.addWatch(watch, reply);
        }
      }
      case Call.GetIncoming get -> reply.accept(getIncoming(get));
      case Call.CheckOpen check -> {
        if (requireWallet(ledger, check.wallet(), reply)) {
          handleCall(
              client, new LedgerCall(log.getLedgerId(), escalate, new Call.GetHead()), reply);
        }
      }
      case Call.GetHead _,
          Call.GetTotals _,
          Call.GetUpdates _,
          Call.GetAbsence _,
          Call.GetCommit _ ->
          reply.accept(createUnavailable("this node holds no certificate yet"));
    }
  }

  /** Redirects the calls that this node can no longer serve, and resumes the held ones. */
  public void onLeaderChanged() {
    if (wasLeading && !leadership.isLeading()) {
      queue.clearQueue();
      pendingCalls.failAll(context.createRedirect(log.getLedgerId(), leadership.getLeader()));
    }
    wasLeading = leadership.isLeading();
    if (leadership.getLeader() != Leadership.NO_LEADER) {
      escalations.forwardAll();
      List<HeldCall> resumed = List.copyOf(heldCalls);
      heldCalls.clear();
      resumed.forEach(held -> answerCall(held.client(), held.call(), held.reply()));
    }
  }

  public void onPoll() {
    submissionAdmission.admitWaitingCalls();
    slotAdmission.admitWaitingCalls();
    expireHeldCalls(context.getTimeMicros());
  }

  /** Refuses the held calls whose deadline is at or before timeMicros. */
  public void expireHeldCalls(long timeMicros) {
    submissionAdmission.expireWaitingCalls(timeMicros);
    slotAdmission.expireWaitingCalls(timeMicros);
    while (!heldCalls.isEmpty() && heldCalls.getFirst().deadlineMicros() <= timeMicros) {
      heldCalls
          .removeFirst()
          .reply()
          .accept(createUnavailable("ledger=" + log.getLedgerId() + " has no leader"));
    }
  }

  /** A damaged update makes the answer UNAVAILABLE, never the absence of a result. */
  private @Nullable Answer readAnswer(Supplier<@Nullable Answer> reader) {
    return log.getDamagedUpdates()
        .<@Nullable Answer>readOrDefault(reader, PendingCalls.DAMAGED_UPDATE);
  }

  /** Returns nothing if a damaged update hides whether or how the id was used. */
  private Optional<Lookup> lookUpRequest(RequestKey key) {
    return log.getDamagedUpdates()
        .readOrDefault(
            () -> {
              Location location = log.getStorage().getIndex().findRequest(key);
              return Optional.of(new Lookup(location, findOutcome(location)));
            },
            Optional.empty());
  }

  /** Returns an answer that any replica may give, whatever its role. */
  private @Nullable Answer findCommittedAnswer(Call call) {
    HistoryIndex index = log.getStorage().getIndex();
    Ledger ledger = log.findLedger();
    QuorumProof.Certificate certificate = log.findCertificate();
    return switch (call) {
      case Call.GetHead _ -> certificate == null ? null : new Answer.Head(certificate);
      case Call.GetTotals _ ->
          certificate == null
              ? null
              : new Answer.ProvenTotals(
                  certificate,
                  ledger == null ? null : ledger.findCreditProof(certificate.header()));
      case Call.GetOutcome get ->
          findOutcome(index.findRequest(new RequestKey(get.wallet(), get.id())));
      case Call.GetCredit get ->
          ledger == null
                  || get.channelSequence() < 1
                  || get.channelSequence() > ledger.getInboundSequence(get.source())
              ? null
              : findOutcome(index.findCredit(new CreditKey(get.source(), get.channelSequence())));
      case Call.GetIncoming get -> findOutcome(index.findIncoming(get));
      case Call.GetAbsence get -> statements.getAbsence(get);
      case Call.GetCommit get -> statements.getCommit(get);
      default -> null;
    };
  }

  private @Nullable Answer findOutcome(@Nullable Location location) {
    return location == null ? null : pendingCalls.findOutcome(location);
  }

  private Answer.@Nullable Problem findRefusal(boolean escalate) {
    boolean isLeading = leadership.isLeading();
    if (leadership.isFrozen()) {
      return createUnavailable("ledger=" + log.getLedgerId() + " is frozen for a takeover");
    }
    if (log.isClosed() || (!isLeading && !escalate)) {
      return context.createRedirect(log.getLedgerId(), leadership.getLeader());
    }
    if (log.findLedger() == null) {
      return createUnavailable("this node is syncing ledger=" + log.getLedgerId());
    }
    if (pendingCalls.getCount() + barrier.getCallCount() >= MAX_PENDING_CALLS) {
      return pendingCalls.createOverloaded();
    }
    return null;
  }

  private static Answer.Problem createUnavailable(String detail) {
    return Answer.Problem.createProblem(ProblemCode.UNAVAILABLE, detail);
  }

  /** Collects the submissions of the queued events into one batch of signature checks. */
  private void verifyLater(Submission submission) {
    if (submission.request().request().wallet().ledger() != log.getLedgerId()) {
      submission
          .reply()
          .accept(
              Answer.Problem.createProblem(
                  ProblemCode.MALFORMED,
                  "the request's wallet is not on ledger=" + log.getLedgerId()));
      return;
    }
    // Retries pile up while a destination is frozen, and must not cost a signature check each.
    // Anyone can ask this, so the answer must not depend on a balance, as RATIONED does.
    Request request = submission.request().request();
    if (isDestinationUnavailable(submission.request())
        && checkRequest(submission.request()) == Admission.DESTINATION_UNAVAILABLE
        && !log.mayHaveOutcome(RequestKey.createKey(request))) {
      submission
          .reply()
          .accept(PendingCalls.createProblem(request, Admission.DESTINATION_UNAVAILABLE));
      return;
    }
    verifyingCount += request.getWeight();
    unverified.add(submission);
    if (unverified.size() == 1) {
      context.host().scheduleTask(0, this::verifyBatch);
    }
  }

  private void verifyBatch() {
    List<Submission> batch = unverified;
    unverified = new ArrayList<>();
    context
        .host()
        .verifySignatures(
            batch.stream().map(submission -> submission.request().createCheck()).toList(),
            passed -> {
              verifyingCount -=
                  batch.stream().mapToInt(item -> item.request().request().getWeight()).sum();
              for (int index = 0; index < batch.size(); index++) {
                Submission submission = batch.get(index);
                if (passed.get(index)) {
                  answerSubmission(submission, false);
                } else {
                  submission.reply().accept(refuseForgery(submission.request()));
                }
              }
            });
  }

  /**
   * Answers a request with an invalid signature. While its destination is unavailable, reaching the
   * signature check shows that its id is used or its signer replaced, so the answer hides that.
   */
  private Answer refuseForgery(SignedRequest signed) {
    return isDestinationUnavailable(signed)
        ? PendingCalls.createProblem(signed.request(), Admission.DESTINATION_UNAVAILABLE)
        : Answer.Problem.createProblem(
            ProblemCode.BAD_SIGNATURE,
            "the signature is not the signer's, for this request on this network");
  }

  /** Depends on no wallet, signer or id. */
  private boolean isDestinationUnavailable(SignedRequest signed) {
    Ledger ledger = log.findLedger();
    return queue.hasStalledDestination(signed)
        || (ledger != null && ledger.isDestinationUnavailable(signed.request(), context.chain()));
  }

  private void answerSubmission(Submission submission, boolean hasSlot) {
    Answer answer = submitRequest(submission, hasSlot);
    if (answer instanceof Answer.Outcome && submission.refusesRepeat()) {
      UUID id = submission.request().request().id();
      answer = Answer.Problem.createProblem(ProblemCode.CONFLICT, "id=" + id + " has an outcome");
    }
    if (answer != null) {
      submission.reply().accept(answer);
    }
  }

  /** Returns the answer, or null if slotAdmission or pendingCalls has taken over the call. */
  private @Nullable Answer submitRequest(Submission submission, boolean hasSlot) {
    SignedRequest signed = submission.request();
    RequestKey key = RequestKey.createKey(signed.request());
    Lookup lookup = lookUpRequest(key).orElse(null);
    if (lookup == null) {
      return PendingCalls.DAMAGED_UPDATE;
    }
    Location location = lookup.location();
    Ledger ledger = log.findLedger();
    if (ledger == null) {
      return createUnavailable("this node is syncing ledger=" + log.getLedgerId());
    }
    if (!ledger.isAuthorized(signed)) {
      Answer outcome = findOwnOutcome(signed.request(), location);
      if (outcome == null) {
        confirmUnauthorized(submission);
      }
      return outcome;
    }
    Answer answer = lookup.outcome();
    if (answer == null) {
      answer = findRefusal(submission.escalate());
    }
    if (answer == null && location == null) {
      answer = findUsedRowId(signed.request());
    }
    if (answer != null) {
      return answer;
    }

    // The missing history may hold the id. Members that have it still forward escalations.
    if (location == null && HistoryGap.mayHoldId(context, log, signed.request())) {
      return createUnavailable("this node is fetching the history of ledger=" + log.getLedgerId());
    }
    if (location == null && !leadership.isLeading()) {
      Admission admission = checkRequest(signed);
      if (admission != Admission.APPLIED) {
        return PendingCalls.createProblem(signed.request(), admission);
      }
      if (!HistoryGap.canMajorityCheckIds(context, log, leadership, signed.request())) {
        return pendingCalls.createMembersBackfilling();
      }
      if (!hasSlot) {
        offerCall(
            slotAdmission,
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
      queue.addRequest(signed);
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

  private Admission checkRequest(SignedRequest signed) {
    Admission admission =
        Objects.requireNonNull(log.findLedger()).checkRequest(signed, context.chain());
    return (admission == Admission.APPLIED || admission == Admission.RATIONED)
            && queue.hasStalledDestination(signed)
        ? Admission.DESTINATION_UNAVAILABLE
        : admission;
  }

  /**
   * A request may be repeated after its signer was replaced, even by that very request. Anyone can
   * sign, so the answer is an entry only if the request already holds its content.
   */
  private @Nullable Answer findOwnOutcome(Request request, @Nullable Location location) {
    return findOutcome(location) instanceof Answer.Outcome outcome
            && !(outcome.proof().result() instanceof Result.Rejection)
            && !(request.action() instanceof Action.Cancel)
            && OutcomeChecks.hasSameContent(request, outcome.proof().result())
        ? outcome
        : null;
  }

  /**
   * Reads the wallet's keys linearizably, because this node's head may lag or be uncommitted. No
   * update that precedes the signature can hold a nonce that is taken from it. The node and the
   * time distinguish it from the nonce of an earlier submission, whose update this node may lack.
   */
  private void confirmUnauthorized(Submission submission) {
    SignedRequest signed = submission.request();
    ByteBuffer words = ByteBuffer.wrap(signed.signature().getArray());
    UUID nonce =
        new UUID(words.getLong() ^ context.self(), words.getLong() ^ context.getTimeMicros());
    Call read = new Call.Read(signed.request().wallet().key(), nonce, Call.Read.LATEST, 0);
    handleCall(
        submission.client(),
        new LedgerCall(log.getLedgerId(), submission.escalate(), read),
        page ->
            submission
                .reply()
                .accept(
                    log.getDamagedUpdates()
                        .readOrDefault(
                            () -> answerUnauthorized(signed, page), PendingCalls.DAMAGED_UPDATE)));
  }

  private Answer answerUnauthorized(SignedRequest signed, Answer page) {
    if (page instanceof Answer.Problem problem && problem.code() != ProblemCode.NOT_FOUND) {
      return problem;
    }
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
            || (location != null && findOutcome(location) == null);
    return isOutcomeUnknown || keys.canSign(signed.getSigner(), request)
        ? createUnavailable("this node lacks committed updates of ledger=" + log.getLedgerId())
        : Answer.Problem.createProblem(
            ProblemCode.UNAUTHORIZED,
            "the request's signer may not sign this action or id for wallet=" + request.wallet());
  }

  private void getOutcome(RequestKey key, Consumer<Answer> reply) {
    if (log.getStorage().getIndex().findRequest(key) != null) {
      pendingCalls.awaitRequest(key, reply);
    } else {
      reply.accept(createNotFound("this node holds no result for id=" + key.id()));
    }
  }

  /** Answers a lookup without a proof. An indexed entry may be uncommitted, or its row missing. */
  private Answer getIncoming(Call.GetIncoming get) {
    return log.getStorage().getIndex().findIncoming(get) != null
        ? createUnavailable("this node holds no certificate yet for id=" + get.id())
        : createNotFound("this node holds no committed " + get.type() + " with id=" + get.id());
  }

  private void getCredit(Ledger ledger, Call.GetCredit get, Consumer<Answer> reply) {
    CreditKey key = new CreditKey(get.source(), get.channelSequence());
    if (key.sequence() < 1
        || (key.sequence() <= ledger.getInboundSequence(key.source())
            && log.getStorage().getIndex().findCredit(key) == null)) {
      reply.accept(createNotFound("channel message " + key.sequence() + " is no credit"));
      return;
    }
    inbound.expectMessages(key.source(), key.sequence(), -1);
    pendingCalls.awaitCredit(key, reply);
  }

  private Answer.Problem createNotFound(String detail) {
    return log.getStorage().getState().backfillHeight() > 0
        ? createUnavailable("this node is fetching the history of ledger=" + log.getLedgerId())
        : Answer.Problem.createProblem(ProblemCode.NOT_FOUND, detail);
  }

  private void readWallet(Ledger ledger, Call.Read read, Consumer<Answer> reply) {
    if (read.nonce() == null) {
      if (requireWallet(ledger, read.wallet(), reply)) {
        pendingCalls.readAtHead(read, reply, null);
      }
      return;
    }
    ReadNonce nonce = new ReadNonce(read.nonce());

    pendingCalls.awaitNonce(nonce, read, reply);
    if (leadership.isLeading()) {
      queue.addNonce(nonce);
    } else {
      escalations.addNonce(nonce);
    }
  }

  private boolean requireWallet(Ledger ledger, PublicKey wallet, Consumer<Answer> reply) {
    if (ledger.findWallet(wallet) == null) {
      reply.accept(
          !leadership.isReady()
              ? createUnavailable("this node is syncing ledger=" + log.getLedgerId())
              : pendingCalls.createWalletNotFound());
      return false;
    }
    return true;
  }
}
