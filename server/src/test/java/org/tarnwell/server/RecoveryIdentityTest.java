package org.tarnwell.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tarnwell.server.testing.Polling.waitUntil;

import com.sun.net.httpserver.HttpServer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.tarnwell.protocol.chain.Block;
import org.tarnwell.protocol.chain.SignedBlock;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.server.testing.LoopThread;

/** A chain must wait for every node, while another process has the address of operator 3. */
class RecoveryIdentityTest {
  @TempDir Path directory;
  private ServerFixture fixture;
  private HttpServer mockNode;

  @BeforeEach
  void createFixture() throws Exception {
    fixture = new ServerFixture(directory, 50);
    Files.move(directory.resolve("chain-data"), directory.resolve("lost"));
  }

  @AfterEach
  void closeFixture() throws Exception {
    if (mockNode != null) {
      mockNode.stop(0);
    }
    fixture.close();
  }

  /** Runs the chain, removes its journal, and returns its first block. */
  private SignedBlock runChainAndLoseJournal() throws Exception {
    ChainServer.markNewNetwork(directory.resolve("chain-data"));
    fixture.startNode();
    LoopThread chain = fixture.startChain();
    waitUntil("a block arrives", () -> !fixture.node.blocks.isEmpty());
    fixture.stopServer(chain);
    Files.move(directory.resolve("journal"), directory.resolve("lost-journal"));
    return fixture.node.blocks.getFirst();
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
    mockNode = ServerFixture.startMockNode(fixture.apiPort, 0);

    assertThat(runRecovery()).contains("operators=[3]");
  }

  @Test
  void otherNodeOfThePreviousReleaseEndsNoWait() throws Exception {
    mockNode =
        ServerFixture.startLegacyNode(fixture.lastApiPort, 2, List.of(runChainAndLoseJournal()));

    assertThat(runRecovery()).contains("operators=[3]");
  }

  @Test
  void legacyNodeOfAnotherNetworkEndsNoWait() throws Exception {
    Block block = runChainAndLoseJournal().block();
    SignedBlock foreign = new SignedBlock(block, fixture.accountSigner.signRecord(block));
    mockNode = ServerFixture.startLegacyNode(fixture.lastApiPort, 3, List.of(foreign));

    assertThat(runRecovery()).contains("operators=[3]");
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
