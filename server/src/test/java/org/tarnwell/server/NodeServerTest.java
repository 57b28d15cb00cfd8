package org.tarnwell.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.tarnwell.server.testing.Polling.waitUntil;

import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.KeyPairGenerator;
import java.security.KeyStore;
import java.util.Base64;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tarnwell.protocol.api.Health;
import org.tarnwell.protocol.api.NodeHealth;
import org.tarnwell.protocol.chain.OperatorRecord;
import org.tarnwell.protocol.crypto.Signature;
import org.tarnwell.protocol.encoding.Json;
import org.tarnwell.protocol.update.Update;
import org.tarnwell.protocol.update.UpdateBody;
import org.tarnwell.replication.host.NodeStatus;
import org.tarnwell.server.admin.AdminEndpoint;
import org.tarnwell.server.admin.AdminStatus;
import org.tarnwell.server.chain.Overview;
import org.tarnwell.server.config.ChainConfig;
import org.tarnwell.server.config.NodeConfig;
import org.tarnwell.server.config.TlsConfig;
import org.tarnwell.server.http.ServerCertificate;
import org.tarnwell.server.storage.RocksStore;
import org.tarnwell.server.testing.LoopThread;
import org.tarnwell.server.testing.Polling;

class NodeServerTest {
  private static final List<Update> GENESIS =
      List.of(
          new Update(
              ServerFixture.HEADER,
              Signature.wrapArray(new byte[64]),
              new UpdateBody(List.of(), List.of())));

  @TempDir Path directory;
  private Path data;
  private ServerFixture fixture;

  @BeforeEach
  void createFixture() throws IOException {
    fixture = new ServerFixture(directory, 100);
    data = directory.resolve("data");
    GenesisFiles.writeUpdates(data, 7, GENESIS);
  }

  @AfterEach
  void closeFixture() throws Exception {
    fixture.close();
  }

  private Path findStoreFile(String suffix) throws IOException {
    try (Stream<Path> files = Files.list(data.resolve("store"))) {
      return files
          .filter(file -> file.toString().endsWith(suffix))
          .sorted()
          .findFirst()
          .orElseThrow();
    }
  }

  private static void flipByte(Path file, int offset) throws IOException {
    byte[] content = Files.readAllBytes(file);
    content[offset] ^= 1;
    Files.write(file, content);
  }

  @Test
  void passesGenesisOnlyOnTheFirstStart() throws Exception {
    fixture.startNode().close();
    assertThat(fixture.node.genesis).isEqualTo(GENESIS);
    assertThat(data.resolve("genesis")).doesNotExist();
    GenesisFiles.writeUpdates(data, 7, GENESIS);
    fixture.startNode();
    assertThat(fixture.node.genesis).isEmpty();
    assertThat(fixture.node.hadState).isTrue();
  }

  @Test
  void restoredMarkerKeepsGenesisAndAppliesOnce() throws Exception {
    Files.createFile(data.resolve("restored"));
    fixture.startNode().close();
    assertThat(fixture.node.settings.restored()).isTrue();
    assertThat(fixture.node.genesis).isEqualTo(GENESIS);
    fixture.startNode();
    assertThat(fixture.node.settings.restored()).isFalse();
  }

  @Test
  void refusesSecondInstanceOnTheDirectory() throws Exception {
    fixture.startNode();
    assertThatThrownBy(fixture::startNode).hasMessageContaining("in use by another process");
  }

  @Test
  void startsEmptyAfterLogCorruption() throws Exception {
    fixture.startNode().close();
    flipByte(findStoreFile(".wal"), 50);
    GenesisFiles.writeUpdates(data, 7, GENESIS);
    fixture.startNode();
    assertThat(fixture.node.hadState).isFalse();
    assertThat(fixture.node.genesis).isEmpty();
    assertThat(data).isDirectoryContaining("glob:**/store-corrupt-*");
  }

  @Test
  void restartsEmptyWhenReadFindsCorruption() throws Exception {
    byte[] key = {3};
    byte[] incompressible = new byte[20_000];
    new SplittableRandom(1).nextBytes(incompressible);
    try (LoopThread thread = fixture.startNode()) {
      thread.runOnLoop(
          () -> {
            fixture.node.store.putValue(new byte[] {2}, incompressible);
            fixture.node.store.putValue(key, incompressible);
          });
      // A checkpoint moves the log into a table file.
      CompletableFuture<IOException> failure = new CompletableFuture<>();
      thread.runOnLoop(
          () ->
              ((RocksStore) fixture.node.store)
                  .createCheckpoint(data.resolveSibling("copy"), failure::complete));
      assertThat((Throwable) failure.get()).isNull();
    }
    flipByte(findStoreFile(".sst"), 30_000);
    LoopThread thread = fixture.startNode();
    StubNode damaged = fixture.node;
    assertThat(damaged.hadState).isTrue();
    assertThatThrownBy(() -> thread.callOnLoop(() -> damaged.store.getValue(key)))
        .hasStackTraceContaining(".sst");
    waitUntil(
        "the node starts again", () -> fixture.node != damaged && fixture.node.genesis != null);
    assertThat(fixture.node.hadState).isFalse();
  }

