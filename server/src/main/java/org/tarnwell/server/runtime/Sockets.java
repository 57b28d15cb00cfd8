package org.tarnwell.server.runtime;

import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.PooledByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.ChannelOutboundBuffer;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.ServerChannelRecvByteBufAllocator;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.util.NetUtil;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.tarnwell.client.transport.HostAddresses;

/** Opens TCP sockets, each on one thread of the given group. Call it on the core loop. */
@SuppressWarnings("FutureReturnValueIgnored")
public final class Sockets {
  /** An arena for each socket thread, of 1 MiB chunks: Netty's default is far larger. */
  public static final PooledByteBufAllocator ALLOCATOR =
      new PooledByteBufAllocator(true, 1, 5, 8192, 7, 64, 16, true);

  private static final int CONNECT_TIMEOUT_MS = 2500;
  private static final int IPV6_PREFIX_BYTES = 8;

  /** The kernel's backlog is one queue for all addresses, so it must drain in few turns. */
  private static final int MAX_ACCEPTS_PER_TURN = 64;

  /** {@link java.net.URI} refuses the underscores that container and service names have. */
  private static final Pattern ADDRESS = Pattern.compile("([\\w.-]+|\\[[\\w:.%]+]):([0-9]{1,5})");

  private Sockets() {}

  /** Parses host:port, or a port alone for loopback, without resolving the host. */
  public static InetSocketAddress parseAddress(String text) {
    Matcher parts = ADDRESS.matcher(text.contains(":") ? text : "127.0.0.1:" + text);
    if (!parts.matches()) {
      throw new IllegalArgumentException("address=" + text + " must have the form host:port");
    }
    return InetSocketAddress.createUnresolved(parts.group(1), Integer.parseInt(parts.group(2)));
  }

  /**
   * Binds at once; connections are accepted when the loop runs. The initializer runs on the
   * accepted socket's thread. Returns the bound port.
   */
  public static int openListener(
      CoreLoop loop, EventLoopGroup group, String address, Consumer<EpollSocketChannel> initializer)
      throws IOException {
    InetSocketAddress parsed = parseAddress(address);
    Channel listener =
        new ServerBootstrap()
            .group(loop.getEventLoop(), group)
            .channel(EpollServerSocketChannel.class)
            .option(ChannelOption.SO_REUSEADDR, true)
            .option(ChannelOption.ALLOCATOR, ALLOCATOR)
            .option(
                ChannelOption.RECVBUF_ALLOCATOR,
                new ServerChannelRecvByteBufAllocator()
                    .respectMaybeMoreData(false)
                    .maxMessagesPerRead(MAX_ACCEPTS_PER_TURN))
            .handler(new AcceptFailureHandler(loop))
            .childOption(ChannelOption.ALLOCATOR, ALLOCATOR)
            .childHandler(wrapInitializer(initializer))
            .register()
            .channel();
    // On the loop's own thread, registration and binding complete within the call.
    ChannelFuture bound =
        listener.bind(new InetSocketAddress(parsed.getHostString(), parsed.getPort()));
    if (!bound.isSuccess()) {
      throw new IOException(
          "cannot listen on address=" + address + ": " + bound.cause(), bound.cause());
    }
    return ((InetSocketAddress) bound.channel().localAddress()).getPort();
  }

  /** Pauses a listener whose accept fails, as it does while no file descriptor is free. */
  private static final class AcceptFailureHandler extends ChannelInboundHandlerAdapter {
    private final CoreLoop loop;

    AcceptFailureHandler(CoreLoop loop) {
      this.loop = loop;
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      Log.logWarning("accept_failed", String.valueOf(cause.getMessage()));
      context.channel().config().setAutoRead(false);
      loop.runAfter(1, TimeUnit.SECONDS, () -> context.channel().config().setAutoRead(true));
    }
  }

