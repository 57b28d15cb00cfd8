package org.tarnwell.server.peer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tarnwell.server.testing.Polling.waitUntil;

import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;
import org.tarnwell.protocol.Limits;
import org.tarnwell.protocol.chain.OperatorRecord;
import org.tarnwell.protocol.crypto.Ed25519;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.crypto.Hashing;
import org.tarnwell.protocol.crypto.Signature;
import org.tarnwell.protocol.crypto.Signer;
import org.tarnwell.protocol.crypto.Verifier;
import org.tarnwell.protocol.encoding.Bytes;
import org.tarnwell.protocol.encoding.Encoding;
import org.tarnwell.protocol.update.Attestation;
import org.tarnwell.protocol.update.EncodedBody;
import org.tarnwell.protocol.update.Header;
import org.tarnwell.protocol.update.ReadNonce;
import org.tarnwell.protocol.update.SignedAttestation;
import org.tarnwell.protocol.update.Totals;
import org.tarnwell.protocol.update.Update;
import org.tarnwell.protocol.update.UpdateBody;
import org.tarnwell.protocol.update.UpdateId;
import org.tarnwell.replication.message.ChannelTags;
import org.tarnwell.replication.message.PeerMessage;
import org.tarnwell.server.runtime.CoreLoop;
import org.tarnwell.server.runtime.Sockets;
import org.tarnwell.server.testing.LoopThread;
import org.tarnwell.server.testing.Polling;

@ParameterizedClass
@ValueSource(ints = {0, 2})
class PeerTransportTest {
  private static final Hash NETWORK = Hashing.hashBytes(new byte[] {1});
  private static final ReadNonce NONCE = new ReadNonce(new UUID(1, 2));
  @Parameter int threadCount;
  private final List<TestPeer> peers = new ArrayList<>();

  private static Signer createSigner(int id) {
    return new Signer(
        Ed25519.SCHEME, NETWORK, Hashing.hashBytes(new byte[] {(byte) id}).getArray());
  }

  private final class TestPeer implements PeerTransport.Listener {
    final int id;
    final List<PeerMessage> received = Collections.synchronizedList(new ArrayList<>());
    final Map<Integer, List<PeerMessage>> receivedBySender = new ConcurrentHashMap<>();
    final Set<Integer> senders = ConcurrentHashMap.newKeySet();
    final AtomicInteger resets = new AtomicInteger();
    final LoopThread thread;
    volatile PeerTransport transport;
    volatile int port;
    volatile Consumer<Integer> messageHook = _ -> {};

    TestPeer(int id) throws Exception {
      this.id = id;
      thread =
          new LoopThread(
              runLoop -> {
                try (CoreLoop loop = new CoreLoop();
                    PeerTransport opened =
                        new PeerTransport(
                            loop,
                            threadCount,
                            createSigner(id),
                            new Verifier(Ed25519.SCHEME, NETWORK),
                            this)) {
                  transport = opened;
                  port = transport.startListening("0");
                  LoopThread.rethrowFailure(runLoop.apply(loop));
                }
              });
      peers.add(this);
    }

    void addPeer(int peer, String address) {
      thread.runOnLoop(
          () ->
              transport.updatePeer(
                  new OperatorRecord(
                      peer, createSigner(peer).getPublicKey(), address, "", false, 1, 0)));
    }

    void sendMessage(int peer, PeerMessage message) {
      thread.runOnLoop(() -> transport.sendMessage(peer, message));
    }

    void setParticipants(int... ids) {
      BitSet participants = new BitSet();
      IntStream.of(ids).forEach(participants::set);
      thread.runOnLoop(() -> transport.updateParticipants(participants));
    }

    long getRejections() {
      return thread.callOnLoop(() -> transport.getStatistics().rejections());
    }

    /** Blocks the loop, as SIGSTOP would, until the result is completed. */
    CompletableFuture<Void> pauseLoop() {
      CompletableFuture<Void> paused = new CompletableFuture<>();
      CompletableFuture<Void> resumed = new CompletableFuture<>();
      transport
          .getLoop()
          .postEvent(
              () -> {
                paused.complete(null);
                resumed.join();
              });
      paused.join();
      return resumed;
    }

    @Override
    public void onPeerMessage(int peer, PeerMessage message) {
      receivedBySender
          .computeIfAbsent(peer, _ -> Collections.synchronizedList(new ArrayList<>()))
          .add(message);
      messageHook.accept(peer);
      senders.add(peer);
      received.add(message);
    }

    int getCount(TestPeer sender) {
      return receivedBySender.get(sender.id).size();
    }

