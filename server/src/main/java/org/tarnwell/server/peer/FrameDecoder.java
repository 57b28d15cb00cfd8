package org.tarnwell.server.peer;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import java.security.cert.CertificateEncodingException;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import javax.net.ssl.SSLPeerUnverifiedException;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.Limits;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.crypto.Hashing;
import org.tarnwell.protocol.encoding.Encoding;
import org.tarnwell.protocol.encoding.MalformedException;
import org.tarnwell.protocol.update.EncodedBody;
import org.tarnwell.protocol.update.UpdateBody;
import org.tarnwell.replication.message.PeerMessage;
import org.tarnwell.server.runtime.CoreLoop;

/**
 * The part of a {@link PeerConnection} that runs on its socket's thread, which may not be the core
 * loop. It decodes frames and passes every event to the connection on the core loop, in order.
 */
final class FrameDecoder extends ByteToMessageDecoder {
  private static final int MAX_UNAUTHENTICATED_FRAME_BYTES = 256;
  private static final int MAX_REASON_LENGTH = 200;

  /** Reading pauses while more than this waits for the core loop. */
  private static final int MAX_QUEUED_BYTES = 64 * 1024;

  /** An estimate of the heap that a queued frame takes beyond its bytes. */
  private static final int FRAME_OVERHEAD_BYTES = 128;

  private final PeerConnection connection;
  private final CoreLoop loop;
  private final Channel channel;
  private final Executor largeFrameExecutor;
  private final AtomicInteger queuedBytes = new AtomicInteger();
  private volatile int partialFrameBytes;
  private boolean hasFirstFrame;
  private boolean failed;

  /** The length of the frame that a worker decodes, or 0. Later frames wait in the input. */
  private volatile int largeFrameBytes;

  /** That frame until the worker takes it. Nothing counts the bytes of a closed connection. */
  private final AtomicReference<byte @Nullable []> largePayload = new AtomicReference<>();

  FrameDecoder(
      PeerConnection connection, CoreLoop loop, Channel channel, Executor largeFrameExecutor) {
    this.largeFrameExecutor = largeFrameExecutor;
    this.connection = connection;
    this.loop = loop;
    this.channel = channel;
  }

  /** Returns the bytes that are received but not yet handled. Thread-safe. */
  long getBufferedBytes() {
    return (long) partialFrameBytes + largeFrameBytes + queuedBytes.get();
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> output) {
    int newBytes = input.readableBytes() - partialFrameBytes;
    try {
      while (!failed
          && largeFrameBytes == 0
          && !connection.isClosed()
          && input.readableBytes() >= Integer.BYTES) {
        // The core loop closes the connection if the first frame is not a valid hello.
        boolean isEstablished = hasFirstFrame && connection.isHelloSent();
        int length = input.getInt(input.readerIndex());
        int limit = isEstablished ? connection.getMaxFrameBytes() : MAX_UNAUTHENTICATED_FRAME_BYTES;
        if (length < 1 || length > limit) {
          throw new MalformedException("frame length=" + length + " is outside 1.." + limit);
        }
        if (input.readableBytes() - Integer.BYTES < length) {
          break;
        }
        byte type = input.skipBytes(Integer.BYTES).readByte();
        byte[] payload = new byte[length - 1];
        input.readBytes(payload);
        if (length > LargeFrames.MAX_SMALL_BYTES) {
          startLargeFrame(context, type, payload);
          break;
        }
        Runnable event =
            isEstablished && (connection.isThrottled() || loop.getEventLoop().inEventLoop())
                ? () -> decodeAndHandleFrame(type, payload)
                : decodeFrame(type, payload, isEstablished);
        enqueueEvent(event, length + FRAME_OVERHEAD_BYTES, isEstablished);
        hasFirstFrame = true;
      }
    } catch (MalformedException exception) {
      rejectConnection(String.valueOf(exception.getMessage()));
    }
    if (failed || connection.isClosed()) {
      input.skipBytes(input.readableBytes());
    }
    partialFrameBytes = input.readableBytes();
    if (partialFrameBytes > 0) {
      loop.runOnLoop(() -> connection.countTraffic(newBytes));
    }
  }

  private void startLargeFrame(ChannelHandlerContext context, byte type, byte[] payload) {
    if (type != PeerConnection.MESSAGE) {
      throw new MalformedException("frame type=" + type + " has bytes=" + payload.length);
    }
    largeFrameBytes = payload.length;
    largePayload.set(payload);
    updateReading();
    largeFrameExecutor.execute(
        () -> {
          byte[] taken = largePayload.getAndSet(null);
          if (taken == null) {
            return;
          }
          long startNanos = System.nanoTime();
          Runnable event = decodeLargeFrame(taken);
          // The throttle's budget covers only the core loop.
          long delayNanos =
              connection.isThrottled()
                  ? PeerThrottle.DELAY_FACTOR * (System.nanoTime() - startNanos)
                  : 0;
          var _ =
              channel
                  .eventLoop()
                  .schedule(
                      () -> finishLargeFrame(context, event), delayNanos, TimeUnit.NANOSECONDS);
        });
  }

