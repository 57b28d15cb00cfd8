package org.tarnwell.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tarnwell.server.ServerFixture.BINARY;
import static org.tarnwell.server.ServerFixture.HEADER;
import static org.tarnwell.server.testing.Polling.waitUntil;

import java.io.DataInputStream;
import java.io.InputStream;
import java.net.Socket;
import java.net.SocketException;
import java.net.http.HttpResponse;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Semaphore;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;
import org.tarnwell.client.WireFormat;
import org.tarnwell.protocol.Limits;
import org.tarnwell.protocol.api.Answer;
import org.tarnwell.protocol.api.Batch;
import org.tarnwell.protocol.api.Call;
import org.tarnwell.protocol.api.Credential;
import org.tarnwell.protocol.api.LedgerCall;
import org.tarnwell.protocol.api.ProblemCode;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.crypto.MerklePath;
import org.tarnwell.protocol.encoding.Encoding;
import org.tarnwell.protocol.encoding.Json;
import org.tarnwell.protocol.update.HeaderProof;
import org.tarnwell.protocol.update.QuorumProof;
import org.tarnwell.protocol.update.Result;
import org.tarnwell.protocol.update.ResultProof;
import org.tarnwell.protocol.wallet.Action;
import org.tarnwell.protocol.wallet.Address;
import org.tarnwell.protocol.wallet.EntryType;
import org.tarnwell.protocol.wallet.Request;
import org.tarnwell.protocol.wallet.SignedRequest;
import org.tarnwell.protocol.wallet.WalletState;
import org.tarnwell.server.config.ResourceLimits;
import org.tarnwell.server.http.ProblemDocument;
import org.tarnwell.server.testing.LoopThread;

@ParameterizedClass
@ValueSource(ints = {1, 2})
class WalletApiTest {
  private static final UUID ID = new UUID(1, 2);
  private static final HeaderProof PROOF =
      new HeaderProof(List.of(), new QuorumProof.Certificate(HEADER, List.of()));
  private static final MerklePath PATH = new MerklePath(0, List.of());
  private static final Answer HEAD = StubNode.HEAD;

  /** The other tests of the API cover sockets on the core loop. */
  @Parameter int apiThreadCount;

  private ServerFixture fixture;
  private LoopThread thread;
  private Address address;
  private int port;

  @BeforeEach
  void startNode(@TempDir Path directory) throws Exception {
    fixture = new ServerFixture(directory, 10_000);
    fixture.configureNode(
        null, new ResourceLimits(null, null, null, null, null, null, null, null, apiThreadCount));
    thread = fixture.startNode();
    address = new Address(7, fixture.accountSigner.getPublicKey());
    port = fixture.apiPort;
  }

  @AfterEach
  void stopNode() throws Exception {
    fixture.close();
  }

  private void restartNode(ResourceLimits limits) throws Exception {
    thread.close();
    fixture.configureNode(null, limits);
    thread = fixture.startNode();
  }

  private static Batch createBatch(int callCount) {
    return new Batch(
        IntStream.range(0, callCount)
            .mapToObj(index -> new LedgerCall(index, false, new Call.GetHead()))
            .toList());
  }

  private SignedRequest createTransfer(long amount) {
    Request request = new Request(address, ID, 9, new Action.Transfer(address, amount, 1, ""));
    return new SignedRequest(request, fixture.accountSigner.signRecord(request));
  }

  private Result.WalletEntry createEntry(long sequence, long amount) {
    return new Result.WalletEntry(
        address.key(), sequence, Hash.ZERO, 1, EntryType.DEBIT, amount, 0, 0, ID, address, 0, "");
  }

  private Answer createPage(List<Result.WalletEntry> entries) {
    return new Answer.WalletPage(
        new WalletState(address.key(), 0, 9, Hash.ZERO), PATH, PROOF, null, entries, null);
  }

