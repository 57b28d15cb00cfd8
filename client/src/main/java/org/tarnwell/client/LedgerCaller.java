package org.tarnwell.client;

import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import org.tarnwell.client.transport.Transport;
import org.tarnwell.protocol.api.Answer;
import org.tarnwell.protocol.api.Call;
import org.tarnwell.protocol.api.ProblemCode;

/** Owns the directories and batchers that all calls of one client share. Thread-safe. */
final class LedgerCaller {
  private final ChainClient chain;
  private final Transport transport;
  private final ClientOptions options;
  private final Scheduler scheduler;
  private final Timing timing;
  private final Map<Integer, LedgerDirectory> directories = new ConcurrentHashMap<>();
  private final Map<Integer, SubmissionWindow> submissionWindows = new ConcurrentHashMap<>();
  private final Map<String, NodeBatcher> directBatchers = new ConcurrentHashMap<>();

  /** Watches and escalations stay in flight for long, and must not space out payments. */
  private final Map<String, NodeBatcher> longPollBatchers = new ConcurrentHashMap<>();

  private final AtomicInteger directInFlightCount = new AtomicInteger();
  private final AtomicInteger longPollInFlightCount = new AtomicInteger();

  LedgerCaller(
      ChainClient chain,
      Transport transport,
      ClientOptions options,
      Scheduler scheduler,
      Timing timing) {
    this.chain = chain;
    this.transport = transport;
    this.options = options;
    this.scheduler = scheduler;
    this.timing = timing;
  }

  <T> CompletableFuture<T> startCall(
      int ledger, Call call, long deadlineNs, AnswerHandler<T> handler) {
    return new LedgerCallTask<>(this, getDirectory(ledger), call, deadlineNs, handler).startCall();
  }

  void sendAttempt(String nodeUrl, NodeBatcher.Attempt attempt) {
    boolean isLongPoll = attempt.call().escalate() || attempt.call().call() instanceof Call.Watch;
    AtomicInteger inFlightCount = isLongPoll ? longPollInFlightCount : directInFlightCount;
    NodeBatcher batcher;
    try {
      batcher =
          (isLongPoll ? longPollBatchers : directBatchers)
              .computeIfAbsent(
                  nodeUrl,
                  url ->
                      new NodeBatcher(url, transport, options, scheduler, timing, inFlightCount));
    } catch (IllegalArgumentException exception) {
      // Operators choose their own URLs.
      attempt
          .receiver()
          .accept(
              Answer.Problem.createProblem(
                  ProblemCode.UNAVAILABLE, "invalid apiUrl: " + exception.getMessage()));
      return;
    }
    batcher.enqueueAttempt(attempt);
  }

  LedgerDirectory getDirectory(int ledger) {
    LedgerDirectory directory = directories.get(ledger);
    return directory != null
        ? directory
        : directories.computeIfAbsent(
            ledger, id -> new LedgerDirectory(id, chain, scheduler, timing));
  }

  @SuppressWarnings("FutureReturnValueIgnored")
  SubmissionWindow getSubmissionWindow(int ledger) {
    return submissionWindows.computeIfAbsent(
        ledger, _ -> new SubmissionWindow(task -> scheduler.scheduleTask(0, task)));
  }

  Scheduler getScheduler() {
    return scheduler;
  }

  Timing getTiming() {
    return timing;
  }

  CallListener getListener() {
    return options.listener();
  }
}
