package org.tarnwell.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tarnwell.server.testing.Polling.waitUntil;

import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;
import org.tarnwell.protocol.api.Batch;
import org.tarnwell.protocol.api.Call;
import org.tarnwell.protocol.api.Credential;
import org.tarnwell.protocol.api.LedgerCall;
import org.tarnwell.protocol.encoding.Encoding;
import org.tarnwell.protocol.encoding.Json;
import org.tarnwell.protocol.wallet.Action;
import org.tarnwell.protocol.wallet.Address;
import org.tarnwell.protocol.wallet.Request;
import org.tarnwell.protocol.wallet.SignedRequest;
import org.tarnwell.server.config.ResourceLimits;
import org.tarnwell.server.testing.LoopThread;

/** A client at 127.0.0.2 takes all that it can get, and one at 127.0.0.1 must still be served. */
@ParameterizedClass
@ValueSource(ints = {0, 1})
class ClientIsolationTest {
  private final List<Socket> sockets = new ArrayList<>();
  @Parameter int apiThreadCount;
  private ServerFixture fixture;
  private LoopThread nodeThread;

  @BeforeEach
  void startNode(@TempDir Path directory) throws Exception {
    fixture = new ServerFixture(directory, 10_000);
    fixture.configureNode(
        null, new ResourceLimits(null, null, null, null, null, null, null, null, apiThreadCount));
    nodeThread = fixture.startNode();
  }

  @AfterEach
  void stopNode() throws Exception {
    for (Socket socket : sockets) {
      socket.close();
    }
    fixture.close();
  }

  private void sendFromOtherAddress(String text) throws IOException {
    sendFromAddress("127.0.0.2", text);
  }

  private void sendFromAddress(String address, String text) throws IOException {
    Socket socket = new Socket("127.0.0.1", fixture.apiPort, InetAddress.getByName(address), 0);
    sockets.add(socket);
    try {
      socket.getOutputStream().write(text.getBytes(StandardCharsets.UTF_8));
    } catch (IOException refused) {
      socket.close();
    }
  }

  private static String createPost(String body, int contentLength) {
    return "POST /v1/batch HTTP/1.0\r\ncontent-length: " + contentLength + "\r\n\r\n" + body;
  }

  private boolean hasRefusedRequest() {
    return ServerFixture.readMetrics(fixture.apiPort).contains("\"429\"");
  }

  private boolean hasRefusedCall() {
    return ServerFixture.readMetrics(fixture.apiPort).contains("code=\"overloaded\"");
  }

  @Test
  void unfinishedBodiesLeaveBufferSpaceForOthers() throws Exception {
    int bodyBytes = 1 << 20;
    for (int count = 0; count < 40; count++) {
      sendFromOtherAddress(createPost(" ".repeat(bodyBytes - 1), bodyBytes));
    }
    waitUntil("an unfinished body is refused", this::hasRefusedRequest);
    String body = "{\"calls\": []}" + " ".repeat(bodyBytes - 100);
    assertThat(ServerFixture.sendRaw(fixture.apiPort, createPost(body, body.length())))
        .startsWith("HTTP/1.1 200");
  }

  @Test
  void headsOfUnfinishedRequestsCountAgainstTheBuffer() throws Exception {
    String head =
        "POST /"
            + "p".repeat(4000)
            + " HTTP/1.1\r\ncontent-length: 1\r\n"
            + ("name: " + "v".repeat(120) + "\r\n").repeat(60)
            + "\r\n";
    for (int count = 0; count < 1400; count++) {
      sendFromOtherAddress(head);
    }
    waitUntil("a request is refused", this::hasRefusedRequest);
    assertThat(fixture.sendGet(fixture.apiPort, "/health").statusCode()).isEqualTo(200);
  }

  private void sendWatchBatches(int batchCount, int callCount) throws IOException {
    LedgerCall watch =
        new LedgerCall(
            7,
            false,
            new Call.Watch(fixture.accountSigner.getPublicKey(), 0),
            Credential.Reader.createCredential(fixture.accountSigner, 7, 0, 0));
    String body = Json.writeString(new Batch(Collections.nCopies(callCount, watch)));
    for (int count = 0; count < batchCount; count++) {
      sendFromOtherAddress(createPost(body, body.length()));
    }
  }

