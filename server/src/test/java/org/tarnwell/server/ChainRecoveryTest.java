package org.tarnwell.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tarnwell.server.testing.Polling.waitUntil;
import static org.tarnwell.testing.ExpectedFailure.expectFailure;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tarnwell.protocol.api.BlockPage;
import org.tarnwell.protocol.chain.SignedBlock;
import org.tarnwell.protocol.encoding.Encoding;
import org.tarnwell.server.testing.LoopThread;

/** Which nodes a start waits for, above all after the loss or the rollback of a file journal. */
class ChainRecoveryTest extends ChainRecoveryFixture {
  private static final String AWAITS_LAST_NODE = "until all nodes of operators=[3]";

  private void loseHost(boolean hasCheckpoint) throws IOException {
    replaceData(hasCheckpoint);
    moveAside(journal);
    fixture.deleteTipMarker();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void absentJournalWaitsForEveryNodeOnce(boolean hasCheckpoint) throws Exception {
    loseHost(hasCheckpoint);
    LoopThread chain = fixture.launchChain();
    requireWait(AWAITS_LAST_NODE);
    // A restart must not turn a partly recovered store into a trusted one.
    fixture.stopServer(chain);
    chain = fixture.launchChain();
    requireWait(AWAITS_LAST_NODE);
    assertThat(readChainHeight()).isEqualTo(fixture.node.blocks.size());
    assertThat(fixture.sendGet(fixture.chainPort, "/v1/chain").statusCode()).isEqualTo(503);
    startLastNode(0);
    requireHistoryPrefix(published);

    fixture.stopServer(chain);
    lastNode.stop(0);
    fixture.launchChain();
    requireHistoryPrefix(published);
  }

  /** As at an upgrade without a reboot. */
  @Test
  void absentJournalBesideACurrentStoreWaitsForEveryNode() throws Exception {
    moveAside(journal);
    fixture.launchChain();
    requireWait(AWAITS_LAST_NODE);
  }

  @Test
  void damagedEndOfTheJournalWaitsForEveryNode() throws Exception {
    Path segment = listFiles(journal).getFirst();
    byte[] bytes = Files.readAllBytes(segment);
    bytes[bytes.length - 1] ^= 1;
    Files.write(segment, bytes);
    replaceData(true);
    fixture.deleteTipMarker();
    restartNodeWithoutBlocks();
    fixture.launchChain();
    requireWait(AWAITS_LAST_NODE);

    startLastNode(0);
    requireHistoryPrefix(published.subList(0, published.size() - 1));
  }

  /** Runs the chain, then installs its former store and journal. Returns the published blocks. */
  private List<SignedBlock> runAndRollBackHost(boolean usesNewJournal) throws Exception {
    checkpoint = copyFiles(data.resolve("store"), directory.resolve("former-store"));
    Path formerJournal = copyFiles(journal, directory.resolve("former-journal"));
    if (usesNewJournal) {
      moveAside(journal);
    }
    startLastNode(0);
    LoopThread chain = fixture.launchChain();
    requireHistoryPrefix(published);
    fixture.stopServer(chain);
    lastNode.stop(0);
    replaceData(true);
    moveAside(journal);
    Files.move(formerJournal, journal);
    return List.copyOf(fixture.node.blocks);
  }

  /** Only the stopped operator 3 and the tip marker know of the later blocks. */
  @Test
  void rollbackOfStoreAndJournalWithoutARebootNeverSigns() throws Exception {
    runAndRollBackHost(false);
    restartNodeWithoutBlocks();
    fixture.stopServer(fixture.launchChain());
    LoopThread chain = fixture.launchChain();
    requireWait("restore a newer backup");
    assertThat(fixture.skipWait("operators=3")).isEqualTo(404);
    startLastNode(0);
    requireExit(chain, fixture.getTipMarkerFile().toString());
  }

  /** Only the stopped operator 3 could hold the later blocks. */
  @Test
  void rollbackOfTheWholeHostWaitsForEveryNodeAndServesRoutesMeanwhile() throws Exception {
    runAndRollBackHost(false);
    fixture.deleteTipMarker();
    restartNodeWithoutBlocks();
    fixture.launchChain();

    requireWait(AWAITS_LAST_NODE);
    assertThat(fixture.sendGet(fixture.chainPort, "/v1/chain").statusCode()).isEqualTo(200);
    assertThat(fixture.sendGet(fixture.chainPort, "/v1/blocks").statusCode()).isEqualTo(503);
  }

  @Test
  void rollbackOfTheWholeHostTakesTheNodesBlocksAndWaitsForEveryNode() throws Exception {
    List<SignedBlock> expected = runAndRollBackHost(false);
    fixture.deleteTipMarker();

    LoopThread chain = fixture.launchChain();
    requireWait(AWAITS_LAST_NODE);
    startLastNode(0);
    requireHistoryPrefix(expected);

    // The journal has received the nodes' blocks.
    fixture.stopServer(chain);
    replaceData(false);
    restartNodeWithoutBlocks();
    fixture.launchChain();
    requireHistoryPrefix(expected);
  }

  /** The wiped node of operators 0 to 2 was the only holder of the later blocks. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void wipedNodeDoesNotEndTheWaitOfAnUntrustedJournal(boolean hasJournal) throws Exception {
    runAndRollBackHost(false);
    fixture.deleteTipMarker();
    if (!hasJournal) {
      moveAside(journal);
    }
    restartNodeWithoutBlocks();
    fixture.node.isReadingChain = true;
    startLastNode(0);
    fixture.launchChain();
    requireWait("[0, 1, 2] have lost their stores");

    assertThat(fixture.skipWait("operators=0,1,2")).isEqualTo(202);
    requireHistoryPrefix(published);
  }

  @Test
  void wipedNodeDelaysNoStartWithATrustedJournal() throws Exception {
    restartNodeWithoutBlocks();
    fixture.node.isReadingChain = true;
    fixture.launchChain();
    requireHistoryPrefix(published);
  }

  /** As when one snapshot holds the disks of the chain and of the nodes with the later blocks. */
  @Test
  void rollbackOfTheJournalAndOfEveryHolderSignsNoSecondBlock() throws Exception {
    SignedBlock lost = runAndRollBackHost(false).getLast();
    fixture.deleteTipMarker();
    restartNodeWithoutBlocks();
    startLastNode(0);
    fixture.launchChain();

    SignedBlock signed = waitForChainBlock(lost.block().height());
    expectFailure("chain-forks-after-joint-rollback", () -> assertThat(signed).isEqualTo(lost));
  }

  /** The other host has seeded a journal of its own, and the former host's marker matches. */
  @Test
  void returnToAFormerJournalTakesTheNodesBlocksAndWaitsForEveryNode() throws Exception {
    byte[] formerMarker = Files.readAllBytes(fixture.getTipMarkerFile());
    List<SignedBlock> expected = runAndRollBackHost(true);
    Files.write(fixture.getTipMarkerFile(), formerMarker, StandardOpenOption.WRITE);

    fixture.launchChain();
    requireWait(AWAITS_LAST_NODE);
    startLastNode(0);
    requireHistoryPrefix(expected);
  }

  /** Two silent addresses of a host name delay each connection by 2 s. */
  @Test
  void nodeThatAnswersAfterTheFirstTimeoutEndsTheWait() throws Exception {
    loseHost(true);
    lastNode = ServerFixture.startMockNode(fixture.lastApiPort, 0, Duration.ofMillis(2200));
    fixture.launchChain();
    requireHistoryPrefix(published);
  }

  @Test
  void nodeThatServesBlocksSlowlyLosesItsTurn() throws Exception {
    loseHost(false);
    int missingCount = published.size();
    // The other nodes have nothing to offer until the slow one has the turn.
    long oldestKeptHeight = fixture.node.oldestKeptHeight;
    fixture.node.oldestKeptHeight = missingCount;
    startLastNode(missingCount);
    AtomicInteger pageCount = new AtomicInteger();
    lastNode.createContext(
        "/v1/blocks",
        exchange -> {
          fixture.node.oldestKeptHeight = oldestKeptHeight;
          pageCount.incrementAndGet();
          LockSupport.parkNanos(Duration.ofMillis(400).toNanos());
          int height = Integer.parseInt(exchange.getRequestURI().getQuery().replace("from=", ""));
          byte[] body =
              Encoding.encodeValue(
                  BlockPage.class, new BlockPage(missingCount, List.of(published.get(height - 1))));
          exchange.sendResponseHeaders(200, body.length);
          exchange.getResponseBody().write(body);
          exchange.close();
        });

    fixture.launchChain();
    requireHistoryPrefix(published);
    assertThat(pageCount.get()).isBetween(1, 2 * missingCount / 3);
  }

  @Test
  void skipAppliesOnlyToWhatTheChainReports() throws Exception {
    loseHost(true);
    fixture.launchChain();
    requireWait(AWAITS_LAST_NODE);
    for (String query : List.of("operators=2", "operators=2,3", "operators=3&clocks=true")) {
      assertThat(fixture.skipWait(query)).as(query).isEqualTo(404);
    }
    assertThat(fixture.skipWait("operators=x")).isEqualTo(400);
    // 4 more rounds.
    Thread.sleep(Duration.ofSeconds(1));
    requireWait(AWAITS_LAST_NODE);

    assertThat(fixture.skipWait("operators=3")).isEqualTo(202);
    requireHistoryPrefix(published);
    assertThat(fixture.skipWait("operators=3")).isEqualTo(404);
  }

  /** A paused process accepts connections and answers nothing. */
  @Test
  void filesInTheDataDirectorySkipNoNode() throws Exception {
    loseHost(true);
    Files.createFile(data.resolve("skip-unreachable-nodes"));
    ChainServer.markNewNetwork(data);
    try (ServerSocket _ =
        new ServerSocket(fixture.lastApiPort, 50, InetAddress.getLoopbackAddress())) {
      fixture.launchChain();
      requireWait(AWAITS_LAST_NODE);
    }
    startLastNode(0);
    requireHistoryPrefix(published);
  }

  @Test
  void nodeThatClaimsNewerBlocksIsAwaitedUntilItIsSkipped() throws Exception {
    loseHost(true);
    startLastNode(1_000_000);
    fixture.launchChain();
    requireWait("[3] report later blocks");
    assertThat(fixture.skipWait("operators=3")).isEqualTo(202);
    requireHistoryPrefix(published);
  }

  @Test
  void changedFileModesDoNotMakeTheChainWaitForAnAbsentNode() throws Exception {
    for (Path file : listFiles(data.resolve("store"))) {
      Files.setPosixFilePermissions(file, PosixFilePermissions.fromString("rw-------"));
    }
    fixture.launchChain();
    requireHistoryPrefix(published);
  }

  /** The chain may have run on another journal since this host last published a block. */
  @Test
  void currentDirectoryWaitsForHalfOfTheNodes() throws Exception {
    fixture.stopServer(nodeThread);
    startLastNode(0);
    fixture.launchChain();
    requireWait("enough nodes of operators=[0, 1, 2]");
    assertThat(fixture.skipWait("operators=0")).isEqualTo(202);
    waitUntil(
        "the chain is ready",
        () -> ServerFixture.readPath(fixture.chainPort, "/ready").contains(" 200 OK"));
  }

  @Test
  void rebootWaitsForEveryNodeThatIsNotSkipped() throws Exception {
    fixture.stopServer(nodeThread);
    fixture.deleteTipMarker();
    startLastNode(0);
    fixture.launchChain();
    requireWait("all nodes of operators=[0, 1, 2]");
    assertThat(fixture.sendGet(fixture.chainPort, "/v1/chain").statusCode()).isEqualTo(503);
    assertThat(fixture.skipWait("operators=0")).isEqualTo(202);
    requireWait("all nodes of operators=[1, 2]");
    fixture.startNode();
    requireHistoryPrefix(published);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void refusesToRunWhenNoNodeKeepsTheMissingBlocks(boolean hasCheckpoint) throws Exception {
    loseHost(hasCheckpoint);
    fixture.node.oldestKeptHeight = published.size() - 2;
    ChainServer.markNewNetwork(data);
    startLastNode(0);
    requireExit(fixture.launchChain(), "restore a newer backup");
  }
}
