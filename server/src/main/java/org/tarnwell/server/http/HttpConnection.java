package org.tarnwell.server.http;

import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.handler.codec.http.*;
import io.netty.util.ReferenceCountUtil;
import java.io.ByteArrayOutputStream;
import java.net.InetAddress;
import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.api.ProblemCode;
import org.tarnwell.server.runtime.CoreLoop;
import org.tarnwell.server.runtime.Sockets;

/**
 * One HTTP/1.1 connection. It serves one exchange at a time, and stops reading while others wait.
 * Confined to its listener's loop; its {@link HttpSocket} reads and writes the socket.
 */
@SuppressWarnings("FutureReturnValueIgnored")
final class HttpConnection {
  private static final int MAX_PIPELINED_REQUESTS = 64;
  private static final long TRANSFER_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(30);

  /** An estimate of the heap that a request line or a header takes beyond its text. */
  static final int LINE_OVERHEAD_BYTES = 128;

  /** Closing with unread input sends a reset, which can discard the last response. */
  private static final int LINGER_MS = 1000;

  /**
   * TCP shows a half-close and an abandoned request alike. A client that half-closes does so right
   * after its request, and one that gives up has waited first.
   */
  private static final long HALF_CLOSE_WINDOW_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  private final HttpListener listener;
  private final Channel channel;
  private final HttpSocket socket;
  private final ArrayDeque<Exchange> pipelined = new ArrayDeque<>();

  /** While its thread closes the channel, that is briefly active and not writable. */
  private volatile boolean isAborted;

  private ClientQuota quota;
  private @Nullable HttpRequest receiving;
  private ByteArrayOutputStream receivedBody = new ByteArrayOutputStream(0);
  private @Nullable ApiException refusal;
  private @Nullable Runnable closeHandler;
  private int reservedBytes;
  private boolean busy;
  private boolean closing;
  private boolean inputEnded;
  private long requestEndNanos;
  private long activityNanos = System.nanoTime();
  private long drainedNanos = System.nanoTime();

  /** Runs on the socket's thread. {@link #openConnection} precedes every other event. */
  @SuppressWarnings("NullAway.Init")
  HttpConnection(HttpListener listener, Channel channel) {
    this.listener = listener;
    this.channel = channel;
    this.socket = new HttpSocket(this, listener.getLoop(), channel);
  }

  void openConnection(ClientQuota clientQuota) {
    quota = clientQuota;
    quota.connections.add(this);
    channel
        .closeFuture()
        .addListener(_ -> getLoop().runOnLoop(() -> getLoop().deferEvent(this::handleClose)));
  }

  HttpSocket getSocket() {
    return socket;
  }

  CoreLoop getLoop() {
    return listener.getLoop();
  }

  InetAddress getClientAddress() {
    return quota.address;
  }

  boolean isOpen() {
    return !isAborted && channel.isActive();
  }

  boolean isWritable(int additionalBytes) {
    return channel.bytesBeforeUnwritable() > additionalBytes;
  }

  void setCloseHandler(Runnable handler) {
    closeHandler = handler;
  }

  void chargeCalls(int count) {
    quota.chargeCalls(count);
  }

  /** May close this connection or others of its address, if they have too much output unread. */
  void chargeOutput(int byteCount) {
    quota.chargeOutput(byteCount);
  }

  /** Runs event, unless the connection takes no more input. */
  void handleInput(Runnable event) {
    if (refusal == null && !closing) {
      try {
        event.run();
      } catch (ApiException exception) {
        refuseConnection(exception);
      } catch (IllegalArgumentException exception) {
        // Netty parses some headers only when they are read.
        refuseConnection(
            new ApiException(
                ProblemCode.MALFORMED, "invalid HTTP request: " + exception.getMessage()));
      }
    }
  }

