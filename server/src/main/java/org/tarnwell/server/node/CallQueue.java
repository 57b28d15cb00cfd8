package org.tarnwell.server.node;

import java.net.InetAddress;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.api.Answer;
import org.tarnwell.protocol.api.LedgerCall;
import org.tarnwell.protocol.api.ProblemCode;
import org.tarnwell.server.http.ApiException;
import org.tarnwell.server.http.Exchange;
import org.tarnwell.server.http.SharedCapacity;
import org.tarnwell.server.runtime.CoreLoop;
import org.tarnwell.server.runtime.LatencyHistogram;

/**
 * Admits client calls by ledger and {@link CallClass}, so that a saturated ledger takes neither the
 * time nor the capacity of the others (journal/call-admission.md). Confined to the core loop.
 */
final class CallQueue {
  /** A ledger may always have this many submissions in progress, whoever fills the verifier. */
  private static final int MIN_STARTED_SUBMISSIONS = 256;

  private static final Answer QUEUE_FULL =
      Answer.Problem.createProblem(
          ProblemCode.OVERLOADED, "the node's queue of such calls for this ledger is full");
  private static final Answer SLOW_READER =
      Answer.Problem.createProblem(
          ProblemCode.OVERLOADED, "the client has not read earlier answers");

  /** Receives the answer to the call at index. */
  interface AnswerSink {
    void acceptAnswer(int index, Answer answer);
  }

  /** Serves an admitted call, and calls reply once. */
  interface Handler {
    void handleCall(InetAddress client, LedgerCall call, Consumer<Answer> reply);
  }

  /** The latency and the answers of one kind of call. */
  static final class CallStatistics {
    final LatencyHistogram latency = new LatencyHistogram();
    final long[] problemCounts = new long[ProblemCode.values().length];
  }

  private final CoreLoop loop;
  private final Handler handler;
  private final BooleanSupplier verifierBacklogged;
  private final int maxPendingCalls;
  private final SharedCapacity pendingCalls;
  private final CallScheduler scheduler = new CallScheduler(System::nanoTime);
  private final Map<Integer, LedgerQueues> hostedLedgers = new HashMap<>();

  /** One for all, or a client could multiply its share by naming ledgers. */
  private final LedgerQueues otherLedgers;

  private final Map<Class<?>, CallStatistics> statistics = new HashMap<>();
  private long abandonedCount;

  CallQueue(
      CoreLoop loop, Handler handler, BooleanSupplier verifierBacklogged, int maxPendingCalls) {
    this.loop = loop;
    this.handler = handler;
    this.verifierBacklogged = verifierBacklogged;
    this.maxPendingCalls = maxPendingCalls;
    this.pendingCalls = new SharedCapacity(maxPendingCalls);
    this.otherLedgers = new LedgerQueues();
    loop.addBackgroundWork(scheduler);
  }

  void setHostedLedgers(Set<Integer> ledgers) {
    hostedLedgers.keySet().retainAll(ledgers);
    ledgers.forEach(ledger -> hostedLedgers.computeIfAbsent(ledger, _ -> new LedgerQueues()));
  }

  long getAbandonedCount() {
    return abandonedCount;
  }

  long getDelayNanos() {
    return scheduler.getDelayNanos();
  }

  long getPendingCalls() {
    return pendingCalls.getUsed();
  }

  Map<Class<?>, CallStatistics> getStatistics() {
    return statistics;
  }

  /** Throws {@link ApiException} if no call would be admitted, which saves decoding the request. */
  void requireRoom(Exchange exchange) {
    InetAddress client = exchange.getClientAddress();
    if (!pendingCalls.hasRoom(client, 1)) {
      throw new ApiException(
          ProblemCode.OVERLOADED,
          "this address has pending_calls=%d, which is its share of the node's free_calls=%d"
              .formatted(pendingCalls.getHeld(client), pendingCalls.getFree()));
    }
  }

  /** Answers each call through sink; one that is refused, within this method. */
  void submitCalls(Exchange exchange, List<LedgerCall> calls, AnswerSink sink) {
    InetAddress client = exchange.getClientAddress();
    long nowNanos = System.nanoTime();
    for (int index = 0; index < calls.size(); index++) {
      PendingCall pending = new PendingCall(exchange, sink, index, calls.get(index), nowNanos);
      if (!pending.ledger.offerCall(client, pending)) {
        pending.sendAnswer(QUEUE_FULL);
      }
    }
  }