    @Override
    public void onPeerReset(int peer) {
      resets.incrementAndGet();
    }
  }

  @AfterEach
  void stopPeers() throws Exception {
    for (TestPeer peer : peers) {
      peer.thread.close();
    }
  }

  private static void introducePeers(TestPeer first, TestPeer second) {
    first.addPeer(second.id, "127.0.0.1:" + second.port);
    second.addPeer(first.id, "localhost:" + first.port);
  }

  private static PeerMessage createMessage(int index) {
    return new PeerMessage.FetchUpdates(0, index);
  }

  private static PeerMessage createLargeMessage(int bytes) {
    // The other fields have less than 1 KiB.
    return createProposal((bytes - 1024) / Encoding.encodeValue(ReadNonce.class, NONCE).length);
  }

  private static PeerMessage.Propose createProposal(int nonceCount) {
    Hash zero = Hash.ZERO;
    Header header =
        new Header(0, 1, 1, zero, 0, zero, zero, zero, zero, new Totals(0, 0, 0, 0, 0, 0, 0), 0);
    UpdateBody body = new UpdateBody(List.of(), Collections.nCopies(nonceCount, NONCE));
    return new PeerMessage.Propose(0, new Update(header, Update.NO_SIGNATURE, body), null);
  }

  @Test
  void simultaneousDialsLoseNothing() throws Exception {
    List<PeerMessage> expected =
        IntStream.range(0, 50).mapToObj(PeerTransportTest::createMessage).toList();
    for (int round = 0; round < 20; round++) {
      TestPeer first = new TestPeer(2 * round);
      TestPeer second = new TestPeer(2 * round + 1);
      first.addPeer(second.id, "127.0.0.1:" + second.port);
      second.addPeer(first.id, "127.0.0.1:" + first.port);
      for (PeerMessage message : expected) {
        first.transport.getLoop().postEvent(() -> first.transport.sendMessage(second.id, message));
        second.transport.getLoop().postEvent(() -> second.transport.sendMessage(first.id, message));
      }
      waitUntil(
          "both peers receive everything",
          () -> first.received.size() == 50 && second.received.size() == 50);
      assertThat(first.received).isEqualTo(expected).isEqualTo(second.received);
      assertThat(first.senders).containsExactly(second.id);
      assertThat(first.resets.get() + second.resets.get()).isZero();
    }
  }

  @Test
  void onlyAConnectionThatIsIdleInBothDirectionsSendsAnIdleFrame() throws Exception {
    TestPeer first = new TestPeer(0);
    TestPeer second = new TestPeer(1);
    introducePeers(first, second);
    AtomicInteger frameCount = new AtomicInteger();
    second.messageHook =
        _ -> frameCount.addAndGet(runIdleChecks(second, PeerConnection.MIN_IDLE_CHECKS - 1));
    for (int count = 1; count <= 3; count++) {
      int expectedCount = count;
      first.sendMessage(second.id, createMessage(count));
      waitUntil("the message arrives", () -> second.received.size() == expectedCount);
    }

    assertThat(frameCount).hasValue(0);
    assertThat(first.thread.callOnLoop(() -> runIdleChecks(first, PeerConnection.MAX_IDLE_CHECKS)))
        .isPositive();
  }

  private static int runIdleChecks(TestPeer peer, int checkCount) {
    return IntStream.range(0, checkCount).map(_ -> peer.transport.checkIdleLinks()).sum();
  }

  @Test
  void repliesUseTheDialersConnectionAndCarryLargeFrames() throws Exception {
    TestPeer first = new TestPeer(0);
    TestPeer second = new TestPeer(1);
    first.addPeer(1, "localhost:" + second.port);
    second.addPeer(0, "not an address");
    first.sendMessage(1, createMessage(1));
    waitUntil("the request arrives", () -> second.received.size() == 1);
    PeerMessage large = createLargeMessage(13 << 20);
    second.sendMessage(0, large);
    waitUntil("the reply arrives", () -> first.received.contains(large));
  }

  @Test
  void unreachablePeerCausesResetAndIsReachedLater() throws Exception {
    TestPeer first = new TestPeer(0);
    first.sendMessage(1, createMessage(0));
    waitUntil("an unknown peer is reset", () -> first.resets.get() == 1);
    first.addPeer(1, "not an address");
    first.sendMessage(1, createMessage(1));
    waitUntil("an invalid address is reset", () -> first.resets.get() == 2);
    TestPeer stopped = new TestPeer(1);
    introducePeers(first, stopped);
    first.sendMessage(1, createMessage(2));
    waitUntil("the message arrives", () -> stopped.received.size() == 1);
    stopped.thread.close();
    waitUntil("a closed connection is reset", () -> first.resets.get() == 3);
    TestPeer restarted = new TestPeer(1);
    introducePeers(first, restarted);
    first.sendMessage(1, createMessage(3));
    waitUntil("the message arrives", () -> restarted.received.equals(List.of(createMessage(3))));
  }

