package org.tarnwell.server.runtime;

import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.EpollIoHandler;
import java.util.concurrent.TimeUnit;

/** The threads that serve one kind of socket. */
public record SocketThreads(EventLoopGroup group) implements AutoCloseable {
  /** With threadCount 0 the core loop serves the sockets. */
  public static SocketThreads createThreads(CoreLoop loop, int threadCount, String namePrefix) {
    return new SocketThreads(
        threadCount == 0
            ? loop.getEventLoop()
            : new MultiThreadIoEventLoopGroup(
                threadCount,
                Thread.ofPlatform().daemon().name(namePrefix, 0).factory(),
                EpollIoHandler.newFactory()));
  }

  /** Closes the sockets of its own threads. The core loop closes those that it owns. */
  @Override
  public void close() {
    if (group instanceof MultiThreadIoEventLoopGroup) {
      group.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
    }
  }
}
