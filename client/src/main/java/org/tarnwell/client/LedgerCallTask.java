package org.tarnwell.client;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.tarnwell.client.CallWindow.Feedback;
import org.tarnwell.client.LedgerRoute.Node;
import org.tarnwell.protocol.api.Answer;
import org.tarnwell.protocol.api.Call;
import org.tarnwell.protocol.api.ProblemCode;
import org.tarnwell.protocol.chain.EpochRecord;
import org.tarnwell.protocol.verification.UnknownEpochException;
import org.tarnwell.protocol.verification.VerificationException;
import org.tarnwell.protocol.wallet.Action;

/**
 * Resends one call until an answer verifies or the deadline passes: to the presumed leader, and
 * after the escalation delay to the members too. A node has at most one direct and one escalated
 * attempt outstanding. Sending and completing happen outside the lock, because both can re-enter
 * this class.
 */
@SuppressWarnings("FutureReturnValueIgnored")
final class LedgerCallTask<T> implements LeaderTracker.DelayedCall {
  /** Bounds the attempts that a cycle of redirects or failures causes between two pauses. */
  private static final int MAX_IMMEDIATE_RETRIES = 4;

  /** Gives a backoff from 20 ms to half a second. */
  private static final int MAX_COUNTED_WINDOW_CALLS = 1000;

  private final LedgerCaller caller;
  private final LedgerDirectory directory;
  private final LeaderTracker leaders;
  private final Timing timing;
  private final Call call;
  private final CredentialSource credentials;
  private final AnswerHandler<T> handler;
  private final @Nullable PaymentDeadline payment;
  private final long startNs;
  private final long overdueNs;
  private final long deadlineNs;
  private final CompletableFuture<T> result;

  // Guarded by this.
  private final List<Target> outstanding = new ArrayList<>(2);
  private Map<Node, ProblemCode> finalCodesByMember = Map.of();
  private long nextDirectAttemptNs;
  private long nextEscalationNs;
  private int failureCount;
  private int immediateRetryCount;
  private boolean isEscalated;
  private boolean awaitsConfirmation;
  private boolean isDelayed;
  private boolean isRetrying;
  private String lastFailure = "no answer";
  private boolean isQueuedForPermit;
  private CallWindow.@Nullable Permit permit;

  /** The permit of a transfer to an unavailable ledger is held through the pause that follows. */
  private boolean isPermitSpent;

  private CoarseTimers.@Nullable Timer timer;

  private record Target(Node node, boolean isEscalation) {}

  /** How the next direct attempt follows a failed one. */
  private enum Retry {
    /** The node is not the leader. */
    REROUTE,
    /** The call's window limits the attempts, so the pause need not grow with the backlog. */
    BACK_OFF_IN_WINDOW,
    BACK_OFF,
    BACK_OFF_AND_ESCALATE
  }

  LedgerCallTask(
      LedgerCaller caller,
      LedgerDirectory directory,
      Call call,
      CredentialSource credentials,
      long deadlineNs,
      AnswerHandler<T> handler) {
    this.caller = caller;
    this.directory = directory;
    this.leaders = directory.getLeaderTracker();
    this.timing = caller.getTiming();
    this.call = call;
    this.credentials = credentials;
    this.handler = handler;
    this.payment = handler.findPaymentDeadline();
    this.startNs =
        payment == null ? System.nanoTime() : payment.recordSubmission(System.nanoTime());
    this.nextDirectAttemptNs = startNs;
    this.deadlineNs = deadlineNs;
    this.result = caller.getScheduler().createFuture();
    this.overdueNs =
        startNs + (isWatch() ? LeaderTracker.WATCH_PROBE_INTERVAL_NS : leaders.getSilenceLimitNs());
    this.nextEscalationNs = isWatch() ? deadlineNs : startNs + timing.getEscalationDelayNs();
  }

