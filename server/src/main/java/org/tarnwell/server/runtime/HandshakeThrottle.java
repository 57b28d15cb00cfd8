package org.tarnwell.server.runtime;

import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.EventLoop;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.ReferenceCountUtil;
import java.net.InetAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.tarnwell.replication.call.FairQueue;

/**
 * Limits one listener's TLS handshakes, which any host can start, to half of each socket thread's
 * time, in slices that the client addresses take in turn. Thread-safe.
 */
public final class HandshakeThrottle {
  /** The longest run of handshake work, apart from its last step. */
  private static final long SLICE_NANOS = 2_000_000;

  /** Bounds the pause after the process was descheduled during a step. */
  private static final long MAX_PAUSE_NANOS = 50_000_000;

  private final Map<EventLoop, ThreadQueue> queues = new ConcurrentHashMap<>();

  /** Appends tls to the pipeline of an accepted socket. Call it on that socket's thread. */
  public void addTls(EpollSocketChannel channel, SslHandler tls) {
    ThreadQueue queue = queues.computeIfAbsent(channel.eventLoop(), ThreadQueue::new);
    channel.pipeline().addLast(new InputGate(queue, Sockets.getClientAddress(channel), tls), tls);
  }

  private static final class ThreadQueue {
    private final EventLoop thread;
    private final FairQueue<InetAddress, InputGate> waiting = new FairQueue<>();
    private boolean scheduled;

    ThreadQueue(EventLoop thread) {
      this.thread = thread;
    }

    void addGate(InputGate gate) {
      waiting.addValue(gate.address, gate, 1);
      if (!scheduled) {
        scheduled = true;
        thread.execute(this::runSlice);
      }
    }

    @SuppressWarnings("FutureReturnValueIgnored")
    private void runSlice() {
      scheduled = !waiting.isEmpty();
      if (scheduled) {
        long startNanos = System.nanoTime();
        do {
          waiting.removeNext().releaseInput();
        } while (!waiting.isEmpty() && System.nanoTime() - startNanos < SLICE_NANOS);
        long pauseNanos = Math.min(System.nanoTime() - startNanos, MAX_PAUSE_NANOS);
        if (!thread.isShuttingDown()) {
          thread.schedule(this::runSlice, pauseNanos, TimeUnit.NANOSECONDS);
        }
      }
    }
  }

  /** Holds back every read until the handshake is done, since a client can split its messages. */
  private static final class InputGate extends ChannelInboundHandlerAdapter {
    private final ThreadQueue queue;
    private final InetAddress address;
    private final SslHandler tls;
    private final List<Object> input = new ArrayList<>();
    private final List<Object> events = new ArrayList<>();
    private @Nullable ChannelHandlerContext holding;

    InputGate(ThreadQueue queue, InetAddress address, SslHandler tls) {
      this.queue = queue;
      this.address = address;
      this.tls = tls;
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
      input.add(message);
      context.channel().config().setAutoRead(false);
      if (holding == null) {
        holding = context;
        queue.addGate(this);
      }
    }

    @Override
    public void channelReadComplete(ChannelHandlerContext context) {}

    /** The end of the input must not overtake it. */
    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
      if (holding == null) {
        context.fireUserEventTriggered(event);
      } else {
        events.add(event);
      }
    }

    void releaseInput() {
      ChannelHandlerContext context = Objects.requireNonNull(holding);
      holding = null;
      if (context.channel().isActive()) {
        context.channel().config().setAutoRead(true);
        input.forEach(context::fireChannelRead);
        context.fireChannelReadComplete();
        events.forEach(context::fireUserEventTriggered);
        if (tls.handshakeFuture().isSuccess() && !context.isRemoved()) {
          context.pipeline().remove(this);
        }
      } else {
        input.forEach(ReferenceCountUtil::release);
      }
      input.clear();
      events.clear();
    }
  }
}
