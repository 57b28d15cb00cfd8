package org.tarnwell.lab.transport;

import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.handler.codec.http.HttpClientCodec;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.Deque;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.tarnwell.client.transport.Transport;
import org.tarnwell.server.http.Exchange;

/**
 * Plain HTTP/1.1 on epoll, for load generation. Answers are decoded and verified on the event
 * loops, so threadCount bounds the cores that a client uses for them.
 */
@SuppressWarnings("FutureReturnValueIgnored")
public final class NettyTransport implements Transport {
  private static final int DEFAULT_PORT = 80;

  /** With this many connections no spare ones are opened, because file descriptors are limited. */
  private static final int SPARE_CONNECTION_LIMIT = 4096;

  private final AtomicInteger connectionCount = new AtomicInteger();
  private final EventLoopGroup eventLoops;
  private final Bootstrap bootstrap;
  private final long oneWayDelayNs;

  /** By authority, most recently used first, so that surplus connections stay idle and expire. */
  private final Map<String, Deque<HttpConnection>> idleConnections = new ConcurrentHashMap<>();

  public NettyTransport(int threadCount) {
    this(threadCount, Duration.ZERO);
  }

  /** Adds oneWayDelay to every request, and again to every part of a response. */
  public NettyTransport(int threadCount, Duration oneWayDelay) {
    oneWayDelayNs = oneWayDelay.toNanos();
    eventLoops =
        new MultiThreadIoEventLoopGroup(
            threadCount,
            new DefaultThreadFactory("tarnwell-client-io", true),
            EpollIoHandler.newFactory());
    bootstrap =
        new Bootstrap()
            .group(eventLoops)
            .channel(EpollSocketChannel.class)
            .option(ChannelOption.TCP_NODELAY, true);
  }

  @Override
  public void sendExchange(Exchange exchange, ResponseHandler handler) {
    URI uri = exchange.uri();
    if (!"http".equals(uri.getScheme()) || uri.getHost() == null) {
      handler.onFailure(new IOException("uri=" + uri + " must have the scheme http and a host"));
      return;
    }
    Deque<HttpConnection> pool =
        idleConnections.computeIfAbsent(uri.getRawAuthority(), _ -> new ConcurrentLinkedDeque<>());
    try {
      HttpConnection connection = pool.pollFirst();
      while (connection != null && !connection.isReusable()) {
        connection.closeConnection();
        connection = pool.pollFirst();
      }
      if (connection == null) {
        openConnection(
            pool, exchange, opened -> opened.startExchange(exchange, handler), handler::onFailure);
      } else {
        connection.startExchange(exchange, handler);
      }
      // Connecting costs a round trip, so the pool grows before a call has to wait for it.
      if (pool.peekFirst() == pool.peekLast() && connectionCount.get() < SPARE_CONNECTION_LIMIT) {
        openConnection(pool, exchange, pool::addLast, _ -> {});
      }
    } catch (java.util.concurrent.RejectedExecutionException exception) {
      handler.onFailure(exception);
    }
  }

  @Override
  public void close() {
    eventLoops.shutdownGracefully(0, 1, TimeUnit.SECONDS);
  }

  private void openConnection(
      Deque<HttpConnection> pool,
      Exchange exchange,
      Consumer<HttpConnection> onOpened,
      Consumer<Throwable> onFailure) {
    if (eventLoops.isShuttingDown()) {
      onFailure.accept(new IOException("the transport is closed"));
      return;
    }
    URI uri = exchange.uri();
    ChannelFuture connecting =
        bootstrap
            .clone()
            .option(
                ChannelOption.CONNECT_TIMEOUT_MILLIS,
                Math.clamp(exchange.timeout().toMillis(), 1, Integer.MAX_VALUE))
            .handler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    channel
                        .pipeline()
                        .addLast(
                            new HttpClientCodec(),
                            new HttpConnection(channel, pool, oneWayDelayNs));
                  }
                })
            .connect(uri.getHost(), uri.getPort() < 0 ? DEFAULT_PORT : uri.getPort());
    connectionCount.incrementAndGet();
    connecting.channel().closeFuture().addListener(_ -> connectionCount.decrementAndGet());
    connecting.addListener(
        _ -> {
          HttpConnection connection =
              connecting.isSuccess()
                  ? connecting.channel().pipeline().get(HttpConnection.class)
                  : null;
          if (connection == null) {
            onFailure.accept(
                new IOException(
                    "cannot connect to " + uri.getRawAuthority() + ": " + connecting.cause()));
          } else {
            onOpened.accept(connection);
          }
        });
  }
}