  private static ProblemDocument expectProblem(
      HttpResponse<byte[]> response, int status, ProblemCode code) {
    ProblemDocument problem = Json.readValue(ProblemDocument.class, response.body());
    assertThat(
            List.of(response.statusCode(), problem.status(), problem.code(), problem.retryable()))
        .containsExactly(status, status, code, code.isRetryable());
    assertThat(response.headers().firstValue("retry-after").isPresent())
        .isEqualTo(status == 429 || status == 503);
    return problem;
  }

  @Test
  void translatesEachRouteToItsCall() throws Exception {
    String wallet = "/v1/wallets/" + address;
    Answer page = createPage(List.of(createEntry(1, 5)));
    Answer outcome = new Answer.Outcome(new ResultProof(createEntry(1, 5), PATH, PROOF), null);
    fixture.node.auditor = address.key();
    record Case(String path, Call call, Answer answer) {}
    for (Case route :
        List.of(
            new Case(wallet + "/requests/" + ID, new Call.GetOutcome(address.key(), ID), outcome),
            new Case(
                wallet + "/balance?nonce=" + ID, new Call.Read(address.key(), ID, -1, 0), page),
            new Case(wallet + "/history", new Call.Read(address.key(), null, 0, 100), page),
            new Case(
                wallet + "/history?after=3&limit=4&escalate=true",
                new Call.Read(address.key(), null, 3, 4),
                page),
            new Case(
                "/v1/ledgers/7/channels/3/9007199254740993",
                new Call.GetCredit(3, 9007199254740993L),
                outcome),
            new Case(
                "/v1/ledgers/7/updates?from=5",
                new Call.GetUpdates(5),
                new Answer.UpdatePage(List.of())),
            new Case(
                "/v1/ledgers/7/head", new Call.GetHead(), new Answer.Head(PROOF.certificate())))) {
      fixture.node.callHandler = (_, reply) -> reply.accept(route.answer());
      Credential credential =
          route.call() instanceof Call.GetCredit
              ? Credential.Payment.findCredential(7, createEntry(1, 5))
              : Credential.Reader.createCredential(fixture.accountSigner, 7, 0, 0);
      String token = "Bearer " + credential.formatToken();
      assertThat(
              Json.readValue(
                  Answer.class, fixture.sendGet(port, route.path(), "authorization", token).body()))
          .isEqualTo(route.answer());
      assertThat(
              Encoding.decodeValue(
                  Answer.class,
                  fixture
                      .sendGet(port, route.path(), "authorization", token, "accept", BINARY)
                      .body()))
          .isEqualTo(route.answer());
      assertThat(fixture.node.calls.getLast())
          .isEqualTo(
              new LedgerCall(7, route.path().contains("escalate"), route.call(), credential));
    }
  }

  @Test
  void reusedIdWithOtherAmountConflicts() throws Exception {
    Answer.Outcome saved =
        new Answer.Outcome(new ResultProof(createEntry(1, 9007199254740993L), PATH, PROOF), null);
    fixture.node.callHandler = (_, reply) -> reply.accept(saved);
    assertThat(
            fixture
                .sendRequest(
                    port,
                    "POST",
                    "/v1/ledgers/7/requests",
                    Json.writeValue(createTransfer(9007199254740993L)))
                .statusCode())
        .isEqualTo(200);
    var conflict =
        fixture.sendRequest(
            port,
            "POST",
            "/v1/ledgers/7/requests",
            Json.writeValue(createTransfer(9007199254740992L)));
    assertThat(expectProblem(conflict, 409, ProblemCode.CONFLICT).outcome()).isEqualTo(saved);
    expectProblem(
        fixture.sendRequest(
            port, "POST", "/v1/ledgers/8/requests", Json.writeValue(createTransfer(1))),
        400,
        ProblemCode.MALFORMED);
  }

  @Test
  void mapsEveryProblemToItsStatus() throws Exception {
    for (ProblemCode code : ProblemCode.values()) {
      fixture.node.callHandler =
          (_, reply) -> reply.accept(new Answer.Problem(code, "detail", "http://operator"));
      assertThat(
              expectProblem(fixture.sendGet(port, "/v1/ledgers/7/head"), code.getHttpStatus(), code)
                  .operatorUrl())
          .isEqualTo("http://operator");
    }
  }

