package org.tarnwell.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.tarnwell.server.testing.Polling.waitUntil;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;
import org.tarnwell.protocol.api.BlockPage;
import org.tarnwell.protocol.chain.SignedBlock;
import org.tarnwell.protocol.crypto.Hashing;
import org.tarnwell.protocol.encoding.Json;
import org.tarnwell.server.admin.AdminEndpoint;
import org.tarnwell.server.admin.AdminListeners;
import org.tarnwell.server.http.Liveness;
import org.tarnwell.server.testing.LoopThread;

/**
 * Starts each test with a stopped chain, a checkpoint of its store that is at least 20 blocks old,
 * and one node that holds the blocks and answers for operators 0 to 2.
 */
abstract class ChainRecoveryFixture {
  @TempDir Path directory;
  ServerFixture fixture;
  Path data;
  Path journal;
  Path checkpoint;
  LoopThread nodeThread;

  /** The mock node of operator 3, if it runs. */
  HttpServer lastNode;

  /** The blocks that the node held when the chain stopped. */
  List<SignedBlock> published;

  void configureChain() throws IOException {}

  @BeforeEach
  void runChain() throws Exception {
    fixture = new ServerFixture(directory, 5);
    data = directory.resolve("chain-data");
    journal = directory.resolve("journal");
    configureChain();
    nodeThread = fixture.startNode();
    LoopThread chain = fixture.startChain();
    waitUntil("blocks arrive", () -> fixture.node.blocks.size() > 3);
    HttpResponse<byte[]> response = fixture.postToChainAdmin("/admin/v1/checkpoints");
    String name = Json.readValue(AdminListeners.Checkpoint.class, response.body()).directory();
    checkpoint = Files.move(AdminEndpoint.resolveCheckpoint(data, name), directory.resolve("copy"));
    long height = readChainHeight();
    waitUntil("the checkpoint is outdated", () -> fixture.node.blocks.size() > height + 20);
    fixture.stopServer(chain);
    published = List.copyOf(fixture.node.blocks);
  }

  @AfterEach
  void closeFixture() throws Exception {
    if (lastNode != null) {
      lastNode.stop(0);
    }
    fixture.close();
  }

  long readChainHeight() throws Exception {
    return Json.readValue(Liveness.class, fixture.sendGet(fixture.chainPort, "/health").body())
        .chainHeight();
  }

  /** Returns the new path. */
  Path moveAside(Path path) throws IOException {
    return Files.move(path, directory.resolve("moved-" + UUID.randomUUID()));
  }

  /** Replaces the data directory with the checkpoint or an empty one, and returns the former. */
  Path replaceData(boolean hasCheckpoint) throws IOException {
    Path former = moveAside(data);
    Files.createDirectory(data);
    if (hasCheckpoint) {
      copyFiles(checkpoint, data.resolve("store"));
    }
    return former;
  }

  static Path copyFiles(Path source, Path target) throws IOException {
    Files.createDirectories(target);
    for (Path file : listFiles(source)) {
      Files.copy(file, target.resolve(file.getFileName()));
    }
    return target;
  }

  static List<Path> listFiles(Path parent) throws IOException {
    try (Stream<Path> files = Files.list(parent)) {
      return files.sorted().toList();
    }
  }

  /** Answers for operator 3, with a height and no blocks. */
  void startLastNode(long height) throws IOException {
    lastNode = ServerFixture.startMockNode(fixture.lastApiPort, height);
  }

  void restartNodeWithoutBlocks() throws Exception {
    fixture.stopServer(nodeThread);
    nodeThread = fixture.startNode();
  }

  /** Fails as soon as the chain signs instead of reporting expectedStatus. */
  void requireWait(String expectedStatus) {
    waitUntil(
        "the chain reports " + expectedStatus,
        () -> {
          String response = ServerFixture.readPath(fixture.chainPort, "/ready");
          assertThat(response).doesNotContain(" 200 OK");
          return response.contains(expectedStatus);
        });
  }

  void requireExit(LoopThread chain, String expectedMessage) {
    waitUntil("the chain exits", chain::isFinished);
    assertThatThrownBy(() -> fixture.stopServer(chain))
        .rootCause()
        .hasMessageContaining(expectedMessage);
  }

  SignedBlock waitForChainBlock(long height) throws Exception {
    String path = "/v1/blocks?from=" + height;
    waitUntil(
        "the chain reaches height=" + height,
        () -> ServerFixture.readPath(fixture.chainPort, path).contains("signature"));
    return Json.readValue(BlockPage.class, fixture.sendGet(fixture.chainPort, path).body())
        .blocks()
        .getFirst();
  }

  /** Requires that the chain serves expected's last block, and that the node gets descendants. */
  void requireHistoryPrefix(List<SignedBlock> expected) throws Exception {
    assertThat(waitForChainBlock(expected.size())).isEqualTo(expected.getLast());
    List<SignedBlock> blocks = fixture.node.blocks;
    long expectedHeight = readChainHeight() + 5;
    waitUntil("the chain grows", () -> blocks.size() >= expectedHeight);
    for (int index = 1; index < expectedHeight; index++) {
      assertThat(blocks.get(index).block().parent())
          .isEqualTo(Hashing.hashRecord(blocks.get(index - 1).block()));
    }
  }
}