  @Test
  void failedEventLeavesNoPartialWrites() throws Exception {
    LoopThread thread = fixture.startNode();
    StubNode failing = fixture.node;
    CountDownLatch failed = new CountDownLatch(1);
    thread.runOnLoop(
        () ->
            failing.host.scheduleTask(
                0,
                () -> {
                  failing.store.putValue(new byte[] {5}, new byte[1]);
                  failing.host.syncStore(() -> {});
                  failed.countDown();
                  throw new IllegalStateException("invariant violated");
                }));
    failed.await();
    assertThatThrownBy(() -> fixture.stopServer(thread)).hasRootCauseMessage("invariant violated");
    assertThat(fixture.startNode().callOnLoop(() -> fixture.node.store.getValue(new byte[] {5})))
        .isNull();
  }

  @Test
  void adminRoutesRequireTheToken() throws Exception {
    fixture.startNode();
    String[] token = {"authorization", "Bearer " + ServerFixture.TOKEN};
    for (String route : fixture.runtime.listRoutes()) {
      String[] parts = route.replace("{ledger}", "7").split(" ");
      if (parts[1].startsWith("/admin")) {
        assertThat(
                fixture
                    .sendRequest(fixture.adminPort, parts[0], parts[1], new byte[0])
                    .statusCode())
            .isEqualTo(401);
        assertThat(
                fixture
                    .sendRequest(
                        fixture.adminPort,
                        parts[0],
                        parts[1],
                        new byte[0],
                        token[0],
                        token[1] + "x")
                    .statusCode())
            .isEqualTo(401);
        assertThat(
                fixture
                    .sendRequest(fixture.adminPort, parts[0], parts[1], new byte[0], token)
                    .statusCode())
            .isIn(200, 202);
      }
    }
    assertThat(data).isDirectoryContaining("glob:**/checkpoint-*");
    assertThat(
            Json.readValue(
                    AdminStatus.class,
                    fixture.sendGet(fixture.adminPort, "/admin/v1/status", token).body())
                .replicas())
        .isEqualTo(fixture.node.getStatus().replicas());
    assertThat(
            fixture
                .sendRequest(
                    fixture.adminPort, "POST", "/admin/v1/ledgers/8/resign", new byte[0], token)
                .statusCode())
        .isEqualTo(421);
  }

  @Test
  void acceptsAResignationOnlyAfterItsSync() throws Exception {
    fixture.startNode();
    RocksStore store = (RocksStore) fixture.node.store;
    LongSupplier countSyncs = () -> LongStream.of(store.getSyncLatency().getCounts()).sum();
    AtomicLong syncCountAtWrite = new AtomicLong();
    fixture.node.resignHandler =
        () -> {
          store.putValue(new byte[] {2}, new byte[1]);
          syncCountAtWrite.set(countSyncs.getAsLong());
        };
    String[] token = {"authorization", "Bearer " + ServerFixture.TOKEN};

    assertThat(
            fixture
                .sendRequest(
                    fixture.adminPort, "POST", "/admin/v1/ledgers/7/resign", new byte[0], token)
                .statusCode())
        .isEqualTo(202);
    assertThat(countSyncs.getAsLong()).isGreaterThan(syncCountAtWrite.get());
  }