  @Test
  void secondInstanceIsRefusedUntilTheFirstStopsAnswering() throws Exception {
    TestPeer hub = new TestPeer(0);
    TestPeer primary = new TestPeer(1);
    TestPeer standby = new TestPeer(1);
    introducePeers(hub, standby);
    introducePeers(hub, primary);
    primary.sendMessage(0, createMessage(1));
    waitUntil("the primary connects", () -> hub.received.size() == 1);
    standby.sendMessage(0, createMessage(2));
    waitUntil("the standby is refused", () -> standby.resets.get() == 1);
    CompletableFuture<Void> resume = primary.pauseLoop();
    try {
      standby.sendMessage(0, createMessage(3));
      waitUntil(
          "the standby replaces the primary",
          () -> hub.received.size() == 2 && hub.resets.get() == 1);
    } finally {
      resume.complete(null);
    }
    assertThat(hub.received).containsExactly(createMessage(1), createMessage(3));
  }

  @Test
  void slowPeerLosesMessagesAndCausesReset() throws Exception {
    TestPeer sender = new TestPeer(0);
    TestPeer slow = new TestPeer(1);
    introducePeers(sender, slow);
    sender.sendMessage(1, createMessage(0));
    waitUntil("the peers connect", () -> slow.received.size() == 1);
    CompletableFuture<Void> resume = slow.pauseLoop();
    PeerMessage large = createLargeMessage(1 << 20);
    for (int count = 0; count < 100; count++) {
      sender.sendMessage(1, large);
    }
    resume.complete(null);
    waitUntil("the loss is reported", () -> sender.resets.get() > 0);
    // A socket thread can report one reset during the sends, and the link then drop again. Each
    // dropped message must be followed by a reset, so it is sent again only after one.
    int[] resetsAtSend = {0};
    waitUntil(
        "sending resumes",
        () -> {
          sender.thread.runOnLoop(
              () -> {
                if (sender.resets.get() > resetsAtSend[0]) {
                  resetsAtSend[0] = sender.resets.get();
                  sender.transport.sendMessage(1, createMessage(1));
                }
              });
          return slow.received.contains(createMessage(1));
        });
    assertThat(slow.received.size()).isLessThan(100);
  }

  @Test
  void manySlowPeersShareOneBufferLimit() throws Exception {
    TestPeer sender = new TestPeer(0);
    List<CompletableFuture<Void>> resumptions = new ArrayList<>();
    int slowCount = 24;
    try {
      for (int id = 1; id <= slowCount; id++) {
        TestPeer slow = new TestPeer(id);
        introducePeers(sender, slow);
        sender.sendMessage(id, createMessage(0));
        waitUntil("the peers connect", () -> slow.received.size() == 1);
        resumptions.add(slow.pauseLoop());
      }
      PeerMessage large = createLargeMessage(1 << 20);
      // Within one event, so that no socket buffer takes any of it: 8 MiB per link without a total.
      long bufferedBytes =
          sender.thread.callOnLoop(
              () -> {
                for (int count = 0; count < 10 * slowCount; count++) {
                  sender.transport.sendMessage(1 + count % slowCount, large);
                }
                return sender.transport.getBufferedBytes();
              });
      assertThat(bufferedBytes)
          .isBetween(
              PeerTransport.MAX_BUFFERED_BYTES / 2,
              PeerTransport.MAX_BUFFERED_BYTES + PeerTransport.BUFFER_CHECK_INTERVAL_BYTES);
      waitUntil("the loss is reported", () -> sender.resets.get() > 0);
    } finally {
      resumptions.forEach(resumption -> resumption.complete(null));
    }
    for (TestPeer slow : peers.subList(1, peers.size())) {
      waitUntil(
          "sending resumes",
          () -> {
            sender.sendMessage(slow.id, createMessage(1));
            return slow.received.contains(createMessage(1));
          });
    }
  }

