package org.tarnwell.server.peer;

import io.netty.channel.EventLoopGroup;
import io.netty.channel.epoll.EpollSocketChannel;
import java.io.IOException;
import java.net.InetAddress;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.chain.OperatorRecord;
import org.tarnwell.protocol.crypto.PublicKey;
import org.tarnwell.protocol.crypto.Signer;
import org.tarnwell.protocol.crypto.Verifier;
import org.tarnwell.protocol.encoding.Encoding;
import org.tarnwell.protocol.update.EncodedBody;
import org.tarnwell.protocol.update.UpdateBody;
import org.tarnwell.replication.message.PeerMessage;
import org.tarnwell.server.runtime.CoreLoop;
import org.tarnwell.server.runtime.DescriptorBudget;
import org.tarnwell.server.runtime.HandshakeThrottle;
import org.tarnwell.server.runtime.Log;
import org.tarnwell.server.runtime.SocketThreads;
import org.tarnwell.server.runtime.Sockets;

/** Authenticated, encrypted, ordered messages between operators. Confined to the core loop. */
public final class PeerTransport implements AutoCloseable {
  /** The start of the text of {@link #findIsolation}. */
  public static final String ISOLATION_PREFIX = "this node cannot reach most of its peers";

  private static final int MAX_UNAUTHENTICATED_CONNECTIONS = 512;

  /** For all links together. It exceeds the largest frame to every member of a quorum of 7. */
  static final long MAX_BUFFERED_BYTES = 128 << 20;

  /** The traffic after which the total is checked, and thus the most by which it can overshoot. */
  static final long BUFFER_CHECK_INTERVAL_BYTES = 4 << 20;

  /** Throttled links go first, so that their number cannot get a participant's link reset. */
  private static final Comparator<PeerLink> RESET_ORDER =
      Comparator.comparing((PeerLink link) -> link.isThrottled() && link.getBufferedBytes() > 0)
          .thenComparingLong(PeerLink::getBufferedBytes);

  private static final int IDLE_CHECK_PERIOD_MS = 1000;
  private static final long REJECTION_LOG_INTERVAL_NANOS = 1_000_000_000;

  /** Receives the transport's events, each as an event of the core loop. */
  public interface Listener {
    void onPeerMessage(int peer, PeerMessage message);

    void onPeerReset(int peer);
  }

  /** Totals since the start, and the current number of connected peers. */
  public record Statistics(
      int connectedPeers,
      Map<Class<?>, Long> sentMessages,
      long sentBytes,
      long receivedMessages,
      long deferredFrames,
      long resets,
      long rejections) {}

  private final CoreLoop loop;
  private final SocketThreads socketThreads;
  private final ExecutorService largeFrameExecutor;
  private final Signer signer;
  private final Verifier verifier;
  private final Listener listener;
  private final MeshDialer meshDialer;
  private final PeerScheduler scheduler;
  private final PeerThrottle throttle;
  private final HandshakeThrottle handshakes = new HandshakeThrottle();
  private final PeerTls tls;
  private final Map<Integer, PeerLink> linksById = new HashMap<>();
  private final Map<PublicKey, PeerLink> linksByKey = new HashMap<>();

  /** The client address of each accepted connection without a hello, oldest first. */
  private final Map<PeerConnection, InetAddress> unauthenticated = new LinkedHashMap<>();

  private final Map<Class<?>, long[]> sentMessages = new HashMap<>();

  /** The encodings that a worker has computed for the message that is being delivered. */
  private @Nullable IdentityHashMap<UpdateBody, EncodedBody> deliveredEncodings;

  private int ownId = -1;
  private boolean isParticipant;
  private @Nullable PeerMessage lastMessage;
  private byte[] lastFrame = new byte[0];
  private long lastRejectionLogNanos = System.nanoTime() - REJECTION_LOG_INTERVAL_NANOS;
  private long uncheckedBytes;
  private long sentBytes;
  private long receivedMessages;
  private long resets;
  private long rejections;

  /** With threadCount 0 the core loop also does the encryption, decoding and system calls. */
  public PeerTransport(
      CoreLoop loop, int threadCount, Signer signer, Verifier verifier, Listener listener)
      throws IOException {
    this.loop = loop;
    this.tls = new PeerTls();
    this.socketThreads = SocketThreads.createThreads(loop, threadCount, "peer-");
    this.largeFrameExecutor =
        Executors.newFixedThreadPool(
            Math.max(1, threadCount), Thread.ofPlatform().daemon().name("decoder-", 0).factory());
    this.signer = signer;
    this.verifier = verifier;
    this.listener = listener;
    this.meshDialer = new MeshDialer(loop);
    this.scheduler = new PeerScheduler(loop);
    this.throttle = new PeerThrottle(loop, scheduler);
    scheduleIdleCheck();
  }

