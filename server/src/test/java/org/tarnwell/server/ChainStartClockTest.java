package org.tarnwell.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tarnwell.server.testing.Polling.waitUntil;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tarnwell.protocol.api.BlockPage;
import org.tarnwell.protocol.crypto.Ed25519;
import org.tarnwell.protocol.crypto.Verifier;
import org.tarnwell.protocol.encoding.Encoding;
import org.tarnwell.protocol.encoding.Json;
import org.tarnwell.server.chain.ChainRuntime;
import org.tarnwell.server.http.Liveness;
import org.tarnwell.server.testing.LoopThread;
import org.tarnwell.settlement.Chain;
import org.tarnwell.settlement.Genesis;

/** The chain starts on a host whose clock is wrong. */
class ChainStartClockTest {
  private static final long STEP_MS = Duration.ofDays(400).toMillis();

  @TempDir Path directory;
  private final List<HttpServer> nodes = new ArrayList<>();
  private ServerFixture fixture;
  private volatile long majorityOffsetMs = -STEP_MS;

  @AfterEach
  void stopServers() throws Exception {
    nodes.forEach(node -> node.stop(0));
    fixture.close();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void signsNothingUntilMostNodesOrTheAdministratorConfirmTheStep(boolean skipsWait)
      throws Exception {
    fixture = new ServerFixture(directory, 5);
    Files.delete(directory.resolve("chain-data").resolve(ChainRuntime.NEW_NETWORK_FILE));
    Chain chain =
        Chain.createChain(
            Json.readValue(Genesis.class, Files.readAllBytes(directory.resolve("genesis.json"))),
            fixture.chainSigner,
            new Verifier(Ed25519.SCHEME, ServerFixture.NETWORK));
    BlockPage page =
        new BlockPage(1, List.of(chain.createBlock(System.currentTimeMillis() - STEP_MS)));
    startNode(
        fixture.apiPort,
        page,
        () -> new Liveness(1, System.currentTimeMillis() + majorityOffsetMs));
    startNode(fixture.lastApiPort, page, () -> new Liveness(1));

    LoopThread thread = fixture.launchChain();
    waitUntilReadinessContains("clock is 9600 hours ahead");
    assertThat(ServerFixture.readPath(fixture.chainPort, "/health"))
        .contains("\"chain_height\":\"1\"");

    if (skipsWait) {
      fixture.stopServer(thread);
      fixture.launchChain();
      requireWaitForClocks();
      assertThat(fixture.skipWait("clocks=true")).isEqualTo(202);
    } else {
      majorityOffsetMs = 0;
    }
    waitUntilReadinessContains(" 200 ");
  }

  /** The newest block is recent by the host's clock, as after a boot without a hardware clock. */
  @ParameterizedTest
  @ValueSource(ints = {-30, 30, 240})
  void signsNothingWhileMostNodesShowAnotherTime(int offsetMinutes) throws Exception {
    fixture = new ServerFixture(directory, 5);
    fixture.stopServer(fixture.startChain());
    majorityOffsetMs = Duration.ofMinutes(offsetMinutes).toMillis();
    BlockPage page = new BlockPage(0, List.of());
    startNode(
        fixture.apiPort,
        page,
        () -> new Liveness(0, System.currentTimeMillis() + majorityOffsetMs));
    startNode(fixture.lastApiPort, page, () -> new Liveness(0));

    fixture.launchChain();
    waitUntilReadinessContains("clocks of operators=[0, 1, 2]");
    majorityOffsetMs = 0;
    waitUntilReadinessContains(" 200 ");
  }

  @Test
  void skippingANodeDoesNotConfirmTheClock() throws Exception {
    fixture = new ServerFixture(directory, 5);
    BlockPage page = new BlockPage(0, List.of());
    startNode(
        fixture.apiPort,
        page,
        () -> new Liveness(0, System.currentTimeMillis() + majorityOffsetMs));
    startNode(fixture.lastApiPort, page, () -> new Liveness(1_000_000));

    fixture.launchChain();
    waitUntilReadinessContains("nodes of operators=[3]");
    assertThat(fixture.skipWait("operators=3")).isEqualTo(202);
    requireWaitForClocks();
    assertThat(fixture.skipWait("clocks=true")).isEqualTo(202);
    waitUntilReadinessContains(" 200 ");
  }

  /** Fails as soon as the chain signs instead. */
  private void requireWaitForClocks() {
    waitUntil(
        "the chain reports the clocks",
        () -> {
          String response = ServerFixture.readPath(fixture.chainPort, "/ready");
          assertThat(response).doesNotContain(" 200 OK");
          return response.contains("clocks of operators=[0, 1, 2]");
        });
  }

  private void waitUntilReadinessContains(String text) {
    waitUntil(text, () -> ServerFixture.readPath(fixture.chainPort, "/ready").contains(text));
  }

  private void startNode(int port, BlockPage page, Supplier<Liveness> health) throws IOException {
    HttpServer node = HttpServer.create(new InetSocketAddress("127.0.0.1", port), 0);
    node.createContext(
        "/",
        exchange -> {
          byte[] body =
              exchange.getRequestURI().getPath().equals("/health")
                  ? Encoding.encodeValue(Liveness.class, health.get())
                  : Encoding.encodeValue(BlockPage.class, page);
          ServerFixture.confirmNodeKey(exchange);
          exchange.sendResponseHeaders(200, body.length);
          exchange.getResponseBody().write(body);
          exchange.close();
        });
    node.start();
    nodes.add(node);
  }
}