  @Test
  void peersWithoutALedgerShareOneBudgetUntilTheyTakePart() throws Exception {
    TestPeer hub = new TestPeer(0);
    List<TestPeer> throttled = List.of(new TestPeer(1), new TestPeer(2), new TestPeer(3));
    TestPeer participant = new TestPeer(4);
    int messageCount = 20_000;
    for (TestPeer peer : peers.subList(1, peers.size())) {
      introducePeers(hub, peer);
      peer.sendMessage(0, createMessage(0));
    }
    waitUntil("the peers connect", () -> hub.senders.size() == 4);
    hub.setParticipants(0, participant.id);
    long startNanos = System.nanoTime();
    for (TestPeer peer : peers.subList(1, peers.size())) {
      peer.thread.runOnLoop(
          () -> {
            for (int index = 1; index < messageCount; index++) {
              peer.transport.sendMessage(0, createMessage(index));
            }
          });
    }
    waitUntil("the participant is served", () -> hub.getCount(participant) == messageCount);
    waitUntil(
        "each throttled peer is served",
        () -> throttled.stream().allMatch(peer -> hub.getCount(peer) > 10));
    int throttledCount = throttled.stream().mapToInt(peer -> hub.getCount(peer) - 1).sum();
    long creditNanos = System.nanoTime() - startNanos + PeerThrottle.MAX_CREDIT_NANOS;
    assertThat((long) throttledCount)
        .isLessThanOrEqualTo(
            1 + creditNanos / (PeerThrottle.DELAY_FACTOR * PeerThrottle.MIN_COST_NANOS));
    // The rest would take 120 s within the budget.
    hub.setParticipants(0, 1, 2, 3, 4);
    waitUntil(
        "the waiting messages arrive",
        () -> throttled.stream().allMatch(peer -> hub.getCount(peer) == messageCount));
    List<PeerMessage> expected =
        IntStream.range(0, messageCount).mapToObj(PeerTransportTest::createMessage).toList();
    assertThat(hub.receivedBySender.values()).allMatch(expected::equals);
  }

  @Test
  void throttledPeerCanSendLargeFramesButNoMalformedOnes() throws Exception {
    TestPeer hub = new TestPeer(0);
    TestPeer honest = new TestPeer(1);
    TestPeer faulty = new TestPeer(2);
    introducePeers(hub, honest);
    introducePeers(hub, faulty);
    hub.setParticipants(0);
    hub.sendMessage(1, new PeerMessage.FetchHistory(0, 1));
    waitUntil("the request arrives", () -> honest.received.size() == 1);
    PeerMessage large = createLargeMessage(4 << 20);
    honest.sendMessage(0, large);
    waitUntil("the message arrives", () -> hub.received.contains(large));
    faulty.sendMessage(0, createMessage(0));
    waitUntil("the faulty peer connects", () -> hub.senders.contains(faulty.id));
    byte[] malformed = PeerConnection.encodeFrame(PeerConnection.MESSAGE, new byte[3]);
    faulty.thread.runOnLoop(
        () -> faulty.transport.findLink(createSigner(0).getPublicKey()).sendFrame(malformed));
    waitUntil("the faulty peer is reset", () -> faulty.resets.get() == 1);
    assertThat(hub.getRejections()).isEqualTo(1);
    assertThat(honest.resets.get()).isZero();
  }

  @Test
  void frameWithMoreItemsThanAnyValidMessageResetsItsSender() throws Exception {
    TestPeer hub = new TestPeer(0);
    TestPeer faulty = new TestPeer(1);
    introducePeers(hub, faulty);
    hub.setParticipants(0, 1);
    faulty.sendMessage(0, createProposal(1 << 20));
    waitUntil("the message at the limit arrives", () -> hub.received.size() == 1);

    faulty.sendMessage(0, createProposal((1 << 20) + 1));
    waitUntil(
        "the message arrives or is refused", () -> hub.received.size() + faulty.resets.get() > 1);

    assertThat(hub.received.size()).isEqualTo(1);
    assertThat(hub.getRejections()).isEqualTo(1);
  }

  @Test
  void reportsIsolationWhileItsPeersRefuseTheHello() throws Exception {
    TestPeer first = new TestPeer(0);
    TestPeer second = new TestPeer(1);
    first.addPeer(0, "");
    first.addPeer(1, "127.0.0.1:" + second.port);
    first.setParticipants(0, 1);
    first.sendMessage(1, createMessage(1));
    Polling.waitUntil("the dial fails", () -> first.resets.get() > 0);
    assertThat(first.thread.<String>callOnLoop(first.transport::findIsolation))
        .contains("refused the hello", "version=" + Hello.VERSION);

    second.addPeer(0, "127.0.0.1:" + first.port);
    first.sendMessage(1, createMessage(2));
    Polling.waitUntil("the message arrives", () -> !second.received.isEmpty());
    assertThat(first.thread.<String>callOnLoop(first.transport::findIsolation)).isNull();
  }