  /**
   * Connects without blocking. The initializer receives the channel within the call, before it
   * connects; if the connection fails, or isAllowed refuses the resolved address, the channel is
   * closed. isAllowed must be thread-safe.
   */
  public static void openConnection(
      CoreLoop loop,
      EventLoopGroup group,
      InetSocketAddress address,
      Predicate<InetAddress> isAllowed,
      Consumer<EpollSocketChannel> initializer) {
    Channel channel =
        new Bootstrap()
            .group(group)
            .channel(EpollSocketChannel.class)
            .option(ChannelOption.ALLOCATOR, ALLOCATOR)
            .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MS)
            .handler(wrapInitializer(_ -> {}))
            .register()
            .channel();
    // No socket exists if the process is out of file descriptors.
    if (!(channel instanceof EpollSocketChannel socket)) {
      return;
    }
    initializer.accept(socket);
    InetAddress literal = NetUtil.createInetAddressFromIpAddressString(address.getHostString());
    if (literal != null) {
      loop.deferEvent(
          () ->
              connectChannel(
                  channel, new InetSocketAddress(literal, address.getPort()), isAllowed));
    } else {
      // Name resolution blocks.
      Thread.ofPlatform()
          .daemon()
          .name("resolver")
          .start(
              () -> {
                InetSocketAddress resolved = resolveAddress(address, isAllowed);
                loop.postEvent(() -> connectChannel(channel, resolved, isAllowed));
              });
    }
  }

  /** Blocks. Returns an unresolved address if the host has none that isAllowed accepts. */
  private static InetSocketAddress resolveAddress(
      InetSocketAddress address, Predicate<InetAddress> isAllowed) {
    List<InetAddress> allowed;
    try {
      allowed =
          Arrays.stream(InetAddress.getAllByName(address.getHostString()))
              .filter(isAllowed)
              .toList();
    } catch (UnknownHostException _) {
      allowed = List.of();
    }
    return allowed.isEmpty()
        ? InetSocketAddress.createUnresolved(address.getHostString(), address.getPort())
        : new InetSocketAddress(
            HostAddresses.selectAddress(allowed, address.getPort()), address.getPort());
  }

  private static void connectChannel(
      Channel channel, InetSocketAddress address, Predicate<InetAddress> isAllowed) {
    if (address.isUnresolved() || !isAllowed.test(address.getAddress())) {
      channel.close();
    } else {
      channel.connect(address).addListener(ChannelFutureListener.CLOSE_ON_FAILURE);
    }
  }

  /** Runs task on the channel's thread: now, if this is that thread. */
  public static void runOnSocketThread(Channel channel, Runnable task) {
    if (channel.eventLoop().inEventLoop()) {
      task.run();
    } else if (!channel.eventLoop().isShuttingDown()) {
      channel.eventLoop().execute(task);
    }
  }

  /** Returns the address that limits apply to. One IPv6 host commonly controls a whole /64. */
  public static InetAddress getClientAddress(EpollSocketChannel accepted) {
    byte[] bytes = accepted.remoteAddress().getAddress().getAddress();
    Arrays.fill(bytes, Math.min(IPV6_PREFIX_BYTES, bytes.length), bytes.length, (byte) 0);
    try {
      return InetAddress.getByAddress(bytes);
    } catch (UnknownHostException exception) {
      throw new IllegalStateException("address has length=" + bytes.length, exception);
    }
  }

  /** Includes the bytes that wait in a TLS handler. */
  public static long getUnsentBytes(Channel channel) {
    ChannelOutboundBuffer buffer = channel.unsafe().outboundBuffer();
    return buffer == null ? 0 : buffer.totalPendingWriteBytes();
  }

  /** Closes the socket at once, without waiting for a TLS close alert to be sent. */
  public static void abortConnection(Channel channel) {
    ChannelHandlerContext first = channel.pipeline().firstContext();
    if (first == null) {
      channel.close();
    } else {
      first.close();
    }
  }

  private static ChannelInitializer<EpollSocketChannel> wrapInitializer(
      Consumer<EpollSocketChannel> initializer) {
    return new ChannelInitializer<>() {
      @Override
      protected void initChannel(EpollSocketChannel channel) {
        initializer.accept(channel);
      }
    };
  }
}
