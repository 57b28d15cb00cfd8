package org.tarnwell.server.node;

import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import org.tarnwell.protocol.api.Answer;
import org.tarnwell.protocol.api.Call;
import org.tarnwell.protocol.api.LedgerCall;
import org.tarnwell.protocol.api.ProblemCode;
import org.tarnwell.replication.host.NodeEvents;
import org.tarnwell.server.http.ApiException;
import org.tarnwell.server.http.Exchange;
import org.tarnwell.server.runtime.CoreLoop;
import org.tarnwell.server.runtime.LatencyHistogram;

/**
 * Admits client calls, and passes them to the node a few at a time. Only submissions create work,
 * so overload refuses them first, and the other calls go ahead of them: most of those complete a
 * transfer whose cost is already spent (journal/overload.md).
 */
final class CallQueue implements CoreLoop.BackgroundWork {
  private static final int SLICE_CALLS = 128;
  private static final long SLICE_NANOS = 1_000_000;

  /** Well below the time after which a wallet escalates. */
  private static final long MAX_SUBMIT_WAIT_NANOS = 500_000_000;

  private static final Answer QUEUE_FULL =
      Answer.Problem.create(ProblemCode.OVERLOADED, "the node's queue of submissions is full");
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

  /** Some of the calls of one request. */
  private static final class CallGroup {
    final Exchange exchange;
    final List<LedgerCall> calls;
    final BitSet unstarted;
    final AnswerSink sink;
    final long startNanos = System.nanoTime();

    CallGroup(Exchange exchange, List<LedgerCall> calls, BitSet unstarted, AnswerSink sink) {
      this.exchange = exchange;
      this.calls = calls;
      this.unstarted = unstarted;
      this.sink = sink;
    }
  }

  private final CoreLoop loop;
  private final NodeEvents node;
  private final BooleanSupplier paused;
  private final int maxPendingCalls;
  private final ArrayDeque<CallGroup> submissions = new ArrayDeque<>();
  private final ArrayDeque<CallGroup> queries = new ArrayDeque<>();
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

  /**
   * Answers each of at least one call through sink, or throws {@link ApiException} without effect.
   */
  void submitCalls(Exchange exchange, List<LedgerCall> calls, AnswerSink sink) {
    BitSet submitIndexes = new BitSet();
    BitSet queryIndexes = new BitSet();
    for (int index = 0; index < calls.size(); index++) {
      LedgerCall call = calls.get(index);
      // A member must see escalations whatever the load of the ledgers that its node operates.
      boolean isSubmission = call.call() instanceof Call.Submit && !call.escalate();
      (isSubmission ? submitIndexes : queryIndexes).set(index);
    }
    if (pendingCalls + queryIndexes.cardinality() > maxPendingCalls) {
      throw new ApiException(
          ProblemCode.OVERLOADED,
          "pending_calls="
              + pendingCalls
              + " plus "
              + queryIndexes.cardinality()
              + " exceeds the limit of "
              + maxPendingCalls);
    }
    CallGroup group = new CallGroup(exchange, calls, submitIndexes, sink);
    boolean isFull =
        pendingCalls > maxPendingCalls / 2
            || pendingCalls + calls.size() > maxPendingCalls
            || (!submissions.isEmpty()
                && group.startNanos - submissions.element().startNanos > MAX_SUBMIT_WAIT_NANOS);
    pendingCalls += calls.size();
    if (!queryIndexes.isEmpty()) {
      queries.add(new CallGroup(exchange, calls, queryIndexes, sink));
    }
    if (isFull) {
      submitIndexes.stream().forEach(index -> finishCall(group, index, QUEUE_FULL));
    } else if (!submitIndexes.isEmpty()) {
      submissions.add(group);
    }
  }

  @Override
  public boolean hasRunnableWork() {
    return !queries.isEmpty() || (!submissions.isEmpty() && !paused.getAsBoolean());
  }

  @Override
  public void runSlice() {
    startCalls(queries);
    // Queries differ widely in cost, so requests take turns. Submissions keep their order.
    if (!queries.isEmpty()) {
      queries.add(queries.remove());
    }
    if (!paused.getAsBoolean()) {
      startCalls(submissions);
    }
  }

  private void startCalls(ArrayDeque<CallGroup> queue) {
    long startNanos = System.nanoTime();
    for (int count = 0;
        count < SLICE_CALLS && !queue.isEmpty() && System.nanoTime() - startNanos < SLICE_NANOS;
        count++) {
      CallGroup group = queue.element();
      int index = group.unstarted.nextSetBit(0);
      group.unstarted.clear(index);
      if (group.unstarted.isEmpty()) {
        queue.remove();
      }
      loop.runEvent(() -> startCall(group, index));
    }
  }

  private void startCall(CallGroup group, int index) {
    if (group.exchange.isOpen() && !group.exchange.isWritable()) {
      finishCall(group, index, SLOW_READER);
    } else {
      node.onCall(group.calls.get(index), answer -> finishCall(group, index, answer));
    }
  }

  private void finishCall(CallGroup group, int index, Answer answer) {
    pendingCalls--;
    // A retryable problem is always a correct answer, and bounds the memory of a slow reader.
    Answer delivered =
        group.exchange.isOpen() && !group.exchange.isWritable() ? SLOW_READER : answer;
    CallStatistics counters =
        statistics.computeIfAbsent(
            group.calls.get(index).call().getClass(), _ -> new CallStatistics());
    counters.latency.recordNanos(System.nanoTime() - group.startNanos);
    if (delivered instanceof Answer.Problem problem) {
      counters.problemCounts[problem.code().ordinal()]++;
    }
    if (group.exchange.isOpen()) {
      group.sink.acceptAnswer(index, delivered);
    }
  }
}