  @Test
  void refusesUnregisteredDialerAndWrongListener() throws Exception {
    TestPeer listener = new TestPeer(0);
    TestPeer dialer = new TestPeer(1);
    dialer.addPeer(0, "127.0.0.1:" + listener.port);
    dialer.sendMessage(0, createMessage(1));
    waitUntil("the unregistered dialer is refused", () -> dialer.resets.get() == 1);
    listener.addPeer(1, "127.0.0.1:" + dialer.port);
    dialer.addPeer(2, "127.0.0.1:" + listener.port);
    dialer.sendMessage(2, createMessage(2));
    waitUntil("the hello for another key is refused", () -> listener.getRejections() == 2);
    waitUntil("the dialer is reset", () -> dialer.resets.get() == 2);
    assertThat(
            listener.thread.callOnLoop(() -> listener.transport.getStatistics().connectedPeers()))
        .isZero();
    assertThat(listener.received).isEmpty();
  }

  /**
   * Completes TLS, sends what createBytes returns for the listener's certificate, and waits for the
   * close.
   */
  private static void expectClose(
      TestPeer client, TestPeer server, Function<Hash, byte[]> createBytes) throws Exception {
    CompletableFuture<Void> closed = new CompletableFuture<>();
    long rejections = server.getRejections();
    client.thread.runOnLoop(
        () ->
            Sockets.openConnection(
                client.transport.getLoop(),
                client.transport.getLoop().getEventLoop(),
                Sockets.parseAddress("" + server.port),
                _ -> true,
                (Consumer<EpollSocketChannel>)
                    channel -> {
                      SslHandler tls =
                          client.transport.getTls().createHandler(channel.alloc(), true);
                      channel
                          .pipeline()
                          .addLast(
                              tls,
                              new SimpleChannelInboundHandler<Object>() {
                                @Override
                                protected void channelRead0(
                                    ChannelHandlerContext context, Object message) {}

                                @Override
                                public void exceptionCaught(
                                    ChannelHandlerContext context, Throwable cause) {}
                              });
                      tls.handshakeFuture()
                          .addListener(
                              _ ->
                                  ((Channel) channel)
                                      .writeAndFlush(
                                          Unpooled.wrappedBuffer(
                                              createBytes.apply(
                                                  server
                                                      .transport
                                                      .getTls()
                                                      .getCertificateHash()))));
                      channel.closeFuture().addListener(_ -> closed.complete(null));
                    }));
    closed.get(Polling.TIMEOUT_SECONDS, TimeUnit.SECONDS);
    assertThat(server.getRejections()).isEqualTo(rejections + 1);
  }

  private static byte[] createHello(
      TestPeer client, int version, Hash recipientCertificate, byte[] suffix) {
    Signer signer = createSigner(client.id);
    Signature signature =
        signer.signRecord(
            new Hello.Binding(
                version,
                true,
                client.transport.getTls().getCertificateHash(),
                recipientCertificate,
                createSigner(0).getPublicKey()));
    byte[] frame =
        PeerConnection.encodeFrame(
            PeerConnection.HELLO,
            Encoding.encodeValue(
                Hello.class, new Hello(version, signer.getPublicKey(), signature)));
    return ByteBuffer.allocate(frame.length + suffix.length).put(frame).put(suffix).array();
  }

  @Test
  void invalidInputClosesOnlyItsConnection() throws Exception {
    TestPeer server = new TestPeer(0);
    TestPeer honest = new TestPeer(1);
    TestPeer faulty = new TestPeer(2);
    introducePeers(server, honest);
    introducePeers(server, faulty);
    honest.sendMessage(0, createMessage(1));
    waitUntil("the honest peer connects", () -> server.received.size() == 1);
    byte[] message =
        PeerConnection.encodeFrame(
            PeerConnection.MESSAGE, Encoding.encodeValue(PeerMessage.class, createMessage(9)));
    expectClose(faulty, server, _ -> message);
    expectClose(faulty, server, _ -> ByteBuffer.allocate(4).putInt(257).array());
    expectClose(faulty, server, _ -> createHello(faulty, Hello.VERSION, Hash.ZERO, message));
    expectClose(faulty, server, certificate -> createHello(faulty, 1, certificate, message));
    Random random = new Random(3);
    List<byte[]> suffixes =
        new ArrayList<>(
            List.of(
                new byte[4],
                ByteBuffer.allocate(4).putInt(Limits.MAX_PEER_FRAME_BYTES + 1).array(),
                PeerConnection.encodeFrame((byte) 9, new byte[0])));
    for (int count = 0; count < 20; count++) {
      byte[] payload = new byte[100 + random.nextInt(200)];
      random.nextBytes(payload);
      payload[0] = (byte) (1 + count);
      suffixes.add(PeerConnection.encodeFrame(PeerConnection.MESSAGE, payload));
    }
    for (byte[] suffix : suffixes) {
      expectClose(
          faulty, server, certificate -> createHello(faulty, Hello.VERSION, certificate, suffix));
    }
    try (Socket plain = new Socket("127.0.0.1", server.port)) {
      long rejections = server.getRejections();
      plain.getOutputStream().write("GET / HTTP/1.1\r\n\r\n".getBytes(StandardCharsets.UTF_8));
      waitUntil("plain text is rejected", () -> server.getRejections() > rejections);
    }
    honest.sendMessage(0, createMessage(2));
    waitUntil("the honest peer is still connected", () -> server.received.size() == 2);
    assertThat(server.received).containsExactly(createMessage(1), createMessage(2));
    assertThat(honest.resets.get()).isZero();
  }

