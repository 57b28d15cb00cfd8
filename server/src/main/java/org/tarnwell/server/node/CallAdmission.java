package org.tarnwell.server.node;

import java.net.InetAddress;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.api.Answer;
import org.tarnwell.protocol.api.LedgerCall;
import org.tarnwell.protocol.api.ProblemCode;
import org.tarnwell.protocol.update.Result;
import org.tarnwell.server.config.ResourceLimits;
import org.tarnwell.server.http.ApiException;
import org.tarnwell.server.http.Exchange;
import org.tarnwell.server.http.SharedCapacity;
import org.tarnwell.server.runtime.CoreLoop;
import org.tarnwell.server.runtime.LatencyHistogram;
import org.tarnwell.server.runtime.Mailbox;

/**
 * Shares a node's capacity for pending calls among clients and ledgers, passes the admitted calls
 * to the {@link CallDispatcher}, and writes their answers (journal/call-pipeline.md). Confined to
 * the API loop, unless a method says otherwise.
 */
final class CallAdmission {
  static final Answer QUEUE_FULL =
      Answer.Problem.createProblem(
          ProblemCode.OVERLOADED, "the node's queue of such calls for this ledger is full");
  private static final Answer SLOW_READER =
      Answer.Problem.createProblem(
          ProblemCode.OVERLOADED, "the client has not read earlier answers");

  /**
   * At most this many answers and history entries wait for their encoding on the API loop. The core
   * loop encodes the excess, so a flood of large pages delays no other answer for long.
   */
  static final int MAX_UNENCODED_ITEMS = 8192;

  /** Encodes the answers of one exchange. */
  interface AnswerEncoder {
    /** Runs on either loop. Returns the task that writes the answer to the call at index. */
    Runnable encodeAnswer(int index, Answer answer);
  }

  /** The latency and the answers of one kind of call. */
  static final class CallStatistics {
    final LatencyHistogram latency = new LatencyHistogram();
    final long[] problemCounts = new long[ProblemCode.values().length];
  }

  private final Mailbox toCore;
  private final Mailbox fromCore;
  private final CallDispatcher dispatcher;

  /** See {@link CallSizes#countUnits}. */
  private final int unitsPerCall;

  private final long maxUnits;
  private final SharedCapacity pendingCalls;
  private final Map<Integer, SharedCapacity> hostedLedgers = new HashMap<>();

  /** One for all, or a client could multiply its share by naming ledgers. */
  private final SharedCapacity otherLedgers;

  private final AtomicInteger unencodedItemCount = new AtomicInteger();
  private final Map<Class<?>, CallStatistics> statistics = new HashMap<>();
  private long abandonedCount;

  CallAdmission(CoreLoop apiLoop, CoreLoop core, CallDispatcher dispatcher, ResourceLimits limits) {
    this.toCore = new Mailbox(apiLoop, core);
    this.fromCore = new Mailbox(core, apiLoop);
    this.dispatcher = dispatcher;
    this.unitsPerCall = limits.getSubmissionsPerCall();
    this.maxUnits = (long) unitsPerCall * limits.getMaxPendingCalls();
    this.pendingCalls = new SharedCapacity(maxUnits);
    this.otherLedgers = new SharedCapacity(maxUnits);
  }

  /** Call it on the core loop. */
  void setHostedLedgers(Set<Integer> ledgers) {
    dispatcher.setHostedLedgers(ledgers);
    fromCore.sendTask(
        () -> {
          hostedLedgers.keySet().retainAll(ledgers);
          for (int ledger : ledgers) {
            hostedLedgers.computeIfAbsent(ledger, _ -> new SharedCapacity(maxUnits));
          }
        });
  }

  long getAbandonedCount() {
    return abandonedCount;
  }

  long getPendingCalls() {
    return pendingCalls.getUsed() / unitsPerCall;
  }

  Map<Class<?>, CallStatistics> getStatistics() {
    return statistics;
  }

  /** Throws {@link ApiException} if no call would be admitted, which saves decoding the request. */
  void requireRoom(Exchange exchange) {
    InetAddress client = exchange.getClientAddress();
    if (!pendingCalls.hasRoom(client, unitsPerCall)) {
      throw new ApiException(
          ProblemCode.OVERLOADED,
          "this address has pending_calls=%d, which is its share of the node's free_calls=%d"
              .formatted(
                  pendingCalls.getHeld(client) / unitsPerCall,
                  pendingCalls.getFree() / unitsPerCall));
    }
  }

  /** Answers each call through encoder; one that is refused, possibly within this method. */
  void submitCalls(Exchange exchange, List<LedgerCall> calls, AnswerEncoder encoder) {
    long nowNanos = System.nanoTime();
    for (int index = 0; index < calls.size(); index++) {
      LedgerCall call = calls.get(index);
      CallClass type = CallClass.classifyCall(call);
      PendingCall pending = new PendingCall(exchange, encoder, index, call, nowNanos);
      if (hasRoom(pending, type)) {
        pending.addUsage(1);
        pending.fingerprint = CredentialCache.findFingerprint(call);
        toCore.sendTask(() -> dispatcher.offerCall(call, type, pending));
      } else {
        pending.writeAnswer(QUEUE_FULL, null);
      }
    }
  }

