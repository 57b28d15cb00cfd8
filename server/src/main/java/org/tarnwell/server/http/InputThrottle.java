package org.tarnwell.server.http;

import io.netty.buffer.ByteBuf;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoop;
import io.netty.channel.epoll.EpollSocketChannel;
import java.net.InetAddress;
import java.util.ArrayDeque;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.tarnwell.replication.call.FairQueue;
import org.tarnwell.server.runtime.Sockets;

/**
 * Limits the decryption and decoding of one listener's input to half of each socket thread's time,
 * with an equal share for each client address. It measures time, because the sender chooses the
 * cost per byte. Thread-safe.
 */
final class InputThrottle {
  /** The longest run of decoding, apart from its last buffer. */
  private static final long SLICE_NANOS = 2_000_000;

  private static final int MAX_READ_BYTES = 16 * 1024;

  /** Per thread. Netty reads all of a half-closed socket's input, even while reading is paused. */
  private static final int MAX_QUEUED_BYTES = 32 << 20;

  private final Map<EventLoop, ThreadQueue> queues = new ConcurrentHashMap<>();

  /**
   * Adds the first handler of an accepted socket, on its thread. That handler only disables
   * autoRead; a later one must restore it in channelReadComplete.
   */
  void addGate(EpollSocketChannel channel) {
    ThreadQueue queue = queues.computeIfAbsent(channel.eventLoop(), ThreadQueue::new);
    channel
        .config()
        .setRecvByteBufAllocator(new AdaptiveRecvByteBufAllocator(64, 2048, MAX_READ_BYTES));
    channel.pipeline().addLast(new InputGate(queue, channel));
  }

  private static final class ThreadQueue {
    private final EventLoop thread;

    /** Has one value for each queued buffer or event. While it has any, a slice is scheduled. */
    private final FairQueue<InetAddress, InputGate> waiting = new FairQueue<>();

    private final SharedCapacity queuedBytes = new SharedCapacity(MAX_QUEUED_BYTES);

    /** When the thread will have paused for as long as it has decoded. */
    private long resumeNanos = System.nanoTime();

    ThreadQueue(EventLoop thread) {
      this.thread = thread;
    }

    boolean hasBudget() {
      return resumeNanos - System.nanoTime() < SLICE_NANOS;
    }

    /** Runs step, charges its duration to the thread, and returns that duration. */
    long runStep(Runnable step) {
      long startNanos = System.nanoTime();
      step.run();
      long elapsedNanos = System.nanoTime() - startNanos;
      // A long step usually means that the process was descheduled.
      long pauseNanos = Math.min(elapsedNanos, SLICE_NANOS);
      resumeNanos += Math.max(0, startNanos - resumeNanos) + elapsedNanos + pauseNanos;
      return elapsedNanos;
    }

    void enqueueGate(InputGate gate) {
      if (waiting.isEmpty()) {
        scheduleSlice();
      }
      waiting.addValue(gate.address, gate, 0);
    }

    @SuppressWarnings("FutureReturnValueIgnored")
    private void scheduleSlice() {
      if (!thread.isShuttingDown()) {
        thread.schedule(this::runSlice, resumeNanos - System.nanoTime(), TimeUnit.NANOSECONDS);
      }
    }

    private void runSlice() {
      while (!waiting.isEmpty() && hasBudget()) {
        waiting.runNext(gate -> gate.steps.isEmpty() ? 0 : runStep(gate.steps.remove()));
      }
      waiting.removeIdleKeys();
      if (!waiting.isEmpty()) {
        scheduleSlice();
      }
    }
  }

  private static final class InputGate extends ChannelDuplexHandler {
    private final ThreadQueue queue;
    private final EpollSocketChannel channel;
    private final InetAddress address;
    private final ArrayDeque<Runnable> steps = new ArrayDeque<>(1);

    InputGate(ThreadQueue queue, EpollSocketChannel channel) {
      this.queue = queue;
      this.channel = channel;
      this.address = Sockets.getClientAddress(channel);
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
      ByteBuf input = (ByteBuf) message;
      int byteCount = input.capacity();
      if (queue.waiting.isEmpty() && queue.hasBudget()) {
        queue.runStep(() -> decodeInput(context, input));
      } else if (queue.queuedBytes.hasRoom(address, byteCount)) {
        channel.config().setAutoRead(false);
        queue.queuedBytes.addUsage(address, byteCount);
        enqueueStep(
            () -> {
              queue.queuedBytes.addUsage(address, -byteCount);
              decodeInput(context, input);
            });
      } else {
        input.release();
        Sockets.abortConnection(channel);
      }
    }

    private void decodeInput(ChannelHandlerContext context, ByteBuf input) {
      if (channel.isActive()) {
        context.fireChannelRead(input);
        context.fireChannelReadComplete();
      } else {
        input.release();
      }
    }

    private void enqueueStep(Runnable step) {
      steps.add(step);
      queue.enqueueGate(this);
    }

    /** Releases the queued buffers. */
    @Override
    public void channelInactive(ChannelHandlerContext context) {
      while (!steps.isEmpty()) {
        steps.remove().run();
      }
      context.fireChannelInactive();
    }

    /** {@link #decodeInput} fires this event. */
    @Override
    public void channelReadComplete(ChannelHandlerContext context) {}

    /** The end of the input must not overtake queued buffers. */
    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
      if (steps.isEmpty()) {
        context.fireUserEventTriggered(event);
      } else {
        enqueueStep(() -> context.fireUserEventTriggered(event));
      }
    }

    /** Netty closes a channel that resumes reading after the end of its input. */
    @Override
    public void read(ChannelHandlerContext context) {
      if (!channel.isInputShutdown()) {
        context.read();
      }
    }
  }
}