  @Test
  void lostConnectionIsDialedAgainWithoutAMessage() throws Exception {
    TestPeer first = new TestPeer(0);
    TestPeer stopped = new TestPeer(1);
    introducePeers(first, stopped);
    first.thread.runOnLoop(() -> first.transport.connectPeer(1));
    waitUntil("the peers connect", () -> countConnections(first) == 1);
    stopped.thread.close();
    waitUntil("the close and a failed dial are reported", () -> first.resets.get() >= 2);
    TestPeer restarted = new TestPeer(1);
    introducePeers(first, restarted);
    waitUntil("the peers connect again", () -> countConnections(restarted) == 1);
  }

  private static int countConnections(TestPeer peer) {
    return peer.thread.callOnLoop(() -> peer.transport.getStatistics().connectedPeers());
  }

  @Test
  void floodingParticipantDoesNotDelayAnotherAndLosesNothing() throws Exception {
    TestPeer hub = new TestPeer(0);
    TestPeer flooder = new TestPeer(1);
    TestPeer other = new TestPeer(2);
    for (TestPeer peer : List.of(flooder, other)) {
      introducePeers(hub, peer);
      peer.sendMessage(0, createMessage(0));
    }
    waitUntil("the peers connect", () -> hub.received.size() == 2);
    int floodCount = 2000;
    AtomicInteger countAtSend = new AtomicInteger();
    AtomicInteger countAtReceipt = new AtomicInteger();
    hub.messageHook =
        peer -> {
          if (peer == other.id) {
            countAtReceipt.set(hub.getCount(flooder));
            return;
          }
          LockSupport.parkNanos(1_000_000);
          if (hub.getCount(flooder) == 100) {
            countAtSend.set(100);
            other.sendMessage(0, createMessage(1));
          }
        };
    flooder.thread.runOnLoop(
        () ->
            IntStream.range(1, floodCount)
                .forEach(index -> flooder.transport.sendMessage(0, createMessage(index))));
    waitUntil("the flood is handled", () -> hub.getCount(flooder) == floodCount);
    // In order of arrival it would follow the whole flood.
    assertThat(countAtReceipt.get()).isBetween(countAtSend.get(), floodCount / 2);
    assertThat(hub.receivedBySender.get(flooder.id))
        .isEqualTo(
            IntStream.range(0, floodCount).mapToObj(PeerTransportTest::createMessage).toList());
  }

  /** A valid message has one tag list per destination ledger. Decoding is not preemptible. */
  private int countReceivedMillionItemMessages(int... participants) throws Exception {
    TestPeer hub = new TestPeer(0);
    TestPeer faulty = new TestPeer(1);
    introducePeers(hub, faulty);
    hub.setParticipants(participants);
    hub.sendMessage(1, new PeerMessage.FetchBlocks(-1, 1));
    hub.sendMessage(1, new PeerMessage.ChannelPull(1, 0, 0));
    waitUntil("the requests arrive", () -> faulty.received.size() == 2);
    Attestation vote = new Attestation(Attestation.Kind.VOTE, UpdateId.createOrigin(0));
    PeerMessage attest =
        new PeerMessage.Attest(
            0,
            new SignedAttestation(vote, 1, createSigner(1).signRecord(vote)),
            Collections.nCopies(1_000_000, new ChannelTags(1, Bytes.EMPTY)));
    // An honest transport would not send it.
    byte[] frame =
        PeerConnection.encodeFrame(
            PeerConnection.MESSAGE, Encoding.encodeValue(PeerMessage.class, attest));
    faulty.thread.runOnLoop(
        () -> faulty.transport.findLink(createSigner(0).getPublicKey()).sendFrame(frame));
    waitUntil(
        "the message arrives or is refused", () -> hub.received.size() + hub.getRejections() > 0);
    return hub.received.size();
  }