  @Test
  void acceptRanksTheFormats() throws Exception {
    for (String accept :
        List.of(
            "application/json, " + BINARY,
            BINARY + ";q=0.5, application/json",
            BINARY + ";q=0.5, */*",
            BINARY + "x")) {
      assertThat(fetchContentType(accept)).as(accept).isEqualTo("application/json");
    }
    for (String accept :
        List.of(
            BINARY + ", application/json", "application/json;q=0.9, " + BINARY, "*/*, " + BINARY)) {
      assertThat(fetchContentType(accept)).as(accept).isEqualTo(BINARY);
    }
    for (String suffix : List.of(";q=0", " ; Q=0.000 , application/json", ";q=0., */*")) {
      assertThat(fetchContentType(BINARY + suffix)).as(suffix).isEqualTo("application/json");
    }
    for (String suffix : List.of("", ";q=0.001", ";q=1.0", ", application/json;q=0")) {
      assertThat(fetchContentType(BINARY + suffix)).as(suffix).isEqualTo(BINARY);
    }
  }

  private String fetchContentType(String accept) throws Exception {
    return fixture
        .sendGet(port, "/v1/ledgers/7/head", "accept", accept)
        .headers()
        .firstValue("content-type")
        .orElseThrow();
  }

  @Test
  void batchStreamsEachAnswerWhenItIsReady() throws Exception {
    List<Consumer<Answer>> replies = new CopyOnWriteArrayList<>();
    fixture.node.callHandler = (_, reply) -> replies.add(reply);
    var pending =
        fixture.client.sendAsync(
            ServerFixture.createRequest(
                port,
                "POST",
                "/v1/batch",
                Encoding.encodeValue(Batch.class, createBatch(3)),
                "content-type",
                BINARY,
                "accept",
                BINARY),
            HttpResponse.BodyHandlers.ofInputStream());
    waitUntil("all calls start", () -> replies.size() == 3);
    DataInputStream input = null;
    for (int index : new int[] {2, 0, 1}) {
      thread.runOnLoop(() -> replies.get(index).accept(HEAD));
      input = input == null ? new DataInputStream(pending.get().body()) : input;
      assertThat(Encoding.decodeValue(Batch.Item.class, input.readNBytes(input.readInt())))
          .isEqualTo(new Batch.Item(index, HEAD));
    }
    assertThat(input.read()).isEqualTo(-1);
  }

  @Test
  void jsonBatchAnswersEveryCallOnce() throws Exception {
    for (int callCount : new int[] {0, 1, Limits.MAX_BATCH_CALLS}) {
      String body =
          new String(
              fixture
                  .sendRequest(port, "POST", "/v1/batch", Json.writeValue(createBatch(callCount)))
                  .body(),
              StandardCharsets.UTF_8);
      assertThat(
              body.lines()
                  .map(line -> Json.readValue(Batch.Item.class, line).index())
                  .sorted()
                  .toList())
          .isEqualTo(IntStream.range(0, callCount).boxed().toList());
    }
  }

  @Test
  void eventStreamResumesFromCursorAndEndsWithProblem() throws Exception {
    fixture.node.callHandler =
        (call, reply) ->
            reply.accept(
                !(call.call() instanceof Call.Watch watch)
                    ? createPage(List.of())
                    : watch.after() < 6
                        ? createPage(List.of(createEntry(watch.after() + 1, 1)))
                        : Answer.Problem.createProblem(ProblemCode.NOT_OPERATOR, "deposed"));
    String body =
        new String(
            fixture
                .sendGet(
                    port,
                    "/v1/wallets/" + address + "/events?after=1",
                    "last-event-id",
                    "4",
                    "authorization",
                    createAuthorization())
                .body(),
            StandardCharsets.UTF_8);
    assertThat(body.lines().filter(line -> line.startsWith("id:") || line.startsWith("event:")))
        .containsExactly("id: 5", "event: page", "id: 6", "event: page", "event: problem");
  }

