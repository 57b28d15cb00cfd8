package org.tarnwell.lab.transport;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.URI;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.stream.Gatherers;
import org.tarnwell.client.WireFormat;
import org.tarnwell.client.transport.Transport;
import org.tarnwell.protocol.Limits;
import org.tarnwell.protocol.api.Answer;
import org.tarnwell.protocol.api.Batch;
import org.tarnwell.protocol.api.LedgerCall;

/**
 * Sends calls to a chosen node, which the SDK does not offer, in batches. It neither retries nor
 * verifies, and answers a batch's calls only when its response is complete. Thread-safe.
 */
public final class BatchCaller {
  private static final WireFormat FORMAT = WireFormat.BINARY;
  private static final Executor FLUSH_EXECUTOR =
      CompletableFuture.delayedExecutor(5, TimeUnit.MILLISECONDS);

  private record PendingCall(LedgerCall call, CompletableFuture<Answer> answer) {}

  private final Transport transport;
  private final Duration timeout;

  /** Guarded by this. Each list has a flush scheduled. */
  private final Map<String, List<PendingCall>> queuesByUrl = new HashMap<>();

  public BatchCaller(Transport transport, Duration timeout) {
    this.transport = transport;
    this.timeout = timeout;
  }

  public synchronized CompletableFuture<Answer> sendCall(String nodeUrl, LedgerCall call) {
    List<PendingCall> queue = queuesByUrl.computeIfAbsent(nodeUrl, _ -> new ArrayList<>());
    queue.add(new PendingCall(call, new CompletableFuture<>()));
    if (queue.size() == 1) {
      FLUSH_EXECUTOR.execute(() -> flushQueue(nodeUrl));
    }
    return queue.getLast().answer();
  }

  private synchronized List<PendingCall> takeQueue(String nodeUrl) {
    return Objects.requireNonNull(queuesByUrl.remove(nodeUrl));
  }

  private void flushQueue(String nodeUrl) {
    takeQueue(nodeUrl).stream()
        .gather(Gatherers.windowFixed(Limits.MAX_BATCH_CALLS))
        .forEach(
            calls ->
                transport.sendExchange(
                    new Transport.Exchange(
                        URI.create(nodeUrl + "/v1/batch"),
                        FORMAT.getMediaType(),
                        FORMAT.encodeValue(
                            Batch.class, new Batch(calls.stream().map(PendingCall::call).toList())),
                        timeout),
                    new BatchResponse(calls)));
  }

  private static final class BatchResponse implements Transport.ResponseHandler {
    private final List<PendingCall> calls;
    private final ByteArrayOutputStream body = new ByteArrayOutputStream();
    private int status;

    BatchResponse(List<PendingCall> calls) {
      this.calls = calls;
    }

    @Override
    public void onStatus(int status) {
      this.status = status;
    }

    @Override
    public void onData(ByteBuffer data) {
      byte[] bytes = new byte[data.remaining()];
      data.get(bytes);
      body.writeBytes(bytes);
    }

    @Override
    public void onComplete() {
      byte[] bytes = body.toByteArray();
      try {
        for (int offset = 0; status == 200 && offset < bytes.length; ) {
          int length = ByteBuffer.wrap(bytes).getInt(offset);
          Batch.Item item =
              FORMAT.decodeValue(Batch.Item.class, bytes, offset + Integer.BYTES, length);
          calls.get(item.index()).answer().complete(item.answer());
          offset += Integer.BYTES + length;
        }
        onFailure(new IOException("the response with status=" + status + " omits the answer"));
      } catch (RuntimeException malformed) {
        onFailure(malformed);
      }
    }

    /** Has no effect on the calls that are answered. */
    @Override
    public void onFailure(Throwable cause) {
      calls.forEach(call -> call.answer().completeExceptionally(cause));
    }
  }
}