  CompletableFuture<T> startCall() {
    result.whenComplete((_, _) -> releaseResources());
    long nowNs = System.nanoTime();
    long routeWaitNs = directory.findRoute(nowNs) == null ? 0 : directory.computeRouteWaitNs(nowNs);
    if (routeWaitNs > 0) {
      synchronized (this) {
        nextDirectAttemptNs = nowNs + routeWaitNs;
        nextEscalationNs += routeWaitNs;
      }
      directory.refreshRoute().whenComplete((_, _) -> onEpochChange());
    }
    advanceCall(nowNs);
    return result;
  }

  @Override
  public long getStartNs() {
    return startNs;
  }

  @Override
  public boolean isWatch() {
    return call.isWatch();
  }

  @Override
  public synchronized void onEpochChange() {
    failureCount = 0;
    nextDirectAttemptNs = System.nanoTime();
    if (isRetrying) {
      nextDirectAttemptNs += timing.computeBackoffNs(0, directory.getRetryingCount());
    }
    setTimer(nextDirectAttemptNs);
  }

  /** A call that is pausing keeps its pause, or an unstable choice of leader would defeat it. */
  @Override
  public void onLeaderChange() {
    advanceOrFail();
  }

  @Override
  public boolean sendProbe(Node node) {
    Target target = new Target(node, false);
    LedgerRoute route = directory.findRoute();
    synchronized (this) {
      if (route == null || outstanding.contains(target)) {
        return false;
      }
      outstanding.add(target);
    }
    sendAttempt(route, target, System.nanoTime());
    return true;
  }

  /** Timers share a thread's task, which an exception from one call's listener must not end. */
  private void advanceOrFail() {
    try {
      advanceCall(System.nanoTime());
    } catch (RuntimeException exception) {
      result.completeExceptionally(exception);
    }
  }

  /** Sends the attempts that are due, and sets the timer for the next ones. */
  private void advanceCall(long nowNs) {
    if (result.isDone()) {
      return;
    }
    if (nowNs - deadlineNs >= 0) {
      result.completeExceptionally(
          new ClientException(
              ProblemCode.TIMEOUT,
              "timed out waiting for ledger=" + directory.getLedger() + ": " + getLastFailure()));
      return;
    }
    LedgerRoute route = directory.findRoute(nowNs);
    if (route == null) {
      setTimer(deadlineNs);
      directory.getRoute().whenComplete((_, failure) -> onFirstRoute(failure));
      return;
    }
    for (Target target : selectTargets(route, nowNs)) {
      sendAttempt(route, target, nowNs);
    }
  }

  private void sendAttempt(LedgerRoute route, Target target, long sendNs) {
    caller.sendAttempt(
        target.node.url(),
        new NodeBatcher.Attempt(
            caller.createCall(route, target.node, target.isEscalation, call, credentials),
            result,
            answer -> onAnswer(target, sendNs, answer, true),
            target.isEscalation ? null : handler.findDelegatedRequest()));
  }

  private void onFirstRoute(@Nullable Throwable failure) {
    if (failure != null) {
      Throwable cause = Scheduler.unwrapFailure(failure);
      if (cause instanceof ClientException exception && !exception.getCode().isRetryable()) {
        result.completeExceptionally(cause);
        return;
      }
    }
    synchronized (this) {
      lastFailure =
          failure == null ? "no answer" : "" + Scheduler.unwrapFailure(failure).getMessage();
      nextEscalationNs =
          Math.max(nextEscalationNs, System.nanoTime() + timing.getEscalationDelayNs());
      setTimer(System.nanoTime());
    }
  }

