package org.tarnwell.server.peer;

import io.netty.buffer.Unpooled;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.handler.ssl.SslHandler;
import java.nio.ByteBuffer;
import java.util.IdentityHashMap;
import java.util.Objects;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.crypto.Signature;
import org.tarnwell.protocol.crypto.Signer;
import org.tarnwell.protocol.encoding.Encoding;
import org.tarnwell.protocol.encoding.MalformedException;
import org.tarnwell.protocol.update.EncodedBody;
import org.tarnwell.protocol.update.UpdateBody;
import org.tarnwell.replication.message.PeerMessage;
import org.tarnwell.server.runtime.CoreLoop;
import org.tarnwell.server.runtime.Sockets;

/**
 * One TLS connection and its framing. A frame is a u32 length, a type byte and a payload; the
 * length counts the type byte. Any violation closes this connection alone. Confined to the core
 * loop; its {@link FrameDecoder} reads the socket.
 */
@SuppressWarnings("FutureReturnValueIgnored")
final class PeerConnection {
  static final byte HELLO = 1;
  static final byte MESSAGE = 2;
  static final byte PING = 3;
  static final byte PONG = 4;

  private static final int HANDSHAKE_TIMEOUT_SECONDS = 15;

  /**
   * A connection sends a frame after at most this many idle checks without one in either direction.
   * Middleboxes forget an idle path, and a frame, unlike a TCP keep-alive probe, is retransmitted
   * until the user timeout.
   */
  static final int MAX_IDLE_CHECKS = 20;

  /** A random count from this one on spreads the frames of connections that were used together. */
  static final int MIN_IDLE_CHECKS = 16;

  /** The kernel closes a connection whose sent data stays unacknowledged for this long. */
  private static final int USER_TIMEOUT_MS = 5000;

  private static final WriteBufferWaterMark WATER_MARK = new WriteBufferWaterMark(2 << 20, 8 << 20);

  private final PeerTransport transport;
  private final CoreLoop loop;
  private final EpollSocketChannel channel;
  private final FrameDecoder decoder;
  private final boolean dialer;

  private final Future<?> handshakeTimer;
  private final int idleCheckLimit =
      ThreadLocalRandom.current().nextInt(MIN_IDLE_CHECKS, MAX_IDLE_CHECKS + 1);
  private int idleCheckCount;

  /** Known from the start to a dialer, and after a valid hello to a listener. */
  private @Nullable PeerLink link;

  private Hash remoteCertificate = Hash.ZERO;

  private volatile boolean helloSent;
  private volatile boolean closed;

  PeerConnection(
      PeerTransport transport, EpollSocketChannel channel, @Nullable PeerLink dialedLink) {
    this.transport = transport;
    this.loop = transport.getLoop();
    this.channel = channel;
    this.link = dialedLink;
    this.dialer = dialedLink != null;
    this.decoder = new FrameDecoder(this, loop, channel, transport.getLargeFrameExecutor());
    this.handshakeTimer =
        loop.scheduleEvent(HANDSHAKE_TIMEOUT_SECONDS, TimeUnit.SECONDS, this::closeConnection);
    channel.eventLoop().execute(this::initializeChannel);
    // Deferred, so that a link never changes state in the middle of one of its own methods.
    channel
        .closeFuture()
        .addListener(_ -> loop.runOnLoop(() -> loop.deferEvent(this::handleClose)));
  }

  /** Runs on the socket's thread, which may close the socket at any other time. */
  private void initializeChannel() {
    if (!channel.isOpen()) {
      return;
    }

    channel.config().setTcpUserTimeout(USER_TIMEOUT_MS).setWriteBufferWaterMark(WATER_MARK);
    SslHandler tls = transport.getTls().createHandler(channel.alloc(), dialer);
    if (dialer) {
      channel.pipeline().addLast(tls);
    } else {
      transport.getHandshakes().addTls(channel, tls);
    }
    channel.pipeline().addLast(decoder);
    channel.config().setAutoRead(true);
  }

  static byte[] encodeFrame(byte type, byte[] payload) {
    return ByteBuffer.allocate(Integer.BYTES + 1 + payload.length)
        .putInt(1 + payload.length)
        .put(type)
        .put(payload)
        .array();
  }

  /** Thread-safe. */
  boolean isClosed() {
    return closed;
  }

  /** Thread-safe. */
  boolean isHelloSent() {
    return helloSent;
  }

  /** Thread-safe once the hello is sent. */
  boolean isThrottled() {
    return link != null && link.isThrottled();
  }

  /** Thread-safe once the hello is sent. */
  int getMaxFrameBytes() {
    return getLink().getMaxFrameBytes();
  }

