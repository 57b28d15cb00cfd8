package org.tarnwell.replication.call;

import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.api.Answer;
import org.tarnwell.protocol.api.Call;
import org.tarnwell.protocol.api.LedgerCall;
import org.tarnwell.protocol.api.ProblemCode;
import org.tarnwell.replication.context.Leadership;
import org.tarnwell.replication.context.NodeContext;
import org.tarnwell.replication.log.LedgerHead;

/**
 * Decides whether this replica may serve a call, and shares a ledger's capacity among clients
 * (journal/admission.md).
 */
final class CallGate {
  private static final int MAX_PENDING_CALLS = 65_536;

  /** With the wait for a commit, the wait for admission stays below the SDKs' exchange timeout. */
  private static final int MAX_ADMISSION_WAIT_TICKS = 4;

  private final NodeContext context;
  private final LedgerHead log;
  private final Leadership leadership;
  private final PendingCalls pendingCalls;
  private final Escalations escalations;
  private final RequestQueue queue;
  private final ReadBarrier barrier;

  /** Admits submissions to the signature check, and so to a leader's queue. */
  private final FairAdmission submissionAdmission = new FairAdmission(this::hasRoomForSubmission);

  /** Admits calls to a member's escalation slots, and reads to a leader's queue. */
  private final FairAdmission slotAdmission = new FairAdmission(this::hasFreeSlot);

  /** The weight of the submissions whose signatures are being checked. */
  private int verifyingWeight;

  CallGate(
      NodeContext context,
      LedgerHead log,
      Leadership leadership,
      PendingCalls pendingCalls,
      Escalations escalations,
      RequestQueue queue,
      ReadBarrier barrier) {
    this.context = context;
    this.log = log;
    this.leadership = leadership;
    this.pendingCalls = pendingCalls;
    this.escalations = escalations;
    this.queue = queue;
    this.barrier = barrier;
  }

  static Answer.Problem createUnavailable(String detail) {
    return Answer.Problem.createProblem(ProblemCode.UNAVAILABLE, detail);
  }

  /** Returns why this replica serves no call that needs a new update, or null if it does. */
  Answer.@Nullable Problem findRefusal(boolean escalate) {
    boolean isLeading = leadership.isLeading();
    if (leadership.isFrozen()) {
      return createUnavailable("ledger=" + log.getLedgerId() + " is frozen for a takeover");
    }
    if (log.isClosed() || (!isLeading && !escalate)) {
      return context.createRedirect(log.getLedgerId(), leadership.getLeader());
    }
    if (log.findUnhashedLedger() == null) {
      return createUnavailable("this node is syncing ledger=" + log.getLedgerId());
    }
    if (pendingCalls.getCount() + barrier.getCallCount() >= MAX_PENDING_CALLS) {
      return pendingCalls.createOverloaded();
    }
    return null;
  }

  /** Runs start when there is room for call, or passes reply a refusal. */
  void admitCall(Object client, LedgerCall call, Runnable start, Consumer<Answer> reply) {
    // A credit's debit is already committed, so waiting for it needs no admission. A cached read
    // takes no escalation slot, so a flood cannot hide an expiry from its sender.
    boolean isLeading = leadership.isLeading();
    // The role may change while a call waits.
    Runnable checkedStart =
        () -> {
          Answer refusal = findRefusal(call.escalate());
          if (refusal == null) {
            start.run();
          } else {
            reply.accept(refusal);
          }
        };
    switch (call.call()) {
      case Call.Submit _ when !isLeading && slotAdmission.isRefusing(client) ->
          reply.accept(pendingCalls.createOverloaded());
      case Call.Submit submit -> {
        int weight = submit.request().request().getWeight();
        if (submissionAdmission.tryAdmitCall(client, weight)) {
          start.run();
        } else {
          awaitRoom(submissionAdmission, client, weight, checkedStart, reply);
        }
      }
      case Call.Read _, Call.GetFeedHead _ when isLeading || call.call().findNonce() != null -> {
        if (slotAdmission.tryAdmitCall(client, 1)) {
          start.run();
        } else {
          awaitRoom(slotAdmission, client, 1, checkedStart, reply);
        }
      }
      default -> start.run();
    }
  }

  /** Runs start when a member has an escalation slot for a verified request. */
  void admitEscalation(Object client, int weight, Runnable start, Consumer<Answer> reply) {
    if (slotAdmission.tryAdmitCall(client, weight)) {
      start.run();
    } else {
      awaitRoom(slotAdmission, client, weight, start, reply);
    }
  }

  /** weight is negative for checks that have ended. */
  void addVerifyingWeight(int weight) {
    verifyingWeight += weight;
  }

  void admitWaitingCalls() {
    submissionAdmission.admitWaitingCalls();
    slotAdmission.admitWaitingCalls();
  }

  /** Refuses the waiting calls whose deadline is at or before timeMicros. */
  void expireWaitingCalls(long timeMicros) {
    submissionAdmission.expireWaitingCalls(timeMicros);
    slotAdmission.expireWaitingCalls(timeMicros);
  }

  private boolean hasRoomForSubmission() {
    return leadership.isLeading()
        ? queue.hasRoomForRequest(verifyingWeight)
        : verifyingWeight < Escalations.MAX_OPEN;
  }

  private boolean hasFreeSlot() {
    return leadership.isLeading() ? queue.hasRoomForNonce() : !escalations.isFull();
  }

  private void awaitRoom(
      FairAdmission admission,
      Object client,
      int weight,
      Runnable onAdmitted,
      Consumer<Answer> reply) {
    admission.awaitRoom(
        client,
        weight,
        context.getTimeMicros() + MAX_ADMISSION_WAIT_TICKS * context.getTickMicros(),
        onAdmitted,
        () -> reply.accept(pendingCalls.createOverloaded()));
  }
}