  private synchronized List<Target> selectTargets(LedgerRoute route, long nowNs) {
    // Registering precedes reading the leader, so that no change of leader is missed.
    if (nowNs - overdueNs >= 0) {
      markDelayed();
    }
    List<Target> targets = new ArrayList<>(1);
    Target leader = new Target(leaders.getLeader(), false);
    if (nowNs - nextDirectAttemptNs >= 0 && !outstanding.contains(leader) && acquirePermit()) {
      targets.add(leader);
    }
    if (nowNs - nextEscalationNs >= 0 && !isEscalated && outstanding.contains(leader)) {
      nextEscalationNs = Math.max(nextEscalationNs, startNs + directory.getEscalationDelayNs());
    }
    if (nowNs - nextEscalationNs >= 0
        && needsEscalationPermit()
        && !directory.tryAcquireEscalation(nowNs)) {
      // Waits grow with the call's age, so that a long backlog costs few timers.
      nextEscalationNs =
          nowNs + Timing.addJitter(Math.max(timing.getEscalationDelayNs(), nowNs - startNs));
    }
    if (nowNs - nextEscalationNs >= 0) {
      isEscalated = true;
      markRetrying();
      if (payment != null) {
        payment.recordEscalation(route.getCurrentEpoch().getThresholds().majority(), nowNs);
      }
      nextEscalationNs =
          nowNs + Timing.addJitter(Math.max(timing.blockNs(), timing.getPollIntervalNs()));
      // A frozen quorum saves nothing, but its members still hold the results saved before.
      if (!route.isFrozen() || !(call instanceof Call.Read || call instanceof Call.GetFeedHead)) {
        for (Node member : route.members()) {
          Target target = new Target(member, true);
          if (!outstanding.contains(target)) {
            targets.add(target);
          }
        }
      }
    }
    outstanding.addAll(targets);
    long nextNs = isDelayed ? nextEscalationNs : Math.min(nextEscalationNs, overdueNs);
    setTimer(
        outstanding.contains(leader) || isQueuedForPermit
            ? nextNs
            : Math.min(nextNs, nextDirectAttemptNs));
    return targets;
  }

  /**
   * A member's concurrent lookups share one escalation slot. Confirming the leader's NOT_FOUND is
   * their normal path, and must not use up the permits of payments.
   */
  private synchronized boolean needsEscalationPermit() {
    return !((call instanceof Call.GetIncoming
            || call instanceof Call.GetOutcome
            || call instanceof Call.GetKeySuccession
            || call instanceof Call.GetRowOutcomes)
        && awaitsConfirmation);
  }

  /** Returns whether an attempt may go to the leader now. Otherwise the window will call back. */
  private synchronized boolean acquirePermit() {
    if (isPermitSpent) {
      releasePermit(Feedback.NONE);
    }
    CallWindow window = directory.getWindows().findWindow(call);
    if (window == null || permit != null) {
      return true;
    }
    // A finished call would never release a permit.
    if (!isQueuedForPermit && !result.isDone()) {
      permit = window.acquirePermit(startNs, this::onPermit);
      isQueuedForPermit = permit == null;
      if (isQueuedForPermit) {
        deferEscalation();
      }
    }
    return permit != null;
  }

  private void onPermit(CallWindow.Permit granted) {
    synchronized (this) {
      isQueuedForPermit = false;
      permit = granted;
      if (result.isDone()) {
        releasePermit(Feedback.NONE);
      }
    }
    advanceOrFail();
  }

  private synchronized void releasePermit(Feedback feedback) {
    if (permit != null) {
      permit.window().releasePermit(permit, feedback);
      permit = null;
    }
    isPermitSpent = false;
  }

  private void onAnswer(Target target, long sendNs, Answer answer, boolean mayResolveEpoch) {
    if (result.isDone()) {
      return;
    }
    try {
      if (answer instanceof Answer.Problem problem) {
        onProblem(target, problem);
        return;
      }
      T value = handler.verifyAnswer(answer);
      if (!target.isEscalation && needsUpdate()) {
        long latencyNs = Math.min(System.nanoTime() - sendNs, timing.blockNs());
        leaders.recordProgress(target.node, latencyNs);
        if (call instanceof Call.Submit submit) {
          directory.getQueueingDelay().addLatency(latencyNs);
          directory.getWindows().getHistory(getAction(submit)).recordAnswer(System.nanoTime());
        }
        releasePermit(Feedback.ANSWERED);
      }
      CompletableFuture<?> confirmation = caller.confirmHeaders(answer.listHeaders());
      if (confirmation == null) {
        result.complete(value);
        return;
      }
      confirmation.whenComplete(
          (_, failure) -> {
            if (failure == null) {
              result.complete(value);
            } else {
              onUnusableAnswer(target, answer, Scheduler.unwrapFailure(failure));
            }
          });
    } catch (RuntimeException exception) {
      if (exception instanceof UnknownEpochException unknown && mayResolveEpoch) {
        directory
            .resolveEpoch(unknown.getEpoch())
            .whenComplete((_, _) -> onAnswer(target, sendNs, answer, false));
      } else {
        onUnusableAnswer(target, answer, exception);
      }
    }
  }

