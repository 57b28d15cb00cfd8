package org.tarnwell.server.http;

import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.handler.codec.http.*;
import java.net.InetSocketAddress;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;
import org.tarnwell.client.WireFormat;
import org.tarnwell.protocol.encoding.Bytes;
import org.tarnwell.protocol.encoding.Encoding;
import org.tarnwell.protocol.encoding.MalformedException;
import org.tarnwell.server.runtime.CoreLoop;
import org.tarnwell.server.runtime.Sockets;

/** A keep-alive HTTP connection, opened on demand, with one request at a time. */
@SuppressWarnings("ReferenceEquality")
public final class HttpClientConnection implements AutoCloseable {
  /** Exceeds any page of blocks. */
  public static final int MAX_PAGE_BYTES = 32 << 20;

  private static final String TIMEOUT_PREFIX = "no response within timeout_ms=";
  private static final Pattern URL =
      Pattern.compile("(https?)://((?:\\[[^]/]+]|[^:/]+)(:[0-9]+)?)((?:/[^?#\\s]*)?)");

  /**
   * The result of a request.
   *
   * @param status 0 if the connection failed or the request timed out
   * @param failure why status is 0
   */
  public record Response(int status, HttpHeaders headers, Bytes body, String failure) {
    private Response(String failure) {
      this(0, EmptyHttpHeaders.INSTANCE, Bytes.EMPTY, failure);
    }

    public boolean isTimeout() {
      return failure.startsWith(TIMEOUT_PREFIX);
    }

    /** Returns the binary body of a successful response, or null if it is no such value. */
    public <T> @Nullable T findValue(Class<T> type) {
      try {
        return status == 200 ? Encoding.decodeValue(type, body.getArray()) : null;
      } catch (MalformedException _) {
        return null;
      }
    }
  }

  private record Target(
      InetSocketAddress address, boolean secure, String authority, String basePath) {}

  private record PendingRequest(
      FullHttpRequest request, Consumer<Response> callback, Future<?> timeout) {}

  private final CoreLoop loop;
  private final HttpConnector connector;
  private final @Nullable Target target;
  private final int maxResponseBytes;

  private @Nullable Channel channel;
  private @Nullable PendingRequest pending;

  /** Every request fails unless {@link #isValidUrl}. */
  HttpClientConnection(CoreLoop loop, HttpConnector connector, String url, int maxResponseBytes) {
    this.connector = connector;
    this.loop = loop;
    this.target = parseUrl(url);
    this.maxResponseBytes = maxResponseBytes;
  }

  public static boolean isValidUrl(String url) {
    return parseUrl(url) != null;
  }

  private static @Nullable Target parseUrl(String url) {
    Matcher parts = URL.matcher(url);
    if (!parts.matches()) {
      return null;
    }
    boolean secure = parts.group(1).equals("https");
    String authority = parts.group(2);
    try {
      return new Target(
          Sockets.parseAddress(
              parts.group(3) != null ? authority : authority + (secure ? ":443" : ":80")),
          secure,
          authority,
          parts.group(4).replaceFirst("/+$", ""));
    } catch (IllegalArgumentException _) {
      return null;
    }
  }

  public boolean isBusy() {
    return pending != null;
  }

  /** Requests a binary response. callback runs as a later event. */
  public void sendGet(String path, long timeoutMs, Consumer<Response> callback) {
    sendRequest(HttpMethod.GET, path, new byte[0], timeoutMs, callback);
  }

  /** Like {@link #sendGet}, and closes the connection before callback runs. */
  public void sendGetAndClose(String path, long timeoutMs, Consumer<Response> callback) {
    sendGet(
        path,
        timeoutMs,
        response -> {
          close();
          callback.accept(response);
        });
  }

  /** Sends a binary request. callback runs as a later event. */
  public void sendRequest(
      HttpMethod method, String path, byte[] body, long timeoutMs, Consumer<Response> callback) {
    if (target == null) {
      loop.deferEvent(() -> callback.accept(new Response("the URL is invalid")));
      return;
    }
    FullHttpRequest request =
        new DefaultFullHttpRequest(
            HttpVersion.HTTP_1_1, method, target.basePath() + path, Unpooled.wrappedBuffer(body));
    request
        .headers()
        .set(HttpHeaderNames.HOST, target.authority())
        .set(HttpHeaderNames.ACCEPT, WireFormat.BINARY.getMediaType())
        .set(HttpHeaderNames.CONTENT_TYPE, WireFormat.BINARY.getMediaType())
        .setInt(HttpHeaderNames.CONTENT_LENGTH, body.length);
    pending =
        new PendingRequest(
            request,
            callback,
            loop.scheduleEvent(
                timeoutMs, TimeUnit.MILLISECONDS, () -> closeChannel(TIMEOUT_PREFIX + timeoutMs)));
    if (channel != null) {
      loop.writeMessage(channel, request);
      return;
    }
    connector.openSocket(target.address(), created -> initializeChannel(created, target));
    if (channel == null) {
      closeChannel("no file descriptor is free");
    }
  }

  @SuppressWarnings("FutureReturnValueIgnored")
  private void initializeChannel(EpollSocketChannel created, Target target) {
    channel = created;
    // A long poll sends nothing, so only keep-alive probes reveal that the chain lost power.
    created
        .config()
        .setKeepAlive(true)
        .setTcpKeepIdle(2)
        .setTcpKeepIntvl(1)
        .setTcpUserTimeout(6000);
    if (target.secure()) {
      InetSocketAddress address = target.address();
      created
          .pipeline()
          .addLast(
              connector
                  .getTls()
                  .newHandler(created.alloc(), address.getHostString(), address.getPort()));
    }
    created
        .pipeline()
        .addLast(
            new HttpClientCodec(),
            new HttpObjectAggregator(maxResponseBytes),
            new ResponseHandler());
    created
        .closeFuture()
        .addListener(
            _ -> {
              if (channel == created) {
                closeChannel("the connection failed or was closed");
              }
            });
  }

  @Override
  public void close() {
    closeChannel("the request was cancelled");
  }

  private void closeChannel(String failure) {
    discardChannel();
    completeRequest(new Response(failure));
  }

  private void discardChannel() {
    Channel previous = channel;
    channel = null;
    if (previous != null) {
      Sockets.abortConnection(previous);
    }
  }

  private void completeRequest(Response response) {
    PendingRequest completed = pending;
    pending = null;
    if (completed != null) {
      completed.timeout().cancel(false);
      loop.deferEvent(() -> completed.callback().accept(response));
    }
  }

  private final class ResponseHandler extends SimpleChannelInboundHandler<FullHttpResponse> {
    @Override
    public void channelActive(ChannelHandlerContext context) {
      if (context.channel() == channel && pending != null) {
        loop.writeMessage(context.channel(), pending.request());
      }
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, FullHttpResponse response) {
      if (context.channel() == channel) {
        completeRequest(
            new Response(
                response.status().code(),
                response.headers(),
                Bytes.wrapArray(ByteBufUtil.getBytes(response.content())),
                ""));
        if (response.decoderResult().isFailure() || !HttpUtil.isKeepAlive(response)) {
          discardChannel();
        }
      }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      if (context.channel() == channel) {
        closeChannel(
            cause.getCause() instanceof SSLException
                ? "TLS failed; the certificate may be expired, untrusted or for another host"
                : "the connection failed");
      }
    }
  }
}
