package org.tarnwell.cli;

import static java.nio.file.StandardCopyOption.COPY_ATTRIBUTES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.tarnwell.testing.ExpectedFailure.expectFailure;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.BufferedReader;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.tarnwell.cli.cluster.ClusterSpec;
import org.tarnwell.cli.cluster.PortReservations;
import org.tarnwell.client.KeyFile;
import org.tarnwell.client.KeyFiles;
import org.tarnwell.client.NetworkClient;
import org.tarnwell.client.RequestIds;
import org.tarnwell.client.Wallet;
import org.tarnwell.protocol.crypto.PublicKey;
import org.tarnwell.protocol.encoding.Json;
import org.tarnwell.protocol.wallet.Action;
import org.tarnwell.protocol.wallet.Address;

/** The gateway as a process, and the Python examples. The last test kills a leader. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class GatewayIT {
  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  static Path clusterDirectory;

  private static TestCluster cluster;

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path directory;

  private final HttpClient http = HttpClient.newHttpClient();
  private final List<Process> processes = new ArrayList<>();
  private int port;
  private int webhookPort;
  private int copyPort;
  private Path gatewayDirectory;
  private Process gateway;
  private String token;
  private String scheme = "Bearer";

  private record Reply(int status, Map<?, ?> body) {
    String getField(String name) {
      return String.valueOf(body.get(name));
    }

    Reply requireStatus(int expected) {
      assertThat(status).as("%s", body).isEqualTo(expected);
      return this;
    }

    void requireProblem(int expectedStatus, String expectedDetail) {
      assertThat(requireStatus(expectedStatus).getField("detail")).contains(expectedDetail);
    }
  }

  @BeforeAll
  static void startCluster() throws Exception {
    cluster =
        TestCluster.startCluster(
            clusterDirectory, ClusterSpec.createSpec(4, 3).withBlockIntervalMs(2000));
  }

  @AfterAll
  static void stopCluster() throws Exception {
    try (TestCluster _ = cluster) {
      cluster.requireCleanAudit();
    }
  }

  @BeforeEach
  void createGateway() throws Exception {
    List<Integer> ports = PortReservations.reservePorts(directory, 3);
    port = ports.get(0);
    webhookPort = ports.get(1);
    copyPort = ports.get(2);
    gatewayDirectory = directory.resolve("gateway");
    initGateway().requireSuccess();
    token = Files.readString(gatewayDirectory.resolve("token")).strip();
    startGateway();
  }

  @AfterEach
  void stopProcesses() throws InterruptedException {
    for (Process process : processes) {
      process.destroyForcibly().waitFor();
    }
    http.close();
  }

  private CommandRun initGateway() {
    return CommandRun.runMain(
        "gateway",
        "init",
        "--dir=" + gatewayDirectory,
        "--network=" + cluster.processes.getNetworkFile(),
        "--ledgers=0,1,2",
        "--port=" + port,
        "--webhook-url=http://127.0.0.1:" + webhookPort);
  }

  private void startGateway() throws IOException {
    gateway = startGateway(gatewayDirectory, port, Map.of());
  }

  private Process startGateway(Path path, int expectedPort, Map<String, String> environment)
      throws IOException {
    Process process = startProcess(CommandRun.createBuilder(environment, "gateway", "--dir", path));
    assertThat(process.inputReader().readLine())
        .isEqualTo("Listening on http://127.0.0.1:" + expectedPort);
    return process;
  }

  /** Starts a copy of the gateway on copyPort, with maxFee and without webhooks. */
  private void startCopy(long maxFee) throws IOException {
    Path copy = Files.createDirectory(directory.resolve("copy"));
    for (String name : List.of("master.key", "token", "network.json")) {
      Files.copy(gatewayDirectory.resolve(name), copy.resolve(name), COPY_ATTRIBUTES);
    }
    Files.writeString(
        copy.resolve("gateway.json"),
        Files.readString(gatewayDirectory.resolve("gateway.json"))
            .replaceFirst("\"port\" ?: \\d+", "\"port\": " + copyPort)
            .replaceFirst("\"webhook_url\" ?: \"[^\"]+\"", "\"max_fee\": " + maxFee));
    startGateway(copy, copyPort, Map.of());
  }

  private Process startProcess(ProcessBuilder builder) throws IOException {
    builder.redirectError(ProcessBuilder.Redirect.appendTo(directory.resolve("log").toFile()));
    processes.add(builder.start());
    return processes.getLast();
  }

  private ProcessBuilder createExample(String name, String... options) {
    Path script = CommandRun.ROOT.resolve("examples/python/" + name + ".py");
    return new ProcessBuilder(
            Stream.concat(
                    Stream.of("python3", "-B", script.toString(), gatewayDirectory.toString()),
                    Stream.of(options))
                .toList())
        .directory(directory.toFile());
  }

  private String runExample(String name, String... options) throws Exception {
    return CommandRun.runProcess(createExample(name, options)).requireSuccess().output().strip();
  }

  private static void fundWallet(String address, long amount) throws Exception {
    cluster.runCluster("fund", "--to", address, "--amount", amount).requireSuccess();
  }

  private CompletableFuture<Reply> sendRequest(String path, String key, String body) {
    return sendRequest(port, path, key, body);
  }

  /** body has ' for each quotation mark, and null means a GET. */
  private CompletableFuture<Reply> sendRequest(
      int targetPort, String path, String key, String body) {
    HttpRequest.Builder request =
        HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + targetPort + "/v1/" + path))
            .header("Authorization", scheme + " " + token);
    if (key != null) {
      request.header("Idempotency-Key", key);
    }
    if (body != null) {
      request.POST(HttpRequest.BodyPublishers.ofString(body.replace('\'', '"')));
    }
    return http.sendAsync(request.build(), HttpResponse.BodyHandlers.ofString())
        .thenApply(
            response ->
                new Reply(
                    response.statusCode(),
                    (Map<?, ?>) Json.readValue(Object.class, response.body())));
  }

  private Reply sendGet(String path) {
    return sendRequest(path, null, null).join();
  }

  private Reply sendPost(String path, String key, String body) {
    return sendRequest(path, key, body).join();
  }

  private Reply openWallet(int ledger, String name) {
    return sendPost("wallets", null, "{'ledger': %d, 'name': '%s'}".formatted(ledger, name))
        .requireStatus(200);
  }

  private static String createPayment(String recipient, long amount) {
    return "{'to': '%s', 'amount': %d}".formatted(recipient, amount);
  }

  private static String createSplit(String... payments) {
    return "{'payments': [" + String.join(",", payments) + "]}";
  }

  @Test
  void historyNamesThePaidRequest() throws Exception {
    openWallet(0, "shop");
    String uri =
        cluster
            .runWallet("request", exportKey("0.shop"), "--amount", 5)
            .requireSuccess()
            .getString("uri");
    fundWallet(openWallet(1, "customer").getField("address"), 100);
    String requestId =
        cluster
            .runWallet("pay", exportKey("1.customer"), "--request", uri)
            .requireSuccess()
            .getString("id");

    Map<?, ?> history = sendGet("wallets/0.shop/history").body();

    assertThat(((Map<?, ?>) ((List<?>) history.get("entries")).getLast()).get("request"))
        .isEqualTo(requestId);
    assertThat(history.get("warning")).isNull();
  }

  @Test
  void keyAppliesOnceAndRefusesAnotherBody() throws Exception {
    String payer = openWallet(0, "payer").getField("address");
    String payee = openWallet(1, "payee").getField("address");
    assertThat(openWallet(0, "payer").getField("address")).isEqualTo(payer);
    fundWallet(payer, 1000);
    String payments = "wallets/0.payer/payments";
    String splits = "wallets/0.payer/splits";
    String payment = createPayment(payee, 100);
    String split = createSplit(createPayment(payee, 10), createPayment(payee, 10));

    List<CompletableFuture<Reply>> races =
        IntStream.range(0, 20).mapToObj(_ -> sendRequest(payments, "a", payment)).toList();
    Reply paid = races.getFirst().join().requireStatus(200);
    assertThat(races).extracting(CompletableFuture::join).containsOnly(paid);
    Reply splitOutcome = sendPost(splits, "b", split).requireStatus(200);
    Reply rejected = sendPost(payments, "c", createPayment(payee, 5000)).requireStatus(402);
    assertThat(rejected.getField("reason")).isEqualTo("insufficient_funds");
    String refunds =
        "wallets/1.payee/payers/%s/payments/%s/refunds".formatted(payer, paid.getField("id"));
    Reply refund = sendPost(refunds, "d", "{'amount': 60}").requireStatus(200);

    gateway.destroyForcibly().waitFor();
    startGateway();
    fundWallet(payer, 9000);
    assertThat(sendPost(payments, "a", payment)).isEqualTo(paid);
    assertThat(sendPost(splits, "b", split)).isEqualTo(splitOutcome);
    assertThat(sendPost(payments, "c", createPayment(payee, 5000))).isEqualTo(rejected);
    assertThat(sendPost(refunds, "d", "{'amount': 60}")).isEqualTo(refund);
    sendPost(payments, "a", createPayment(payee, 101)).requireStatus(409);
    sendPost(splits, "a", split).requireStatus(409);
    sendPost(splits, "b", split.replace("]", "," + payment + "]")).requireStatus(409);
    sendPost(payments, "b", payment).requireStatus(409);
    sendPost(refunds, "d", "{'amount': 30}").requireStatus(409);
    sendPost(refunds, "e", "{'amount': 41}").requireProblem(409, "exceeds the remaining 40");
    assertThat(sendGet("wallets/1.payee").getField("balance")).isEqualTo("59");

    String statement = "wallets/0.payer/statement?from=2020-01-01&after=";
    Reply firstPage = sendGet(statement + "0&limit=7").requireStatus(200);
    assertThat(firstPage.getField("opening_balance")).isEqualTo("0");
    assertThat(firstPage.getField("closing_balance"))
        .isEqualTo(sendGet("wallets/0.payer").getField("balance"));
    assertThat(firstPage.getField("has_more")).isEqualTo("true");
    assertThat(firstPage.getField("rows")).contains("batch=" + splitOutcome.getField("id"));
    Reply lastPage = sendGet(statement + "7").requireStatus(200);
    assertThat(lastPage.getField("has_more")).isEqualTo("false");
    assertThat(lastPage.getField("rows")).contains("refunded_payment=" + paid.getField("id"));
    sendGet("wallets/0.payer/statement?to=31.1.2020").requireProblem(400, "is not a time");
    sendGet("wallets/0.payer/statement?form=2020-01-01").requireProblem(400, "parameter=form");
    sendGet("wallets/0.payer/statement?to=2999-01-01").requireProblem(503, "incomplete");

    String unopened = KeyFile.generateKey(2).getAddress().toString();
    Reply partial = sendPost(splits, "f", createSplit(payment, createPayment(unopened, 1)));
    partial.requireProblem(409, "Do not send it again");
    assertThat(partial.getField("payments"))
        .containsSubsequence("completed", "refunded", "unknown_recipient");
    assertThat(
            cluster
                .runWallet("status", exportKey("0.payer"), "--id", partial.getField("id"))
                .toString())
        .contains("1 rows are completed, 1 have failed")
        .doesNotContain("Ask again");
    sendPost(splits, "g", createSplit(createPayment(unopened, 1))).requireStatus(402);
  }

  @Test
  void commandLineAndGatewayApplyAKeyOnce() throws Exception {
    String payer = openWallet(0, "payer").getField("address");
    String payee = openWallet(1, "payee").getField("address");
    fundWallet(payer, 1000);
    Path payerKey = exportKey("0.payer");
    String payments = "wallets/0.payer/payments";
    String payment = createPayment(payee, 100);
    String gatewayFirst = UUID.randomUUID().toString().toUpperCase(Locale.ROOT);
    String id = sendPost(payments, gatewayFirst, payment).requireStatus(200).getField("id");
    assertThat(cluster.runWallet("status", payerKey, "--id", gatewayFirst).getString("id"))
        .isEqualTo(id);
    String commandFirst = UUID.randomUUID().toString();
    String derivedId =
        CommandRun.runMain("gateway", "request-id", "--idempotency-key=order-17").output().strip();
    String printedId =
        CommandRun.runMain("gateway", "request-id", "--idempotency-key=" + commandFirst)
            .output()
            .strip();
    for (String chosenId : List.of(gatewayFirst, commandFirst, printedId, derivedId)) {
      cluster
          .runWallet("pay", payerKey, "--to", payee, "--amount", 100, "--id", chosenId)
          .requireSuccess();
    }
    assertThat(sendPost(payments, commandFirst, payment).getField("id")).isEqualTo(commandFirst);
    assertThat(sendPost(payments, "order-17", payment).getField("id")).isEqualTo(derivedId);
    assertThat(sendGet("wallets/1.payee").getField("balance")).isEqualTo("300");

    Path payeeKey = exportKey("1.payee");
    String refunds = "wallets/1.payee/payers/%s/payments/%s/refunds".formatted(payer, id);
    sendPost(refunds, "f1", "{'amount': 10}").requireStatus(200);
    for (String key : List.of("f1", "f2")) {
      cluster
          .runWallet(
              "refund", payeeKey, "--id", id, "--from", payer, "--amount", 10, "--refund-id", key)
          .requireSuccess();
    }
    sendPost(refunds, "f2", "{'amount': 10}").requireStatus(200);
    sendPost(refunds, "f3", "{'amount': 101}").requireProblem(409, "exceeds the payment");
    assertThat(sendGet("wallets/1.payee").getField("balance")).isEqualTo("278");
  }

  private Path exportKey(String wallet) {
    Path file = directory.resolve(wallet + ".key");
    CommandRun.runMain(
            "gateway",
            "export-key",
            "--dir=" + gatewayDirectory,
            "--wallet=" + wallet,
            "--output=" + file)
        .requireSuccess();
    return file;
  }

  /** The gateway loses its index, as a restored copy does, and recognizes wallets by the ledger. */
  @Test
  void eventsAreOfOwnWalletsWhateverOthersDo() throws Exception {
    KeyFile master = KeyFiles.readKeyFile(gatewayDirectory.resolve("master.key"));
    String first = openWallet(2, "first").getField("address");
    Map<?, ?> addition =
        (Map<?, ?>) ((List<?>) sendGet("wallets/2.first/history").body().get("entries")).getLast();
    PublicKey viewKey = PublicKey.parseHex("" + addition.get("counterparty"));
    try (NetworkClient client = cluster.openClient()) {
      Wallet revoking = cluster.openWallet(client, 2, 100);
      revoking.addViewKey(viewKey).join();
      revoking.revokeViewKey(viewKey).join();
      // A leader learns a wallet's marker id from the lookup that follows its addition.
      Wallet imitating = cluster.openWallet(client, 2, 100);
      imitating.addViewKey(viewKey).join();
      UUID leakedId = deriveMarkerId(master, imitating.getAddress());
      imitating.submitOnce(leakedId, new Action.Cancel()).join();
      imitating.sendPayment(Address.parseAddress(first), 5, "").join();

      // The marker's request has expired, so the gateway adds the key under another id.
      Wallet delayed = client.loadWallet(exportKey("2.delayed"));
      delayed.openWallet().join();
      delayed.submitOnce(deriveMarkerId(master, delayed.getAddress()), new Action.Cancel()).join();
      String second = openWallet(2, "delayed").getField("address");
      gateway.destroyForcibly().waitFor();
      for (String address : List.of(first, second)) {
        Files.delete(gatewayDirectory.resolve("wallets").resolve(address));
      }
      startGateway();
      assertThat(listEvents("data"))
          .extracting(data -> "" + ((Map<?, ?>) data).get("address"))
          .containsExactly(first, first, second);
    }
  }

  @Test
  void ledgerViewKeyHidesNoWallet() throws Exception {
    openWallet(0, "first");
    Map<?, ?> addition =
        (Map<?, ?>) ((List<?>) sendGet("wallets/0.first/history").body().get("entries")).getLast();
    startCopy(100);
    try (NetworkClient client = cluster.openClient()) {
      client
          .loadWallet(cluster.processes.getNode(0).getFiles().getKeyFile())
          .addLedgerViewKey(PublicKey.parseHex("" + addition.get("counterparty")))
          .join();
      client.loadWallet(exportKey("0.second")).openWallet().join();
    }
    // The gateway sees the opening before its copy adds the view key.
    assertThat(listEvents("type")).containsExactly("wallet.view_key_added");
    Reply second = sendRequest(copyPort, "wallets", null, "{'ledger': 0, 'name': 'second'}").join();
    fundWallet(second.getField("address"), 10);
    assertThat(listEvents("type"))
        .endsWith("wallet.view_key_added", "wallet.credit")
        .containsOnlyOnce("wallet.credit");
  }

  private static UUID deriveMarkerId(KeyFile master, Address wallet) throws Exception {
    Mac mac = Mac.getInstance("HmacSHA256");
    mac.init(new SecretKeySpec(master.seed().getArray(), mac.getAlgorithm()));
    byte[] tag = mac.doFinal(("marker:" + wallet).getBytes(StandardCharsets.UTF_8));
    return RequestIds.deriveLabelId("marker:" + HexFormat.of().formatHex(tag));
  }

  @Test
  void unwritableCursorStopsNothing() throws Exception {
    BlockingQueue<HttpExchange> deliveries = new LinkedBlockingQueue<>();
    HttpServer receiver = HttpServer.create(new InetSocketAddress("127.0.0.1", webhookPort), 0);
    receiver.createContext("/", deliveries::add);
    receiver.start();
    try {
      Files.createDirectories(gatewayDirectory.resolve("cursor-0/obstacle"));
      openWallet(0, "payer");
      answerDelivery(takeDelivery(deliveries, listEvents("id").getFirst()), 204);
      long deadlineNs = System.nanoTime() + TestCluster.TIMEOUT.toNanos();
      while (!Files.readString(directory.resolve("log")).contains("cursor_write_failed")) {
        assertThat(gateway.isAlive() && System.nanoTime() - deadlineNs < 0).isTrue();
        Thread.sleep(50);
      }
      scheme = "bearer";
      sendGet("wallets/0.payer").requireStatus(200);
    } finally {
      receiver.stop(0);
    }
  }

  private static String createTerms(Reply payee, long amount) {
    return "{'key': '%s', 'to': '%s', 'amount': %d, 'expires_in_seconds': 3600}"
        .formatted(payee.getField("key"), payee.getField("address"), amount);
  }

  /** Sends a request to both gateways at once, three times each, and returns their one reply. */
  private Reply sendToBoth(String path, String key, String body) {
    List<CompletableFuture<Reply>> races =
        IntStream.range(0, 6)
            .mapToObj(index -> sendRequest(index % 2 == 0 ? port : copyPort, path, key, body))
            .toList();
    Reply first = races.getFirst().join();
    assertThat(races).extracting(CompletableFuture::join).containsOnly(first);
    return first;
  }

  /** Sends eight requests with different keys to both gateways, and returns the statuses. */
  private List<Integer> sendRivals(String path, String body) {
    List<CompletableFuture<Reply>> races =
        IntStream.range(0, 8)
            .mapToObj(
                index -> sendRequest(index % 2 == 0 ? port : copyPort, path, "r" + index, body))
            .toList();
    return races.stream().map(race -> race.join().status()).sorted().toList();
  }

  @Test
  void twoCopiesApplyEachKeyOnceAndExceedNoLimit() throws Exception {
    startCopy(100);
    String payer =
        sendToBoth("wallets", null, "{'ledger': 0, 'name': 'payer'}")
            .requireStatus(200)
            .getField("address");
    Reply payee = openWallet(1, "payee");
    String received = "wallets/1.payee/payers/" + payer;
    fundWallet(payer, 10_000);
    String holdId =
        sendToBoth("wallets/0.payer/holds", "a", createTerms(payee, 1000)).getField("id");
    String captures = received + "/holds/" + holdId + "/captures";
    String paymentId = sendToBoth(captures, "b", "{'amount': 400}").getField("id");
    assertThat(sendRivals(captures, "{'amount': 250}"))
        .containsExactly(200, 200, 402, 402, 402, 402, 402, 402);
    sendToBoth(captures, "c", "{'amount': 50, 'is_final': true}").requireStatus(200);
    sendToBoth(captures, "b", "{'amount': 400}").requireStatus(200);
    sendPost(captures, "c", "{'amount': 50}").requireProblem(409, "final capture");

    String refunds = received + "/payments/" + paymentId + "/refunds";
    sendToBoth(refunds, "d", "{'amount': 100}").requireStatus(200);
    assertThat(sendRivals(refunds, "{'amount': 100}"))
        .containsExactly(200, 200, 200, 409, 409, 409, 409, 409);
    String split = createSplit(createPayment(payer, 10), createPayment(payer, 20));
    sendToBoth("wallets/1.payee/splits", "e", split).requireStatus(200);
    assertThat(sendGet("wallets/1.payee").getField("balance")).isEqualTo("514");
    assertThat(sendGet("wallets/0.payer").getField("available")).isEqualTo("9476");
  }

  @Test
  void repeatHasItsFirstOutcomeAlthoughTheFeeExceedsTheLimit() throws Exception {
    startCopy(0);
    String payer = openWallet(0, "payer").getField("address");
    Reply payee = openWallet(1, "payee");
    fundWallet(payer, 1000);
    String payment = createPayment(payee.getField("address"), 100);
    String received = "wallets/1.payee/payers/" + payer;
    String paymentId = requireRepeatAtCopy("wallets/0.payer/payments", "a", payment);
    requireRepeatAtCopy("wallets/0.payer/splits", "b", createSplit(payment, payment));
    String holdId = requireRepeatAtCopy("wallets/0.payer/holds", "c", createTerms(payee, 50));
    requireRepeatAtCopy(received + "/holds/" + holdId + "/captures", "d", "{'amount': 20}");
    requireRepeatAtCopy(received + "/payments/" + paymentId + "/refunds", "e", "{'amount': 30}");
    sendRequest(copyPort, "wallets/0.payer/payments", "b", payment).join().requireStatus(409);
  }

  /** Requires that the copy refuses a new request and repeats its outcome. Returns its id. */
  private String requireRepeatAtCopy(String path, String key, String body) {
    sendRequest(copyPort, path, key, body).join().requireProblem(422, "max_fee");
    Reply first = sendPost(path, key, body).requireStatus(200);
    assertThat(sendRequest(copyPort, path, key, body).join()).isEqualTo(first);
    return first.getField("id");
  }

  @Test
  void failedRefundIsFinal() throws Exception {
    String payer = openWallet(0, "payer").getField("address");
    String payee = openWallet(1, "payee").getField("address");
    fundWallet(payer, 1000);
    String id = sendPost("wallets/0.payer/payments", "a", createPayment(payee, 100)).getField("id");
    sendPost("wallets/1.payee/payments", "b", createPayment(payer, 90)).requireStatus(200);
    String refunds = "wallets/1.payee/payers/%s/payments/%s/refunds".formatted(payer, id);
    Reply rejected = sendPost(refunds, "c", "{'amount': 40}").requireStatus(402);

    fundWallet(payee, 100);
    sendPost(refunds, "d", "{'amount': 40}").requireStatus(200);
    assertThat(sendPost(refunds, "c", "{'amount': 40}")).isEqualTo(rejected);
    sendPost(refunds, "c", "{'amount': 41}").requireStatus(409);
    assertThat(sendGet("wallets/1.payee").getField("balance")).isEqualTo("68");
  }

  @Test
  void repeatAfterAKeyChangeIsNotReportedAsUnpaid() throws Exception {
    String payer = openWallet(0, "payer").getField("address");
    fundWallet(payer, 1000);
    String payment = createPayment(openWallet(1, "payee").getField("address"), 100);
    String id = sendPost("wallets/0.payer/payments", "a", payment).getField("id");
    Path recoveryFile = directory.resolve("payer.recovery");
    Path keyFile = directory.resolve("payer.key");
    CommandRun.runMain(
            "gateway",
            "export-key",
            "--dir=" + gatewayDirectory,
            "--wallet=0.payer",
            "--recovery-key=" + gatewayDirectory + ".recovery",
            "--output=" + recoveryFile)
        .requireSuccess();
    cluster.runWallet("recover", recoveryFile, "--output", keyFile).requireSuccess();

    assertThat(sendPost("wallets/0.payer/payments", "a", payment).requireStatus(200).getField("id"))
        .isEqualTo(id);
    sendPost("wallets/0.payer/payments", "a", payment.replace(": 100}", ": 101}"))
        .requireProblem(409, id);
    sendPost("wallets/0.payer/payments", "b", payment).requireProblem(409, "may have applied");
    assertThat(cluster.runWallet("status", keyFile, "--id", id).getString("status"))
        .isEqualTo("completed");
    assertThat(listEvents("type").stream().filter("wallet.withheld"::equals)).hasSize(4);
    Files.delete(gatewayDirectory.resolve("wallets").resolve(payer));
    List<Object> types = listEvents("type");
    expectFailure(
        "gateway-copy-misses-withheld-events", () -> assertThat(types).contains("wallet.withheld"));
  }

  /** Returns one field of every event. */
  private List<Object> listEvents(String field) {
    List<Object> values = new ArrayList<>();
    for (Reply page = sendGet("events?limit=2"); ; ) {
      ((List<?>) page.requireStatus(200).body().get("events"))
          .forEach(event -> values.add(((Map<?, ?>) event).get(field)));
      if (page.getField("has_more").equals("false")) {
        return values;
      }
      page = sendGet("events?limit=2&cursor=" + page.getField("cursor"));
    }
  }

  @Test
  void webhooksSurviveFailuresAndOmitAStrangersWallet() throws Exception {
    String payer = openWallet(0, "payer").getField("address");
    try (NetworkClient client = cluster.openClient()) {
      Address address = Address.parseAddress(payer);
      Map<?, ?> addition =
          (Map<?, ?>)
              ((List<?>) sendGet("wallets/0.payer/history").body().get("entries")).getLast();
      Wallet stranger = cluster.openWallet(client, 0, 100);
      stranger.addViewKey(PublicKey.parseHex("" + addition.get("counterparty"))).join();
      stranger.sendPayment(stranger.getAddress(), 5, "").join();
      stranger.sendPayment(address, 7, "").join();
      stranger.sendPayment(address, 8, "").join();
    }
    assertThat(listEvents("type"))
        .containsExactly("wallet.view_key_added", "wallet.credit", "wallet.credit");
    List<Object> ids = listEvents("id");

    BlockingQueue<HttpExchange> deliveries = new LinkedBlockingQueue<>();
    HttpServer receiver = HttpServer.create(new InetSocketAddress("127.0.0.1", webhookPort), 0);
    receiver.createContext("/", deliveries::add);
    gateway.destroyForcibly().waitFor();
    receiver.start();
    try {
      startGateway();
      for (int status : List.of(500, 307, 204)) {
        answerDelivery(takeDelivery(deliveries, ids.get(0)), status);
      }
      takeDelivery(deliveries, ids.get(1)).close();
      HttpExchange unanswered = takeDelivery(deliveries, ids.get(1));
      sendPost("wallets/0.payer/payments", "a", createPayment(payer, 1000)).requireStatus(402);
      gateway.destroy();
      gateway.waitFor();
      unanswered.close();
      startGateway();
      answerDelivery(takeDelivery(deliveries, ids.get(1)), 200);
      answerDelivery(takeDelivery(deliveries, ids.get(2)), 200);
    } finally {
      receiver.stop(0);
    }
  }

  private static HttpExchange takeDelivery(BlockingQueue<HttpExchange> deliveries, Object eventId)
      throws InterruptedException {
    HttpExchange delivery = deliveries.poll(TestCluster.TIMEOUT.toSeconds(), TimeUnit.SECONDS);
    assertThat(delivery.getRequestURI()).hasPath("/");
    assertThat(delivery.getRequestHeaders().getFirst("webhook-id")).isEqualTo(eventId);
    return delivery;
  }

  private static void answerDelivery(HttpExchange delivery, int status) throws IOException {
    try (delivery) {
      delivery.getResponseHeaders().add("location", "/moved");
      delivery.sendResponseHeaders(status, -1);
    }
  }

  @Test
  void encryptedMasterKeyNeedsItsPassphrase() throws Exception {
    String address = openWallet(0, "payer").getField("address");
    gateway.destroyForcibly().waitFor();
    Path keyFile = gatewayDirectory.resolve("master.key");
    KeyFile master = KeyFiles.readKeyFile(keyFile);
    Files.delete(keyFile);
    KeyFiles.writeKeyFile(keyFile, master, "secret".toCharArray());
    CommandRun.runTarnwell("gateway", "--dir", gatewayDirectory).requireFailure("is encrypted");
    startGateway(gatewayDirectory, port, Map.of("TARNWELL_PASSPHRASE", "secret"));
    assertThat(sendGet("wallets/0.payer").getField("address")).isEqualTo(address);
  }

  @Test
  void holdReservesUntilItsRelease() throws Exception {
    String payer = openWallet(0, "payer").getField("address");
    Reply payee = openWallet(1, "payee");
    fundWallet(payer, 1000);
    String terms = createTerms(payee, 600);
    String id = sendPost("wallets/0.payer/holds", "a", terms).requireStatus(200).getField("id");
    String hold = "wallets/1.payee/payers/" + payer + "/holds/" + id;
    sendPost("wallets/0.payer/holds", "a", terms.replace("600,", "601,")).requireStatus(409);
    assertThat(sendGet("wallets/0.payer").getField("available")).isEqualTo("396");
    sendGet(hold.replace("/holds/", "/grants/")).requireProblem(404, "no open grant");

    sendPost(hold + "/captures", "b", "{'amount': 200}").requireStatus(200);
    sendPost(hold + "/captures", "b", "{'amount': 200, 'is_final': true}").requireStatus(409);
    sendPost(hold + "/captures", "c", "{'amount': 401}").requireStatus(402);
    assertThat(sendGet(hold).getField("remaining")).isEqualTo("400");
    sendPost(hold + "/release", "d", "").requireStatus(200);
    sendGet(hold).requireStatus(404);
    assertThat(sendGet("wallets/0.payer").getField("available")).isEqualTo("799");

    assertThat(listEvents("type"))
        .containsExactlyInAnyOrder(
            "wallet.view_key_added",
            "wallet.view_key_added",
            "wallet.credit",
            "wallet.debit",
            "wallet.credit");
    assertThat(sendGet("status").getField("webhooks")).contains("cursor=0:0", "ConnectException");
  }

  @Test
  void badInputMovesNothing() throws Exception {
    String address = openWallet(0, "payer").getField("address");
    fundWallet(address, 1000);
    String payments = "wallets/0.payer/payments";
    String payment = createPayment(address, 1);
    sendPost(payments, null, payment).requireProblem(400, "Idempotency-Key");
    sendPost(payments, "k".repeat(256), payment).requireProblem(400, "255");
    sendPost(payments, "a", "{").requireProblem(400, "body");
    sendPost(payments, "a", payment.replace("1}", "1.5}")).requireProblem(400, "amount");
    sendPost(payments, "a", createPayment(address, 0)).requireProblem(400, "amount=0");
    sendPost(payments, "a", createPayment(address + "q", 1)).requireProblem(400, "to");
    sendPost(payments, "a", payment.replace("}", ", 'note': ''}")).requireProblem(400, "note");
    sendPost("wallets/0.payer/splits", "a", createSplit()).requireProblem(400, "1..256");
    sendPost("wallets/0.payer/withdrawals", "a", "{'account': 'x', 'amount': 1}")
        .requireStatus(400);
    sendPost("wallets", null, "{'ledger': 3, 'name': 'a'}").requireProblem(400, "ledger=3");
    sendPost("wallets", null, "{'ledger': 0, 'name': '../a'}").requireProblem(400, "name");
    sendGet("wallets/0.absent").requireStatus(404);
    sendGet("wallets/0.payer/history?limit=1001").requireProblem(400, "limit");
    sendGet("events?cursor=0:99").requireProblem(409, "sequence=99");
    sendGet("events?cursor=7:0").requireProblem(400, "ledger=7");
    assertThat(sendGet("wallets/0.payer").getField("balance")).isEqualTo("1000");

    token = "0".repeat(64);
    sendPost(payments, "a", payment).requireProblem(401, "token");
    initGateway().requireFailure("already exists");
    CommandRun.runTarnwell("gateway", "--dir", gatewayDirectory).requireFailure("in use");
  }

  @Test
  void subscriptionIsRefusedBeyondItsMandate() throws Exception {
    fundWallet(runExample("subscription", "--print-customer"), 5000);
    assertThat(runExample("subscription").lines())
        .containsExactly(
            "invoice-1 of 900: completed",
            "invoice-1 of 900: completed",
            "invoice-2 of 101: limit_exceeded",
            "invoice-3 of 60: completed",
            "invoice-4 of 1: no_grant",
            "The service has 960");
  }

  @Test
  @Order(Integer.MAX_VALUE)
  void marketplaceBooksEachEventOnceAlthoughItAndALeaderAreKilled() throws Exception {
    fundWallet(runExample("marketplace", "--print-buyer"), 20_000);
    startMarketplaceUntil("order-2: reserved").destroyForcibly().waitFor();

    Process marketplace = startMarketplaceUntil("order-4: captured");
    cluster.processes.getNode(1).killProcess();
    gateway.destroyForcibly().waitFor();
    startGateway();
    awaitLine(marketplace, "order-7: split");
    marketplace.destroyForcibly().waitFor();
    runExample("marketplace", "--orders=8");

    // Without its cursor, the gateway repeats every event of the buyer's and the seller's ledger.
    gateway.destroy();
    gateway.waitFor();
    assertThat(Files.readString(gatewayDirectory.resolve("cursor-0")))
        .matches("0:2[567]:[0-9a-f]+\n");
    Files.delete(gatewayDirectory.resolve("cursor-0"));
    startGateway();
    String lastLine = runExample("marketplace", "--orders=10").lines().toList().getLast();
    Map<?, ?> summary = (Map<?, ?>) Json.readValue(Object.class, lastLine);
    assertThat(summary.get("balances"))
        .isEqualTo(
            Map.of(
                "buyer", 12_990, "market", 460, "seller", 5000, "courier", 1000, "affiliate", 500));
    int eventCount = 5 + 1 + 10 * 10; // The view keys, the funding, and five payments per order.
    assertThat(summary.get("events")).isEqualTo(eventCount);
    assertThat((Integer) summary.get("deliveries")).isGreaterThanOrEqualTo(eventCount + 27);
  }

  private Process startMarketplaceUntil(String prefix) throws IOException {
    Process marketplace = startProcess(createExample("marketplace", "--orders=8"));
    awaitLine(marketplace, prefix);
    return marketplace;
  }

  private static void awaitLine(Process process, String prefix) {
    BufferedReader output = process.inputReader();
    assertThat(output.lines().anyMatch(line -> line.startsWith(prefix))).as(prefix).isTrue();
  }
}