  private void onUnusableAnswer(Target target, Answer answer, Throwable failure) {
    if (failure instanceof VerificationException invalid) {
      caller.getListener().onInvalidAnswer(target.node.url(), call, answer, invalid);
      recordFailure(target, "invalid answer: " + invalid.getMessage(), Retry.BACK_OFF_AND_ESCALATE);
    } else if (failure instanceof ClientException) {
      recordFailure(target, "" + failure.getMessage(), Retry.BACK_OFF);
    } else {
      result.completeExceptionally(failure);
    }
  }

  /** A leader that has lost its quorum still answers the other calls. */
  private boolean needsUpdate() {
    return call instanceof Call.Submit
        || call instanceof Call.GetCredit
        || call.findNonce() != null;
  }

  private static Action getAction(Call.Submit submit) {
    return submit.request().request().action();
  }

  private void recordSubmissionProblem(Call.Submit submit, Target target, Answer.Problem problem) {
    long nowNs = System.nanoTime();
    if (!target.isEscalation && problem.showsFullCapacity()) {
      directory.getWindows().getHistory(getAction(submit)).recordRefusal(nowNs);
    }
    if (payment != null && target.isEscalation) {
      payment.recordMemberProblem(target.node.id(), problem);
    } else if (payment != null && problem.code() != ProblemCode.EXPIRED) {
      payment.recordLeaderProblem(problem, nowNs);
    }
  }

  private void onProblem(Target target, Answer.Problem problem) {
    if (call instanceof Call.Submit submit) {
      recordSubmissionProblem(submit, target, problem);
    }
    AnswerHandler.Disposition disposition = handler.classifyProblem(problem);
    boolean needsConfirmation = disposition == AnswerHandler.Disposition.FAIL_IF_CONFIRMED;
    ProblemCode code = problem.code();
    String description = Texts.describeProblem(problem);
    if (disposition == AnswerHandler.Disposition.FAIL
        || (needsConfirmation && addConfirmation(target, code))) {
      result.completeExceptionally(
          new ClientException(
              code, "ledger=" + directory.getLedger() + " answered " + description));
      return;
    }
    if (code == ProblemCode.EXPIRED && !(call instanceof Call.Submit)) {
      caller.renewClock(directory.getLedger()); // The credential has expired.
    } else if (code == ProblemCode.EXPIRY_TOO_FAR && !(call instanceof Call.Submit)) {
      caller.getLagDetector().onCredentialRefused(directory.getLedger());
    }
    Retry retry =
        needsConfirmation || code == ProblemCode.MALFORMED
            ? Retry.BACK_OFF_AND_ESCALATE
            : Retry.BACK_OFF;
    if (!target.isEscalation) {
      if (target.node.equals(leaders.getLeader())) {
        if ((code == ProblemCode.OVERLOADED || code == ProblemCode.DESTINATION_UNAVAILABLE)
            && retry == Retry.BACK_OFF
            && directory.getWindows().findWindow(call) != null) {
          retry = Retry.BACK_OFF_IN_WINDOW;
        }
        if (code == ProblemCode.OVERLOADED) {
          releasePermit(Feedback.OVERLOADED);
          deferEscalation();
        } else if (code == ProblemCode.DESTINATION_UNAVAILABLE) {
          onDestinationUnavailable();
        }
      }
      if (code == ProblemCode.NOT_OPERATOR) {
        leaders.recordRedirect(target.node, problem.operatorUrl());
        retry = Retry.REROUTE;
      } else if (code == ProblemCode.UNAVAILABLE) {
        leaders.recordFailure(target.node);
        retry = needsConfirmation ? retry : Retry.REROUTE;
      }
    }
    recordFailure(target, description, retry);
  }

  private synchronized void onDestinationUnavailable() {
    deferEscalation();
    directory.getWindows().separateDestination(call);
    if (permit != null && permit.window().equals(directory.getWindows().findWindow(call))) {
      permit.window().recordRefusal(permit);
      isPermitSpent = true;
    }
  }

