package org.tarnwell.server.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tarnwell.server.testing.Polling.waitUntil;

import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.ReferenceCountUtil;
import java.net.InetAddress;
import java.net.Socket;
import java.security.GeneralSecurityException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import javax.net.ssl.SSLContext;
import org.junit.jupiter.api.Test;
import org.tarnwell.server.testing.LoopThread;

class HandshakeThrottleTest {
  private static final int FLOOD_COUNT = 100;

  private final List<String> steps = new CopyOnWriteArrayList<>();
  private final AtomicInteger acceptedCount = new AtomicInteger();
  private volatile int port;

  /** Stands for a handshake that takes a whole slice. */
  private SslHandler createSlowHandshake(CoreLoop loop, String address) {
    try {
      return new SslHandler(SSLContext.getDefault().createSSLEngine()) {
        @Override
        public void channelRead(ChannelHandlerContext context, Object message) {
          ReferenceCountUtil.release(message);
          steps.add(address);
          long endNanos = System.nanoTime() + 2_000_000;
          while (System.nanoTime() < endNanos) {
            Thread.onSpinWait();
          }
          loop.deferEvent(() -> steps.add("event"));
        }
      };
    } catch (GeneralSecurityException exception) {
      throw new AssertionError(exception);
    }
  }

  @Test
  void floodFromOneAddressYieldsToEventsAndToOtherAddresses() throws Exception {
    HandshakeThrottle throttle = new HandshakeThrottle();
    List<Socket> sockets = new ArrayList<>();
    try (LoopThread thread =
        new LoopThread(
            runLoop -> {
              try (CoreLoop loop = new CoreLoop()) {
                port =
                    Sockets.openListener(
                        loop,
                        loop.getEventLoop(),
                        "0",
                        channel -> {
                          String address = Sockets.getClientAddress(channel).getHostAddress();
                          throttle.addTls(channel, createSlowHandshake(loop, address));
                          acceptedCount.incrementAndGet();
                        });
                LoopThread.rethrowFailure(runLoop.apply(loop));
              }
            })) {
      for (int index = 0; index <= FLOOD_COUNT; index++) {
        InetAddress source = InetAddress.getByName(index < FLOOD_COUNT ? "127.0.0.1" : "127.0.0.2");
        sockets.add(new Socket("127.0.0.1", port, source, 0));
      }
      waitUntil("all are accepted", () -> acceptedCount.get() == sockets.size());
      thread.callOnLoop(
          () -> {
            for (Socket socket : sockets) {
              socket.getOutputStream().write(22);
            }
            return null;
          });
      waitUntil("all are served", () -> steps.size() == 2 * sockets.size());
    } finally {
      for (Socket socket : sockets) {
        socket.close();
      }
    }
    assertThat(steps.indexOf("127.0.0.2")).isLessThan(20);
    assertThat(steps.indexOf("event")).isLessThan(10);
  }
}
