package org.tarnwell.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.tarnwell.server.testing.Polling.waitUntil;
import static org.tarnwell.testing.ExpectedFailure.expectFailure;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileTime;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tarnwell.client.KeyFiles;
import org.tarnwell.protocol.api.BlockPage;
import org.tarnwell.protocol.chain.SignedBlock;
import org.tarnwell.protocol.crypto.Ed25519;
import org.tarnwell.protocol.crypto.Hashing;
import org.tarnwell.protocol.crypto.Signer;
import org.tarnwell.protocol.crypto.Verifier;
import org.tarnwell.protocol.encoding.Bytes;
import org.tarnwell.protocol.encoding.Encoding;
import org.tarnwell.protocol.encoding.Json;
import org.tarnwell.replication.chain.ChainView;
import org.tarnwell.replication.storage.Table;
import org.tarnwell.server.admin.AdminEndpoint;
import org.tarnwell.server.admin.AdminListeners;
import org.tarnwell.server.chain.ChainRuntime;
import org.tarnwell.server.chain.FencingToken;
import org.tarnwell.server.chain.RecoveryAnswer;
import org.tarnwell.server.chain.RecoveryChallenge;
import org.tarnwell.server.http.Liveness;
import org.tarnwell.server.testing.LoopThread;
import org.tarnwell.server.testing.Polling;
import org.tarnwell.settlement.Chain;
import org.tarnwell.settlement.Genesis;

class ChainRecoveryTest {
  private static final String DISCARDED_STORE = "data/before-restore-discarded";

  @TempDir Path directory;
  private ServerFixture fixture;
  private Path data;
  private Path copy;
  private List<SignedBlock> blocks;
  private LoopThread nodeThread;
  private HttpServer lastNode;

  /** The block that the replaced store of the node lacks, or 0. */
  private long unreadableHeight;

  /** Leaves the chain stopped, and a checkpoint of its store that is at least 20 blocks old. */
  @BeforeEach
  void runChain() throws Exception {
    fixture = new ServerFixture(directory, 5);
    data = directory.resolve("chain-data");
    nodeThread = fixture.startNode();
    blocks = fixture.node.blocks;
    LoopThread chain = fixture.startChain();
    waitUntil("blocks arrive", () -> blocks.size() > 3);
    AdminEndpoint admin = AdminEndpoint.findEndpoint(data);
    HttpResponse<byte[]> response =
        fixture.sendRequest(
            URI.create(admin.url()).getPort(),
            "POST",
            "/admin/v1/checkpoints",
            new byte[0],
            "authorization",
            "Bearer " + admin.token());
    String checkpoint =
        Json.readValue(AdminListeners.Checkpoint.class, response.body()).directory();
    copy = Files.move(AdminEndpoint.resolveCheckpoint(data, checkpoint), directory.resolve("copy"));
    long height = readChainHeight();
    waitUntil("the copy is outdated", () -> blocks.size() > height + 20);
    fixture.stopServer(chain);
  }

  @AfterEach
  void closeFixture() throws Exception {
    if (lastNode != null) {
      lastNode.stop(0);
    }
    fixture.close();
  }

  private long readChainHeight() throws Exception {
    return Json.readValue(Liveness.class, fixture.sendGet(fixture.chainPort, "/health").body())
        .chainHeight();
  }

  private void replaceDirectory(boolean hasCopy) throws IOException {
    Files.move(data, directory.resolve("lost"));
    Files.createDirectory(data);
    if (hasCopy) {
      Files.move(copy, data.resolve("store"));
    }
  }

  /** Answers for operator 3, with a height and no blocks. */
  private void startLastNode(long height) throws IOException {
    startMockNode(fixture.lastApiPort, height);
  }

  private void startMockNode(int port, long height) throws IOException {
    lastNode = ServerFixture.startMockNode(port, height);
  }

  private void waitForOperators(String operators) {
    waitUntil(
        "the chain waits for " + operators,
        () -> ServerFixture.readPath(fixture.chainPort, "/ready").contains(operators));
  }

