package org.tarnwell.client;

import java.net.URI;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.tarnwell.client.transport.Transport;
import org.tarnwell.protocol.Limits;
import org.tarnwell.protocol.api.Answer;
import org.tarnwell.protocol.api.Batch;
import org.tarnwell.protocol.api.Call;
import org.tarnwell.protocol.api.LedgerCall;
import org.tarnwell.protocol.api.ProblemCode;
import org.tarnwell.protocol.encoding.Json;
import org.tarnwell.protocol.encoding.MalformedException;

/**
 * Combines calls to one node into batch requests, at the times that its {@link BatchPacer} allows.
 * Reads and calls for credits wait longer for a submission to travel with (journal/client-cost.md).
 */
@SuppressWarnings("FutureReturnValueIgnored")
final class NodeBatcher {
  private static final int MAX_QUEUED_CALLS = 64 * Limits.MAX_BATCH_CALLS;
  private static final int MAX_ITEM_BYTES = 4 << 20;

  /** A third of the time for which the JDK caches a name's addresses. */
  private static final long URL_CHECK_INTERVAL_NS = 10_000_000_000L;

  private final String nodeUrl;
  private final NodeUrlPolicy urlPolicy;
  private final URI batchUri;
  private final Transport transport;
  private final ClientOptions options;
  private final Scheduler scheduler;
  private final Duration exchangeTimeout;
  private final long spacingNs;

  /** Half of the smallest body that the node or its proxy has refused as too large. */
  private final AtomicInteger maxBodyBytes = new AtomicInteger(Integer.MAX_VALUE);

  // Guarded by this.
  private final Deque<Attempt> queue = new ArrayDeque<>();
  private final BatchPacer pacer;
  private boolean hasUrgentCall;
  private boolean flushScheduled;
  private long flushNs;
  private boolean isUrlChecked;
  private long nextUrlCheckNs = System.nanoTime();
  private volatile @Nullable String urlRefusal;

  /**
   * One transmission of a call.
   *
   * @param operation the attempt is dropped if this completes while the attempt is queued
   * @param receiver gets at most one answer; an UNAVAILABLE problem stands for a failed exchange
   * @param delegated the request of call, if a session may sign it
   */
  record Attempt(
      LedgerCall call,
      java.util.concurrent.Future<?> operation,
      Consumer<Answer> receiver,
      SessionSigner.@Nullable DelegatedRequest delegated) {
    Attempt(LedgerCall call, java.util.concurrent.Future<?> operation, Consumer<Answer> receiver) {
      this(call, operation, receiver, null);
    }
  }

  NodeBatcher(
      String nodeUrl,
      NodeUrlPolicy urlPolicy,
      Transport transport,
      ClientOptions options,
      Scheduler scheduler,
      Timing timing,
      AtomicInteger sharedInFlightCount) {
    this.nodeUrl = nodeUrl;
    this.urlPolicy = urlPolicy;
    this.isUrlChecked = urlPolicy.isChainHost(nodeUrl);
    this.urlRefusal = isUrlChecked ? urlPolicy.findRefusal(nodeUrl) : null;
    this.batchUri = resolveUri(nodeUrl, "/v1/batch");
    this.transport = transport;
    this.options = options;
    this.scheduler = scheduler;
    this.exchangeTimeout = timing.getExchangeTimeout();
    this.spacingNs = options.batchSpacing().toNanos();
    this.pacer = new BatchPacer(spacingNs, sharedInFlightCount);
  }

  static URI resolveUri(String baseUrl, String path) {
    return URI.create(baseUrl.endsWith("/") ? baseUrl + path.substring(1) : baseUrl + path);
  }

  void enqueueAttempt(Attempt attempt) {
    options.listener().onSend(nodeUrl, attempt.call);
    boolean accepted;
    List<Attempt> batch;
    synchronized (this) {
      accepted = queue.size() < MAX_QUEUED_CALLS && queue.add(attempt);
      hasUrgentCall |= !isDeferrable(attempt.call.call());
      batch = takeBatch();
    }
    sendBatches(batch);
    if (!accepted) {
      deliverAnswer(
          attempt,
          Answer.Problem.createProblem(
              ProblemCode.OVERLOADED,
              "the client has queued " + MAX_QUEUED_CALLS + " calls for this node"));
    }
  }

  private static boolean isDeferrable(Call call) {
    return call instanceof Call.GetCredit || call instanceof Call.Read;
  }

  /** Returns the calls to send now, or none after arranging a later flush. */
  private synchronized List<Attempt> takeBatch() {
    if (queue.isEmpty() || !pacer.hasCapacity()) {
      return List.of();
    }
    long nowNs = System.nanoTime();
    if (nowNs - nextUrlCheckNs >= 0) {
      nextUrlCheckNs = nowNs + URL_CHECK_INTERVAL_NS;
      if (!urlPolicy.isChainHost(nodeUrl)) {
        Thread.startVirtualThread(this::checkUrl);
      }
    }
    if (!isUrlChecked) {
      return List.of();
    }
    long dueNs = pacer.computeDueNs(hasUrgentCall, nowNs);
    if (dueNs - nowNs > 0 && queue.size() < Limits.MAX_BATCH_CALLS) {
      if (!flushScheduled || flushNs - dueNs > (dueNs - nowNs) / 2 + spacingNs) {
        flushScheduled = true;
        flushNs = dueNs;
        scheduler.scheduleTask(dueNs - nowNs, () -> onFlushTimer(dueNs));
      }
      return List.of();
    }
    List<Attempt> batch = new ArrayList<>(Math.min(queue.size(), Limits.MAX_BATCH_CALLS));
    while (!queue.isEmpty() && batch.size() < Limits.MAX_BATCH_CALLS) {
      Attempt attempt = queue.remove();
      if (!attempt.operation.isDone()) {
        batch.add(attempt);
      }
    }
    hasUrgentCall &= !queue.isEmpty();
    if (!batch.isEmpty()) {
      pacer.recordSend(nowNs);
    }
    return batch;
  }

