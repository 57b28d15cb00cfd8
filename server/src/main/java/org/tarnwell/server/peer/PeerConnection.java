package org.tarnwell.server.peer;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import java.nio.ByteBuffer;
import java.security.cert.CertificateEncodingException;
import java.util.List;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLPeerUnverifiedException;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.Limits;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.crypto.Hashing;
import org.tarnwell.protocol.crypto.Signature;
import org.tarnwell.protocol.crypto.Signer;
import org.tarnwell.protocol.encoding.Encoding;
import org.tarnwell.protocol.encoding.MalformedException;
import org.tarnwell.replication.message.PeerMessage;
import org.tarnwell.server.runtime.CoreLoop;
import org.tarnwell.server.runtime.Sockets;

/**
 * One TLS connection and its framing. A frame is a u32 length, a type byte and a payload; the
 * length counts the type byte. Any violation closes this connection alone.
 */
@SuppressWarnings("FutureReturnValueIgnored")
final class PeerConnection extends ByteToMessageDecoder {
  static final byte HELLO = 1;
  static final byte MESSAGE = 2;
  static final byte PING = 3;
  static final byte PONG = 4;

  private static final int MAX_UNAUTHENTICATED_FRAME_BYTES = 256;
  private static final int HANDSHAKE_TIMEOUT_SECONDS = 15;

  private static final int KEEPALIVE_IDLE_S = 20;

  /** The kernel closes a connection whose sent data stays unacknowledged for this long. */
  private static final int USER_TIMEOUT_MS = 5000;

  private static final WriteBufferWaterMark WATER_MARK = new WriteBufferWaterMark(2 << 20, 8 << 20);

  private final PeerTransport transport;
  private final CoreLoop loop;
  private final EpollSocketChannel channel;
  private final SslHandler tls;
  private final boolean dialer;
  private final Future<?> handshakeTimeout;

  /** Known from the start to a dialer, and after a valid hello to a listener. */
  private @Nullable PeerLink link;

  private Hash remoteCertificate = Hash.ZERO;
  private int partialFrameBytes;
  private boolean helloSent;
  private boolean helloReceived;
  private boolean closed;

  PeerConnection(
      PeerTransport transport, EpollSocketChannel channel, @Nullable PeerLink dialedLink) {
    this.transport = transport;
    this.loop = transport.getLoop();
    this.channel = channel;
    this.link = dialedLink;
    this.dialer = dialedLink != null;
    this.tls = transport.getTls().createHandler(channel.alloc(), dialer);
    this.handshakeTimeout = loop.schedule(HANDSHAKE_TIMEOUT_SECONDS, TimeUnit.SECONDS, this::close);
    // Middleboxes and tunnels forget an idle path, which would delay the next payment on it.
    channel.config().setKeepAlive(true).setTcpKeepIdle(KEEPALIVE_IDLE_S).setTcpKeepIntvl(1);
    channel.config().setTcpUserTimeout(USER_TIMEOUT_MS).setWriteBufferWaterMark(WATER_MARK);
    channel.pipeline().addLast(tls, this);
    // Deferred, so that a link never changes state in the middle of one of its own methods.
    channel.closeFuture().addListener(_ -> loop.defer(this::handleClose));
  }

  static byte[] encodeFrame(byte type, byte[] payload) {
    return ByteBuffer.allocate(Integer.BYTES + 1 + payload.length)
        .putInt(1 + payload.length)
        .put(type)
        .put(payload)
        .array();
  }

  boolean isHelloSent() {
    return helloSent;
  }

  boolean isWritable() {
    return channel.isWritable();
  }

  /** Returns the bytes of unsent frames and of a partly received one. */
  long getBufferedBytes() {
    return isOpen() ? Sockets.getUnsentBytes(channel) + partialFrameBytes : 0;
  }

  boolean isOpen() {
    return !closed && channel.isOpen();
  }

  void writeFrame(byte[] frame) {
    if (isOpen()) {
      loop.write(channel, Unpooled.wrappedBuffer(frame));
    }
  }

