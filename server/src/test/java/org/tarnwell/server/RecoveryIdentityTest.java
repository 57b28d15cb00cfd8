package org.tarnwell.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tarnwell.server.testing.Polling.waitUntil;
import static org.tarnwell.testing.ExpectedFailure.expectFailure;

import com.sun.net.httpserver.HttpServer;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.tarnwell.protocol.api.NodeHealth;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.encoding.Encoding;
import org.tarnwell.server.http.Liveness;

/** A chain starts on an empty directory, while another process has the address of operator 3. */
class RecoveryIdentityTest {
  @TempDir Path directory;
  private ServerFixture fixture;
  private HttpServer previousRelease;

  @BeforeEach
  void createFixture() throws Exception {
    fixture = new ServerFixture(directory, 50);
    Files.move(directory.resolve("chain-data"), directory.resolve("lost"));
  }

  @AfterEach
  void closeFixture() throws Exception {
    if (previousRelease != null) {
      previousRelease.stop(0);
    }
    fixture.close();
  }

  /** Answers as operator 2 under release 0.3.0, which ignores the query of /health. */
  private void startPreviousRelease(int port) throws Exception {
    previousRelease = HttpServer.create(new InetSocketAddress("127.0.0.1", port), 0);
    previousRelease.createContext(
        "/",
        exchange -> {
          byte[] body =
              exchange.getRequestURI().getPath().equals("/health")
                  ? Encoding.encodeValue(Liveness.class, new Liveness(0))
                  : Encoding.encodeValue(
                      NodeHealth.class, new NodeHealth(2, 0, List.of(), List.of()));
          exchange.sendResponseHeaders(200, body.length);
          exchange.getResponseBody().write(body);
          exchange.close();
        });
    previousRelease.start();
  }

  /** Returns the response of /ready after the first round of the recovery. */
  private String runRecovery() throws Exception {
    fixture.launchChain();
    waitUntil(
        "the chain signs or names a missing node",
        () -> {
          String response = ServerFixture.readPath(fixture.chainPort, "/ready");
          return response.contains(" 200 ") || response.contains("operators=[3]");
        });
    return ServerFixture.readPath(fixture.chainPort, "/ready");
  }

  @Test
  void nodeWithAnotherKeyEndsNoWait() throws Exception {
    Path config = directory.resolve("node.json");
    Files.writeString(
        config,
        Files.readString(config)
            .replace("\"" + fixture.apiPort + "\"", "\"" + fixture.lastApiPort + "\""));
    fixture.startNode();
    startPreviousRelease(fixture.apiPort);

    assertThat(runRecovery()).contains("operators=[3]");
  }

  @Test
  void otherNodeOfThePreviousReleaseEndsNoWait() throws Exception {
    fixture.startNode();
    startPreviousRelease(fixture.lastApiPort);

    String response = runRecovery();
    // A query that times out under load delays the end of the recovery by a round.
    for (int count = 0; count < 100 && !response.contains(" 200 "); count++) {
      Thread.sleep(Duration.ofMillis(200));
      response = ServerFixture.readPath(fixture.chainPort, "/ready");
    }

    String lastResponse = response;
    expectFailure(
        "old-node-answers-for-another", () -> assertThat(lastResponse).contains("operators=[3]"));
  }

  @Test
  void onlyTheNamedNodeAnswers() throws Exception {
    fixture.startNode();
    fixture.launchChain();
    String path = "/health?node_key=" + fixture.accountSigner.getPublicKey();
    String ownPath = path + "&network_id=" + ServerFixture.NETWORK;

    assertThat(fixture.sendGet(fixture.apiPort, ownPath).statusCode()).isEqualTo(200);
    assertThat(fixture.sendGet(fixture.chainPort, ownPath).statusCode()).isEqualTo(404);
    assertThat(fixture.sendGet(fixture.apiPort, path + "&network_id=" + Hash.ZERO).statusCode())
        .isEqualTo(404);
    assertThat(fixture.sendGet(fixture.apiPort, path).statusCode()).isEqualTo(400);
  }
}
