package org.tarnwell.server.http;

import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.handler.codec.TooLongFrameException;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.util.ReferenceCountUtil;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.tarnwell.protocol.api.ProblemCode;
import org.tarnwell.server.runtime.CoreLoop;
import org.tarnwell.server.runtime.Sockets;

/**
 * The part of an {@link HttpConnection} that runs on its socket's thread, which may not be that of
 * the listener's loop. It passes input to the connection on that loop, in order.
 */
@SuppressWarnings("FutureReturnValueIgnored")
final class HttpSocket extends ChannelInboundHandlerAdapter {
  /** Reading pauses while more than this waits for the listener's loop. */
  private static final int MAX_QUEUED_BYTES = 64 * 1024;

  private final HttpConnection connection;
  private final CoreLoop loop;
  private final Channel channel;
  private final AtomicInteger queuedBytes = new AtomicInteger();
  private volatile boolean paused;
  private List<Runnable> events = new ArrayList<>();
  private int eventBytes;
  private boolean inputEnded;

  HttpSocket(HttpConnection connection, CoreLoop loop, Channel channel) {
    this.connection = connection;
    this.loop = loop;
    this.channel = channel;
  }

  /** Call it on the listener's loop. */
  void setPaused(boolean isPaused) {
    if (paused != isPaused) {
      paused = isPaused;
      Sockets.runOnSocketThread(channel, this::updateReading);
    }
  }

  private void updateReading() {
    channel.config().setAutoRead(!paused && queuedBytes.get() <= MAX_QUEUED_BYTES);
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    try {
      Throwable failure = ((HttpObject) message).decoderResult().cause();
      if (failure != null) {
        ApiException refusal =
            new ApiException(
                failure instanceof TooLongFrameException
                    ? ProblemCode.TOO_LARGE
                    : ProblemCode.MALFORMED,
                "invalid HTTP request: " + failure.getMessage());
        addEvent(() -> connection.refuseConnection(refusal), 0);
        return;
      }
      if (message instanceof HttpRequest request) {
        int bytes = HttpConnection.estimateHeadBytes(request);
        addEvent(() -> connection.beginRequest(request, bytes), bytes);
      }
      if (message instanceof HttpContent content) {
        byte[] bytes = ByteBufUtil.getBytes(content.content());
        boolean isLast = content instanceof LastHttpContent;
        addEvent(
            () -> connection.appendContent(bytes, isLast),
            bytes.length + HttpConnection.LINE_OVERHEAD_BYTES);
      }
    } finally {
      ReferenceCountUtil.release(message);
    }
  }

  /** The events of one read share a wake-up of the listener's loop. */
  private void addEvent(Runnable event, int bytes) {
    events.add(event);
    eventBytes += bytes;
    if (eventBytes > MAX_QUEUED_BYTES) {
      postEvents();
    }
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    postEvents();
    updateReading();
  }

  private void postEvents() {
    if (events.isEmpty()) {
      return;
    }
    List<Runnable> posted = events;
    int bytes = eventBytes;
    events = new ArrayList<>();
    eventBytes = 0;
    queuedBytes.addAndGet(bytes);
    loop.runOnLoop(
        () -> {
          posted.forEach(connection::handleInput);
          if (queuedBytes.getAndAdd(-bytes) > MAX_QUEUED_BYTES) {
            Sockets.runOnSocketThread(channel, this::updateReading);
          }
        });
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event instanceof ChannelInputShutdownEvent && !inputEnded) {
      inputEnded = true;
      postEvents();
      loop.runOnLoop(connection::handleInputEnd);
    }
  }

  @Override
  public void channelWritabilityChanged(ChannelHandlerContext context) {
    if (channel.isWritable()) {
      loop.runOnLoop(() -> loop.deferEvent(connection::startNextExchange));
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    Sockets.abortConnection(channel);
  }
}