  @Test
  void refusesInvalidInputWithoutCallingTheNode() throws Exception {
    String wallet = "/v1/wallets/" + address;
    for (String path :
        List.of(
            "/v1/ledgers/x/head",
            "/v1/ledgers/7/head?escalate=1",
            "/v1/ledgers/7/updates?from=1&from=2",
            "/v1/ledgers/7/updates?from=-1",
            wallet + "q/balance",
            wallet + "/balance?nonce=1-1-1-1-1",
            wallet + "/history?limit=1001",
            wallet + "/history?after=1.5",
            wallet + "/events?after=-1")) {
      expectProblem(fixture.sendGet(port, path), 400, ProblemCode.MALFORMED);
    }
    expectProblem(fixture.sendGet(port, "/admin/v1/status"), 404, ProblemCode.NOT_FOUND);
    expectProblem(fixture.sendGet(port, "/v1/batch"), 405, ProblemCode.MALFORMED);
    expectProblem(
        fixture.sendRequest(port, "POST", "/v1/batch", new byte[1], "content-type", "text/plain"),
        415,
        ProblemCode.MALFORMED);
    expectProblem(
        fixture.sendRequest(
            port, "POST", "/v1/batch", "[".repeat(100_000).getBytes(StandardCharsets.UTF_8)),
        400,
        ProblemCode.MALFORMED);
    expectProblem(
        fixture.sendRequest(port, "POST", "/v1/batch", new byte[2 << 20]),
        413,
        ProblemCode.TOO_LARGE);
    assertThat(ServerFixture.sendRaw(port, "GET /" + "a".repeat(9000) + " HTTP/1.1\r\n\r\n"))
        .startsWith("HTTP/1.1 413");
    assertThat(
            ServerFixture.sendRaw(
                port,
                "POST /v1/batch HTTP/1.1\r\ntransfer-encoding: chunked\r\n\r\n100001\r\n"
                    + "a".repeat(0x100001)))
        .startsWith("HTTP/1.1 413");
    assertThat(ServerFixture.sendRaw(port, "POST /v1/batch HTTP/1.1\r\ncontent-length: -1\r\n\r\n"))
        .startsWith("HTTP/1.1 400");
    assertThat(ServerFixture.sendRaw(port, "GET /v1/ledgers/7/updates?from=%zz HTTP/1.0\r\n\r\n"))
        .startsWith("HTTP/1.1 400");
    assertThat(fixture.node.calls).isEmpty();
  }

  @Test
  void survivesMutatedRequests() throws Exception {
    String body = Json.writeString(createTransfer(5));
    List<String> requests =
        List.of(
            "POST /v1/ledgers/7/requests?escalate=true HTTP/1.1\r\ncontent-length: "
                + body.length()
                + "\r\n\r\n"
                + body,
            "GET /v1/wallets/"
                + address
                + "/history?after=1&nonce="
                + ID
                + " HTTP/1.1\r\naccept: */*\r\n\r\n");
    Random random = new Random(5);
    for (int round = 0; round < 500; round++) {
      byte[] bytes = requests.get(round % 2).getBytes(StandardCharsets.UTF_8);
      for (int count = 1 + random.nextInt(3); count > 0; count--) {
        bytes[random.nextInt(bytes.length)] = (byte) random.nextInt(256);
      }
      try (Socket socket = ServerFixture.openSocket(port)) {
        socket.getOutputStream().write(bytes);
      }
    }
    assertThat(fixture.sendGet(port, "/v1/ledgers/7/head").statusCode()).isEqualTo(200);
  }