  @Test
  void reportsReadinessAndMetrics() throws Exception {
    fixture.startNode();
    assertThat(fixture.sendGet(fixture.apiPort, "/ready").statusCode()).isEqualTo(503);
    fixture.startChain();
    waitUntil("a block arrives", () -> !fixture.node.blocks.isEmpty());
    assertThat(fixture.sendGet(fixture.apiPort, "/ready").statusCode()).isEqualTo(200);
    fixture.node.health = Health.DEGRADED;
    assertThat(fixture.sendGet(fixture.apiPort, "/ready").statusCode()).isEqualTo(200);
    fixture.node.health = Health.STALLED;
    fixture.node.host.logEvent("leader_change", 7, "");
    assertThat(fixture.sendGet(fixture.apiPort, "/ready").statusCode()).isEqualTo(503);
    fixture.sendGet(fixture.apiPort, "/v1/ledgers/7/head");
    assertThat(
            new String(fixture.sendGet(fixture.apiPort, "/metrics").body(), StandardCharsets.UTF_8))
        .contains(
            "tarnwell_ledger_headroom{ledger=\"7\"} 15",
            "tarnwell_call_duration_seconds_count{call=\"get_head\"} 1",
            "tarnwell_ledger_health{health=\"stalled\",ledger=\"7\"} 1",
            "tarnwell_leader_changes_total{ledger=\"7\"} 1",
            "tarnwell_chain_connected 1");
  }

  @Test
  void servesHttpsAndReportsACertificateNearItsExpiry() throws Exception {
    Path keyStoreFile = directory.resolve("tls.p12");
    assertThat(
            new ProcessBuilder(
                    Path.of(System.getProperty("java.home"), "bin", "keytool").toString(),
                    "-genkeypair",
                    "-keyalg",
                    "EC",
                    "-validity",
                    "5",
                    "-dname",
                    "CN=test",
                    "-ext",
                    "san=ip:127.0.0.1",
                    "-storepass",
                    "password",
                    "-keystore",
                    keyStoreFile.toString())
                .start()
                .waitFor())
        .isZero();
    KeyStore keys = KeyStore.getInstance(keyStoreFile.toFile(), "password".toCharArray());
    writePem("tls.crt", "CERTIFICATE", keys.getCertificate("mykey").getEncoded());
    for (String algorithm : List.of("EC", "RSA")) {
      writePem(
          "other.key",
          "PRIVATE KEY",
          KeyPairGenerator.getInstance(algorithm).generateKeyPair().getPrivate().getEncoded());
      assertThatThrownBy(
              () -> new ServerCertificate(keyStoreFile, new TlsConfig("tls.crt", "other.key")))
          .as(algorithm)
          .hasMessageContaining("is not the key of");
    }
    writePem("tls.key", "PRIVATE KEY", keys.getKey("mykey", "password".toCharArray()).getEncoded());
    fixture.configureNode(new TlsConfig("tls.crt", "tls.key"), null);
    fixture.startNode();
    TrustManagerFactory trust = TrustManagerFactory.getInstance("PKIX");
    trust.init(keys);
    SSLContext context = SSLContext.getInstance("TLS");
    context.init(null, trust.getTrustManagers(), null);
    try (HttpClient client = HttpClient.newBuilder().sslContext(context).build()) {
      HttpRequest request =
          HttpRequest.newBuilder(URI.create("https://127.0.0.1:" + fixture.apiPort + "/v1/status"))
              .build();
      assertThat(client.send(request, HttpResponse.BodyHandlers.ofString()).body())
          .contains("renew it");

      fixture.writeJson(
          "chain.json",
          new ChainConfig(
              1,
              "genesis.json",
              "chain.key",
              "chain-data",
              "" + fixture.chainPort,
              new TlsConfig("tls.crt", "tls.key"),
              null,
              null,
              null,
              null,
              null,
              null));
      fixture.launchChain();
      for (int port : new int[] {fixture.apiPort, fixture.chainPort}) {
        HttpRequest scrape =
            HttpRequest.newBuilder(URI.create("https://127.0.0.1:" + port + "/metrics")).build();
        assertThat(client.send(scrape, HttpResponse.BodyHandlers.ofString()).body())
            .contains("tarnwell_node_problem{kind=\"certificate_expiry\"} 1")
            .containsPattern("tarnwell_disk_free_bytes [1-9]")
            .containsPattern("tarnwell_disk_size_bytes [1-9]");
      }
    }
  }

  private void writePem(String name, String label, byte[] content) throws IOException {
    Files.writeString(
        directory.resolve(name),
        "-----BEGIN %s-----\n%s\n-----END %s-----\n"
            .formatted(label, Base64.getMimeEncoder().encodeToString(content), label));
  }