  @Test
  void peerWithoutALedgerCannotHaveAMillionItemsDecodedInOneEvent() throws Exception {
    assertThat(countReceivedMillionItemMessages(0)).isZero();
  }

  @Test
  void participantCannotHaveAMillionItemsDecodedInOneEvent() throws Exception {
    assertThat(countReceivedMillionItemMessages(0, 1)).isZero();
  }

  @Test
  void largeProposalsArriveHashedAndInOrder() throws Exception {
    TestPeer hub = new TestPeer(0);
    TestPeer leader = new TestPeer(1);
    introducePeers(hub, leader);
    hub.setParticipants(0, 1);
    leader.sendMessage(0, createMessage(0));
    waitUntil("the peers connect", () -> hub.received.size() == 1);
    List<Hash> hashes = Collections.synchronizedList(new ArrayList<>());
    hub.messageHook =
        peer -> {
          if (hub.receivedBySender.get(peer).getLast() instanceof PeerMessage.Propose propose) {
            EncodedBody encoded = hub.transport.findEncodedBody(propose.update().body());
            hashes.add(encoded == null ? Hash.ZERO : encoded.getHash());
          }
        };
    PeerMessage.Propose large = createProposal(100_000);
    List<PeerMessage> sent = List.of(large, createMessage(1), large, large, createMessage(2));

    leader.thread.runOnLoop(
        () -> sent.forEach(message -> leader.transport.sendMessage(0, message)));

    waitUntil("all messages arrive", () -> hub.received.size() == 1 + sent.size());
    assertThat(hub.received.subList(1, hub.received.size()).equals(sent)).isTrue();
    assertThat(hashes).hasSize(3).containsOnly(large.update().body().computeHash());
  }

  /** Each sends one frame, which its own allowance admits. */
  @Test
  void framesOfManyPeersTogetherCannotTakeTheWholeLoop() throws Exception {
    TestPeer hub = new TestPeer(0);
    List<TestPeer> senders = new ArrayList<>();
    for (int id = 1; id <= 6; id++) {
      senders.add(new TestPeer(id));
      introducePeers(hub, senders.getLast());
      hub.sendMessage(id, createMessage(0));
    }
    waitUntil(
        "the peers connect", () -> senders.stream().noneMatch(peer -> peer.received.isEmpty()));
    hub.messageHook = _ -> LockSupport.parkNanos(100_000_000);
    CompletableFuture<Void> resumed = hub.pauseLoop();
    senders.forEach(peer -> peer.sendMessage(0, createMessage(1)));
    resumed.complete(null);

    waitUntil("all frames are handled", () -> hub.received.size() == senders.size());
    assertThat(hub.thread.callOnLoop(() -> hub.transport.getStatistics().deferredFrames()))
        .isPositive();
  }

  /** Returns the turns of the loop between frames of 100 ms, if other work takes otherNanos. */
  private List<Integer> countTurnsBetweenLongFrames(long otherNanos) throws Exception {
    TestPeer hub = new TestPeer(0);
    TestPeer sender = new TestPeer(1);
    introducePeers(hub, sender);
    sender.sendMessage(0, createMessage(0));
    waitUntil("the peers connect", () -> hub.received.size() == 1);
    int frameCount = 5;
    AtomicInteger turnCount = new AtomicInteger();
    List<Integer> turnCounts = Collections.synchronizedList(new ArrayList<>());
    hub.messageHook =
        _ -> {
          turnCounts.add(turnCount.getAndSet(0));
          blockThread(100_000_000);
        };
    CoreLoop.BackgroundWork otherWork =
        new CoreLoop.BackgroundWork() {
          @Override
          public boolean hasRunnableWork() {
            return turnCounts.size() < frameCount;
          }

          @Override
          public void runSlice() {
            turnCount.incrementAndGet();
            blockThread(otherNanos);
          }
        };
    CompletableFuture<Void> resumed = hub.pauseLoop();
    sender.thread.runOnLoop(
        () ->
            IntStream.rangeClosed(1, frameCount)
                .forEach(index -> sender.transport.sendMessage(0, createMessage(index))));
    resumed.complete(null);
    hub.thread.runOnLoop(() -> hub.transport.getLoop().addBackgroundWork(otherWork));

    waitUntil("all frames are handled", () -> turnCounts.size() == frameCount);
    // The first frame is within the allowance, and the second begins a slice without a debt.
    return List.copyOf(turnCounts.subList(2, frameCount));
  }

  private static void blockThread(long durationNanos) {
    long endNanos = System.nanoTime() + durationNanos;
    while (endNanos - System.nanoTime() > 0) {
      LockSupport.parkNanos(endNanos - System.nanoTime());
    }
  }