  @Test
  void answersPipelinedRequestsInOrder() throws Exception {
    fixture.node.callHandler =
        (call, reply) ->
            fixture.node.host.scheduleTask(
                call.ledger() * 10_000L,
                () ->
                    reply.accept(
                        Answer.Problem.createProblem(
                            ProblemCode.NOT_FOUND, "ledger" + call.ledger())));
    assertThat(
            ServerFixture.sendRaw(
                port,
                "GET /v1/ledgers/3/head HTTP/1.1\r\n\r\nGET /v1/ledgers/0/head HTTP/1.1\r\n\r\nOPTIONS /v1/batch HTTP/1.1\r\naccess-control-request-method: POST\r\nconnection: close\r\n\r\n"))
        .containsSubsequence(
            "access-control-allow-origin: *",
            "ledger3",
            "ledger0",
            "HTTP/1.1 204",
            "access-control-allow-methods");
  }

  @Test
  void refusesAnyNumberOfPipelinedRequestsPastTheLimit() throws Exception {
    for (int requestCount : new int[] {128, 129, 2000}) {
      assertThat(ServerFixture.sendRaw(port, "GET /health HTTP/1.1\r\n\r\n".repeat(requestCount)))
          .as("requestCount=%d", requestCount)
          .containsSubsequence("HTTP/1.1 200", "HTTP/1.1 429");
    }
  }

  @Test
  void optionsThatIsNoPreflightHasTheStatusOfGet() throws Exception {
    assertThat(fixture.sendGet(port, "/ready").statusCode()).isEqualTo(503);
    assertThat(ServerFixture.sendRaw(port, "OPTIONS /ready HTTP/1.0\r\n\r\n"))
        .startsWith("HTTP/1.1 503");
    assertThat(ServerFixture.sendRaw(port, "OPTIONS /health HTTP/1.0\r\n\r\n"))
        .startsWith("HTTP/1.1 200");
  }

  @Test
  void eventStreamTakesTheTokenFromTheQuery() throws Exception {
    fixture.node.callHandler =
        (call, reply) ->
            reply.accept(
                call.call() instanceof Call.Watch
                    ? Answer.Problem.createProblem(ProblemCode.NOT_OPERATOR, "deposed")
                    : createPage(List.of()));
    String path = "/v1/wallets/" + address + "/events";
    String token = createAuthorization().substring("Bearer ".length());

    assertThat(fixture.sendGet(port, path + "?access_token=" + token).statusCode()).isEqualTo(200);
    assertThat(fixture.sendGet(port, path + "?access_token=AA").statusCode()).isEqualTo(401);
    assertThat(fixture.sendGet(port, path).statusCode()).isEqualTo(401);
  }

  @Test
  void refusesCallsPastThePendingLimitUntilOthersFinish() throws Exception {
    restartNode(new ResourceLimits(null, null, null, 3, null, null, null, null, apiThreadCount));
    List<Consumer<Answer>> replies = new CopyOnWriteArrayList<>();
    fixture.node.callHandler =
        (call, reply) -> {
          if (call.ledger() == 7) {
            reply.accept(HEAD);
          } else {
            replies.add(reply);
          }
        };
    fixture.client.sendAsync(
        ServerFixture.createRequest(port, "POST", "/v1/batch", Json.writeValue(createBatch(2))),
        HttpResponse.BodyHandlers.discarding());
    waitUntil("both calls start", () -> replies.size() == 2);
    expectProblem(fixture.sendGet(port, "/v1/ledgers/7/head"), 429, ProblemCode.OVERLOADED);
    thread.runOnLoop(() -> replies.forEach(reply -> reply.accept(HEAD)));
    assertThat(fixture.sendGet(port, "/v1/ledgers/7/head").statusCode()).isEqualTo(200);
  }

  @Test
  void refusesOnlyTheSubmissionsOfABatchUnderOverload() throws Exception {
    restartNode(new ResourceLimits(null, null, null, 64, null, null, null, null, apiThreadCount));
    fixture.node.callHandler = (_, reply) -> reply.accept(HEAD);
    List<LedgerCall> calls =
        new ArrayList<>(
            Collections.nCopies(100, new LedgerCall(0, false, new Call.Submit(createTransfer(1)))));
    calls.add(new LedgerCall(0, false, new Call.GetHead()));
    InputStream body =
        fixture
            .client
            .send(
                ServerFixture.createRequest(
                    port, "POST", "/v1/batch", Json.writeValue(new Batch(calls))),
                HttpResponse.BodyHandlers.ofInputStream())
            .body();
    List<String> lines = new String(body.readAllBytes(), StandardCharsets.UTF_8).lines().toList();
    assertThat(lines).hasSize(101);
    assertThat(lines.stream().filter(line -> !line.contains("overloaded")))
        .hasSize(64 / 3 + 2)
        .contains(new String(Json.writeValue(new Batch.Item(100, HEAD)), StandardCharsets.UTF_8));
  }

