package org.tarnwell.client;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.tarnwell.client.SubmissionWindow.Feedback;
import org.tarnwell.protocol.api.Answer;
import org.tarnwell.protocol.api.Call;
import org.tarnwell.protocol.api.LedgerCall;
import org.tarnwell.protocol.api.ProblemCode;
import org.tarnwell.protocol.encoding.Json;
import org.tarnwell.protocol.verification.UnknownEpochException;
import org.tarnwell.protocol.verification.VerificationException;

/**
 * Resends one call until an answer verifies or the deadline passes: to the operator with backoff,
 * and after the escalation delay to the members too. A node has at most one attempt outstanding.
 * Sending and completing happen outside the lock, because both can re-enter this class.
 */
@SuppressWarnings("FutureReturnValueIgnored")
final class LedgerCallTask<T> {
  private final LedgerCaller caller;
  private final LedgerDirectory directory;
  private final Timing timing;
  private final @Nullable SubmissionWindow window;
  private final Call call;
  private final AnswerHandler<T> handler;
  private final long startNs = System.nanoTime();
  private final long deadlineNs;
  private final CompletableFuture<T> result;

  // Guarded by this.
  private final List<Target> outstanding = new ArrayList<>(2);
  private final List<String> confirmingMembers = new ArrayList<>(0);
  private long nextOperatorAttemptNs = startNs;
  private long nextEscalationNs;
  private int failureCount;
  private boolean escalated;
  private boolean waiting;
  private String lastFailure = "no answer";
  private boolean isOperatorOverloaded;
  private boolean isQueuedForPermit;
  private SubmissionWindow.@Nullable Permit permit;
  private CoarseTimers.@Nullable Timer timer;

  private record Target(String nodeUrl, boolean isMember) {}

  LedgerCallTask(
      LedgerCaller caller,
      LedgerDirectory directory,
      Call call,
      long deadlineNs,
      AnswerHandler<T> handler) {
    this.caller = caller;
    this.directory = directory;
    this.timing = caller.getTiming();
    this.window =
        call instanceof Call.Submit ? caller.getSubmissionWindow(directory.getLedger()) : null;
    this.call = call;
    this.handler = handler;
    this.deadlineNs = deadlineNs;
    this.result = caller.getScheduler().createFuture();
    // An idle wallet's watch has no answer, which is no sign of a faulty operator.
    this.nextEscalationNs =
        call instanceof Call.Watch ? deadlineNs : startNs + timing.getEscalationDelayNs();
  }

  CompletableFuture<T> startCall() {
    result.whenComplete((_, _) -> releaseResources());
    if (directory.findRoute() != null && directory.isOutdated()) {
      synchronized (this) {
        nextOperatorAttemptNs = startNs + timing.getPollIntervalNs();
        nextEscalationNs += timing.getPollIntervalNs();
      }
      directory.refreshRoute().whenComplete((_, _) -> onRouteChange());
    }
    advanceCall();
    return result;
  }

  synchronized void onRouteChange() {
    failureCount = 0;
    nextOperatorAttemptNs = System.nanoTime();
    if (waiting) {
      nextOperatorAttemptNs += timing.computeBackoffNs(0, directory.getWaitingCount());
    }
    setTimer(nextOperatorAttemptNs);
  }

  /** Timers share a thread's task, which an exception from one call's listener must not end. */
  private void advanceOrFail() {
    try {
      advanceCall();
    } catch (RuntimeException exception) {
      result.completeExceptionally(exception);
    }
  }

  /** Sends the attempts that are due, and sets the timer for the next ones. */
  private void advanceCall() {
    long nowNs = System.nanoTime();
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
    LedgerRoute route = directory.findRoute();
    if (route == null) {
      setTimer(deadlineNs);
      directory.refreshRoute().whenComplete((_, failure) -> onFirstRoute(failure));
      return;
    }
    for (Target target : selectTargets(route, nowNs)) {
      LedgerCall ledgerCall = new LedgerCall(directory.getLedger(), target.isMember, call);
      caller.sendAttempt(
          target.nodeUrl,
          new NodeBatcher.Attempt(ledgerCall, result, answer -> onAnswer(target, answer, true)));
    }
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
    List<Target> targets = new ArrayList<>(1);
    Target operator = new Target(directory.getOperatorUrl(route), false);
    if (nowNs - nextOperatorAttemptNs >= 0 && !outstanding.contains(operator) && acquirePermit()) {
      targets.add(operator);
    }
    if (nowNs - nextEscalationNs >= 0 && !escalated && outstanding.contains(operator)) {
      nextEscalationNs = Math.max(nextEscalationNs, startNs + directory.getEscalationDelayNs());
    }
    if (nowNs - nextEscalationNs >= 0
        && isOperatorOverloaded
        && !directory.tryAcquireEscalation(nowNs)) {
      nextEscalationNs = nowNs + Timing.addJitter(timing.blockNs());
    }
    if (nowNs - nextEscalationNs >= 0) {
      escalated = true;
      markWaiting();
      nextEscalationNs =
          nowNs + Timing.addJitter(Math.max(timing.blockNs(), timing.getPollIntervalNs()));
      // A frozen quorum saves nothing, but its members still hold the results saved before.
      if (!route.isFrozen() || !(call instanceof Call.Read)) {
        for (String memberUrl : route.memberUrls()) {
          Target member = new Target(memberUrl, true);
          if (!outstanding.contains(member)) {
            targets.add(member);
          }
        }
      }
    }
    outstanding.addAll(targets);
    setTimer(
        outstanding.contains(operator) || isQueuedForPermit
            ? nextEscalationNs
            : Math.min(nextEscalationNs, nextOperatorAttemptNs));
    return targets;
  }

