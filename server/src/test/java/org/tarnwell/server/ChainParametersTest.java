package org.tarnwell.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tarnwell.server.testing.Polling.waitUntil;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.tarnwell.protocol.chain.NetworkParameters;
import org.tarnwell.protocol.crypto.PublicKey;
import org.tarnwell.protocol.encoding.Json;
import org.tarnwell.server.config.ResourceLimits;
import org.tarnwell.server.runtime.CoreLoop;
import org.tarnwell.server.storage.RocksStore;
import org.tarnwell.server.testing.LoopThread;
import org.tarnwell.settlement.Genesis;

/**
 * A backup holds the genesis file of its time, and the journal holds the blocks that changed it.
 */
class ChainParametersTest {
  @TempDir Path directory;
  private ServerFixture fixture;
  private HttpServer lastNode;
  private NetworkParameters original;
  private NetworkParameters changed;

  @BeforeEach
  void revokeAuditorAfterBackup() throws Exception {
    fixture = new ServerFixture(directory, 5);
    fixture.startNode();
    lastNode = ServerFixture.startMockNode(fixture.lastApiPort, 0);
    original = new NetworkParameters(30, 30, 1, 10, List.of(fixture.accountSigner.getPublicKey()));
    changed = new NetworkParameters(300, 30, 1, 10, List.of());
    runChain(original);
    createBackup();
    runChain(changed);
  }

  private void createBackup() throws IOException {
    Path backup = Files.createDirectory(directory.resolve("backup"));
    try (Stream<Path> files = Files.list(directory.resolve("chain-data/store"))) {
      for (Path file : files.toList()) {
        Files.copy(file, backup.resolve(file.getFileName()));
      }
    }
  }

  @AfterEach
  void closeFixture() throws Exception {
    lastNode.stop(0);
    fixture.close();
  }

  private void writeGenesis(NetworkParameters parameters, int blockIntervalMs) throws Exception {
    Genesis genesis =
        Json.readValue(Genesis.class, Files.readAllBytes(directory.resolve("genesis.json")));
    fixture.writeJson(
        "genesis.json",
        new Genesis(
            genesis.version(),
            genesis.networkId(),
            blockIntervalMs,
            genesis.blockCapacity(),
            genesis.stakeAmount(),
            genesis.operators(),
            genesis.accounts(),
            genesis.ledgers(),
            parameters,
            null));
  }

  private LoopThread startChain(NetworkParameters parameters, int blockIntervalMs)
      throws Exception {
    writeGenesis(parameters, blockIntervalMs);
    return fixture.startChain();
  }

  /** Runs the chain until the node has a new block. */
  private void runChain(NetworkParameters parameters) throws Exception {
    LoopThread chain = startChain(parameters, 5);
    String health = ServerFixture.readPath(fixture.chainPort, "/health");
    long height = Long.parseLong(health.replaceAll("(?s).*\"chain_height\":\"(\\d+)\".*", "$1"));
    waitUntil("the node has a new block", () -> fixture.node.blocks.size() > height);
    fixture.stopServer(chain);
  }

  private void replaceStore(boolean hasBackup) throws IOException {
    Path store = directory.resolve("chain-data/store");
    Files.move(store, directory.resolve("lost"));
    if (hasBackup) {
      Files.move(directory.resolve("backup"), store);
    }
  }

