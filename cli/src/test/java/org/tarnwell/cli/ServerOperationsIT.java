package org.tarnwell.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.tarnwell.cli.cluster.ClusterSpec;
import org.tarnwell.cli.cluster.ManagedProcess;
import org.tarnwell.client.NetworkClient;
import org.tarnwell.client.Wallet;
import org.tarnwell.protocol.api.ChainFact;
import org.tarnwell.protocol.api.Credential;
import org.tarnwell.protocol.api.Health;
import org.tarnwell.protocol.chain.Block;
import org.tarnwell.protocol.encoding.Json;
import org.tarnwell.protocol.wallet.Action;
import org.tarnwell.protocol.wallet.Request;
import org.tarnwell.protocol.wallet.SignedRequest;
import org.tarnwell.server.chain.Overview;

/** What a stranger, a monitor and the chain's operator see of a real cluster over HTTP. */
class ServerOperationsIT {
  @TempDir Path directory;
  private TestCluster cluster;
  private final HttpClient http =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

  @BeforeEach
  void startCluster() throws Exception {
    cluster =
        TestCluster.startCluster(directory, ClusterSpec.createSpec(4, 3).withBlockIntervalMs(2000));
  }

  @AfterEach
  void stopCluster() throws Exception {
    http.close();
    cluster.close();
  }

  /** Returns the status and the body, or the failure. */
  private String sendRequest(HttpRequest.Builder request) {
    try {
      HttpResponse<String> response =
          http.send(request.build(), HttpResponse.BodyHandlers.ofString());
      return response.statusCode() + " " + response.body();
    } catch (IOException | InterruptedException failure) {
      return failure.toString();
    }
  }

  private static HttpRequest.Builder createRequest(ManagedProcess process, String path) {
    return HttpRequest.newBuilder(URI.create(process.getUrl() + path));
  }

  private String readPath(ManagedProcess process, String path) {
    return sendRequest(createRequest(process, path));
  }

  private static void waitUntil(String description, BooleanSupplier condition)
      throws InterruptedException {
    long deadlineNanos = System.nanoTime() + TimeUnit.MINUTES.toNanos(1);
    while (!condition.getAsBoolean()) {
      assertThat(System.nanoTime()).as(description).isLessThan(deadlineNanos);
      Thread.sleep(50);
    }
  }

  private void waitForHealth(Health expected) throws InterruptedException {
    String name = expected.name().toLowerCase(Locale.ROOT);
    ManagedProcess node = cluster.processes.getNode(0);
    waitUntil(
        "the overview, the metrics and readiness all show " + name,
        () -> {
          String overview = readPath(cluster.processes.getChain(), "/v1/overview");
          return overview.startsWith("200")
              && Json.readValue(Overview.class, overview.substring(4)).ledgers().getFirst().health()
                  == expected
              && readPath(node, "/metrics")
                  .contains("health{health=\"" + name + "\",ledger=\"0\"} 1")
              && readPath(node, "/ready").startsWith(expected == Health.STALLED ? "503" : "200");
        });
  }

  @Test
  void everyInterfaceFollowsTheLedgersHealth() throws Exception {
    waitForHealth(Health.SERVING);
    cluster.processes.getNode(1).killProcess();
    waitForHealth(Health.DEGRADED);
    cluster.processes.getNode(2).killProcess();
    cluster.processes.getNode(3).killProcess();
    waitForHealth(Health.STALLED);
    cluster.runCluster("up").requireSuccess();
    waitForHealth(Health.SERVING);
  }

  @Test
  void strangerReadsNothingEvenWithAReplayedSubmission() throws Exception {
    try (NetworkClient client = cluster.openClient()) {
      Wallet payer = cluster.openWallet(client, 0, 7_654_321);
      Wallet payee = cluster.openWallet(client, 1, 0);
      ManagedProcess node = cluster.processes.getNode(0);
      ChainFact.Route route = client.getChain().getRoute(0).join();
      long height = route.chainHeight();
      long fee = route.ledger().fee();
      String balance = Long.toString(7_654_321 - 21 - fee);
      Request request =
          new Request(
              payer.getAddress(),
              UUID.randomUUID(),
              height + 30,
              new Action.Transfer(payee.getAddress(), 21, fee, "salary"));
      HttpRequest.Builder submission =
          createRequest(node, "/v1/ledgers/0/requests")
              .POST(
                  HttpRequest.BodyPublishers.ofByteArray(
                      Json.writeValue(
                          new SignedRequest(request, payer.getSigner().signRecord(request)))));
      waitUntil("the payment is saved", () -> sendRequest(submission).startsWith("200"));
      assertThat(sendRequest(submission)).contains("\"debit\"", "salary").doesNotContain(balance);

      String wallet = "/v1/wallets/" + payer.getAddress();
      for (String path : List.of("/balance", "/history", "/events", "/requests/" + request.id())) {
        assertThat(readPath(node, wallet + path)).startsWith("401");
      }
      assertThat(readPath(node, "/v1/ledgers/0/updates")).startsWith("401");
      assertThat(readPath(cluster.processes.getNode(1), "/v1/ledgers/1/channels/0/1"))
          .startsWith("401");
      assertThat(readPath(node, "/v1/ledgers/0/head")).startsWith("200").contains("reserves");

      String token =
          "Bearer "
              + Credential.Reader.createCredential(payer.getSigner(), 0, 0, height).formatToken();
      String balancePath = wallet + "/balance?escalate=true";
      waitUntil(
          "the owner reads its balance",
          () ->
              sendRequest(createRequest(node, balancePath).header("authorization", token))
                  .contains(balance));
      assertThat(
              sendRequest(
                  createRequest(cluster.processes.getNode(1), balancePath)
                      .header("authorization", token)))
          .startsWith("401");
    }
  }

  @Test
  void chainWithoutItsDirectoryRecoversItsBlocksFromTheNodes() throws Exception {
    try (NetworkClient client = cluster.openClient()) {
      cluster.openWallet(client, 0, 5);
      waitUntil("blocks exist", () -> TestCluster.listBlocks(client).size() >= 5);
      List<Block> before = TestCluster.listBlocks(client);
      client.getChain().getBlocks(before.size() + 1, true).join();
      cluster.processes.killAll();
      Files.move(
          cluster.processes.getChain().getFiles().getDataDirectory(), directory.resolve("lost"));

      cluster.processes.getChain().startProcess();
      waitUntil(
          "the chain waits for the nodes",
          () ->
              readPath(cluster.processes.getChain(), "/ready").contains("operators=[0, 1, 2, 3]"));
      cluster.runCluster("up").requireSuccess();

      assertThat(TestCluster.listBlocks(client)).startsWith(before.toArray(Block[]::new));
      cluster.openWallet(client, 1, 5);
      cluster.requireCleanAudit();
    }
  }
}