  /** A descheduled process prolongs frames and other work alike. */
  @Test
  void oneLongTurnRepaysTheOverrunOfALongFrame() throws Exception {
    assertThat(countTurnsBetweenLongFrames(50_000_000)).containsOnly(1);
  }

  @Test
  void otherWorkGetsSeveralShortTurnsAfterALongFrame() throws Exception {
    assertThat(countTurnsBetweenLongFrames(100_000)).anyMatch(turnCount -> turnCount > 1);
  }

  /** Both exceed their allowance, and the flooder's frames cost far more. */
  @Test
  void waitingPeersGetEqualTimeAndNotEqualFrameCounts() throws Exception {
    TestPeer hub = new TestPeer(0);
    TestPeer flooder = new TestPeer(1);
    TestPeer other = new TestPeer(2);
    for (TestPeer peer : List.of(flooder, other)) {
      introducePeers(hub, peer);
      peer.sendMessage(0, createMessage(0));
    }
    waitUntil("the peers connect", () -> hub.received.size() == 2);
    int frameCount = 200;
    AtomicInteger floodCountAtEnd = new AtomicInteger();
    hub.messageHook =
        peer -> {
          // The first frames use up the allowance.
          boolean isCostly = peer == flooder.id || hub.getCount(other) < 4;
          LockSupport.parkNanos(isCostly ? 20_000_000 : 0);
          if (peer == other.id && hub.getCount(other) == frameCount) {
            floodCountAtEnd.set(hub.getCount(flooder));
          }
        };
    CompletableFuture<Void> resumed = hub.pauseLoop();
    for (TestPeer peer : List.of(flooder, other)) {
      peer.thread.runOnLoop(
          () ->
              IntStream.range(1, frameCount)
                  .forEach(index -> peer.transport.sendMessage(0, createMessage(index))));
    }
    resumed.complete(null);

    waitUntil("the other peer's frames are handled", () -> floodCountAtEnd.get() > 0);
    assertThat(floodCountAtEnd.get()).isLessThan(frameCount / 2);
  }

  @Test
  void formerParticipantsMaySendLargeFrames() throws Exception {
    TestPeer hub = new TestPeer(0);
    List<TestPeer> senders =
        List.of(new TestPeer(1), new TestPeer(2), new TestPeer(3), new TestPeer(4));
    for (TestPeer sender : senders) {
      introducePeers(hub, sender);
    }
    hub.setParticipants(0, 4);
    hub.setParticipants(0);
    hub.sendMessage(1, new PeerMessage.FetchUpdates(0, 1));
    hub.sendMessage(2, new PeerMessage.FetchHistory(0, 1));
    hub.sendMessage(3, new PeerMessage.FetchSnapshot(0, 0, 0));
    hub.sendMessage(4, new PeerMessage.ChannelPull(1, 0, 0));
    for (TestPeer sender : senders) {
      waitUntil("the request arrives", () -> sender.received.size() == 1);
      sender.sendMessage(0, createLargeMessage(2 * PeerLink.MAX_UNSOLICITED_FRAME_BYTES));
    }
    waitUntil("the answers arrive", () -> hub.received.size() == senders.size());
    assertThat(hub.getRejections()).isZero();
  }

  @Test
  void connectionsFromOneAddressEvictNoOtherAddressesHandshake() throws Exception {
    TestPeer server = new TestPeer(0);
    InetAddress serverAddress = InetAddress.getByName("127.0.0.1");
    List<SocketChannel> flood = new ArrayList<>();
    try (Socket other =
        new Socket(serverAddress, server.port, InetAddress.getByName("127.0.0.2"), 0)) {
      for (int index = 0; index < 600; index++) {
        flood.add(SocketChannel.open(new InetSocketAddress(serverAddress, server.port)));
        flood.getLast().configureBlocking(false);
      }
      waitUntil(
          "the connections beyond the limit of 512 are closed",
          () -> flood.stream().filter(PeerTransportTest::isClosedByServer).count() >= 600 - 512);

      other.getOutputStream().write("GET / HTTP/1.1\r\n\r\n".getBytes(StandardCharsets.UTF_8));
      waitUntil("the server reads the other address's input", () -> server.getRejections() > 0);
    } finally {
      for (SocketChannel socket : flood) {
        socket.close();
      }
    }
  }

  private static boolean isClosedByServer(SocketChannel socket) {
    try {
      return socket.read(ByteBuffer.allocate(64)) < 0;
    } catch (IOException reset) {
      return true;
    }
  }
}