  @Test
  void limitsTheRateOfAnAddress() throws Exception {
    restartNode(new ResourceLimits(null, null, 2, null, null, null, null, null, apiThreadCount));
    assertThat(
            fixture
                .sendRequest(port, "POST", "/v1/batch", Json.writeValue(createBatch(1000)))
                .statusCode())
        .isEqualTo(200);
    expectProblem(fixture.sendGet(port, "/v1/ledgers/7/head"), 429, ProblemCode.OVERLOADED);
  }

  @Test
  void limitsConnections() throws Exception {
    restartNode(new ResourceLimits(1, null, null, null, null, null, null, null, apiThreadCount));
    assertThat(fixture.sendGet(port, "/health").statusCode()).isEqualTo(200);
    assertThat(ServerFixture.sendRaw(port, "")).startsWith("HTTP/1.1 429");
  }

  @Test
  void closesIdleConnections() throws Exception {
    restartNode(new ResourceLimits(null, null, null, null, 50, null, null, null, apiThreadCount));
    try {
      assertThat(ServerFixture.sendRaw(port, "GET /health HT")).isEmpty();
    } catch (SocketException reset) {
      // A close before the server has read the bytes arrives as a reset. A connection that stays
      // open still fails the test, with a SocketTimeoutException.
      assertThat(reset).hasMessageContaining("Connection reset");
    }
  }

  @Test
  void refusesAMalformedBodyWhileTheCoreLoopIsBlocked() throws Exception {
    Semaphore permits = new Semaphore(0);
    fixture.node.callHandler =
        (_, reply) -> {
          permits.acquireUninterruptibly();
          reply.accept(HEAD);
        };
    var blocked =
        fixture.client.sendAsync(
            ServerFixture.createRequest(port, "POST", "/v1/batch", Json.writeValue(createBatch(1))),
            HttpResponse.BodyHandlers.discarding());
    waitUntil("the core loop is blocked", permits::hasQueuedThreads);
    try {
      assertThat(fixture.sendRequest(port, "POST", "/v1/batch", new byte[1]).statusCode())
          .isEqualTo(400);
    } finally {
      permits.release();
    }
    assertThat(blocked.get().statusCode()).isEqualTo(200);
  }

  /** One event releases more entries than the API loop takes, so both loops encode pages. */
  @Test
  void burstOfPagesArrivesWhole() throws Exception {
    int callCount = 10;
    Answer large = createPage(Collections.nCopies(850, createEntry(1, 1)));
    List<Consumer<Answer>> replies = new ArrayList<>();
    fixture.node.callHandler =
        (_, reply) -> {
          replies.add(reply);
          if (replies.size() == callCount) {
            replies.forEach(held -> held.accept(large));
          }
        };
    ByteBuffer body =
        ByteBuffer.wrap(
            fixture
                .sendRequest(
                    port,
                    "POST",
                    "/v1/batch",
                    Json.writeValue(createBatch(callCount)),
                    "accept",
                    WireFormat.BINARY.getMediaType())
                .body());
    List<Batch.Item> items = new ArrayList<>();
    while (body.hasRemaining()) {
      byte[] item = new byte[body.getInt()];
      body.get(item);
      items.add(WireFormat.BINARY.decodeValue(Batch.Item.class, item, 0, item.length));
    }
    assertThat(items).map(Batch.Item::index).hasSize(callCount).doesNotHaveDuplicates();
    assertThat(items).map(Batch.Item::answer).containsOnly(large);
  }