  void sendHello() {
    helloSent = true;
    Signer signer = transport.getSigner();
    Signature signature =
        signer.sign(
            new Hello.Binding(
                Hello.VERSION, dialer, transport.getTls().getCertificateHash(), remoteCertificate));
    writeFrame(
        encodeFrame(
            HELLO,
            Encoding.encode(
                Hello.class, new Hello(Hello.VERSION, signer.getPublicKey(), signature))));
  }

  void markEstablished() {
    handshakeTimeout.cancel(false);
  }

  void close() {
    closed = true;
    Sockets.abort(channel);
  }

  private void handleClose() {
    handshakeTimeout.cancel(false);
    transport.removeUnauthenticated(this);
    if (link != null) {
      link.handleClose(this);
    }
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event)
      throws SSLPeerUnverifiedException, CertificateEncodingException {
    if (event instanceof SslHandshakeCompletionEvent completion && completion.isSuccess()) {
      remoteCertificate =
          Hashing.hashBytes(tls.engine().getSession().getPeerCertificates()[0].getEncoded());
      if (dialer) {
        sendHello();
      }
    }
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> output) {
    int newBytes = input.readableBytes() - partialFrameBytes;
    try {
      while (!closed && input.readableBytes() >= Integer.BYTES) {
        int length = input.getInt(input.readerIndex());
        int limit =
            helloSent && helloReceived
                ? Limits.MAX_PEER_FRAME_BYTES
                : MAX_UNAUTHENTICATED_FRAME_BYTES;
        if (length < 1 || length > limit) {
          throw new MalformedException("frame length=" + length + " is outside 1.." + limit);
        }
        if (input.readableBytes() - Integer.BYTES < length) {
          break;
        }
        byte type = input.skipBytes(Integer.BYTES).readByte();
        byte[] payload = new byte[length - 1];
        input.readBytes(payload);
        handleFrame(type, payload);
      }
    } catch (MalformedException exception) {
      rejectConnection(String.valueOf(exception.getMessage()));
    }
    if (closed) {
      input.skipBytes(input.readableBytes());
    }
    partialFrameBytes = input.readableBytes();
    transport.countTraffic(newBytes);
  }

  private void handleFrame(byte type, byte[] payload) {
    if (type == HELLO && !helloReceived) {
      handleHello(Encoding.decode(Hello.class, payload));
      return;
    }
    PeerLink owner = link;
    if (owner == null || !helloReceived || !helloSent) {
      throw new MalformedException("frame type=" + type + " precedes authentication");
    }
    switch (type) {
      case MESSAGE ->
          transport.deliverMessage(owner.getId(), Encoding.decode(PeerMessage.class, payload));
      case PING -> {
        if (isWritable()) {
          writeFrame(encodeFrame(PONG, new byte[0]));
        }
      }
      case PONG -> owner.handlePong(this);
      default -> throw new MalformedException("unexpected frame type=" + type);
    }
  }

  @SuppressWarnings("ReferenceEquality")
  private void handleHello(Hello hello) {
    if (hello.version() != Hello.VERSION) {
      throw new MalformedException(
          "peer protocol version=" + hello.version() + "; expected " + Hello.VERSION);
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
            Hello.VERSION, !dialer, remoteCertificate, transport.getTls().getCertificateHash());
    if (!transport.getVerifier().verify(hello.key(), binding, hello.signature())) {
      throw new MalformedException("hello of key=" + hello.key() + " has an invalid signature");
    }
    helloReceived = true;
    link = claimed;
    transport.removeUnauthenticated(this);
    if (dialer) {
      claimed.handleDialAccepted(this);
    } else {
      claimed.handleIncoming(this);
    }
  }

  private void rejectConnection(String reason) {
    transport.reportRejection("remote=" + channel.remoteAddress() + " reason=" + reason);
    close();
  }

  @Override
  public void channelWritabilityChanged(ChannelHandlerContext context) {
    PeerLink owner = link;
    if (owner != null && isWritable()) {
      loop.defer(() -> owner.handleWritable(this));
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    if (cause instanceof DecoderException && !closed) {
      rejectConnection(
          String.valueOf(cause.getCause())
              .lines()
              .findFirst()
              .orElse("")
              .transform(text -> text.substring(0, Math.min(200, text.length()))));
    }
    close();
  }
}
