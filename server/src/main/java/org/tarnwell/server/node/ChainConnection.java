package org.tarnwell.server.node;

import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.handler.codec.http.*;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.tarnwell.client.WireFormat;
import org.tarnwell.protocol.encoding.Bytes;
import org.tarnwell.server.runtime.CoreLoop;
import org.tarnwell.server.runtime.Sockets;

/** A keep-alive HTTP connection to the chain, opened on demand, with one request at a time. */
@SuppressWarnings("ReferenceEquality")
final class ChainConnection {
  private static final int MAX_RESPONSE_BYTES = 32 << 20;

  /** status is 0 if the connection failed or the request timed out. */
  record Response(int status, Bytes body) {}

  private record PendingRequest(
      FullHttpRequest request, Consumer<Response> callback, Future<?> timeout) {}

  private final CoreLoop loop;
  private final URI url;
  private final InetSocketAddress address;
  private final @Nullable SslContext tls;
  private @Nullable Channel channel;
  private @Nullable PendingRequest pending;

  ChainConnection(CoreLoop loop, String chainUrl) throws IOException {
    this.loop = loop;
    this.url = URI.create(chainUrl.replaceFirst("/+$", ""));
    boolean secure = "https".equals(url.getScheme());
    if (url.getHost() == null || !(secure || "http".equals(url.getScheme()))) {
      throw new IOException("chain_url=" + chainUrl + " must be an http or https URL");
    }
    this.address =
        InetSocketAddress.createUnresolved(
            url.getHost(), url.getPort() >= 0 ? url.getPort() : secure ? 443 : 80);
    this.tls = secure ? SslContextBuilder.forClient().build() : null;
  }

  boolean isBusy() {
    return pending != null;
  }

  /** Sends a binary request. callback runs as a later event. */
  void sendRequest(
      HttpMethod method, String path, byte[] body, long timeoutMs, Consumer<Response> callback) {
    FullHttpRequest request =
        new DefaultFullHttpRequest(
            HttpVersion.HTTP_1_1, method, url.getRawPath() + path, Unpooled.wrappedBuffer(body));
    request
        .headers()
        .set(HttpHeaderNames.HOST, url.getRawAuthority())
        .set(HttpHeaderNames.ACCEPT, WireFormat.BINARY.getMediaType())
        .set(HttpHeaderNames.CONTENT_TYPE, WireFormat.BINARY.getMediaType())
        .setInt(HttpHeaderNames.CONTENT_LENGTH, body.length);
    pending =
        new PendingRequest(
            request,
            callback,
            loop.scheduleEvent(timeoutMs, TimeUnit.MILLISECONDS, this::closeChannel));
    if (channel != null) {
      loop.writeMessage(channel, request);
      return;
    }
    Sockets.openConnection(loop, loop.getEventLoop(), address, this::initializeChannel);
    if (channel == null) {
      closeChannel();
    }
  }

  @SuppressWarnings("FutureReturnValueIgnored")
  private void initializeChannel(EpollSocketChannel created) {
    channel = created;
    // A long poll sends nothing, so only keep-alive probes reveal that the chain lost power.
    created
        .config()
        .setKeepAlive(true)
        .setTcpKeepIdle(3)
        .setTcpKeepIntvl(1)
        .setTcpUserTimeout(5000);
    if (tls != null) {
      created
          .pipeline()
          .addLast(tls.newHandler(created.alloc(), address.getHostString(), address.getPort()));
    }
    created
        .pipeline()
        .addLast(
            new HttpClientCodec(),
            new HttpObjectAggregator(MAX_RESPONSE_BYTES),
            new ResponseHandler());
    created
        .closeFuture()
        .addListener(
            _ -> {
              if (channel == created) {
                closeChannel();
              }
            });
  }

  private void closeChannel() {
    discardChannel();
    completeRequest(new Response(0, Bytes.EMPTY));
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
                Bytes.wrapArray(ByteBufUtil.getBytes(response.content()))));
        if (response.decoderResult().isFailure() || !HttpUtil.isKeepAlive(response)) {
          discardChannel();
        }
      }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      Sockets.abortConnection(context.channel());
    }
  }
}