  private final class LedgerQueues {
    final SharedCapacity ledgerCalls = new SharedCapacity(maxPendingCalls);
    final Map<CallClass, CallScheduler.Queue> queues = new EnumMap<>(CallClass.class);
    final int[] startedCounts = new int[CallClass.values().length];

    LedgerQueues() {
      for (CallClass type : CallClass.values()) {
        queues.put(type, scheduler.new Queue(type.getMaxWaitNanos(), () -> isPaused(type)));
      }
    }

    /** Submissions wait here, where their time is bounded, and not in the verifier's queue. */
    private boolean isPaused(CallClass type) {
      return (type == CallClass.SUBMISSION || type == CallClass.ESCALATION)
          && startedCounts[type.ordinal()] >= MIN_STARTED_SUBMISSIONS
          && verifierBacklogged.getAsBoolean();
    }

    /**
     * A client that is alone gets a third of the capacity for one ledger's submissions, and two
     * thirds for all its calls. All clients together leave an eighth to the other ledgers.
     */
    boolean offerCall(InetAddress client, PendingCall call) {
      boolean isSubmission = call.type == CallClass.SUBMISSION;
      CallScheduler.Queue queue = Objects.requireNonNull(queues.get(call.type));
      long freeCount = pendingCalls.getFree();
      boolean isAdmitted =
          pendingCalls.hasRoom(client, 1)
              && ledgerCalls.getHeld(client) <= (isSubmission ? freeCount / 2 : 2 * freeCount)
              && ledgerCalls.getFree() > maxPendingCalls / 8
              // Otherwise thousands of clients would each find their own queue empty.
              && !(isSubmission && queue.isTurnOverdue(call.arrivalNanos))
              && queue.offerTask(client, call, call.arrivalNanos);
      if (isAdmitted) {
        addUsage(client, 1);
      }
      return isAdmitted;
    }

    void addUsage(InetAddress client, int count) {
      pendingCalls.addUsage(client, count);
      ledgerCalls.addUsage(client, count);
    }
  }

  private final class PendingCall implements CallScheduler.Task {
    final Exchange exchange;
    final AnswerSink sink;
    final int index;
    final long arrivalNanos;
    final CallClass type;
    final LedgerQueues ledger;
    final CallStatistics counters;

    /** Null once started. */
    @Nullable LedgerCall call;

    PendingCall(Exchange exchange, AnswerSink sink, int index, LedgerCall call, long arrivalNanos) {
      this.exchange = exchange;
      this.sink = sink;
      this.index = index;
      this.call = call;
      this.arrivalNanos = arrivalNanos;
      this.type = CallClass.classifyCall(call);
      this.ledger = hostedLedgers.getOrDefault(call.ledger(), otherLedgers);
      this.counters = statistics.computeIfAbsent(call.call().getClass(), _ -> new CallStatistics());
    }

    @Override
    public void startCall() {
      LedgerCall started = Objects.requireNonNull(call);
      call = null;
      if (!exchange.isOpen()) {
        // Its client has retried by now, so serving it would double the work under overload.
        ledger.addUsage(exchange.getClientAddress(), -1);
        abandonedCount++;
      } else if (!exchange.isWritable()) {
        finishCall(SLOW_READER);
      } else {
        ledger.startedCounts[type.ordinal()]++;
        loop.runEvent(
            () -> handler.handleCall(exchange.getClientAddress(), started, this::acceptAnswer));
      }
    }

    @Override
    public void expireCall() {
      finishCall(QUEUE_FULL);
    }

    private void acceptAnswer(Answer answer) {
      ledger.startedCounts[type.ordinal()]--;
      // A retryable problem is always a correct answer, and bounds the memory of a slow reader.
      finishCall(exchange.isOpen() && !exchange.isWritable() ? SLOW_READER : answer);
    }

    private void finishCall(Answer answer) {
      ledger.addUsage(exchange.getClientAddress(), -1);
      sendAnswer(answer);
    }

    void sendAnswer(Answer answer) {
      counters.latency.recordNanos(System.nanoTime() - arrivalNanos);
      if (answer instanceof Answer.Problem problem) {
        counters.problemCounts[problem.code().ordinal()]++;
      }
      if (exchange.isOpen()) {
        sink.acceptAnswer(index, answer);
      }
    }
  }
}