  /** Runs on a worker. */
  private Runnable decodeLargeFrame(byte[] payload) {
    try {
      PeerMessage message = decodeMessage(payload);
      LargeFrames.requireValidLength(message, 1 + payload.length);
      IdentityHashMap<UpdateBody, EncodedBody> encodings = LargeFrames.encodeBodies(message);
      return () -> connection.handleLargeMessage(message, encodings);
    } catch (RuntimeException exception) {
      return () -> connection.rejectConnection(String.valueOf(exception.getMessage()));
    }
  }

  /** If the socket has closed meanwhile, the link's reset covers the lost frames. */
  private void finishLargeFrame(ChannelHandlerContext context, Runnable event) {
    if (channel.isOpen()) {
      int bytes = largeFrameBytes;
      largeFrameBytes = 0;
      enqueueEvent(event, bytes, true);
      try {
        channelRead(context, Unpooled.EMPTY_BUFFER);
      } catch (Exception exception) {
        exceptionCaught(context, exception);
      }
    }
  }

  @Override
  protected void handlerRemoved0(ChannelHandlerContext context) {
    largePayload.set(null);
  }

  private static PeerMessage decodeMessage(byte[] payload) {
    return Encoding.decodeBoundedValue(PeerMessage.class, payload, Limits.MAX_PEER_FRAME_ITEMS);
  }

  /** The inherited method would request more input while reading is paused. */
  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    discardSomeReadBytes();
  }

  /** Runs on the core loop, so that the sender is charged for the decoding too. */
  private void decodeAndHandleFrame(byte type, byte[] payload) {
    Runnable event;
    try {
      event = decodeEstablishedFrame(type, payload);
    } catch (RuntimeException exception) {
      connection.rejectConnection(String.valueOf(exception.getMessage()));
      return;
    }
    event.run();
  }

  private Runnable decodeFrame(byte type, byte[] payload, boolean isEstablished) {
    if (type == PeerConnection.HELLO && !hasFirstFrame) {
      Hello hello = Encoding.decodeValue(Hello.class, payload);
      return () -> connection.handleHello(hello);
    }
    if (!isEstablished) {
      throw new MalformedException("frame type=" + type + " precedes authentication");
    }
    return decodeEstablishedFrame(type, payload);
  }

  private Runnable decodeEstablishedFrame(byte type, byte[] payload) {
    return switch (type) {
      case PeerConnection.MESSAGE -> {
        PeerMessage message = decodeMessage(payload);
        yield () -> connection.handleMessage(message);
      }
      case PeerConnection.PING -> connection::handlePing;
      case PeerConnection.PONG -> connection::handlePong;
      default -> throw new MalformedException("unexpected frame type=" + type);
    };
  }

  private void enqueueEvent(Runnable event, int bytes, boolean isEstablished) {
    queuedBytes.addAndGet(bytes);
    loop.runOnLoop(
        () -> {
          if (isEstablished) {
            connection.submitEvent(() -> runEvent(event, bytes));
          } else {
            runEvent(event, bytes);
          }
          connection.countTraffic(bytes);
        });
    updateReading();
  }

  private void runEvent(Runnable event, int bytes) {
    int remainingBytes = queuedBytes.addAndGet(-bytes);
    if (!connection.isClosed()) {
      event.run();
    }
    if (remainingBytes <= MAX_QUEUED_BYTES && remainingBytes + bytes > MAX_QUEUED_BYTES) {
      channel.eventLoop().execute(this::updateReading);
    }
  }

  private void updateReading() {
    channel.config().setAutoRead(largeFrameBytes == 0 && queuedBytes.get() <= MAX_QUEUED_BYTES);
  }

  private void rejectConnection(String reason) {
    failed = true;
    loop.runOnLoop(() -> connection.rejectConnection(reason));
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event)
      throws SSLPeerUnverifiedException, CertificateEncodingException {
    if (event instanceof SslHandshakeCompletionEvent completion && completion.isSuccess()) {
      SslHandler tls = context.pipeline().get(SslHandler.class);
      Hash certificate =
          Hashing.hashBytes(tls.engine().getSession().getPeerCertificates()[0].getEncoded());
      loop.runOnLoop(() -> connection.handleHandshake(certificate));
    }
  }

  @Override
  public void channelWritabilityChanged(ChannelHandlerContext context) {
    if (channel.isWritable()) {
      loop.runOnLoop(() -> loop.deferEvent(connection::handleWritable));
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    if (cause instanceof DecoderException && !failed) {
      String reason = String.valueOf(cause.getCause()).lines().findFirst().orElse("");
      rejectConnection(reason.substring(0, Math.min(MAX_REASON_LENGTH, reason.length())));
    } else {
      failed = true;
      loop.runOnLoop(connection::closeConnection);
    }
  }
}