  @Test
  void waitingCallsLeaveSlotsForOthers() throws Exception {
    fixture.node.callHandler =
        (call, reply) -> {
          if (!(call.call() instanceof Call.Watch)) {
            reply.accept(StubNode.HEAD);
          }
        };
    sendWatchBatches(40, 1024);
    waitUntil("a call is refused", this::hasRefusedCall);
    for (Call call : List.of(createSubmission(), new Call.GetHead())) {
      String body =
          Json.writeString(new Batch(Collections.nCopies(1024, new LedgerCall(7, false, call))));
      assertThat(ServerFixture.sendRaw(fixture.apiPort, createPost(body, body.length())))
          .startsWith("HTTP/1.1 200")
          .doesNotContain("overloaded");
    }
  }

  private void restartNode(@Nullable Integer maxConnections, @Nullable Integer maxPendingCalls)
      throws Exception {
    nodeThread.close();
    fixture.configureNode(
        null,
        new ResourceLimits(
            maxConnections, null, null, maxPendingCalls, null, null, null, null, apiThreadCount));
    fixture.startNode();
    fixture.node.callHandler =
        (call, reply) -> {
          if (call.call() instanceof Call.GetHead) {
            reply.accept(StubNode.HEAD);
          }
        };
  }

  /** Sends a batch of calls, and returns once the node has admitted or refused each. */
  private void sendBatch(String address, List<LedgerCall> calls) throws IOException {
    // A batch's calls are admitted in one event, so its first answer follows every admission.
    List<LedgerCall> batch = new ArrayList<>(calls);
    batch.add(new LedgerCall(7, false, new Call.GetHead()));
    String body = Json.writeString(new Batch(batch));
    sendFromAddress(address, createPost(body, body.length()));
    assertThat(sockets.getLast().getInputStream().read()).isNotNegative();
  }

  private long getPendingCalls() {
    Matcher gauge =
        Pattern.compile("pending_calls ([0-9]+)")
            .matcher(ServerFixture.readMetrics(fixture.apiPort));
    assertThat(gauge.find()).isTrue();
    return Long.parseLong(gauge.group(1));
  }

  @Test
  void largeCallsCountByTheirSize() throws Exception {
    restartNode(null, 1024);
    Address wallet = new Address(7, fixture.accountSigner.getPublicKey());
    List<UUID> ids = IntStream.range(0, 1024).mapToObj(index -> new UUID(2, index)).toList();
    List<Action.Row> rows =
        ids.stream().limit(256).map(id -> new Action.Row(id, wallet, 1, "m".repeat(128))).toList();
    SignedRequest split =
        SignedRequest.signRequest(
            fixture.accountSigner,
            new Request(
                wallet,
                new UUID(1, 2),
                9,
                new Action.MultiTransfer(rows, 1, ids.getFirst(), true)));
    for (Call call : List.of(new Call.Submit(split), new Call.GetAbsence(wallet.key(), ids))) {
      long pendingCount = getPendingCalls();
      Credential reader = Credential.Reader.createCredential(fixture.accountSigner, 7, 0, 0);
      sendBatch("127.0.0.2", List.of(new LedgerCall(7, true, call, reader)));
      assertThat(getPendingCalls() - pendingCount)
          .as(call.getClass().getSimpleName())
          .isGreaterThanOrEqualTo(Encoding.encodeValue(Call.class, call).length / 2048);
    }
  }

  @Test
  void twoAddressesLeaveCallSlotsOfALedgerForOthers() throws Exception {
    restartNode(null, 1024);
    LedgerCall watch =
        new LedgerCall(
            7,
            false,
            new Call.Watch(fixture.accountSigner.getPublicKey(), 0),
            Credential.Reader.createCredential(fixture.accountSigner, 7, 0, 0));
    sendBatch("127.0.0.2", Collections.nCopies(1000, watch));
    sendBatch("127.0.0.3", Collections.nCopies(1000, watch));
    assertThat(getPendingCalls()).isGreaterThan(800);
    assertThat(fixture.sendGet(fixture.apiPort, "/v1/ledgers/7/head").statusCode()).isEqualTo(200);
  }

  @Test
  void twoAddressesLeaveConnectionsForOthers() throws Exception {
    restartNode(16, null);
    for (int count = 0; count < 16; count++) {
      sendFromAddress("127.0.0." + (2 + count % 2), "GET /health HTTP/1.1\r\n\r\n");
      assertThat(sockets.getLast().getInputStream().read()).isNotNegative();
    }
    for (int count = 0; count < 4; count++) {
      sendFromAddress("127.0.0.4", "GET /health HTTP/1.1\r\n\r\n");
      assertThat(sockets.getLast().getInputStream().readNBytes(12))
          .asString(StandardCharsets.UTF_8)
          .isEqualTo("HTTP/1.1 200");
    }
  }