  /** Returns whether an attempt may go to the operator now. Otherwise the window will call back. */
  private synchronized boolean acquirePermit() {
    if (window == null || permit != null) {
      return true;
    }
    // A finished call would never release a permit.
    if (!isQueuedForPermit && !result.isDone()) {
      permit = window.acquirePermit(startNs, this::onPermit);
      isQueuedForPermit = permit == null;
      if (isQueuedForPermit) {
        setOperatorOverloaded(true);
      }
    }
    return permit != null;
  }

  private void onPermit(SubmissionWindow.Permit granted) {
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
    if (window != null && permit != null) {
      window.releasePermit(permit, feedback);
      permit = null;
    }
  }

  private void onAnswer(Target target, Answer answer, boolean mayResolveEpoch) {
    if (result.isDone()) {
      return;
    }
    try {
      if (answer instanceof Answer.Problem problem) {
        onProblem(target, problem);
      } else {
        T value = handler.verifyAnswer(answer);
        if (!target.isMember && !(call instanceof Call.Watch)) {
          directory.recordAnswerLatency(System.nanoTime() - startNs);
          releasePermit(Feedback.ANSWERED);
        }
        result.complete(value);
      }
    } catch (VerificationException exception) {
      if (exception instanceof UnknownEpochException unknown && mayResolveEpoch) {
        directory
            .resolveEpoch(unknown.getEpoch())
            .whenComplete((_, _) -> onAnswer(target, answer, false));
        return;
      }
      caller.getListener().onInvalidAnswer(target.nodeUrl, call, answer, exception);
      recordFailure(target, "invalid answer: " + exception.getMessage(), true);
    } catch (ClientException exception) {
      recordFailure(target, "" + exception.getMessage(), false);
    } catch (RuntimeException exception) {
      result.completeExceptionally(exception);
    }
  }

  private void onProblem(Target target, Answer.Problem problem) {
    AnswerHandler.Disposition disposition = handler.classifyProblem(problem);
    boolean needsConfirmation = disposition == AnswerHandler.Disposition.FAIL_IF_CONFIRMED;
    ProblemCode code = problem.code();
    // The detail is a stranger's text that may reach a terminal.
    String description =
        code
            + " "
            + Json.writeString(
                problem.detail().substring(0, Math.min(problem.detail().length(), 300)));
    if (disposition == AnswerHandler.Disposition.FAIL
        || (needsConfirmation && addConfirmation(target))) {
      result.completeExceptionally(
          new ClientException(
              code, "ledger=" + directory.getLedger() + " answered " + description));
      return;
    }
    if (!target.isMember && (code == ProblemCode.NOT_OPERATOR || code == ProblemCode.UNAVAILABLE)) {
      directory.avoidOperator(target.nodeUrl);
    }
    if (!target.isMember) {
      if (code == ProblemCode.OVERLOADED) {
        releasePermit(Feedback.OVERLOADED);
      }
      setOperatorOverloaded(
          code == ProblemCode.OVERLOADED || code == ProblemCode.DESTINATION_UNAVAILABLE);
    }
    recordFailure(target, description, needsConfirmation || code == ProblemCode.MALFORMED);
  }

  /** Escalating multiplies an overload, but a censor may claim overload forever: wait one block. */
  private synchronized void setOperatorOverloaded(boolean isOverloaded) {
    isOperatorOverloaded = isOverloaded;
    if (isOverloaded && !escalated) {
      nextEscalationNs = Math.max(nextEscalationNs, startNs + timing.blockNs());
    }
  }

  /** Returns whether a majority of the current members has now confirmed a final problem. */
  private synchronized boolean addConfirmation(Target target) {
    if (target.isMember && !confirmingMembers.contains(target.nodeUrl)) {
      confirmingMembers.add(target.nodeUrl);
    }
    LedgerRoute route = directory.findRoute();
    return route != null
        && confirmingMembers.stream().filter(route.currentMemberUrls()::contains).count()
            >= route.fact().epochs().getFirst().getThresholds().majority();
  }

  private synchronized void recordFailure(
      Target target, String description, boolean escalateAtOnce) {
    long nowNs = System.nanoTime();
    outstanding.remove(target);
    lastFailure = target.nodeUrl + ": " + description;
    if (target.isMember) {
      return;
    }
    releasePermit(Feedback.NONE);
    markWaiting();
    nextOperatorAttemptNs =
        nowNs + timing.computeBackoffNs(failureCount++, directory.getWaitingCount());
    if (escalateAtOnce && !escalated && !(call instanceof Call.Watch)) {
      nextEscalationNs = nowNs;
    }
    setTimer(Math.min(nextOperatorAttemptNs, nextEscalationNs));
  }

  private synchronized void markWaiting() {
    if (!waiting && !result.isDone()) {
      waiting = true;
      directory.addWaitingCall(this);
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
    if (waiting) {
      directory.removeWaitingCall(this);
    }
  }
}