  void beginRequest(HttpRequest request, int headBytes) {
    requireBodyWithinLimit(HttpUtil.getContentLength(request, 0L));
    if (pipelined.size() >= MAX_PIPELINED_REQUESTS) {
      throw new ApiException(
          ProblemCode.OVERLOADED, "more than " + MAX_PIPELINED_REQUESTS + " pipelined requests");
    }
    reserveBytes(headBytes);
    receiving = request;
    activityNanos = System.nanoTime();
    if (!busy && HttpUtil.is100ContinueExpected(request)) {
      writeContent(new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.CONTINUE));
    }
  }

  static int estimateHeadBytes(HttpRequest request) {
    int bytes = LINE_OVERHEAD_BYTES + request.uri().length();
    for (Iterator<Map.Entry<CharSequence, CharSequence>> headers =
            request.headers().iteratorCharSequence();
        headers.hasNext(); ) {
      Map.Entry<CharSequence, CharSequence> header = headers.next();
      bytes += LINE_OVERHEAD_BYTES + header.getKey().length() + header.getValue().length();
    }
    return bytes;
  }

  private void reserveBytes(int bytes) {
    listener.reserveRequestBytes(quota.address, bytes);
    reservedBytes += bytes;
  }

  void appendContent(byte[] content, boolean isLast) {
    int length = content.length;
    requireBodyWithinLimit((long) receivedBody.size() + length);
    reserveBytes(length);
    receivedBody.writeBytes(content);
    if (isLast && receiving != null) {
      pipelined.add(new Exchange(this, receiving, receivedBody.toByteArray(), reservedBytes));
      reservedBytes = 0;
      receiving = null;
      requestEndNanos = System.nanoTime();
      receivedBody = new ByteArrayOutputStream(0);
      startNextExchange();
    }
  }

  private void requireBodyWithinLimit(long bytes) {
    int maxBodyBytes = listener.getMaxBodyBytes();
    if (bytes > maxBodyBytes) {
      throw new ApiException(
          ProblemCode.TOO_LARGE,
          "body has at least " + bytes + " bytes; the limit is " + maxBodyBytes);
    }
  }

  /** Answers the requests already received, then reports exception and closes. */
  void refuseConnection(ApiException exception) {
    refusal = exception;
    discardPartialRequest();
    startNextExchange();
  }

  void startNextExchange() {
    if (!busy && !closing && channel.isWritable()) {
      if (!pipelined.isEmpty()) {
        busy = true;
        listener.enqueueExchange(pipelined.remove());
      } else if (refusal != null) {
        // An HTTP/1.0 request closes its connection after the response.
        new Exchange(
                this,
                new DefaultHttpRequest(HttpVersion.HTTP_1_0, HttpMethod.GET, "/"),
                new byte[0],
                0)
            .respondProblem(refusal.toDocument());
      } else if (inputEnded) {
        closeAfterOutput();
      }
    }
    socket.setPaused(!closing && !pipelined.isEmpty());
  }

  void writeHead(HttpResponse response, boolean keepAlive) {
    if (!keepAlive) {
      response.headers().set(HttpHeaderNames.CONNECTION, HttpHeaderValues.CLOSE);
    }
    listener.finishHead(response);
    writeContent(response);
  }

  void writeContent(HttpObject message) {
    if (isOpen()) {
      getLoop().writeMessage(channel, message);
    } else {
      ReferenceCountUtil.release(message);
    }
  }

  void finishExchange(boolean keepAlive) {
    busy = false;
    closeHandler = null;
    activityNanos = System.nanoTime();
    if (!keepAlive && isOpen()) {
      closeAfterOutput();
    }
    startNextExchange();
  }

  private void closeAfterOutput() {
    closing = true;
    int lingerMs = refusal == null || inputEnded ? 0 : LINGER_MS;
    channel
        .writeAndFlush(Unpooled.EMPTY_BUFFER)
        .addListener(
            _ ->
                channel
                    .eventLoop()
                    .schedule(() -> channel.close(), lingerMs, TimeUnit.MILLISECONDS));
  }

  void handleInputEnd() {
    inputEnded = true;
    if (closing) {
      closeAfterOutput();
    } else if (busy && System.nanoTime() - requestEndNanos > HALF_CLOSE_WINDOW_NANOS) {
      abortConnection();
    } else {
      startNextExchange();
    }
  }

  /** Returns for how long no request has been in progress, or 0. */
  long getIdleNanos(long nowNanos) {
    return busy ? 0 : nowNanos - activityNanos;
  }

  long getUnsentBytes() {
    return isOpen() ? Sockets.getUnsentBytes(channel) : 0;
  }

  /** Closes the connection if it is idle, or slow to send a request or to read a response. */
  void enforceTimeouts(long nowNanos, long idleTimeoutNanos) {
    if (getUnsentBytes() == 0) {
      drainedNanos = nowNanos;
    }
    long timeoutNanos =
        receiving == null ? idleTimeoutNanos : Math.min(idleTimeoutNanos, TRANSFER_TIMEOUT_NANOS);
    if (!busy && nowNanos - activityNanos > timeoutNanos) {
      abortConnection();
    } else if (nowNanos - Math.max(drainedNanos, activityNanos) > TRANSFER_TIMEOUT_NANOS) {
      abortConnection();
    }
  }

  void abortConnection() {
    isAborted = true;
    closing = true;
    Sockets.abortConnection(channel);
  }

  private void discardPartialRequest() {
    listener.releaseRequestBytes(quota.address, reservedBytes);
    reservedBytes = 0;
    receivedBody = new ByteArrayOutputStream(0);
    receiving = null;
  }

  private void handleClose() {
    closing = true;
    discardPartialRequest();
    pipelined.forEach(
        exchange -> listener.releaseRequestBytes(quota.address, exchange.releaseRequest()));
    pipelined.clear();
    quota.connections.remove(this);
    listener.removeConnection(this);
    if (closeHandler != null) {
      getLoop().runEvent(closeHandler);
    }
  }
}
