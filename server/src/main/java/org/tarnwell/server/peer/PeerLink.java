package org.tarnwell.server.peer;

import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.Limits;
import org.tarnwell.protocol.chain.OperatorRecord;
import org.tarnwell.protocol.crypto.PublicKey;
import org.tarnwell.server.runtime.Sockets;

/**
 * The single connection to one operator, and the choice among competing connections.
 *
 * <p>An incoming connection that competes with the active one, or with a dial that has precedence,
 * waits as the candidate. It is refused if the other proves alive, and promoted if the other
 * closes.
 */
@SuppressWarnings("ReferenceEquality")
final class PeerLink {
  /** The frame limit of a throttled peer that has no ledger data to send. */
  static final int MAX_UNSOLICITED_FRAME_BYTES = LargeFrames.MAX_SMALL_BYTES;

  private static final int MAX_QUEUED_BYTES = 256 * 1024;
  private static final int MIN_BACKOFF_MS = 25;
  private static final int MAX_BACKOFF_MS = 400;
  private static final int MAX_REDIAL_DELAY_MS = 30_000;
  private static final int PROBE_TIMEOUT_MS = 2000;

  private final PeerTransport transport;
  private final int id;
  private final List<byte[]> queue = new ArrayList<>();
  private @Nullable OperatorRecord operator;
  private @Nullable PeerConnection active;
  private @Nullable PeerConnection dialing;
  private @Nullable PeerConnection candidate;
  private long queuedBytes;
  private int backoffMs = MIN_BACKOFF_MS;
  private boolean backingOff;
  private boolean redialEnabled;
  private @Nullable Future<?> redial;

  /** The delay of the next dial that no message needs; 0 until the link was first established. */
  private int redialDelayMs;

  private @Nullable String dialFailure;
  private long probeCount;
  private volatile boolean throttled;

  /** Never cleared, because a slow link can delay a large frame for any time. */
  private volatile boolean acceptsLargeFrames;

  /** While set, later messages are dropped too, until the reset is reported. */
  private boolean dropping;

  /** When the {@link PeerScheduler} next handles this peer's frames at once. */
  long allowanceEndNanos = System.nanoTime();

  PeerLink(PeerTransport transport, int id) {
    this.transport = transport;
    this.id = id;
  }

  int getId() {
    return id;
  }

  PublicKey getKey() {
    return Objects.requireNonNull(operator).key();
  }

  boolean hasOtherKey(PublicKey key) {
    return operator != null && !operator.key().equals(key);
  }

  /** Ends the connections that a replaced key authenticated. */
  void closeConnections() {
    closeCandidate();
    if (active != null) {
      active.closeConnection();
    }
  }

  /** From now on a lost connection to a participant is dialed again, even if no message waits. */
  void enableRedial() {
    redialEnabled = true;
  }

  boolean isConnected() {
    return active != null;
  }

  /** See {@link PeerConnection#checkIdle}. */
  boolean checkIdle() {
    return active != null && active.checkIdle();
  }

  /** Returns why the last dial failed, or null if a connection has been established since. */
  @Nullable String findDialFailure() {
    return dialFailure;
  }

  private void setDialFailure(String cause) {
    dialFailure =
        "operator=%d at peer_address=%s %s"
            .formatted(id, Objects.requireNonNull(operator).peerAddress(), cause);
  }

  /** Thread-safe. */
  boolean isThrottled() {
    return throttled;
  }

  void setThrottled(boolean throttled) {
    if (!throttled) {
      allowLargeFrames();
    }
    this.throttled = throttled;
  }

  void allowLargeFrames() {
    acceptsLargeFrames = true;
  }

  /** Thread-safe. */
  int getMaxFrameBytes() {
    return throttled && !acceptsLargeFrames
        ? MAX_UNSOLICITED_FRAME_BYTES
        : Limits.MAX_PEER_FRAME_BYTES;
  }

  void setOperator(OperatorRecord operator) {
    this.operator = operator;
  }

  void sendFrame(byte[] frame) {
    if (dropping || (active != null ? !active.isWritable() : queuedBytes >= MAX_QUEUED_BYTES)) {
      dropping = true;
    } else if (active != null) {
      active.writeFrame(frame);
    } else {
      queue.add(frame);
      queuedBytes += frame.length;
      dialIfNeeded();
    }
  }

  long getBufferedBytes() {
    return queuedBytes + (active == null ? 0 : active.getBufferedBytes());
  }

  /** Frees the buffered frames, and reports their loss as a reset. */
  void discardBuffers() {
    if (active != null) {
      active.closeConnection();
    } else {
      handleLoss();
    }
  }

  boolean isDialing() {
    return dialing != null;
  }

  private void dialIfNeeded() {
    if (!queue.isEmpty()) {
      dialIfIdle();
    }
  }

