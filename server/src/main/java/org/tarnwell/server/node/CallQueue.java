package org.tarnwell.server.node;

import java.net.InetAddress;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.api.Answer;
import org.tarnwell.protocol.api.Call;
import org.tarnwell.protocol.api.LedgerCall;
import org.tarnwell.protocol.api.ProblemCode;
import org.tarnwell.server.http.ApiException;
import org.tarnwell.server.http.Exchange;
import org.tarnwell.server.http.SharedCapacity;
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
      Answer.Problem.createProblem(
          ProblemCode.OVERLOADED, "the node's queue of submissions is full");
  private static final Answer SLOW_READER =
      Answer.Problem.createProblem(
          ProblemCode.OVERLOADED, "the client has not read earlier answers");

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
    final @Nullable LedgerCall[] calls;
    final BitSet unstarted;
    final AnswerSink sink;
    final long startNanos = System.nanoTime();

    CallGroup(Exchange exchange, @Nullable LedgerCall[] calls, BitSet unstarted, AnswerSink sink) {
      this.exchange = exchange;
      this.calls = calls;
      this.unstarted = unstarted;
      this.sink = sink;
    }

    /** Drops the reference, or one waiting call would retain its whole batch. */
    LedgerCall takeCall(int index) {
      LedgerCall call = Objects.requireNonNull(calls[index]);
      calls[index] = null;
      return call;
    }
  }

  private final CoreLoop loop;
  private final BiConsumer<LedgerCall, Consumer<Answer>> handler;
  private final BooleanSupplier paused;
  private final SharedCapacity pendingCalls;
  private final ArrayDeque<CallGroup> submissions = new ArrayDeque<>();
  private final SequencedMap<InetAddress, ArrayDeque<CallGroup>> queriesByClient =
      new LinkedHashMap<>();
  private final Map<Class<?>, CallStatistics> statistics = new HashMap<>();
  private long sliceStartNanos;
  private int sliceCallCount;
  private long abandonedCount;

  CallQueue(
      CoreLoop loop,
      BiConsumer<LedgerCall, Consumer<Answer>> handler,
      BooleanSupplier paused,
      int maxPendingCalls) {
    this.loop = loop;
    this.handler = handler;
    this.paused = paused;
    this.pendingCalls = new SharedCapacity(maxPendingCalls);
    loop.addBackgroundWork(this);
  }

  long getAbandonedCount() {
    return abandonedCount;
  }

  long getPendingCalls() {
    return pendingCalls.getUsed();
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
    InetAddress client = exchange.getClientAddress();
    if (!pendingCalls.hasRoom(client, queryIndexes.cardinality())) {
      throw new ApiException(
          ProblemCode.OVERLOADED,
          "this address has pending_calls=%d, which is its share of the node's free_calls=%d"
              .formatted(pendingCalls.getHeld(client), pendingCalls.getFree()));
    }
    @Nullable LedgerCall[] unstartedCalls = calls.toArray(new LedgerCall[0]);
    CallGroup group = new CallGroup(exchange, unstartedCalls, submitIndexes, sink);
    // For a client that is alone, the first condition is half of the capacity.
    boolean isFull =
        pendingCalls.getHeld(client) > pendingCalls.getFree()
            || !pendingCalls.hasRoom(client, calls.size())
            || (!submissions.isEmpty()
                && group.startNanos - submissions.element().startNanos > MAX_SUBMIT_WAIT_NANOS);
    pendingCalls.addUsage(client, calls.size());
    if (!queryIndexes.isEmpty()) {
      queriesByClient
          .computeIfAbsent(client, _ -> new ArrayDeque<>())
          .add(new CallGroup(exchange, unstartedCalls, queryIndexes, sink));
    }
    if (isFull) {
      submitIndexes.stream()
          .forEach(
              index -> finishCall(group, index, getCounters(group.takeCall(index)), QUEUE_FULL));
    } else if (!submitIndexes.isEmpty()) {
      submissions.add(group);
    }
  }

  @Override
  public boolean hasRunnableWork() {
    return !queriesByClient.isEmpty() || (!submissions.isEmpty() && !paused.getAsBoolean());
  }

  @Override
  public void runSlice() {
    // Queries differ widely in cost, so clients take turns, and so do the requests of one client.
    beginSlice();
    while (!queriesByClient.isEmpty() && hasSliceBudget()) {
      Map.Entry<InetAddress, ArrayDeque<CallGroup>> client = queriesByClient.firstEntry();
      ArrayDeque<CallGroup> queries = client.getValue();
      startCalls(queries);
      if (queries.isEmpty()) {
        queriesByClient.remove(client.getKey());
      } else {
        queries.add(queries.remove());
        queriesByClient.putLast(client.getKey(), queries);
      }
    }
    if (!paused.getAsBoolean()) {
      beginSlice();
      startCalls(submissions);
    }
  }

  private void beginSlice() {
    sliceStartNanos = System.nanoTime();
    sliceCallCount = 0;
  }

  /** The first call always fits, so that every slice makes progress. */
  private boolean hasSliceBudget() {
    return sliceCallCount == 0
        || (sliceCallCount < SLICE_CALLS && System.nanoTime() - sliceStartNanos < SLICE_NANOS);
  }

  private void startCalls(ArrayDeque<CallGroup> queue) {
    for (; !queue.isEmpty() && hasSliceBudget(); sliceCallCount++) {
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
    LedgerCall call = group.takeCall(index);
    CallStatistics counters = getCounters(call);
    if (!group.exchange.isOpen()) {
      // Its client has retried by now, so serving it would double the work under overload.
      pendingCalls.addUsage(group.exchange.getClientAddress(), -1);
      abandonedCount++;
    } else if (!group.exchange.isWritable()) {
      finishCall(group, index, counters, SLOW_READER);
    } else {
      handler.accept(call, answer -> finishCall(group, index, counters, answer));
    }
  }

  private CallStatistics getCounters(LedgerCall call) {
    return statistics.computeIfAbsent(call.call().getClass(), _ -> new CallStatistics());
  }

  private void finishCall(CallGroup group, int index, CallStatistics counters, Answer answer) {
    pendingCalls.addUsage(group.exchange.getClientAddress(), -1);
    // A retryable problem is always a correct answer, and bounds the memory of a slow reader.
    Answer delivered =
        group.exchange.isOpen() && !group.exchange.isWritable() ? SLOW_READER : answer;
    counters.latency.recordNanos(System.nanoTime() - group.startNanos);
    if (delivered instanceof Answer.Problem problem) {
      counters.problemCounts[problem.code().ordinal()]++;
    }
    if (group.exchange.isOpen()) {
      group.sink.acceptAnswer(index, delivered);
    }
  }
}