  /** Escalating multiplies an overload, but a censor may claim overload forever. */
  private synchronized void deferEscalation() {
    directory.recordOverload();
    if (!isEscalated) {
      nextEscalationNs = Math.max(nextEscalationNs, startNs + timing.getOverloadPeriodNs());
    }
  }

  /**
   * Returns whether a majority of the current members has now answered with code. After a handover
   * that no block has recorded, only the pending epoch's members can answer NOT_FOUND.
   */
  private synchronized boolean addConfirmation(Target target, ProblemCode code) {
    awaitsConfirmation = true;
    if (target.isEscalation) {
      finalCodesByMember = new HashMap<>(finalCodesByMember);
      finalCodesByMember.put(target.node, code);
    }
    LedgerRoute route = directory.findRoute();
    return route != null
        && route.fact().epochs().stream()
            .filter(epoch -> code == ProblemCode.NOT_FOUND || epoch.equals(route.getCurrentEpoch()))
            .anyMatch(epoch -> hasMajority(epoch, code));
  }

  private synchronized boolean hasMajority(EpochRecord epoch, ProblemCode code) {
    return finalCodesByMember.entrySet().stream()
            .filter(answer -> answer.getValue() == code)
            .filter(answer -> epoch.findSeat(answer.getKey().id()) != null)
            .count()
        >= epoch.getThresholds().majority();
  }

  private synchronized void recordFailure(Target target, String description, Retry retry) {
    long nowNs = System.nanoTime();
    outstanding.remove(target);
    if (target.isEscalation) {
      lastFailure = target.node.url() + ": " + description;
      return;
    }
    markDelayed();
    Node leader = leaders.getLeader();
    if (!leader.equals(target.node) && outstanding.contains(new Target(leader, false))) {
      return; // A probe, or an attempt at an earlier leader.
    }
    lastFailure = target.node.url() + ": " + description;
    markRetrying();
    if (retry != Retry.REROUTE) {
      if (!isPermitSpent) {
        releasePermit(Feedback.NONE);
      }
      int waitingCount = directory.getRetryingCount();
      if (retry == Retry.BACK_OFF_IN_WINDOW) {
        waitingCount = Math.min(waitingCount, MAX_COUNTED_WINDOW_CALLS);
      }
      nextDirectAttemptNs = nowNs + timing.computeBackoffNs(failureCount++, waitingCount);
    } else if (leaders.hasFailed(leader) || ++immediateRetryCount > MAX_IMMEDIATE_RETRIES) {
      immediateRetryCount = 0;
      nextDirectAttemptNs =
          nowNs + timing.computeRoutingPauseNs(nowNs - startNs, directory.getRetryingCount());
    }
    if (retry == Retry.BACK_OFF_AND_ESCALATE && !isEscalated && !isWatch()) {
      nextEscalationNs = nowNs;
    }
    setTimer(Math.min(nextDirectAttemptNs, nextEscalationNs));
  }

  private synchronized void markDelayed() {
    if (!isDelayed && !result.isDone()) {
      isDelayed = true;
      leaders.addDelayedCall(this);
    }
  }

  private synchronized void markRetrying() {
    markDelayed();
    if (!isRetrying && !result.isDone()) {
      isRetrying = true;
      directory.addRetryingCall();
    }
  }

  private synchronized void setTimer(long timeNs) {
    if (timer != null) {
      timer.cancelTimer();
    }
    if (!result.isDone()) {
      timer =
          caller
              .getScheduler()
              .getCoarseTimers()
              .scheduleAt(Math.min(timeNs, deadlineNs), this::advanceOrFail);
    }
  }

  private synchronized String getLastFailure() {
    return lastFailure;
  }

  private synchronized void releaseResources() {
    releasePermit(Feedback.NONE);
    if (timer != null) {
      timer.cancelTimer();
    }
    if (isDelayed) {
      leaders.removeDelayedCall(this);
    }
    if (isRetrying) {
      directory.removeRetryingCall();
    }
  }
}
