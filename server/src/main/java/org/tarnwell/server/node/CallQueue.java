package org.tarnwell.server.node;

import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import org.tarnwell.protocol.api.Answer;
import org.tarnwell.protocol.api.LedgerCall;
import org.tarnwell.protocol.api.ProblemCode;
import org.tarnwell.replication.host.NodeEvents;
import org.tarnwell.server.http.ApiException;
import org.tarnwell.server.http.Exchange;
import org.tarnwell.server.runtime.CoreLoop;
import org.tarnwell.server.runtime.LatencyHistogram;

/** Admits client calls, and passes them to the node a few at a time, in turns among requests. */
final class CallQueue implements CoreLoop.BackgroundWork {
  private static final int SLICE_CALLS = 128;
  private static final long SLICE_NANOS = 1_000_000;
  private static final Answer SLOW_READER =
      Answer.Problem.create(ProblemCode.OVERLOADED, "the client has not read earlier answers");

  /** Receives the answer to the call at index. */
  interface AnswerSink {
    void acceptAnswer(int index, Answer answer);
  }

  /** The latency and the answers of one kind of call. */
  static final class CallStatistics {
    final LatencyHistogram latency = new LatencyHistogram();
    final long[] problemCounts = new long[ProblemCode.values().length];
  }

  private static final class Submission {
    final Exchange exchange;
    final List<LedgerCall> calls;
    final AnswerSink sink;
    final long startNanos = System.nanoTime();
    int nextIndex;

    Submission(Exchange exchange, List<LedgerCall> calls, AnswerSink sink) {
      this.exchange = exchange;
      this.calls = calls;
      this.sink = sink;
    }
  }

  private final CoreLoop loop;
  private final NodeEvents node;
  private final BooleanSupplier paused;
  private final int maxPendingCalls;
  private final ArrayDeque<Submission> queue = new ArrayDeque<>();
  private final Map<Class<?>, CallStatistics> statistics = new HashMap<>();
  private int pendingCalls;

  CallQueue(CoreLoop loop, NodeEvents node, BooleanSupplier paused, int maxPendingCalls) {
    this.loop = loop;
    this.node = node;
    this.paused = paused;
    this.maxPendingCalls = maxPendingCalls;
    loop.addBackgroundWork(this);
  }

  int getPendingCalls() {
    return pendingCalls;
  }

  Map<Class<?>, CallStatistics> getStatistics() {
    return statistics;
  }

  /** Queues at least one call, or throws {@link ApiException} without effect. */
  void submitCalls(Exchange exchange, List<LedgerCall> calls, AnswerSink sink) {
    if (pendingCalls + calls.size() > maxPendingCalls) {
      throw new ApiException(
          ProblemCode.OVERLOADED,
          "pending_calls="
              + pendingCalls
              + " plus "
              + calls.size()
              + " exceeds the limit of "
              + maxPendingCalls);
    }
    pendingCalls += calls.size();
    queue.add(new Submission(exchange, calls, sink));
  }

  @Override
  public boolean hasRunnableWork() {
    return !queue.isEmpty() && !paused.getAsBoolean();
  }

  @Override
  public void runSlice() {
    long startNanos = System.nanoTime();
    for (int count = 0;
        count < SLICE_CALLS && !queue.isEmpty() && System.nanoTime() - startNanos < SLICE_NANOS;
        count++) {
      Submission submission = queue.element();
      int index = submission.nextIndex++;
      if (submission.nextIndex == submission.calls.size()) {
        queue.remove();
      }
      loop.runEvent(() -> startCall(submission, index));
    }
    if (!queue.isEmpty() && queue.element().nextIndex > 0) {
      queue.add(queue.remove());
    }
  }

  private void startCall(Submission submission, int index) {
    if (submission.exchange.isOpen() && !submission.exchange.isWritable()) {
      finishCall(submission, index, SLOW_READER);
    } else {
      node.onCall(submission.calls.get(index), answer -> finishCall(submission, index, answer));
    }
  }

  private void finishCall(Submission submission, int index, Answer answer) {
    pendingCalls--;
    // A retryable problem is always a correct answer, and bounds the memory of a slow reader.
    Answer delivered =
        submission.exchange.isOpen() && !submission.exchange.isWritable() ? SLOW_READER : answer;
    CallStatistics counters =
        statistics.computeIfAbsent(
            submission.calls.get(index).call().getClass(), _ -> new CallStatistics());
    counters.latency.recordNanos(System.nanoTime() - submission.startNanos);
    if (delivered instanceof Answer.Problem problem) {
      counters.problemCounts[problem.code().ordinal()]++;
    }
    if (submission.exchange.isOpen()) {
      submission.sink.acceptAnswer(index, delivered);
    }
  }
}