  /**
   * A client that is alone gets a third of the capacity for one ledger's submissions, and two
   * thirds for all its calls. All clients together leave an eighth to the other ledgers, and each
   * leaves a part of the rest to the next client.
   */
  private boolean hasRoom(PendingCall call, CallClass type) {
    long freeCount = pendingCalls.getFree();
    long heldCount = call.ledgerCalls.getHeld(call.client);
    return pendingCalls.hasRoom(call.client, call.units)
        && heldCount <= (type == CallClass.SUBMISSION ? freeCount / 2 : 2 * freeCount)
        && heldCount < 4 * (call.ledgerCalls.getFree() - maxUnits / 8);
  }

  /**
   * Runs query on the core loop, and then its result on the API loop. query may throw {@link
   * ApiException}, and must not read the request, which is released by then.
   */
  void submitQuery(Exchange exchange, Supplier<Runnable> query) {
    InetAddress client = exchange.getClientAddress();
    toCore.sendTask(() -> dispatcher.offerQuery(client, () -> runQuery(exchange, query)));
  }

  private void runQuery(Exchange exchange, Supplier<Runnable> query) {
    if (exchange.isOpen()) {
      try {
        fromCore.sendTask(query.get());
      } catch (ApiException exception) {
        fromCore.sendTask(() -> exchange.respondProblem(exception));
      }
    }
  }

  /** Returns the cost of encoding answer, in the unit of {@link #MAX_UNENCODED_ITEMS}. */
  private static int countItems(Answer answer) {
    return switch (answer) {
      case Answer.Outcome outcome ->
          outcome.proof().result() instanceof Result.RowOutcomes rows
              ? rows.request().getWeight()
              : 1;
      case Answer.Problem _, Answer.Head _, Answer.ProvenGrant _ -> 1;
      case Answer.GrantsPage all -> countItems(all.page()) + all.grants().size();
      case Answer.WalletPage page -> 1 + page.entries().size();
      // Their size has no small bound.
      default -> MAX_UNENCODED_ITEMS + 1;
    };
  }

  /** The methods of the interface run on the core loop. */
  private final class PendingCall implements CallDispatcher.AdmittedCall {
    final Exchange exchange;
    final InetAddress client;
    final AnswerEncoder encoder;
    final int index;
    final int units;
    final long arrivalNanos;
    final SharedCapacity ledgerCalls;
    final CallStatistics counters;
    @Nullable UUID fingerprint;

    PendingCall(
        Exchange exchange, AnswerEncoder encoder, int index, LedgerCall call, long arrivalNanos) {
      this.exchange = exchange;
      this.client = exchange.getClientAddress();
      this.encoder = encoder;
      this.index = index;
      this.units = CallSizes.countUnits(call, unitsPerCall);
      this.arrivalNanos = arrivalNanos;
      this.ledgerCalls = hostedLedgers.getOrDefault(call.ledger(), otherLedgers);
      this.counters = statistics.computeIfAbsent(call.call().getClass(), _ -> new CallStatistics());
    }

    @Override
    public InetAddress getClient() {
      return client;
    }

    @Override
    public long getArrivalNanos() {
      return arrivalNanos;
    }

    @Override
    public @Nullable UUID getFingerprint() {
      return fingerprint;
    }

    @Override
    public boolean dropIfUnread() {
      if (!exchange.isOpen()) {
        // Its client has retried by now, so serving it would double the work under overload.
        fromCore.sendTask(
            () -> {
              addUsage(-1);
              abandonedCount++;
            });
        return true;
      }
      if (!exchange.isWritable()) {
        sendAnswer(SLOW_READER);
        return true;
      }
      return false;
    }

    @Override
    public void sendAnswer(Answer answer) {
      int itemCount = countItems(answer);
      if (unencodedItemCount.get() + itemCount <= MAX_UNENCODED_ITEMS) {
        unencodedItemCount.addAndGet(itemCount);
        fromCore.sendTask(
            () -> {
              finishCall(answer, null);
              unencodedItemCount.addAndGet(-itemCount);
            });
      } else {
        Answer sent = hasSlowReader() ? SLOW_READER : answer;
        Runnable write = encoder.encodeAnswer(index, sent);
        fromCore.sendTask(() -> finishCall(sent, write));
      }
    }

    /** A retryable problem is always a correct answer, and bounds the memory of a slow reader. */
    private boolean hasSlowReader() {
      return exchange.isOpen() && !exchange.isWritable();
    }

    /** write is null if answer is not encoded yet. */
    private void finishCall(Answer answer, @Nullable Runnable write) {
      addUsage(-1);
      if (hasSlowReader()) {
        writeAnswer(SLOW_READER, null);
      } else {
        writeAnswer(answer, write);
      }
    }

    void addUsage(int count) {
      pendingCalls.addUsage(client, (long) count * units);
      ledgerCalls.addUsage(client, (long) count * units);
    }

    void writeAnswer(Answer answer, @Nullable Runnable write) {
      counters.latency.recordNanos(System.nanoTime() - arrivalNanos);
      if (answer instanceof Answer.Problem problem) {
        counters.problemCounts[problem.code().ordinal()]++;
      }
      if (exchange.isOpen()) {
        (write == null ? encoder.encodeAnswer(index, answer) : write).run();
      }
    }
  }
}