  @Test
  void publishesAPrivateAdminEndpointOnlyWhileItRuns() throws Exception {
    LoopThread thread = fixture.startNode();
    AdminEndpoint endpoint = AdminEndpoint.findEndpoint(data);
    Path file = data.resolve("admin.json");
    assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(file)))
        .isEqualTo("rw-------");
    int port = URI.create(endpoint.url()).getPort();
    for (String token : List.of(endpoint.token(), ServerFixture.TOKEN)) {
      assertThat(
              fixture
                  .sendGet(port, "/admin/v1/status", "authorization", "Bearer " + token)
                  .statusCode())
          .isEqualTo(token.equals(endpoint.token()) ? 200 : 401);
    }
    byte[] content = Files.readAllBytes(file);
    fixture.stopServer(thread);
    // As after SIGKILL.
    Files.write(file, content);
    assertThat(AdminEndpoint.findEndpoint(data)).isNull();
    fixture.startNode();
    assertThat(AdminEndpoint.findEndpoint(data).token()).isNotEqualTo(endpoint.token());
  }

  @Test
  void checkpointNameCannotLeaveTheDataDirectory() throws Exception {
    String name = "checkpoint-" + UUID.randomUUID();
    Files.createSymbolicLink(data.resolve(name), directory);
    for (String claimed :
        List.of(directory.toString(), data + "/genesis", "checkpoint-x/..", name)) {
      assertThatThrownBy(() -> AdminEndpoint.resolveCheckpoint(data, claimed))
          .hasMessageContaining("no checkpoint");
    }
  }

  private List<String> readProblems() {
    String response = ServerFixture.readPath(fixture.apiPort, "/v1/status");
    return Json.readValue(NodeHealth.class, response.substring(response.indexOf('{'))).problems();
  }

  @Test
  void participantThatCannotReachItsPeersIsNotReady() throws Exception {
    fixture.startChain();
    fixture.startNode();
    waitUntil("the node is ready", () -> readReadiness().contains(" 200 "));
    BitSet participants = new BitSet();
    participants.set(0, 2);
    String address = "127.0.0.1:" + Polling.findFreePort();
    fixture.runtime.postEvent(
        () -> {
          fixture.runtime.updatePeer(
              new OperatorRecord(0, fixture.accountSigner.getPublicKey(), "", "", false, 1, 0));
          fixture.runtime.updatePeer(
              new OperatorRecord(1, fixture.chainSigner.getPublicKey(), address, "", false, 1, 0));
          fixture.runtime.updateParticipants(participants);
        });
    waitForProblem("cannot reach most of its peers");
    assertThat(readReadiness()).contains(" 503 ", "operator=1", "does not answer");

    // A node without a ledger is not expected to have peers.
    fixture.runtime.postEvent(() -> fixture.runtime.updateParticipants(new BitSet()));
    waitUntil("the node is ready", () -> readReadiness().contains(" 200 "));
  }

  private String readReadiness() {
    return ServerFixture.readPath(fixture.apiPort, "/ready");
  }

  private void waitForProblem(String text) {
    waitUntil("a problem has " + text, () -> readProblems().toString().contains(text));
  }

  @Test
  void lostStateIsAProblemAndFailsReadiness() throws Exception {
    fixture.startNode();
    fixture.startChain();
    waitUntil("a block arrives", () -> !fixture.node.blocks.isEmpty());
    fixture.node.phase = NodeStatus.Phase.AMNESIA;
    assertThat(ServerFixture.readPath(fixture.apiPort, "/ready"))
        .contains("503", "lost its state of ledger=7");
    fixture.node.isReadingChain = true;
    waitForProblem("until it has read the chain");
    assertThat(ServerFixture.readMetrics(fixture.apiPort))
        .contains("tarnwell_node_problem{kind=\"reading_chain\"} 1");
  }

  @Test
  void conflictingBlockOfTheChainStopsTheNode() throws Exception {
    LoopThread node = fixture.startNode();
    fixture.startChain();
    waitUntil("a block arrives", () -> !fixture.node.blocks.isEmpty());
    fixture.node.forkHeight = 9;
    waitUntil("the node stops", node::isFinished);
    assertThatThrownBy(() -> fixture.stopServer(node))
        .rootCause()
        .hasMessageContaining("height=9 that is not the child");
  }

  @Test
  void relayedConflictOnlyRaisesTheAlert() throws Exception {
    fixture.startNode();
    fixture.startChain();
    fixture.node.peerForkHeight = 9;
    waitForProblem("a peer holds another block at height=9");
    int height = fixture.node.blocks.size();
    waitUntil("blocks arrive", () -> fixture.node.blocks.size() > height + 1);
    assertThat(fixture.sendGet(fixture.apiPort, "/ready").statusCode()).isEqualTo(200);
    assertThat(ServerFixture.readMetrics(fixture.apiPort))
        .contains("tarnwell_node_problem{kind=\"chain_fork\"} 1");
    fixture.node.peerForkHeight = 0;
    waitUntil("the problem ends", () -> readProblems().isEmpty());
  }

  @Test
  void chainBelowTheNodesHeightIsAFork() throws Exception {
    fixture.startNode();
    LoopThread chain = fixture.startChain();
    waitUntil("a block arrives", () -> !fixture.node.blocks.isEmpty());
    fixture.stopServer(chain);
    waitForProblem("the chain does not answer");
    fixture.node.blocks.addAll(Collections.nCopies(5000, fixture.node.blocks.getFirst()));
    fixture.launchChain();
    waitUntil(
        "the chain waits",
        () -> ServerFixture.readPath(fixture.chainPort, "/ready").contains("report later blocks"));
    assertThat(fixture.skipWait("operators=0,1,2")).isEqualTo(202);
    waitForProblem("which it has already signed");
  }

  @Test
  void reportsPublishedAddressesThatTheChainCannotReach() throws Exception {
    fixture.writeJson(
        "node.json",
        new NodeConfig(
            1, "network.json", "node.key", "data", "0", "" + fixture.apiPort, null, null));
    fixture.startNode();
    fixture.startChain();
    waitForProblem("peer_address=127.0.0.1:" + fixture.peerPort);
    fixture.node.operator = 3;
    waitForProblem("api_url=http://127.0.0.1:" + fixture.lastApiPort);
    Overview overview =
        Json.readValue(Overview.class, fixture.sendGet(fixture.chainPort, "/v1/overview").body());
    assertThat(overview.ledgers().getFirst().health()).isEqualTo(Health.STALLED);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void stopServesUntilTheLeadIsTransferredOrTheTimeoutAndThenClosesHeldCalls(boolean completes)
      throws Exception {
    LoopThread thread = fixture.startNode();
    CompletableFuture<Runnable> done = new CompletableFuture<>();
    fixture.node.stopHandler = done::complete;
    fixture.node.callHandler = (_, _) -> {};
    try (Socket held = ServerFixture.openSocket(fixture.apiPort)) {
      held.getOutputStream()
          .write("GET /v1/ledgers/7/head HTTP/1.1\r\n\r\n".getBytes(StandardCharsets.UTF_8));
      waitUntil("the call is held", () -> !fixture.node.calls.isEmpty());
      thread.requestStop();
      done.get();
      assertThat(ServerFixture.readPath(fixture.apiPort, "/ready")).contains("503", "stopping");
      if (completes) {
        thread.runOnLoop(done.get());
      }
      assertThat(held.getInputStream().read()).isEqualTo(-1);
    }
    waitUntil("the node stops", thread::isFinished);
  }

  @Test
  void busyCoreThreadRaisesTheLoad() throws Exception {
    LoopThread thread = fixture.startNode();
    waitUntil(
        "the load is high",
        () ->
            thread.callOnLoop(
                () -> {
                  long endNanos = System.nanoTime() + 50_000_000;
                  while (System.nanoTime() < endNanos) {
                    Thread.onSpinWait();
                  }
                  return fixture.node.host.getLoadPercent() > 70;
                }));
    waitUntil("the load falls", () -> thread.callOnLoop(fixture.node.host::getLoadPercent) < 60);
  }

  @Test
  void nodeThatReadsTheChainIsNotReady() throws Exception {
    fixture.startNode();
    fixture.startChain();
    waitUntil("the node is ready", () -> readReadiness().contains(" 200 "));
    fixture.node.isReadingChain = true;
    assertThat(readReadiness()).contains(" 503 ", "until it has read the chain");
  }

  @Test
  void onlyTheAdminStatusListsAFormerReplica() throws Exception {
    fixture.startNode();
    NodeStatus.ReplicaStatus former =
        new NodeStatus.ReplicaStatus(
            8,
            2,
            NodeStatus.Role.FORMER,
            NodeStatus.Phase.SERVING,
            5,
            5,
            0,
            0,
            ServerFixture.HEADER.totals(),
            0,
            0,
            0,
            null,
            -1,
            0,
            0,
            0,
            null,
            null);
    fixture.node.formerReplicas = List.of(former);

    byte[] adminBody =
        fixture
            .sendGet(
                fixture.adminPort,
                "/admin/v1/status",
                "Authorization",
                "Bearer " + ServerFixture.TOKEN)
            .body();
    assertThat(Json.readValue(AdminStatus.class, adminBody).replicas()).contains(former);
    assertThat(
            Json.readValue(NodeHealth.class, fixture.sendGet(fixture.apiPort, "/v1/status").body())
                .ledgers())
        .map(NodeHealth.LedgerHealth::ledger)
        .containsExactly(7);
  }
}
