package org.tarnwell.lab.transport;

import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import java.io.IOException;
import java.net.URI;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Deque;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;
import org.tarnwell.client.transport.Transport;

/**
 * A keep-alive connection that carries one exchange at a time. State is confined to its event loop.
 */
@SuppressWarnings("FutureReturnValueIgnored")
final class HttpConnection extends SimpleChannelInboundHandler<HttpObject> {
  /**
   * Shorter than a server's idle timeout, so that a request does not race with the server's close.
   */
  private static final long MAX_IDLE_NS = TimeUnit.SECONDS.toNanos(100);

  private final Channel channel;
  private final Deque<HttpConnection> pool;
  private final long oneWayDelayNs;
  private volatile long idleSinceNs = System.nanoTime();
  private @Nullable ActiveExchange active;
  private boolean keepAlive;

  HttpConnection(Channel channel, Deque<HttpConnection> pool, long oneWayDelayNs) {
    this.channel = channel;
    this.pool = pool;
    this.oneWayDelayNs = oneWayDelayNs;
  }

  boolean isReusable() {
    return channel.isActive() && System.nanoTime() - idleSinceNs < MAX_IDLE_NS;
  }

  void closeConnection() {
    channel.close();
  }

  void startExchange(Transport.Exchange exchange, Transport.ResponseHandler handler) {
    if (oneWayDelayNs > 0) {
      runDelayed(() -> writeRequest(exchange, handler));
    } else if (channel.eventLoop().inEventLoop()) {
      writeRequest(exchange, handler);
    } else {
      channel.eventLoop().execute(() -> writeRequest(exchange, handler));
    }
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, HttpObject message) {
    ActiveExchange exchange = active;
    if (exchange == null || message.decoderResult().isFailure()) {
      abortExchange(
          new IOException("invalid or unsolicited HTTP response", message.decoderResult().cause()));
      return;
    }
    if (message instanceof HttpResponse response) {
      keepAlive = HttpUtil.isKeepAlive(response);
      int status = response.status().code();
      exchange.deliverEvent(() -> exchange.handler.onStatus(status));
    }
    if (message instanceof HttpContent content && content.content().isReadable()) {
      ByteBuffer data =
          oneWayDelayNs > 0
              ? ByteBuffer.wrap(ByteBufUtil.getBytes(content.content()))
              : content.content().nioBuffer();
      exchange.deliverEvent(() -> exchange.handler.onData(data));
    }
    if (message instanceof LastHttpContent) {
      active = null;
      idleSinceNs = System.nanoTime();
      if (keepAlive) {
        pool.addFirst(this);
      } else {
        closeConnection();
      }
      exchange.deliverEvent(() -> exchange.endExchange(null));
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    if (active == null) {
      pool.removeLastOccurrence(this);
    }
    abortExchange(new IOException("the connection closed"));
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    abortExchange(cause);
  }

  private void writeRequest(Transport.Exchange exchange, Transport.ResponseHandler handler) {
    if (!channel.isActive()) {
      handler.onFailure(new IOException("the connection closed"));
      return;
    }
    active = new ActiveExchange(handler, exchange.timeout());
    URI uri = exchange.uri();
    byte[] body = exchange.body();
    FullHttpRequest request =
        new DefaultFullHttpRequest(
            HttpVersion.HTTP_1_1,
            body == null ? HttpMethod.GET : HttpMethod.POST,
            uri.getRawQuery() == null
                ? uri.getRawPath()
                : uri.getRawPath() + "?" + uri.getRawQuery(),
            body == null ? Unpooled.EMPTY_BUFFER : Unpooled.wrappedBuffer(body));
    request
        .headers()
        .add(HttpHeaderNames.HOST, uri.getRawAuthority())
        .add(HttpHeaderNames.ACCEPT, exchange.mediaType());
    if (body != null) {
      request
          .headers()
          .add(HttpHeaderNames.CONTENT_TYPE, exchange.mediaType())
          .addInt(HttpHeaderNames.CONTENT_LENGTH, body.length);
    }
    channel.writeAndFlush(request).addListener(ChannelFutureListener.CLOSE_ON_FAILURE);
  }

  private void abortExchange(Throwable cause) {
    ActiveExchange exchange = active;
    active = null;
    closeConnection();
    if (exchange != null) {
      exchange.deliverEvent(() -> exchange.endExchange(cause));
    }
  }

  /** Equal delays on one event loop keep the events in order. */
  private void runDelayed(Runnable event) {
    channel.eventLoop().schedule(event, oneWayDelayNs, TimeUnit.NANOSECONDS);
  }

  private final class ActiveExchange {
    private final Transport.ResponseHandler handler;
    private final Future<?> timer;
    private boolean ended;

    ActiveExchange(Transport.ResponseHandler handler, Duration timeout) {
      this.handler = handler;
      this.timer =
          channel
              .eventLoop()
              .schedule(
                  () ->
                      endExchange(
                          new TimeoutException("no complete response within timeout=" + timeout)),
                  timeout.toNanos(),
                  TimeUnit.NANOSECONDS);
    }

    void deliverEvent(Runnable event) {
      if (oneWayDelayNs > 0) {
        runDelayed(() -> runEvent(event));
      } else {
        runEvent(event);
      }
    }

    private void runEvent(Runnable event) {
      try {
        if (!ended) {
          event.run();
        }
      } catch (RuntimeException exception) {
        endExchange(exception);
      }
    }

    void endExchange(@Nullable Throwable failure) {
      if (ended) {
        return;
      }
      ended = true;
      timer.cancel(false);
      if (failure == null) {
        handler.onComplete();
        return;
      }
      // With a delay, the connection may already carry a later exchange.
      if (this.equals(active)) {
        keepAlive = false;
        closeConnection();
      }
      handler.onFailure(failure);
    }
  }
}