  void submitEvent(Runnable event) {
    idleCheckCount = 0;
    if (transport.getThrottle().isThrottling(this)) {
      transport.getThrottle().addEvent(this, event);
    } else {
      transport.getScheduler().submitEvent(this, event);
    }
  }

  boolean isWritable() {
    return channel.isWritable();
  }

  /** Returns the bytes of unsent frames and of received ones that are not yet handled. */
  long getBufferedBytes() {
    return isOpen() ? Sockets.getUnsentBytes(channel) + decoder.getBufferedBytes() : 0;
  }

  boolean isOpen() {
    return !closed && channel.isOpen();
  }

  void writeFrame(byte[] frame) {
    if (isOpen()) {
      idleCheckCount = 0;
      loop.writeMessage(channel, Unpooled.wrappedBuffer(frame));
    }
  }

  void sendHello() {
    helloSent = true;
    Signer signer = transport.getSigner();
    Signature signature =
        signer.signRecord(
            new Hello.Binding(
                Hello.VERSION,
                dialer,
                transport.getTls().getCertificateHash(),
                remoteCertificate,
                getLink().getKey()));
    writeFrame(
        encodeFrame(
            HELLO,
            Encoding.encodeValue(
                Hello.class, new Hello(Hello.VERSION, signer.getPublicKey(), signature))));
  }

  void markEstablished() {
    handshakeTimer.cancel(false);
  }

  /** Counts one idle check. Returns whether it sent a frame. */
  boolean checkIdle() {
    if (++idleCheckCount < idleCheckLimit) {
      return false;
    }
    writeFrame(encodeFrame(PONG, new byte[0]));
    return true;
  }

  void closeConnection() {
    closed = true;
    Sockets.abortConnection(channel);
  }

  private void handleClose() {
    handshakeTimer.cancel(false);
    transport.removeUnauthenticated(this);
    transport.getThrottle().discardEvents(this);
    if (link != null) {
      PeerLink closedLink = link;
      // A peer's last frames precede the reset.
      transport.getScheduler().runAfterEvents(this, () -> closedLink.handleClose(this));
    }
  }

  void countTraffic(int bytes) {
    transport.countTraffic(bytes);
  }

  void handleHandshake(Hash certificate) {
    remoteCertificate = certificate;
    if (dialer) {
      sendHello();
    }
  }

  void handleMessage(PeerMessage message) {
    transport.deliverMessage(getLink().getId(), message);
  }

  void handleLargeMessage(PeerMessage message, IdentityHashMap<UpdateBody, EncodedBody> encodings) {
    transport.deliverLargeMessage(getLink().getId(), message, encodings);
  }

  void handlePing() {
    if (isWritable()) {
      writeFrame(encodeFrame(PONG, new byte[0]));
    }
  }

  void handlePong() {
    getLink().handlePong(this);
  }

  /** Only a hello can be the first frame, and an invalid one closes the connection. */
  PeerLink getLink() {
    return Objects.requireNonNull(link);
  }

  void handleWritable() {
    if (link != null) {
      link.handleWritable(this);
    }
  }

  void handleHello(Hello hello) {
    PeerLink claimed;
    try {
      claimed = authenticatePeer(hello);
    } catch (MalformedException exception) {
      rejectConnection(String.valueOf(exception.getMessage()));
      return;
    }
    link = claimed;
    transport.removeUnauthenticated(this);
    if (dialer) {
      claimed.handleDialAccepted(this);
    } else {
      claimed.handleIncoming(this);
    }
  }

  @SuppressWarnings("ReferenceEquality")
  private PeerLink authenticatePeer(Hello hello) {
    if (hello.version() != Hello.VERSION) {
      throw new MalformedException(
          "peer protocol version=%d; expected %d. All nodes must run the same release"
              .formatted(hello.version(), Hello.VERSION));
    }
    PeerLink claimed = transport.findLink(hello.key());
    if (claimed == null || (dialer && claimed != link)) {
      throw new MalformedException(
          "key="
              + hello.key()
              + " is not the registry key of "
              + (dialer ? "the dialed operator" : "another operator"));
    }
    Hello.Binding binding =
        new Hello.Binding(
            Hello.VERSION,
            !dialer,
            remoteCertificate,
            transport.getTls().getCertificateHash(),
            transport.getSigner().getPublicKey());
    if (!transport.getVerifier().verifySignature(hello.key(), binding, hello.signature())) {
      throw new MalformedException(
          "hello of key=" + hello.key() + " is not signed for this node and session");
    }
    return claimed;
  }

  void rejectConnection(String reason) {
    if (!closed) {
      transport.reportRejection("remote=" + channel.remoteAddress() + " reason=" + reason);
      closeConnection();
    }
  }
}
