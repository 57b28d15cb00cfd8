package org.tarnwell.replication.call;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.UUID;
import java.util.function.Consumer;
import org.tarnwell.ledger.Execution;
import org.tarnwell.protocol.Limits;
import org.tarnwell.protocol.api.Answer;
import org.tarnwell.protocol.api.Call;
import org.tarnwell.protocol.api.LedgerCall;
import org.tarnwell.protocol.api.ProblemCode;
import org.tarnwell.replication.channel.DivergedChannels;
import org.tarnwell.replication.channel.InboundChannels;
import org.tarnwell.replication.context.Leadership;
import org.tarnwell.replication.context.NodeContext;
import org.tarnwell.replication.log.HashingStage;
import org.tarnwell.replication.log.LedgerHead;

/**
 * Routes a ledger's calls. A call without a committed answer passes the {@link CallGate}, and goes
 * to the {@link SubmissionHandler} or the {@link QueryHandler}.
 */
public final class CallHandler {
  private static final int MAX_HELD_CALLS = 2 * Limits.MAX_UPDATE_ENTRIES;

  /** A call is held for at most this many failover timeouts. */
  private static final int HOLD_TIMEOUTS = 2;

  private record HeldCall(
      Object client, LedgerCall call, Consumer<Answer> reply, long deadlineMicros) {}

  private final NodeContext context;
  private final LedgerHead log;
  private final Leadership leadership;
  private final PendingCalls pendingCalls;
  private final Escalations escalations;
  private final RequestQueue queue;
  private final ReadBarrier barrier;
  private final CallGate gate;
  private final SubmissionHandler submissions;
  private final QueryHandler queries;

  /** The calls that arrived while the ledger had no leader, oldest first. */
  private final Deque<HeldCall> heldCalls = new ArrayDeque<>();

  private boolean wasLeading;

  public CallHandler(
      NodeContext context,
      LedgerHead log,
      Leadership leadership,
      InboundChannels inbound,
      DivergedChannels divergedChannels) {
    this.context = context;
    this.log = log;
    this.leadership = leadership;
    pendingCalls = new PendingCalls(context, log);
    escalations = new Escalations(context, log, leadership, inbound, divergedChannels);
    queue = new RequestQueue(context, log, leadership, pendingCalls, divergedChannels);
    int ledger = log.getLedgerId();
    DenialCheck denialCheck =
        new DenialCheck(
            context.settings().signer(),
            new UUID(context.settings().incarnation() + ledger, context.getTimeMicros()));
    barrier =
        new ReadBarrier(
            context,
            ledger,
            leadership,
            denialCheck,
            (call, reply) -> answerCall(ReadBarrier.class, call, reply));
    gate = new CallGate(context, log, leadership, pendingCalls, escalations, queue, barrier);
    submissions =
        new SubmissionHandler(
            context,
            log,
            leadership,
            pendingCalls,
            escalations,
            queue,
            gate,
            denialCheck,
            this::answerCall);
    queries = new QueryHandler(context, log, leadership, inbound, pendingCalls, escalations, queue);
  }

  public RequestQueue getQueue() {
    return queue;
  }

  public Escalations getEscalations() {
    return escalations;
  }

  public void handleCall(Object client, LedgerCall ledgerCall, Consumer<Answer> reply) {
    if (ledgerCall.call() instanceof Call.Submit) {
      queue.countDirectArrival();
    }
    HashingStage hashing = log.getHashingStage();
    if (hashing.isSuspended() && !canOverlapHashing(ledgerCall.call())) {
      hashing.runEvent(() -> answerLinearizably(client, ledgerCall, reply));
    } else {
      answerLinearizably(client, ledgerCall, reply);
    }
  }

  /** A leader only queues these calls of the payment path, or answers them from its log. */
  private boolean canOverlapHashing(Call call) {
    return leadership.isLeading()
        && (call instanceof Call.Submit
            || call instanceof Call.GetCredit
            || (call instanceof Call.Read read && read.nonce() != null));
  }

  /**
   * Clients take NOT_FOUND as final, and any replica may lag without knowing it. So a call gets
   * that answer only if it still holds after a linearizable read.
   */
  private void answerLinearizably(Object client, LedgerCall ledgerCall, Consumer<Answer> reply) {
    boolean isLinearizable = ledgerCall.call().findNonce() != null;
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
    Answer committed = queries.findCommittedAnswer(call);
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
    Answer answer = committed != null ? committed : gate.findRefusal(escalate);
    if (answer != null) {
      reply.accept(answer);
      return;
    }
    Runnable start =
        call instanceof Call.Submit submit
            ? () -> submissions.startSubmission(client, submit, escalate, reply)
            : () -> queries.startQuery(call, reply);
    gate.admitCall(client, ledgerCall, start, reply);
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

  public void onExecuted(Execution execution) {
    escalations.onExecuted(execution);
    pendingCalls.onExecuted(execution);
  }

  public void onCertified(List<Execution> committed) {
    pendingCalls.onCertified(committed);
  }

  public void onTick() {
    queue.onTick();
    pendingCalls.expireWaiters();
    escalations.onTick();
  }

  /** Fails the calls that wait for a commit, with a retryable problem. */
  public void failPendingCalls(String detail) {
    pendingCalls.failAll(detail);
  }

  /** Also fails the calls that wait for a leader or for room. */
  public void failAllCalls(String detail) {
    expireHeldCalls(Long.MAX_VALUE);
    failPendingCalls(detail);
  }

  public void onPoll() {
    gate.admitWaitingCalls();
    expireHeldCalls(context.getTimeMicros());
  }

  /** Refuses the held calls whose deadline is at or before timeMicros. */
  private void expireHeldCalls(long timeMicros) {
    gate.expireWaitingCalls(timeMicros);
    while (!heldCalls.isEmpty() && heldCalls.getFirst().deadlineMicros() <= timeMicros) {
      heldCalls
          .removeFirst()
          .reply()
          .accept(CallGate.createUnavailable("ledger=" + log.getLedgerId() + " has no leader"));
    }
  }
}