  private Call createSubmission() {
    Request request =
        new Request(
            new Address(7, fixture.accountSigner.getPublicKey()),
            new UUID(1, 2),
            9,
            new Action.Open());
    return new Call.Submit(new SignedRequest(request, fixture.accountSigner.signRecord(request)));
  }

  /** Each of the flood's submissions takes 1 ms, so its queue stays over the limit of 500 ms. */
  @Test
  void submissionsAreQueuedByAddressAndReachTheNodeWithIt() throws Exception {
    fixture.node.callHandler =
        (_, reply) -> {
          LockSupport.parkNanos(1_000_000);
          reply.accept(StubNode.HEAD);
        };
    LedgerCall call = new LedgerCall(7, false, createSubmission());
    String flood = Json.writeString(new Batch(Collections.nCopies(256, call)));
    while (!hasRefusedCall()) {
      sendFromOtherAddress(createPost(flood, flood.length()));
    }
    String body = Json.writeString(new Batch(List.of(call)));
    assertThat(ServerFixture.sendRaw(fixture.apiPort, createPost(body, body.length())))
        .startsWith("HTTP/1.1 200")
        .doesNotContain("overloaded");
    assertThat(fixture.node.clients)
        .containsOnly(InetAddress.getByName("127.0.0.1"), InetAddress.getByName("127.0.0.2"));
  }

  @Test
  void saturatedLedgerLeavesSlotsForTheSameClientsOtherLedgers() throws Exception {
    fixture.node.callHandler =
        (call, reply) -> {
          if (call.ledger() != 7) {
            reply.accept(StubNode.HEAD);
          }
        };
    sendWatchBatches(40, 1024);
    waitUntil("a call is refused", this::hasRefusedCall);
    String body =
        Json.writeString(
            new Batch(Collections.nCopies(1024, new LedgerCall(8, false, new Call.GetHead()))));
    sendFromOtherAddress(createPost(body, body.length()));
    assertThat(
            new String(sockets.getLast().getInputStream().readAllBytes(), StandardCharsets.UTF_8))
        .startsWith("HTTP/1.1 200")
        .doesNotContain("overloaded");
  }

  @Test
  void queriesTakeTurnsByAddress() throws Exception {
    int batchCount = 1000;
    // Each watch fills a slice until the other client's query has started.
    AtomicLong watchNanos = new AtomicLong(1_100_000);
    fixture.node.callHandler =
        (call, reply) -> {
          if (call.call() instanceof Call.Watch) {
            LockSupport.parkNanos(watchNanos.get());
          } else {
            watchNanos.set(0);
            reply.accept(StubNode.HEAD);
          }
        };
    sendWatchBatches(batchCount, 20);
    waitUntil(
        "every batch is admitted",
        () -> ServerFixture.readMetrics(fixture.apiPort).contains("pending_calls 20000"));
    watchNanos.set(20_000_000);
    int startedCount = fixture.node.calls.size();
    assertThat(fixture.sendGet(fixture.apiPort, "/v1/ledgers/7/head").statusCode()).isEqualTo(200);
    assertThat(
            fixture.node.calls.stream()
                .skip(startedCount)
                .takeWhile(call -> call.call() instanceof Call.Watch)
                .count())
        .isLessThan(batchCount / 2);
  }

  @Test
  void refusesMoreThan64HeadersOrTrailers() throws Exception {
    String head = "GET /health HTTP/1.0\r\n";
    assertThat(ServerFixture.sendRaw(fixture.apiPort, head + "a:b\r\n".repeat(64) + "\r\n"))
        .startsWith("HTTP/1.1 200");
    assertThat(ServerFixture.sendRaw(fixture.apiPort, head + "a:b\r\n".repeat(65) + "\r\n"))
        .startsWith("HTTP/1.1 413");
    String chunked = "POST /v1/batch HTTP/1.1\r\ntransfer-encoding: chunked\r\n\r\n0\r\n";
    assertThat(ServerFixture.sendRaw(fixture.apiPort, chunked + "a:b\r\n".repeat(65) + "\r\n"))
        .startsWith("HTTP/1.1 413");
  }
}