  /** One timer serves all connections, because each timer's expiry costs a wake-up. */
  private void scheduleIdleCheck() {
    loop.runAfter(
        IDLE_CHECK_PERIOD_MS,
        TimeUnit.MILLISECONDS,
        () -> {
          checkIdleLinks();
          scheduleIdleCheck();
        });
  }

  /** Returns the number of frames sent. */
  int checkIdleLinks() {
    int frameCount = 0;
    for (PeerLink link : linksById.values()) {
      frameCount += link.checkIdle() ? 1 : 0;
    }
    return frameCount;
  }

  /** Returns the bound port. */
  public int startListening(String address) throws IOException {
    return Sockets.openListener(
        loop,
        socketThreads.group(),
        address,
        channel -> {
          // Input must wait until the connection has added its handlers.
          channel.config().setAutoRead(false);
          loop.runOnLoop(() -> acceptChannel(channel));
        });
  }

  private void acceptChannel(EpollSocketChannel channel) {
    // Evicting the oldest, not refusing the newest, keeps idle sockets from locking peers out.
    int maxCount =
        DescriptorBudget.UNAUTHENTICATED_PEERS.limitCount(MAX_UNAUTHENTICATED_CONNECTIONS);
    while (unauthenticated.size() >= maxCount) {
      evictUnauthenticated();
    }
    unauthenticated.put(new PeerConnection(this, channel, null), Sockets.getClientAddress(channel));
  }

  /** Closes the oldest connection among those of the addresses that have the most. */
  private void evictUnauthenticated() {
    Map<InetAddress, Integer> counts = new HashMap<>();
    unauthenticated.values().forEach(address -> counts.merge(address, 1, Integer::sum));
    Integer maxCount = Collections.max(counts.values());
    PeerConnection oldest =
        unauthenticated.entrySet().stream()
            .filter(entry -> maxCount.equals(counts.get(entry.getValue())))
            .findFirst()
            .orElseThrow()
            .getKey();
    unauthenticated.remove(oldest);
    oldest.closeConnection();
  }

  public void updatePeer(OperatorRecord operator) {
    if (operator.key().equals(signer.getPublicKey())) {
      ownId = operator.id();
    } else {
      PeerLink link = getLink(operator.id());
      if (link.hasOtherKey(operator.key())) {
        linksByKey.remove(link.getKey());
        link.closeConnections();
      }
      link.setOperator(operator);
      linksByKey.put(operator.key(), link);
    }
  }

  /** Throttles every known peer whose id is not in participants, and no other. */
  public void updateParticipants(BitSet participants) {
    isParticipant = ownId >= 0 && participants.get(ownId);
    linksById
        .values()
        .forEach(link -> link.setThrottled(link.getId() < 0 || !participants.get(link.getId())));
    loop.deferEvent(throttle::releaseEvents);
  }

  /** Connects to a registered operator in the background, before any message needs it. */
  public void connectPeer(int peer) {
    if (peer != ownId) {
      getLink(peer).enableRedial();
      meshDialer.addPeer(getLink(peer));
    }
  }

  /** Returns the number of {@link #connectPeer} calls that have neither succeeded nor failed. */
  public int getPendingDialCount() {
    return meshDialer.getPendingCount();
  }

  /**
   * Returns a description if this node takes part in a ledger, and more of the other participants
   * are unreachable than connected; otherwise null.
   */
  public @Nullable String findIsolation() {
    List<PeerLink> links = linksById.values().stream().filter(link -> !link.isThrottled()).toList();
    long connectedCount = links.stream().filter(PeerLink::isConnected).count();
    List<PeerLink> failed = links.stream().filter(link -> link.findDialFailure() != null).toList();
    return !isParticipant || failed.size() <= connectedCount
        ? null
        : "%s: connected_count=%d, unreachable_count=%d; %s"
            .formatted(
                ISOLATION_PREFIX,
                connectedCount,
                failed.size(),
                failed.getFirst().findDialFailure());
  }