  /** Only the first check delays calls. */
  private void checkUrl() {
    urlRefusal = urlPolicy.findRefusal(nodeUrl);
    synchronized (this) {
      isUrlChecked = true;
    }
    sendBatches(takeBatch());
  }

  private void onFlushTimer(long dueNs) {
    synchronized (this) {
      flushScheduled &= flushNs != dueNs;
    }
    sendBatches(takeBatch());
  }

  private void sendBatches(List<Attempt> firstBatch) {
    for (List<Attempt> batch = firstBatch; !batch.isEmpty(); batch = takeBatch()) {
      sendBatch(batch);
    }
  }

  /** batch must already count as in flight. */
  private void sendBatch(List<Attempt> batch) {
    int maxItemBytes = MAX_ITEM_BYTES;
    for (Attempt attempt : batch) {
      if (attempt.call.call() instanceof Call.GetUpdates) {
        maxItemBytes = Json.MAX_DOCUMENT_BYTES;
      }
    }
    String refusal = urlRefusal;
    if (refusal != null) {
      new BatchResponse(batch, 0, 0)
          .endBatch(Answer.Problem.createProblem(ProblemCode.UNAVAILABLE, refusal));
      return;
    }
    byte[] body =
        options.format().encodeValue(Batch.class, new Batch(SessionSigner.signCalls(batch)));
    if (body.length > maxBodyBytes.get() && batch.size() > 1) {
      sendHalves(batch);
      return;
    }
    transport.sendExchange(
        new Transport.Exchange(batchUri, options.format().getMediaType(), body, exchangeTimeout),
        new BatchResponse(batch, body.length, maxItemBytes));
  }

  private void sendHalves(List<Attempt> batch) {
    synchronized (this) {
      pacer.recordSend(System.nanoTime());
    }
    sendBatch(batch.subList(0, batch.size() / 2));
    sendBatch(batch.subList(batch.size() / 2, batch.size()));
  }

  private void deliverAnswer(Attempt attempt, Answer answer) {
    options.listener().onAnswer(nodeUrl, attempt.call, answer);
    attempt.receiver.accept(answer);
  }

  private final class BatchResponse implements Transport.ResponseHandler {
    private final List<Attempt> attempts;
    private final int requestBytes;
    private final BitSet answered = new BitSet();
    private final ResponseBuffer body;
    private final long sendNs = System.nanoTime();
    private int status;

    BatchResponse(List<Attempt> attempts, int requestBytes, int maxItemBytes) {
      this.requestBytes = requestBytes;
      this.attempts = attempts;
      this.body = new ResponseBuffer(options.format(), maxItemBytes);
    }

    @Override
    public void onStatus(int status) {
      this.status = status;
    }

    @Override
    public void onData(ByteBuffer data) {
      body.appendData(data);
      if (status == 200) {
        body.drainItems(this::onItem);
      }
    }

    @Override
    public void onComplete() {
      if (status == ProblemCode.TOO_LARGE.getHttpStatus()) {
        maxBodyBytes.accumulateAndGet(requestBytes / 2, Math::min);
        if (attempts.size() > 1) {
          sendHalves(attempts);
          return;
        }
      }
      finishBatch(
          status == 200
              ? Answer.Problem.createProblem(
                  ProblemCode.UNAVAILABLE, "the batch response ended without an answer")
              : body.decodeProblem(status));
    }

    @Override
    public void onFailure(Throwable failure) {
      Throwable cause = Scheduler.unwrapFailure(failure);
      finishBatch(
          Answer.Problem.createProblem(
              cause instanceof MalformedException ? ProblemCode.MALFORMED : ProblemCode.UNAVAILABLE,
              "exchange failed: " + cause));
    }

    private void onItem(Batch.Item item) {
      int index = item.index();
      if (index < 0 || index >= attempts.size() || answered.get(index)) {
        throw new MalformedException(
            "item index=" + index + " is repeated or outside callCount=" + attempts.size());
      }
      LedgerCall call = attempts.get(index).call;
      if (answered.isEmpty() && !call.escalate() && !call.call().isWatch()) {
        synchronized (NodeBatcher.this) {
          pacer.recordAnswer(sendNs, System.nanoTime());
        }
      }
      answered.set(index);
      deliverAnswer(attempts.get(index), item.answer());
    }

    private void finishBatch(Answer.Problem problem) {
      endBatch(problem);
      sendBatches(takeBatch());
    }

    private void endBatch(Answer.Problem problem) {
      synchronized (NodeBatcher.this) {
        pacer.recordEnd();
      }
      for (int index = answered.nextClearBit(0);
          index < attempts.size();
          index = answered.nextClearBit(index + 1)) {
        deliverAnswer(attempts.get(index), problem);
      }
    }
  }
}