  @Test
  void slowReaderGetsProblemsInsteadOfLargeAnswers() throws Exception {
    Answer large = createPage(Collections.nCopies(1000, createEntry(1, 1)));
    fixture.node.callHandler = (_, reply) -> reply.accept(large);
    InputStream body =
        fixture
            .client
            .send(
                ServerFixture.createRequest(
                    port, "POST", "/v1/batch", Json.writeValue(createBatch(1000))),
                HttpResponse.BodyHandlers.ofInputStream())
            .body();
    waitUntil(
        "every call is answered",
        () -> ServerFixture.readMetrics(port).contains("tarnwell_pending_calls 0"));
    List<String> lines = new String(body.readAllBytes(), StandardCharsets.UTF_8).lines().toList();
    assertThat(lines.size()).isEqualTo(1000);
    assertThat(lines.stream().filter(line -> line.contains("overloaded")).count())
        .isGreaterThan(800);
  }

  @Test
  void followsHttpForHeadAbsoluteTargetsAndOldClients() throws Exception {
    fixture.node.callHandler = (_, reply) -> reply.accept(createPage(List.of()));
    String responses =
        ServerFixture.sendRaw(
            port,
            "HEAD /health HTTP/1.1\r\n\r\nHEAD /v1/wallets/%s/events HTTP/1.1\r\nauthorization: %s\r\n\r\nGET http://node:1/health?a=b HTTP/1.0\r\n\r\n"
                .formatted(address, createAuthorization()));
    assertThat(responses.split("HTTP/1.1 200 OK")).hasSize(4);
    assertThat(responses)
        .containsOnlyOnce("chain_height")
        .contains("text/event-stream", "x-accel-buffering: no")
        .doesNotContain("retry:");
    String body = Json.writeString(createBatch(1));
    assertThat(
            ServerFixture.sendRaw(
                port,
                "POST /v1/batch HTTP/1.0\r\ncontent-length: " + body.length() + "\r\n\r\n" + body))
        .doesNotContain("chunked")
        .contains("\r\n\r\n{\"index\":0")
        .endsWith("}\n");
  }

  @Test
  void answersAClientThatHalfCloses() throws Exception {
    fixture.node.callHandler =
        (_, reply) -> fixture.node.host.scheduleTask(400_000, () -> reply.accept(HEAD));
    try (Socket socket = ServerFixture.openSocket(port)) {
      // The node sees the requests and the end of the input together, whatever the machine's load.
      thread.callOnLoop(
          () -> {
            socket
                .getOutputStream()
                .write(
                    "GET /v1/ledgers/7/head HTTP/1.1\r\n\r\n"
                        .repeat(2)
                        .getBytes(StandardCharsets.UTF_8));
            socket.shutdownOutput();
            return null;
          });
      assertThat(
              new String(socket.getInputStream().readAllBytes(), StandardCharsets.UTF_8)
                  .split("200 OK"))
          .hasSize(3);
    }
  }

  private String createAuthorization() {
    return "Bearer "
        + Credential.Reader.createCredential(fixture.accountSigner, 7, 0, 0).formatToken();
  }

  @Test
  void dropsTheQueuedCallsOfAClientThatHasGone() throws Exception {
    fixture.node.callHandler = (_, _) -> LockSupport.parkNanos(10_000_000);
    String body = Json.writeString(createBatch(1000));
    try (Socket socket = ServerFixture.openSocket(port)) {
      socket
          .getOutputStream()
          .write(
              ("POST /v1/batch HTTP/1.1\r\ncontent-length: " + body.length() + "\r\n\r\n" + body)
                  .getBytes(StandardCharsets.UTF_8));
      waitUntil("the client has waited", () -> fixture.node.calls.size() > 30);
    }
    waitUntil(
        "every call is started or dropped",
        () ->
            ServerFixture.readMetrics(port)
                .contains(
                    "tarnwell_abandoned_calls_total " + (1000 - fixture.node.calls.size()) + "."));
    assertThat(fixture.node.calls.size()).isLessThan(1000);
  }
}