  private List<NetworkParameters> listPublishedParameters() {
    return fixture.node.blocks.stream()
        .map(signed -> signed.block().parameters())
        .filter(Objects::nonNull)
        .toList();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void restoredFileRevertsNothingAtAnyLaterStart(boolean hasBackup) throws Exception {
    replaceStore(hasBackup);
    runChain(original);
    runChain(original);
    assertThat(listPublishedParameters()).containsExactly(original, changed);
  }

  @Test
  void editOfARestoredFileChangesOnlyTheEditedValues() throws Exception {
    replaceStore(true);
    runChain(original);
    PublicKey auditor = fixture.chainSigner.getPublicKey();
    runChain(
        new NetworkParameters(30, 30, 2, 10, List.of(original.auditors().getFirst(), auditor)));
    assertThat(listPublishedParameters())
        .containsExactly(
            original, changed, new NetworkParameters(300, 30, 2, 10, List.of(auditor)));
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void editBeforeTheRecoveryIsPublished(boolean hasBackup) throws Exception {
    replaceStore(hasBackup);
    runChain(new NetworkParameters(30, 30, 2, 10, original.auditors()));
    assertThat(listPublishedParameters())
        .containsExactly(original, changed, new NetworkParameters(300, 30, 2, 10, List.of()));
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void revocationBeforeTheRecoveryIsPublished(boolean hasBackup) throws Exception {
    runChain(new NetworkParameters(400, 30, 1, 10, List.of(fixture.chainSigner.getPublicKey())));
    replaceStore(hasBackup);
    NetworkParameters revoked = new NetworkParameters(400, 30, 1, 10, List.of());
    runChain(revoked);
    assertThat(listPublishedParameters()).hasSize(4).endsWith(revoked);
  }

  /** The file is newer than the backup, and older than the last change. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2})
  void supersededValuesOfARecoveredBlockAreNoEdit(long registrationFee) throws Exception {
    List<PublicKey> auditors = List.of(fixture.chainSigner.getPublicKey());
    runChain(new NetworkParameters(400, 30, 1, 10, auditors));
    runChain(new NetworkParameters(500, 30, 1, 10, List.of()));
    replaceStore(true);
    runChain(new NetworkParameters(400, 30, registrationFee, 10, auditors));
    assertThat(listPublishedParameters())
        .endsWith(new NetworkParameters(500, 30, registrationFee, 10, List.of()));
  }

  /** A restore into the directory of a standby host keeps that host's genesis file. */
  @Test
  void newerStoreBesideAnOlderFileRevertsNothing() throws Exception {
    runChainAfterReboot(original);
    runChain(original);
    assertThat(listPublishedParameters()).containsExactly(original, changed);
  }

  /** The restored store ends with the block in this host's tip marker. */
  @Test
  void restoreOfTheNewestBlockBesideAnOlderFileRevertsNothing() throws Exception {
    Path restoredFile = Files.createFile(directory.resolve("chain-data/restored"));
    runChain(original);
    runChain(original);
    assertThat(listPublishedParameters()).containsExactly(original, changed);
    assertThat(restoredFile).doesNotExist();
  }

  /** The store never saw this host's file, and only recovered a block with its values. */
  @Test
  void restoreBesideTheFileOfARecoveredBlockRevertsNothing() throws Exception {
    NetworkParameters recovered = new NetworkParameters(400, 30, 1, 10, original.auditors());
    NetworkParameters revoked = new NetworkParameters(500, 30, 1, 10, List.of());
    runChain(recovered);
    replaceStore(true);
    runChain(original);
    runChain(revoked);
    Files.createFile(directory.resolve("chain-data/restored"));
    runChain(recovered);
    runChain(recovered);
    assertThat(listPublishedParameters()).containsExactly(original, changed, recovered, revoked);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void restoreBesideAnEditedOlderFilePublishesOnlyTheEdit(boolean restartsBeforeABlock)
      throws Exception {
    NetworkParameters edited = new NetworkParameters(30, 30, 2, 10, original.auditors());
    Files.createFile(directory.resolve("chain-data/restored"));
    if (restartsBeforeABlock) {
      fixture.stopServer(startChain(edited, 600_000));
    }
    runChain(edited);
    assertThat(listPublishedParameters())
        .containsExactly(original, changed, new NetworkParameters(300, 30, 2, 10, List.of()));
  }

  /** The file combines values of two versions, and equals neither. */
  @ParameterizedTest
  @CsvSource({"true, false", "false, false", "true, true"})
  void fileOfEarlierValuesRevokesTheAuditorThatItOmits(
      boolean hasBackup, boolean restartsWhileWaiting) throws Exception {
    NetworkParameters extended =
        new NetworkParameters(
            300,
            30,
            1,
            10,
            List.of(original.auditors().getFirst(), fixture.chainSigner.getPublicKey()));
    NetworkParameters revoked = new NetworkParameters(300, 30, 1, 10, original.auditors());
    Files.move(directory.resolve("backup"), directory.resolve("first-backup"));
    createBackup();
    runChain(extended);
    replaceStore(hasBackup);
    Files.createFile(directory.resolve("chain-data/restored"));
    if (restartsWhileWaiting) {
      Files.move(directory.resolve("journal"), directory.resolve("lost-journal"));
      fixture.deleteTipMarker();
      var oldestKeptHeight = fixture.node.oldestKeptHeight;
      fixture.node.oldestKeptHeight = fixture.node.blocks.size() + 1;
      writeGenesis(revoked, 5);
      LoopThread chain = fixture.launchChain();
      waitUntil(
          "the chain waits",
          () -> ServerFixture.readPath(fixture.chainPort, "/ready").contains("operators=["));
      // The store delays an unsynced write by 1 s.
      Thread.sleep(2500);
      fixture.stopServer(chain);
      fixture.node.oldestKeptHeight = oldestKeptHeight;
    }
    runChain(revoked);
    assertThat(listPublishedParameters()).containsExactly(original, changed, extended, revoked);
  }

  @Test
  void confirmationOfThePublishedValuesDoesNotExtendToALaterRestore() throws Exception {
    runChainAfterReboot(original);
    runChain(changed);
    Files.createFile(directory.resolve("chain-data/restored"));
    runChain(original);
    assertThat(listPublishedParameters()).containsExactly(original, changed);
    runChainAfterReboot(changed);
    runChainAfterReboot(original);
    assertThat(listPublishedParameters()).containsExactly(original, changed, original);
  }

  @Test
  void returnToAnEarlierFileRevokesAnAuditorAfterAReboot() throws Exception {
    NetworkParameters extended = new NetworkParameters(300, 30, 1, 10, original.auditors());
    runChainAfterReboot(extended);
    runChainAfterReboot(changed);
    assertThat(listPublishedParameters()).containsExactly(original, changed, extended, changed);
  }

  /** In a container every start is like one after a reboot. */
  @Test
  void ignoredFileIsAnEditOnceThePublishedValuesWereConfirmed() throws Exception {
    runChainAfterReboot(original);
    runChainAfterReboot(changed);
    assertThat(listPublishedParameters()).containsExactly(original, changed);
    runChainAfterReboot(original);
    assertThat(listPublishedParameters()).containsExactly(original, changed, original);
  }

  @Test
  void restartBeforeTheFirstBlockRevertsNothing() throws Exception {
    fixture.deleteTipMarker();
    fixture.stopServer(startChain(original, 600_000));
    runChain(original);
    assertThat(listPublishedParameters()).containsExactly(original, changed);
  }

  /** Release 0.3.0 stored no versions of the file. */
  private void deleteFileVersions() throws Exception {
    try (CoreLoop loop = new CoreLoop();
        RocksStore store =
            new RocksStore(directory.resolve("chain-data/store"), ResourceLimits.DEFAULTS, loop)) {
      byte[] versionsKey = {'p'};
      assertThat(store.getValue(versionsKey)).isNotNull();
      store.deleteKey(versionsKey);
      store.syncBlocking();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void returnToEarlierValuesAtAnUpgradeIsAnEditUnlessRestored(boolean isRestored) throws Exception {
    NetworkParameters raised = new NetworkParameters(900, 30, 1, 10, List.of());
    runChain(raised);
    deleteFileVersions();
    if (isRestored) {
      Files.createFile(directory.resolve("chain-data/restored"));
    }
    runChainAfterReboot(changed);
    runChain(changed);
    assertThat(listPublishedParameters())
        .isEqualTo(
            isRestored
                ? List.of(original, changed, raised)
                : List.of(original, changed, raised, changed));
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void fileFromBeforeAnUpgradeRevertsNothing(boolean hasRunSinceUpgrade) throws Exception {
    deleteFileVersions();
    if (hasRunSinceUpgrade) {
      runChain(changed);
    }
    runChainAfterReboot(original);
    assertThat(listPublishedParameters()).containsExactly(original, changed);
  }

  private void runChainAfterReboot(NetworkParameters parameters) throws Exception {
    fixture.deleteTipMarker();
    runChain(parameters);
  }

  @Test
  void editWithoutARestoreMayReturnToEarlierValues() throws Exception {
    runChain(original);
    assertThat(listPublishedParameters()).containsExactly(original, changed, original);
  }
}