  private void requireOneGrowingHistory() {
    int expectedHeight = blocks.size() + 5;
    waitUntil("the chain grows", () -> blocks.size() >= expectedHeight);
    for (int index = 1; index < expectedHeight; index++) {
      assertThat(blocks.get(index).block().parent())
          .isEqualTo(Hashing.hashRecord(blocks.get(index - 1).block()));
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void copyOrEmptyDirectoryRecoversAndWaitsForEveryNode(boolean hasCopy) throws Exception {
    replaceDirectory(hasCopy);
    LoopThread chain = fixture.launchChain();
    waitForOperators("operators=[3]");
    // A restart must not turn a partly recovered store into a trusted one.
    fixture.stopServer(chain);
    fixture.launchChain();
    waitForOperators("operators=[3]");
    assertThat(readChainHeight()).isEqualTo(blocks.size());
    assertThat(fixture.sendGet(fixture.chainPort, "/v1/chain").statusCode()).isEqualTo(503);
    startLastNode(0);
    requireOneGrowingHistory();
  }

  private void changeNodePort() throws IOException {
    Path config = directory.resolve("node.json");
    Files.writeString(
        config,
        Files.readString(config)
            .replace("\"" + fixture.apiPort + "\"", "\"" + Polling.findFreePort() + "\""));
  }

  /** The node takes the key of operator 3, at whose published address nothing listens. */
  private void moveLastOperator() throws Exception {
    fixture.stopServer(nodeThread);
    Files.delete(directory.resolve("node.key"));
    KeyFiles.writeKeyFile(directory.resolve("node.key"), ServerFixture.createOperatorSeed(3), null);
    nodeThread = fixture.startNode();
    fixture.node.blocks.addAll(blocks);
    blocks = fixture.node.blocks;
  }

  @Test
  void recoveryEndsAlthoughANodeHasMoved() throws Exception {
    replaceDirectory(true);
    moveLastOperator();
    fixture.launchChain();
    requireOneGrowingHistory();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void movedNodeSuppliesTheBlocksThatNoOtherHolds(boolean skipsOtherNodes) throws Exception {
    replaceDirectory(true);
    changeNodePort();
    moveLastOperator();
    if (skipsOtherNodes) {
      Files.createFile(data.resolve(ChainRuntime.SKIP_FILE));
    } else {
      startMockNode(fixture.apiPort, 0);
    }
    fixture.launchChain();
    requireOneGrowingHistory();
  }

  /** Moves the chain's store aside and installs the checkpoint, as a restore does. */
  private void restoreChainInPlace() throws IOException {
    Path previous = Files.createDirectory(data.resolve("before-restore-1"));
    Files.move(data.resolve("store"), previous.resolve("store"));
    Files.move(copy, data.resolve("store"));
  }

  /** Restarts the node with no blocks, beside a replaced store that holds storedBlocks. */
  private void quarantineNodeBlocks(List<SignedBlock> storedBlocks) throws Exception {
    CompletableFuture<Void> synced = new CompletableFuture<>();
    fixture.runtime.postEvent(
        () -> {
          ChainView view = new ChainView(fixture.node.store, fixture.node.settings);
          storedBlocks.forEach(block -> assertThat(view.applyBlock(block)).isTrue());
          fixture.node.store.deleteKey(Table.BLOCK.createKey(0, unreadableHeight));
          fixture.runtime.syncStore(() -> synced.complete(null));
        });
    synced.get(Polling.TIMEOUT_SECONDS, TimeUnit.SECONDS);
    fixture.stopServer(nodeThread);
    Path previous = Files.createTempDirectory(directory.resolve("data"), "before-restore-");
    Files.move(directory.resolve("data/store"), previous.resolve("store"));
    nodeThread = fixture.startNode();
    blocks = fixture.node.blocks;
  }

  private void requireHistoryPrefix(List<SignedBlock> expected) {
    waitUntil("the chain passes its former height", () -> blocks.size() > expected.size());
    assertThat(blocks.get(expected.size() - 1)).isEqualTo(expected.getLast());
    requireOneGrowingHistory();
  }

  @Test
  void recoversBlocksThatOnlyItsReplacedStoreHolds() throws Exception {
    List<SignedBlock> published = List.copyOf(blocks);
    quarantineNodeBlocks(List.of());
    restoreChainInPlace();
    startLastNode(0);
    fixture.launchChain();
    requireHistoryPrefix(published);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void recoversBlocksThatOnlyTheReplacedStoreOfANodeHolds(boolean hasMoved) throws Exception {
    List<SignedBlock> published = List.copyOf(blocks);
    quarantineNodeBlocks(published);
    replaceDirectory(true);
    if (hasMoved) {
      changeNodePort();
      moveLastOperator();
      Files.createFile(data.resolve(ChainRuntime.SKIP_FILE));
    } else {
      startLastNode(0);
    }
    fixture.launchChain();
    requireHistoryPrefix(published);
  }

  @Test
  void waitsWhileAReplacedStoreHoldsBlocksAboveAGap() throws Exception {
    List<SignedBlock> published = List.copyOf(blocks);
    unreadableHeight = published.size() - 2;
    quarantineNodeBlocks(published);
    replaceDirectory(true);
    startLastNode(0);
    fixture.launchChain();
    waitForOperators(
        "height=" + (unreadableHeight - 1) + " until all nodes of operators=[0, 1, 2]");
    Files.createFile(data.resolve(ChainRuntime.SKIP_FILE));
    requireHistoryPrefix(published.subList(0, published.size() - 3));
  }

  /** After the repair of a fork, the replaced stores hold the discarded branch. */
  @Test
  void branchOfTheLiveStoresOverridesALongerOneInReplacedStores() throws Exception {
    List<SignedBlock> discarded = List.copyOf(blocks);
    Path secondCopy = copyCheckpoint(directory.resolve("second-copy"));
    fixture.stopServer(nodeThread);
    nodeThread = fixture.startNode();
    replaceDirectory(true);
    startLastNode(0);
    LoopThread chain = fixture.startChain();
    waitUntil("the second branch grows", () -> fixture.node.blocks.size() >= discarded.size());
    fixture.stopServer(chain);
    List<SignedBlock> kept = List.copyOf(fixture.node.blocks).subList(0, discarded.size() - 5);
    assertThat(discarded).doesNotContain(kept.getLast());

    quarantineNodeBlocks(discarded);
    blocks.addAll(kept);
    Files.move(data, directory.resolve("second-branch"));
    Files.move(directory.resolve("lost"), data);
    copy = secondCopy;
    restoreChainInPlace();
    fixture.launchChain();
    requireHistoryPrefix(kept);
  }

  private Path copyCheckpoint(Path target) throws IOException {
    Files.createDirectories(target);
    for (Path file : listFiles(copy)) {
      Files.copy(file, target.resolve(file.getFileName()));
    }
    return target;
  }

  /** Installs the checkpoint on an empty disk, and returns the former store. */
  private Path restoreChainOnEmptyDisk() throws IOException {
    Path former = Files.move(data, directory.resolve("lost-" + UUID.randomUUID()));
    copyCheckpoint(data.resolve("store"));
    return former.resolve("store");
  }

  /** Signs a second branch from the checkpoint on. A replaced store of the node keeps the first. */
  private List<SignedBlock> signSecondBranch() throws Exception {
    List<SignedBlock> discarded = List.copyOf(blocks);
    int discardedHeight = discarded.size();
    quarantineNodeBlocks(discarded);
    restoreChainOnEmptyDisk();
    startLastNode(0);
    Path hidden = Files.move(findReplacedNodeStore(), directory.resolve("hidden"));
    restartNodeWithoutBlocks();
    LoopThread chain = fixture.startChain();
    waitUntil("the second branch is longer", () -> blocks.size() > discardedHeight + 5);
    fixture.stopServer(chain);
    Files.move(hidden, directory.resolve(DISCARDED_STORE));
    return List.copyOf(blocks).subList(0, discardedHeight + 5);
  }

  private Path findReplacedNodeStore() throws IOException {
    return listFiles(directory.resolve("data")).stream()
        .filter(path -> path.getFileName().toString().startsWith("before-restore-"))
        .findFirst()
        .orElseThrow();
  }

  private void restartNodeWithoutBlocks() throws Exception {
    fixture.stopServer(nodeThread);
    nodeThread = fixture.startNode();
    blocks = fixture.node.blocks;
  }

  @Test
  void nodeSuppliesTheLaterOfTwoReplacedBranchesAlthoughItIsShorter() throws Exception {
    List<SignedBlock> secondBranch = signSecondBranch();
    List<SignedBlock> kept = secondBranch.subList(0, secondBranch.size() - 10);
    quarantineNodeBlocks(kept);
    restoreChainOnEmptyDisk();
    fixture.launchChain();
    requireHistoryPrefix(kept);
  }

  /** The later branch lacks its first block, so the chain receives the discarded one. */
  @ParameterizedTest
  @ValueSource(ints = {0, 10})
  void waitsWhileAReplacedStoreOfANodeHoldsALaterBranch(int omittedCount) throws Exception {
    List<SignedBlock> discarded = List.copyOf(blocks);
    List<SignedBlock> secondBranch = signSecondBranch();
    unreadableHeight = secondBranch.stream().filter(discarded::contains).count() + 1;
    quarantineNodeBlocks(secondBranch.subList(0, secondBranch.size() - omittedCount));
    restoreChainOnEmptyDisk();

    fixture.launchChain();
    requireWait("[0, 1, 2] report later blocks");
  }

  @Test
  void waitsWhileItsOwnReplacedStoreHoldsALaterBranch() throws Exception {
    List<SignedBlock> kept = signSecondBranch();
    restartNodeWithoutBlocks();
    Path keptStore = restoreChainOnEmptyDisk();
    Files.move(keptStore, Files.createDirectory(data.resolve("before-restore-2")).resolve("store"));
    LoopThread chain = fixture.launchChain();
    requireWait("holds a block that was signed later");

    fixture.stopServer(chain);
    Files.move(directory.resolve(DISCARDED_STORE), directory.resolve("discarded"));
    restartNodeWithoutBlocks();
    restoreChainInPlace();
    fixture.launchChain();
    requireHistoryPrefix(kept);
  }

  private static Path createUnreadableStore(Path store) throws IOException {
    return Files.writeString(Files.createDirectories(store).resolve("CURRENT"), "damaged");
  }

  @Test
  void waitsForTheRepairOfANodesUnreadableStore() throws Exception {
    List<SignedBlock> published = List.copyOf(blocks);
    quarantineNodeBlocks(published);
    Path replaced = findReplacedNodeStore();
    Path repaired = Files.move(replaced, directory.resolve("repaired"));
    createUnreadableStore(replaced.resolve("store"));
    restartNodeWithoutBlocks();
    replaceDirectory(true);
    startLastNode(0);
    fixture.launchChain();
    requireWait("nodes of operators=[0, 1, 2]");

    Files.move(replaced, directory.resolve("damaged"));
    Files.move(repaired, replaced);
    restartNodeWithoutBlocks();
    requireHistoryPrefix(published);
  }

  @Test
  void unreadableStoreOfANodeThatHasFollowedTheChainCausesNoWait() throws Exception {
    createUnreadableStore(directory.resolve("data/store-corrupt-1"));
    int height = blocks.size();
    restartNodeWithoutBlocks();
    LoopThread chain = fixture.startChain();
    waitUntil("the node has caught up", () -> blocks.size() > height);
    requireOneGrowingHistory();
    fixture.stopServer(chain);
    replaceDirectory(true);
    startLastNode(0);
    fixture.launchChain();
    requireOneGrowingHistory();
  }

  /** The node has followed the chain beside its unreadable store, and then restarts with it. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void oldUnreadableStoreOfANodeCausesNoWaitAfterAReboot(boolean isStoreKept) throws Exception {
    Path replaced = directory.resolve("data/store-corrupt-1");
    createUnreadableStore(replaced);
    int height = blocks.size();
    restartNodeWithoutBlocks();
    LoopThread chain = fixture.startChain();
    waitUntil("the node has caught up", () -> blocks.size() > height);
    requireOneGrowingHistory();
    fixture.stopServer(chain);
    if (!isStoreKept) {
      Files.move(replaced, directory.resolve("damaged"));
    }
    List<SignedBlock> published = List.copyOf(blocks);
    restartNodeWithoutBlocks();
    blocks.addAll(published);
    fixture.deleteTipMarker();
    startLastNode(0);
    fixture.launchChain();

    List<String> responses = new ArrayList<>();
    waitUntil(
        "the chain is ready, or waits for the node's replaced store",
        () -> {
          responses.add(ServerFixture.readPath(fixture.chainPort, "/ready"));
          return responses.getLast().contains(" 200 OK")
              || responses.getLast().contains("[0, 1, 2] report later blocks");
        });
    if (isStoreKept) {
      expectFailure(
          "old-damaged-store-blocks-reboot",
          () -> assertThat(responses.getLast()).contains(" 200 OK"));
    } else {
      assertThat(responses.getLast()).contains(" 200 OK");
    }
  }

  /** The chain cannot tell a node that was restored at this height from one that saw its tip. */
  @Test
  void waitsForItsOwnUnreadableStoreAlthoughALiveStoreHoldsItsNewestBlock() throws Exception {
    replaceDirectory(true);
    createUnreadableStore(data.resolve("before-restore-1/store"));
    startLastNode(0);
    LoopThread chain = fixture.launchChain();
    requireWait("of the chain is unreadable");

    fixture.stopServer(chain);
    Files.move(data.resolve("before-restore-1"), directory.resolve("damaged"));
    fixture.launchChain();
    requireOneGrowingHistory();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void liveStoreOnTheDiscardedBranchDoesNotSelectIt(boolean isKeptByChain) throws Exception {
    List<SignedBlock> discarded = List.copyOf(blocks);
    List<SignedBlock> kept = signSecondBranch();
    quarantineNodeBlocks(isKeptByChain ? List.of() : kept);
    blocks.addAll(discarded);
    if (isKeptByChain) {
      restoreChainInPlace();
    } else {
      restoreChainOnEmptyDisk();
    }
    fixture.launchChain();
    requireWait(isKeptByChain ? "was signed later" : "[0, 1, 2] report later blocks");
  }

  @Test
  void longerLiveStoreDoesNotHideALaterBranchInAReplacedStore() throws Exception {
    List<SignedBlock> discarded = List.copyOf(blocks);
    quarantineNodeBlocks(signSecondBranch().subList(0, discarded.size() - 5));
    blocks.addAll(discarded);
    restoreChainOnEmptyDisk();
    fixture.launchChain();
    requireWait("[0, 1, 2] report later blocks");
  }

  /** The runbook for a fork keeps the earlier branch here. */
  @Test
  void skipFileDiscardsALaterBranchInTheReplacedStoreOfANode() throws Exception {
    List<SignedBlock> kept = List.copyOf(blocks);
    quarantineNodeBlocks(signSecondBranch());
    blocks.addAll(kept);
    restoreChainOnEmptyDisk();
    fixture.launchChain();
    requireWait("[0, 1, 2] report later blocks");

    Files.createFile(data.resolve(ChainRuntime.SKIP_FILE));
    requireHistoryPrefix(kept);
  }

  @Test
  void movedNodeWithdrawsTheHeightOfARemovedStore() throws Exception {
    Path damaged = directory.resolve("data/store-corrupt-1");
    createUnreadableStore(damaged);
    replaceDirectory(true);
    changeNodePort();
    moveLastOperator();
    startMockNode(fixture.apiPort, 0);
    fixture.launchChain();
    waitForClaimAboveLiveStore();

    Files.move(damaged, directory.resolve("damaged"));
    moveLastOperator();
    requireOneGrowingHistory();
  }

  /** A restored node of release 0.3.0 reports operator=-1 until the chain answers. */
  @Test
  void restoredLegacyNodeSuppliesItsBlocksAndIsReportedAsLegacy() throws Exception {
    List<SignedBlock> published = List.copyOf(blocks);
    replaceDirectory(false);
    restartNodeWithoutBlocks();
    lastNode = ServerFixture.startLegacyNode(fixture.lastApiPort, -1, published);
    fixture.launchChain();
    requireWait("[3] run release 0.3.0");

    Files.createFile(data.resolve(ChainRuntime.SKIP_FILE));
    requireHistoryPrefix(published);
  }

  @Test
  void waitsForItsOwnUnreadableStoreWhileEveryNodeIsBehind() throws Exception {
    restartNodeWithoutBlocks();
    replaceDirectory(true);
    createUnreadableStore(data.resolve("before-restore-1/store"));
    startLastNode(0);
    fixture.launchChain();
    requireWait("of the chain is unreadable");
  }

  /** Fails as soon as the chain signs instead of reporting expectedStatus. */
  private void requireWait(String expectedStatus) {
    waitUntil(
        "the chain reports " + expectedStatus,
        () -> {
          String response = ServerFixture.readPath(fixture.chainPort, "/ready");
          assertThat(response).doesNotContain(" 200 OK");
          return response.contains(expectedStatus);
        });
  }

  @Test
  void outdatedChainWaitsForTheReplacedStoresOfALegacyNode() throws Exception {
    replaceDirectory(true);
    fixture.deleteTipMarker();
    lastNode = ServerFixture.startLegacyNode(fixture.lastApiPort, 3, List.of(blocks.getFirst()));
    LoopThread chain = fixture.launchChain();
    requireWait("[3] run release 0.3.0");
    fixture.stopServer(chain);
    fixture.launchChain();
    requireWait("[3] run release 0.3.0");

    Files.createFile(data.resolve(ChainRuntime.SKIP_FILE));
    requireOneGrowingHistory();
  }

  /** Starts the chain beside a node without blocks, and returns its block at height. */
  private SignedBlock awaitBlockAfterStart(int height) throws Exception {
    restartNodeWithoutBlocks();
    fixture.startChain();
    waitUntil("the chain reaches its former height", () -> blocks.size() >= height);
    return blocks.get(height - 1);
  }

  /** Only a replaced store of operator 3 holds the newest blocks. */
  @Test
  void undetectedRollbackBesideARestoredLegacyNodeSignsNoSecondBlock() throws Exception {
    List<SignedBlock> published = List.copyOf(blocks);
    replaceDirectory(true);
    fixture.deleteTipMarker();
    lastNode = ServerFixture.startLegacyNode(fixture.lastApiPort, 3, published.subList(0, 1));

    restartNodeWithoutBlocks();
    fixture.launchChain();
    requireWait("[3] run release 0.3.0");
  }

  /** Only the stopped node of operator 3 holds the newest blocks. */
  @Test
  void skippingTheOnlyHolderOfABlockSignsNoSecondBlock() throws Exception {
    List<SignedBlock> published = List.copyOf(blocks);
    replaceDirectory(true);
    Files.createFile(data.resolve(ChainRuntime.SKIP_FILE));

    SignedBlock actual = awaitBlockAfterStart(published.size());
    expectFailure(
        "skipped-node-holds-last-blocks", () -> assertThat(actual).isEqualTo(published.getLast()));
  }

  /**
   * The chain ran on another host meanwhile, and only the stopped operator 3 holds those blocks.
   */
  @Test
  void returnToAFormerHostSignsNoSecondBlock() throws Exception {
    startLastNode(0);
    List<SignedBlock> published = runOnAnotherHostAndReturn();

    restartNodeWithoutBlocks();
    fixture.launchChain();
    requireWait("until all nodes of operators=[3]");
    assertThat(readChainHeight()).isLessThan(published.size());

    startLastNode(published.size());
    lastNode.createContext(
        "/v1/blocks",
        exchange -> {
          int height = Integer.parseInt(exchange.getRequestURI().getQuery().split("[=&]", -1)[1]);
          List<SignedBlock> page = published.subList(height - 1, published.size());
          byte[] body =
              Encoding.encodeValue(BlockPage.class, new BlockPage(published.size(), page));
          exchange.sendResponseHeaders(200, body.length);
          exchange.getResponseBody().write(body);
          exchange.close();
        });
    requireHistoryPrefix(published);
  }

  /** Only its signed answers connect the node of operator 3 to either host. */
  @Test
  void movedNodeTellsAFormerHostAboutTheOtherHost() throws Exception {
    changeNodePort();
    moveLastOperator();
    startMockNode(fixture.apiPort, 0);
    runOnAnotherHostAndReturn();

    restartNodeWithoutBlocks();
    fixture.launchChain();
    requireWait("the chain has started on another host");
  }

  @Test
  void forgedFencingTokenIsNeitherStoredNorBelieved() throws Exception {
    FencingToken.Generation generation = new FencingToken.Generation(Long.MAX_VALUE);
    String forged =
        new FencingToken(generation, createSigner(3).signRecord(generation)).formatHex();
    for (String token : List.of(forged, "00", "xyz")) {
      assertThat(fixture.sendGet(fixture.apiPort, "/health?fencing_token=" + token).statusCode())
          .isEqualTo(400);
    }
    lastNode = HttpServer.create(new InetSocketAddress("127.0.0.1", fixture.lastApiPort), 0);
    lastNode.createContext(
        "/health",
        exchange -> {
          exchange.getResponseHeaders().add(FencingToken.HEADER, forged);
          exchange.sendResponseHeaders(503, -1);
          exchange.close();
        });
    lastNode.start();

    fixture.startChain();
    requireOneGrowingHistory();
  }

  @Test
  void damagedFencingTokenFileIsReplacedByTheNextRecovery() throws Exception {
    Files.writeString(directory.resolve("data/chain-fencing-token"), "damaged");
    List<SignedBlock> published = List.copyOf(blocks);
    restartNodeWithoutBlocks();
    blocks.addAll(published);
    startLastNode(0);
    runOnAnotherHostAndReturn();

    restartNodeWithoutBlocks();
    fixture.launchChain();
    requireWait("until all nodes of operators=[3]");
  }

  /** With hasMoved, the node is that of operator 3, and its signed answer reports the loss. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void restoredNodeWithoutAFencingTokenDoesNotCountTowardHalf(boolean hasMoved) throws Exception {
    if (hasMoved) {
      changeNodePort();
      moveLastOperator();
      startMockNode(fixture.apiPort, 0);
    } else {
      startLastNode(0);
    }
    runOnAnotherHostAndReturn();
    Files.delete(directory.resolve("data/chain-fencing-token"));
    restartNodeWithoutBlocks();
    fixture.node.isReadingChain = true;

    fixture.launchChain();
    requireWait(
        hasMoved
            ? "[3] have lost their fencing tokens"
            : "[0, 1, 2] have lost their fencing tokens");
  }

  @Test
  void nodeWithADamagedFencingTokenCountsOnceEveryParticipantAnswers() throws Exception {
    Files.writeString(directory.resolve("data/chain-fencing-token"), "damaged");
    List<SignedBlock> published = List.copyOf(blocks);
    restartNodeWithoutBlocks();
    blocks.addAll(published);
    fixture.launchChain();
    requireWait("[0, 1, 2] have lost their fencing tokens");

    startLastNode(0);
    requireOneGrowingHistory();
  }

  /** The other host skips operators 0 to 2, who alone answer after the return. */
  @Test
  void returnBesideOnlySkippedNodesSignsNoSecondBlock() throws Exception {
    fixture.stopServer(nodeThread);
    byte[] formerMarker = Files.readAllBytes(fixture.getTipMarkerFile());
    copy = Files.move(data.resolve("store"), directory.resolve("former-store"));
    copyCheckpoint(data.resolve("store"));
    fixture.deleteTipMarker();
    startLastNode(0);
    LoopThread chain = fixture.launchChain();
    waitForOperators("operators=[0, 1, 2]");
    int height = Math.toIntExact(readChainHeight() + 1);
    Files.createFile(data.resolve(ChainRuntime.SKIP_FILE));
    waitUntil(
        "the other host is ready",
        () -> ServerFixture.readPath(fixture.chainPort, "/ready").contains(" 200 OK"));
    SignedBlock published = waitForChainBlock(height);
    fixture.stopServer(chain);
    lastNode.stop(0);
    replaceDirectory(true);
    Files.write(fixture.getTipMarkerFile(), formerMarker, StandardOpenOption.WRITE);

    fixture.startNode();
    fixture.startChain();

    SignedBlock actual = waitForChainBlock(height);
    expectFailure(
        "skipped-nodes-lack-fencing-token", () -> assertThat(actual).isEqualTo(published));
  }

  private SignedBlock waitForChainBlock(int height) throws Exception {
    waitUntil(
        "the chain reaches height=" + height,
        () ->
            ServerFixture.readPath(fixture.chainPort, "/v1/blocks?from=" + height)
                .contains("signature"));
    byte[] body = fixture.sendGet(fixture.chainPort, "/v1/blocks?from=" + height).body();
    return Json.readValue(BlockPage.class, body).blocks().getFirst();
  }

  /** Returns the published blocks. Stops lastNode, and installs the former store and marker. */
  private List<SignedBlock> runOnAnotherHostAndReturn() throws Exception {
    byte[] formerMarker = Files.readAllBytes(fixture.getTipMarkerFile());
    // The store may end with blocks that the node has not received, which the checkpoint lacks.
    copy = Files.move(data.resolve("store"), directory.resolve("former-store"));
    copyCheckpoint(data.resolve("store"));
    fixture.deleteTipMarker();
    LoopThread chain = fixture.startChain();
    long formerHeight = readChainHeight();
    waitUntil("the other host signs", () -> blocks.size() > formerHeight + 5);
    fixture.stopServer(chain);
    lastNode.stop(0);
    List<SignedBlock> published = List.copyOf(blocks);
    replaceDirectory(true);
    Files.write(fixture.getTipMarkerFile(), formerMarker, StandardOpenOption.WRITE);
    return published;
  }

  @Test
  void movedNodeSuppliesABlockAboveTheBodyLimitOfOtherRequests() throws Exception {
    Genesis genesis =
        Json.readValue(Genesis.class, Files.readAllBytes(directory.resolve("genesis.json")));
    Chain chain =
        Chain.createChain(
            genesis, fixture.chainSigner, new Verifier(Ed25519.SCHEME, ServerFixture.NETWORK));
    SignedBlock first = chain.createBlock(System.currentTimeMillis());
    chain.configureParameters(
        genesis
            .getEffectiveParameters()
            .withAuditors(Collections.nCopies(50_000, fixture.accountSigner.getPublicKey())));
    List<SignedBlock> published = List.of(first, chain.createBlock(System.currentTimeMillis()));
    assertThat(Encoding.encodeValue(SignedBlock.class, published.getLast()).length)
        .isGreaterThan(1 << 20);
    blocks = published;
    replaceDirectory(false);
    changeNodePort();
    moveLastOperator();
    Files.createFile(data.resolve(ChainRuntime.SKIP_FILE));

    fixture.launchChain();
    requireHistoryPrefix(published);
    assertThat(
            ServerFixture.sendRaw(
                fixture.chainPort,
                "POST %s HTTP/1.1\r\ncontent-type: %s\r\ncontent-length: 300000\r\n\r\n"
                    .formatted(RecoveryAnswer.PATH, ServerFixture.BINARY)))
        .contains(" 413 ");
  }

  @Test
  void pauseOfTheChainDoesNotShortenTheTimeoutOfAMovedNode() throws Exception {
    replaceDirectory(true);
    changeNodePort();
    // The node has no participant's key yet, so it can answer only after the pause.
    fixture.stopServer(nodeThread);
    nodeThread = fixture.startNode();
    Files.createFile(data.resolve(ChainRuntime.SKIP_FILE));
    fixture
        .launchChain()
        .callOnLoop(
            () -> {
              Thread.sleep(Duration.ofSeconds(5));
              return null;
            });
    Thread.sleep(Duration.ofMillis(500));

    assertThat(sendAnswer(readNonce(), 3, blocks.size())).isEqualTo(202);
    moveLastOperator();
    requireOneGrowingHistory();
  }

  /** Two silent addresses of a host name delay each connection by 2 s. */
  @Test
  void nodeThatAnswersAfterTheFirstTimeoutEndsTheWait() throws Exception {
    replaceDirectory(true);
    lastNode = ServerFixture.startMockNode(fixture.lastApiPort, 0, Duration.ofMillis(2200));
    fixture.launchChain();
    requireOneGrowingHistory();
  }

  @Test
  void touchBeforeTheFirstReportSkipsNoNodeAndIsReported() throws Exception {
    replaceDirectory(true);
    Path skipFile = data.resolve(ChainRuntime.SKIP_FILE);
    try (ServerSocket _ =
        new ServerSocket(fixture.lastApiPort, 50, InetAddress.getLoopbackAddress())) {
      fixture.launchChain().callOnLoop(() -> Files.createFile(skipFile));
      requireWait("touch it again");
      Files.setLastModifiedTime(skipFile, FileTime.fromMillis(1000));
      requireOneGrowingHistory();
    }
  }

  @Test
  void replayedForgedOrLowerAnswerEndsNoWait() throws Exception {
    replaceDirectory(true);
    LoopThread chain = fixture.launchChain();
    UUID formerNonce = readNonce();
    fixture.stopServer(chain);
    fixture.launchChain();
    waitForOperators("operators=[3]");

    assertThat(sendAnswer(formerNonce, 3, 0)).isEqualTo(400);
    assertThat(sendAnswer(readNonce(), 2, 0)).isEqualTo(400);
    assertThat(sendAnswer(readNonce(), 3, blocks.size() + 1)).isEqualTo(202);
    assertThat(sendAnswer(readNonce(), 3, 0)).isEqualTo(202);

    // 4 more rounds.
    Thread.sleep(Duration.ofSeconds(1));
    assertThat(ServerFixture.readPath(fixture.chainPort, "/ready")).contains("operators=[3]");
  }

  @Test
  void earlierAnswerDoesNotWithdrawTheHeightOfAReplacedStore() throws Exception {
    createUnreadableStore(directory.resolve("data/store-corrupt-1"));
    replaceDirectory(true);
    changeNodePort();
    moveLastOperator();
    startMockNode(fixture.apiPort, 0);
    fixture.launchChain();
    waitForClaimAboveLiveStore();
    fixture.stopServer(nodeThread);

    Signer signer = createSigner(3);
    for (long timeMs = 1; timeMs <= 2; timeMs++) {
      RecoveryAnswer.Tip tip =
          new RecoveryAnswer.Tip(readNonce(), signer.getPublicKey(), 0, timeMs);
      assertThat(postAnswer(new RecoveryAnswer(tip, signer.signRecord(tip), Bytes.EMPTY)))
          .isEqualTo(202);
    }
    // 4 more rounds.
    Thread.sleep(Duration.ofSeconds(1));
    assertThat(ServerFixture.readPath(fixture.chainPort, "/ready"))
        .contains("[3] report later blocks");
  }

  private void waitForClaimAboveLiveStore() {
    requireWait(
        "height=%d until all nodes of operators=[3] have shown their newest blocks; [3] report later"
            .formatted(blocks.size()));
  }

  @Test
  void nodeThatTheRestoredLogDoesNotNameSuppliesTheLostBlocks() throws Exception {
    List<SignedBlock> published = List.copyOf(blocks);
    replaceDirectory(true);
    restartNodeWithoutBlocks();
    startLastNode(0);
    fixture.launchChain();
    requireWait("joined later");

    Signer newcomer = createSigner(99);
    for (RecoveryChallenge challenge = readChallenge();
        challenge.chainHeight() < published.size();
        challenge = readChallenge()) {
      RecoveryAnswer.Tip tip =
          new RecoveryAnswer.Tip(challenge.nonce(), newcomer.getPublicKey(), published.size(), 0);
      byte[] block =
          Encoding.encodeValue(SignedBlock.class, published.get((int) challenge.chainHeight()));
      assertThat(
              postAnswer(new RecoveryAnswer(tip, newcomer.signRecord(tip), Bytes.wrapArray(block))))
          .isEqualTo(404);
      assertThat(readChallenge().chainHeight()).isGreaterThan(challenge.chainHeight());
    }
    requireHistoryPrefix(published);
  }

  /** The chain does not query such a node, as for one that has resigned or is convicted. */
  @Test
  void runningNodeWithoutAStakeOrSeatSuppliesTheLostBlocks() throws Exception {
    List<SignedBlock> published = List.copyOf(blocks);
    replaceDirectory(true);
    changeNodePort();
    fixture.stopServer(nodeThread);
    Files.delete(directory.resolve("node.key"));
    KeyFiles.writeKeyFile(
        directory.resolve("node.key"), ServerFixture.createOperatorSeed(99), null);
    nodeThread = fixture.startNode();
    blocks = fixture.node.blocks;
    blocks.addAll(published);
    Files.createFile(data.resolve(ChainRuntime.SKIP_FILE));

    fixture.launchChain();
    requireHistoryPrefix(published);
  }

  private RecoveryChallenge readChallenge() throws Exception {
    byte[] body = fixture.sendGet(fixture.chainPort, RecoveryChallenge.PATH).body();
    return Json.readValue(RecoveryChallenge.class, body);
  }

  private UUID readNonce() throws Exception {
    return readChallenge().nonce();
  }

  /** Answers for operator 3 with the signature of signerId, and returns the status. */
  private int sendAnswer(UUID nonce, int signerId, long height) throws Exception {
    RecoveryAnswer.Tip tip =
        new RecoveryAnswer.Tip(
            nonce, createSigner(3).getPublicKey(), height, System.currentTimeMillis());
    return postAnswer(new RecoveryAnswer(tip, createSigner(signerId).signRecord(tip), Bytes.EMPTY));
  }

  private int postAnswer(RecoveryAnswer answer) throws Exception {
    byte[] body = Json.writeValue(answer);
    return fixture
        .sendRequest(
            fixture.chainPort,
            "POST",
            RecoveryAnswer.PATH,
            body,
            "content-type",
            "application/json")
        .statusCode();
  }

  private static Signer createSigner(int operator) {
    return new Signer(
        Ed25519.SCHEME, ServerFixture.NETWORK, ServerFixture.createOperatorSeed(operator));
  }

  @Test
  void nodeThatServesBlocksSlowlyLosesItsTurn() throws Exception {
    replaceDirectory(false);
    int missingCount = blocks.size();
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
                  BlockPage.class, new BlockPage(missingCount, List.of(blocks.get(height - 1))));
          exchange.sendResponseHeaders(200, body.length);
          exchange.getResponseBody().write(body);
          exchange.close();
        });

    fixture.launchChain();
    requireOneGrowingHistory();
    assertThat(pageCount.get()).isBetween(1, 2 * missingCount / 3);
  }

  @Test
  void skipFileLiftsTheWaitOnce() throws Exception {
    replaceDirectory(true);
    Path skipFile = Files.createFile(data.resolve(ChainRuntime.SKIP_FILE));
    fixture.startChain();
    requireOneGrowingHistory();
    assertThat(skipFile).doesNotExist();
  }

  /** A paused process accepts connections and answers nothing. */
  @Test
  void skipFileFromBeforeTheStartSkipsNoNodeThatTimesOut() throws Exception {
    replaceDirectory(true);
    Files.createFile(data.resolve(ChainRuntime.SKIP_FILE));
    try (ServerSocket _ =
        new ServerSocket(fixture.lastApiPort, 50, InetAddress.getLoopbackAddress())) {
      fixture.launchChain();
      waitForOperators("operators=[3]");
    }
    startLastNode(0);
    requireOneGrowingHistory();
  }

  @Test
  void skipFileFromBeforeTheStartSkipsNoNodeThatClosesTheConnection() throws Exception {
    replaceDirectory(true);
    Files.createFile(data.resolve(ChainRuntime.SKIP_FILE));
    lastNode = HttpServer.create(new InetSocketAddress("127.0.0.1", fixture.lastApiPort), 0);
    lastNode.createContext("/health", exchange -> exchange.close());
    lastNode.start();
    fixture.launchChain();
    waitUntil(
        "the first round ends",
        () -> !ServerFixture.readPath(fixture.chainPort, "/ready").contains("is asking the nodes"));
    assertThat(ServerFixture.readPath(fixture.chainPort, "/ready")).contains("operators=[3]");
    lastNode.stop(0);
    requireOneGrowingHistory();
  }

  @Test
  void nodeThatClaimsNewerBlocksIsSkippedOnlyAfterTheFileIsTouched() throws Exception {
    replaceDirectory(true);
    Path skipFile = Files.createFile(data.resolve(ChainRuntime.SKIP_FILE));
    startLastNode(1_000_000);
    fixture.launchChain();
    waitForOperators("operators=[3]");
    Files.setLastModifiedTime(skipFile, FileTime.from(Instant.now()));
    requireOneGrowingHistory();
  }

  @Test
  void originalDirectoryWaitsNeitherForAnAbsentNodeNorForAnUnprovenHeight() throws Exception {
    fixture.stopServer(fixture.startChain());
    startLastNode(1_000_000);
    fixture.startChain();
    requireOneGrowingHistory();
  }

  /** A rollback of the whole disk keeps the inodes, and the change time of an unchanged file. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void olderContentInTheOriginalFilesWaitsForEveryNode(boolean keepsIdentityFile) throws Exception {
    Path store = data.resolve("store");
    Path snapshot = Files.createDirectory(directory.resolve("snapshot"));
    for (Path file : listFiles(store)) {
      Files.copy(file, snapshot.resolve(file.getFileName()));
    }
    LoopThread chain = fixture.startChain();
    requireOneGrowingHistory();
    fixture.stopServer(chain);
    for (Path file : listFiles(store)) {
      if (Files.notExists(snapshot.resolve(file.getFileName()))) {
        Files.delete(file);
      }
    }
    for (Path file : listFiles(snapshot)) {
      if (!(keepsIdentityFile && file.endsWith("IDENTITY"))) {
        Files.write(store.resolve(file.getFileName()), Files.readAllBytes(file));
      }
    }

    fixture.launchChain();
    waitForOperators("operators=[3]");
    startLastNode(0);
    requireOneGrowingHistory();
  }

  private static List<Path> listFiles(Path parent) throws IOException {
    try (Stream<Path> files = Files.list(parent)) {
      return files.toList();
    }
  }

  @Test
  void changedFileModesDoNotMakeTheChainWaitForAnAbsentNode() throws Exception {
    for (Path file : listFiles(data.resolve("store"))) {
      Files.setPosixFilePermissions(file, PosixFilePermissions.fromString("rw-------"));
    }
    fixture.startChain();
    requireOneGrowingHistory();
  }

  /** The chain may have run on another host since this one last published a block. */
  @Test
  void currentDirectoryWaitsForHalfOfTheNodes() throws Exception {
    fixture.stopServer(nodeThread);
    startLastNode(0);
    fixture.launchChain();
    waitForOperators("operators=[0, 1, 2]");
    fixture.startNode();
    waitUntil(
        "the chain is ready",
        () -> ServerFixture.readPath(fixture.chainPort, "/ready").contains(" 200 "));
  }

  @Test
  void skipFileLiftsTheWaitOfARunningChain() throws Exception {
    replaceDirectory(true);
    fixture.launchChain();
    waitForOperators("operators=[3]");
    Path skipFile = Files.createFile(data.resolve(ChainRuntime.SKIP_FILE));
    requireOneGrowingHistory();
    assertThat(skipFile).doesNotExist();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void refusesToRunWhenNoNodeKeepsTheMissingBlocks(boolean hasSkipFile) throws Exception {
    replaceDirectory(true);
    fixture.node.oldestKeptHeight = blocks.size() - 2;
    if (hasSkipFile) {
      ChainServer.markNewNetwork(data);
    } else {
      startLastNode(0);
    }
    LoopThread chain = fixture.launchChain();
    waitUntil("the chain exits", chain::isFinished);
    assertThatThrownBy(() -> fixture.stopServer(chain))
        .rootCause()
        .hasMessageContaining("restore a newer backup");
  }
}