  /** Consecutive sends of one message instance share its encoding. */
  @SuppressWarnings("ReferenceEquality")
  public void sendMessage(int peer, PeerMessage message) {
    if (peer == ownId) {
      loop.deferEvent(() -> listener.onPeerMessage(peer, message));
      return;
    }
    if (message != lastMessage) {
      lastFrame =
          PeerConnection.encodeFrame(
              PeerConnection.MESSAGE, Encoding.encodeValue(PeerMessage.class, message));
      lastMessage = message;
    }
    if (lastFrame.length - Integer.BYTES > LargeFrames.getMaxBytes(message)) {
      // A peer's request can determine the size of a reply, so this must not stop the node.
      reportRejection(
          "peer="
              + peer
              + " reason=outgoing "
              + message.getClass().getSimpleName()
              + " has bytes="
              + lastFrame.length);
      return;
    }
    // These go only to a ledger's present and former participants. Any peer can cause a
    // FetchBlocks or a ChannelPull by a false claim, so those permit nothing.
    if (message instanceof PeerMessage.FetchUpdates
        || message instanceof PeerMessage.FetchHistory
        || message instanceof PeerMessage.FetchSnapshot) {
      getLink(peer).allowLargeFrames();
    }
    sentMessages.computeIfAbsent(message.getClass(), _ -> new long[1])[0]++;
    sentBytes += lastFrame.length;
    getLink(peer).sendFrame(lastFrame);
    countTraffic(lastFrame.length);
  }

  /** Resets the links with the largest buffers while all of them together exceed the limit. */
  void countTraffic(int bytes) {
    uncheckedBytes += bytes;
    if (uncheckedBytes < BUFFER_CHECK_INTERVAL_BYTES) {
      return;
    }
    uncheckedBytes = 0;
    while (getBufferedBytes() > MAX_BUFFERED_BYTES) {
      PeerLink largest = Collections.max(linksById.values(), RESET_ORDER);
      reportRejection(
          "peer="
              + largest.getId()
              + " reason=peer buffers are full; its bytes="
              + largest.getBufferedBytes());
      largest.discardBuffers();
    }
  }

  long getBufferedBytes() {
    return linksById.values().stream().mapToLong(PeerLink::getBufferedBytes).sum();
  }

  public Statistics getStatistics() {
    int connected = (int) linksById.values().stream().filter(PeerLink::isConnected).count();
    Map<Class<?>, Long> sentCounts = new HashMap<>();
    sentMessages.forEach((type, count) -> sentCounts.put(type, count[0]));
    return new Statistics(
        connected,
        sentCounts,
        sentBytes,
        receivedMessages,
        scheduler.getDeferredCount(),
        resets,
        rejections);
  }

  private PeerLink getLink(int peer) {
    return linksById.computeIfAbsent(peer, id -> new PeerLink(this, id));
  }

  @Nullable PeerLink findLink(PublicKey key) {
    return linksByKey.get(key);
  }

  void removeUnauthenticated(PeerConnection connection) {
    unauthenticated.remove(connection);
  }

  void deliverMessage(int peer, PeerMessage message) {
    receivedMessages++;
    loop.runEvent(() -> listener.onPeerMessage(peer, message));
  }

  void deliverLargeMessage(
      int peer, PeerMessage message, IdentityHashMap<UpdateBody, EncodedBody> encodings) {
    deliveredEncodings = encodings;
    deliverMessage(peer, message);
    deliveredEncodings = null;
  }

  /** Returns the encoding of body if it is part of a large message that is being delivered. */
  public @Nullable EncodedBody findEncodedBody(UpdateBody body) {
    return deliveredEncodings == null ? null : deliveredEncodings.get(body);
  }

  void reportReset(int peer) {
    resets++;
    loop.deferEvent(() -> listener.onPeerReset(peer));
  }

  /** Counts every rejection but logs one a second, because any host can cause them. */
  void reportRejection(String detail) {
    rejections++;
    long nowNanos = System.nanoTime();
    if (nowNanos - lastRejectionLogNanos >= REJECTION_LOG_INTERVAL_NANOS) {
      lastRejectionLogNanos = nowNanos;
      Log.logWarning("peer_rejected", detail);
    }
  }

  @Override
  public void close() {
    socketThreads.close();
    largeFrameExecutor.shutdownNow();
  }

  Executor getLargeFrameExecutor() {
    return largeFrameExecutor;
  }

  EventLoopGroup getSocketThreads() {
    return socketThreads.group();
  }

  CoreLoop getLoop() {
    return loop;
  }

  PeerScheduler getScheduler() {
    return scheduler;
  }

  HandshakeThrottle getHandshakes() {
    return handshakes;
  }

  PeerThrottle getThrottle() {
    return throttle;
  }

  PeerTls getTls() {
    return tls;
  }

  Signer getSigner() {
    return signer;
  }

  Verifier getVerifier() {
    return verifier;
  }
}