  void dialIfIdle() {
    if (active != null || dialing != null || backingOff) {
      return;
    }
    if (operator == null) {
      handleLoss();
      return;
    }
    InetSocketAddress address;
    try {
      address = Sockets.parseAddress(operator.peerAddress());
    } catch (IllegalArgumentException exception) {
      transport.reportRejection("peer=" + id + " reason=" + exception.getMessage());
      setDialFailure("has an invalid address");
      handleLoss();
      return;
    }
    Sockets.openConnection(
        transport.getLoop(),
        transport.getSocketThreads(),
        address,
        _ -> true,
        channel -> dialing = new PeerConnection(transport, channel, this));
    // No channel exists if the process is out of file descriptors.
    if (dialing == null) {
      setDialFailure("cannot be dialed, because this process has no free file descriptor");
      handleLoss();
    }
  }

  void handleDialAccepted(PeerConnection connection) {
    if (connection == dialing) {
      dialing = null;
      activateConnection(connection);
    } else {
      connection.closeConnection();
    }
  }

  void handleIncoming(PeerConnection connection) {
    // Of two simultaneous dials, both ends keep that of the lower key.
    boolean dialWins =
        dialing != null
            && dialing.isHelloSent()
            && operator != null
            && transport.getSigner().getPublicKey().compareTo(operator.key()) < 0;
    if (active == null && !dialWins) {
      activateConnection(connection);
      return;
    }
    boolean probing = candidate != null;
    closeCandidate();
    candidate = connection;
    // A replacement keeps the deadline, so that a stream of connections cannot postpone it.
    if (probing) {
      return;
    }
    PeerConnection competitor = Objects.requireNonNull(active != null ? active : dialing);
    if (active != null) {
      active.writeFrame(PeerConnection.encodeFrame(PeerConnection.PING, new byte[0]));
    }
    long probe = ++probeCount;
    transport
        .getLoop()
        .runAfter(
            PROBE_TIMEOUT_MS,
            TimeUnit.MILLISECONDS,
            () -> {
              if (candidate != null && probe == probeCount) {
                competitor.closeConnection();
              }
            });
  }

  void handlePong(PeerConnection connection) {
    if (connection == active && candidate != null) {
      transport.reportRejection("peer=" + id + " reason=another connection under its key is live");
      closeCandidate();
    }
  }

  void handleWritable(PeerConnection connection) {
    if (connection == active && dropping && connection.isWritable()) {
      reportReset();
    }
  }

  void handleClose(PeerConnection connection) {
    if (connection == candidate) {
      candidate = null;
      return;
    }
    if (connection == active) {
      active = null;
      dropping = true;
    } else if (connection == dialing) {
      dialing = null;
      setDialFailure(
          connection.isHelloSent()
              ? "refused the hello; check that it runs the same release, with peer protocol version="
                  + Hello.VERSION
              : "does not answer; check that node, the network and the firewall");
    } else {
      return;
    }
    PeerConnection successor = candidate;
    candidate = null;
    if (successor != null && successor.isOpen()) {
      activateConnection(successor);
    } else {
      handleLoss();
    }
  }

  private void activateConnection(PeerConnection connection) {
    if (dialing != null) {
      dialing.closeConnection();
      dialing = null;
    }
    closeCandidate();
    active = connection;
    dialFailure = null;
    backoffMs = MIN_BACKOFF_MS;
    redialDelayMs = MIN_BACKOFF_MS;
    connection.markEstablished();
    if (!connection.isHelloSent()) {
      connection.sendHello();
    }
    queue.forEach(connection::writeFrame);
    clearQueue();
    if (dropping) {
      reportReset();
    }
  }

  private void handleLoss() {
    clearQueue();
    reportReset();
    if (!backingOff) {
      backingOff = true;
      transport
          .getLoop()
          .runAfter(
              backoffMs,
              TimeUnit.MILLISECONDS,
              () -> {
                backingOff = false;
                dialIfNeeded();
              });
      backoffMs = Math.min(2 * backoffMs, MAX_BACKOFF_MS);
    }
    if (redialEnabled && redialDelayMs > 0 && !throttled) {
      scheduleRedial();
    }
  }

  private void scheduleRedial() {
    if (redial != null) {
      redial.cancel(false);
    }
    redial =
        transport
            .getLoop()
            .scheduleEvent(
                redialDelayMs,
                TimeUnit.MILLISECONDS,
                () -> {
                  redialDelayMs =
                      active != null
                          ? redialDelayMs
                          : Math.min(4 * redialDelayMs, MAX_REDIAL_DELAY_MS);
                  if (backingOff) {
                    scheduleRedial();
                  } else {
                    dialIfIdle();
                  }
                });
  }

  private void reportReset() {
    dropping = false;
    transport.reportReset(id);
  }

  private void closeCandidate() {
    if (candidate != null) {
      candidate.closeConnection();
      candidate = null;
    }
  }

  private void clearQueue() {
    queue.clear();
    queuedBytes = 0;
  }
}
