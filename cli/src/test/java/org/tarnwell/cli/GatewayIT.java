package org.tarnwell.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.BufferedReader;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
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
import org.tarnwell.client.KeyFile;
import org.tarnwell.protocol.encoding.Json;

/** The gateway as a process, and the Python examples. The last test kills a leader. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class GatewayIT {
  /** Below the ephemeral range, so that no connection takes them between two starts. */
  private static final int PORT = 8720;

  private static final int WEBHOOK_PORT = 8721;

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  static Path clusterDirectory;

  private static TestCluster cluster;

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path directory;

  private final HttpClient http = HttpClient.newHttpClient();
  private final List<Process> processes = new ArrayList<>();
  private Path gatewayDirectory;
  private Process gateway;
  private String token;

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
        "--port=" + PORT,
        "--webhook-url=http://127.0.0.1:" + WEBHOOK_PORT);
  }

  private void startGateway() throws IOException {
    gateway =
        startProcess(CommandRun.createBuilder(Map.of(), "gateway", "--dir", gatewayDirectory));
    assertThat(gateway.inputReader().readLine()).isEqualTo("Listening on http://127.0.0.1:" + PORT);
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

  /** body has ' for each quotation mark, and null means a GET. */
  private CompletableFuture<Reply> sendRequest(String path, String key, String body) {
    HttpRequest.Builder request =
        HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + PORT + "/v1/" + path))
            .header("Authorization", "Bearer " + token);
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

    String unopened = KeyFile.generateKey(2).getAddress().toString();
    Reply partial = sendPost(splits, "f", createSplit(payment, createPayment(unopened, 1)));
    assertThat(partial.requireStatus(402).getField("payments"))
        .containsSubsequence("completed", "refunded", "unknown_recipient");
  }

  @Test
  void holdReservesUntilItsRelease() throws Exception {
    String payer = openWallet(0, "payer").getField("address");
    Reply payee = openWallet(1, "payee");
    fundWallet(payer, 1000);
    String terms =
        "{'key': '%s', 'to': '%s', 'amount': 600, 'expires_in_seconds': 3600}"
            .formatted(payee.getField("key"), payee.getField("address"));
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

    List<Object> types = new ArrayList<>();
    for (Reply page = sendGet("events?limit=2"); ; ) {
      ((List<?>) page.body().get("events"))
          .forEach(event -> types.add(((Map<?, ?>) event).get("type")));
      if (page.getField("has_more").equals("false")) {
        break;
      }
      page = sendGet("events?limit=2&cursor=" + page.getField("cursor"));
    }
    assertThat(types)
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
