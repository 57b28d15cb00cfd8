package org.tarnwell.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tarnwell.server.testing.Polling.waitUntil;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tarnwell.protocol.chain.SignedBlock;
import org.tarnwell.server.testing.LoopThread;

/** No restore, move or skipped node makes a chain whose journal survives sign a second block. */
abstract class ChainFinalityContract extends ChainRecoveryFixture {
  /** Trims the journal below the stopped chain's tip. */
  private void trimJournal() throws IOException {
    ChainServer.trimJournal(directory.resolve("chain.json"), data.resolve("store"));
  }

  /** Only a file journal then needs an answer from operator 3, which holds no block. */
  private void rebootHost() throws IOException {
    fixture.deleteTipMarker();
    if (Files.exists(journal)) {
      startLastNode(0);
    }
  }

  /** Only the stopped node of operator 3 could hold the newest blocks. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void restoredChainNeedsNoHolderOfItsBlocks(boolean hasCheckpoint) throws Exception {
    replaceData(hasCheckpoint);
    rebootHost();
    restartNodeWithoutBlocks();

    fixture.launchChain();
    requireHistoryPrefix(published);
  }

  @Test
  void skippingEveryHolderOfABlockSignsNoSecondBlock() throws Exception {
    replaceData(true);
    fixture.stopServer(nodeThread);
    fixture.launchChain();
    requireWait("enough nodes of operators=[0, 1, 2, 3]");
    assertThat(fixture.skipWait("operators=0,1,2,3")).isEqualTo(202);

    assertThat(waitForChainBlock(published.size())).isEqualTo(published.getLast());
  }

  /** The other host skips operators 0 to 2, who alone answer after the return. */
  @Test
  void returnBesideOnlySkippedNodesSignsNoSecondBlock() throws Exception {
    fixture.stopServer(nodeThread);
    byte[] formerMarker = Files.readAllBytes(fixture.getTipMarkerFile());
    Path formerData = replaceData(true);
    fixture.deleteTipMarker();
    startLastNode(0);
    LoopThread chain = fixture.launchChain();
    requireWait("operators=[0, 1, 2]");
    long height = readChainHeight() + 1;
    assertThat(fixture.skipWait("operators=0,1,2")).isEqualTo(202);
    SignedBlock expected = waitForChainBlock(height);
    fixture.stopServer(chain);
    lastNode.stop(0);
    moveAside(data);
    Files.move(formerData, data);
    Files.write(fixture.getTipMarkerFile(), formerMarker, StandardOpenOption.WRITE);

    fixture.startNode();
    fixture.launchChain();
    assertThat(waitForChainBlock(height)).isEqualTo(expected);
  }

  @Test
  void unreadableReplacedStoresCauseNoWaitAfterAReboot() throws Exception {
    for (String store : List.of("data/store-corrupt-1", "chain-data/before-restore-1/store")) {
      Files.writeString(
          Files.createDirectories(directory.resolve(store)).resolve("CURRENT"), "damaged");
    }
    restartNodeWithoutBlocks();
    rebootHost();

    fixture.launchChain();
    requireHistoryPrefix(published);
  }

  /** A rollback of the data disk keeps the inodes. */
  @Test
  void olderContentInTheOriginalFilesSignsNoSecondBlock() throws Exception {
    Path store = data.resolve("store");
    Path snapshot = copyFiles(store, directory.resolve("snapshot"));
    LoopThread chain = fixture.launchChain();
    requireHistoryPrefix(published);
    fixture.stopServer(chain);
    List<SignedBlock> expected = List.copyOf(fixture.node.blocks);
    for (Path file : listFiles(store)) {
      if (Files.notExists(snapshot.resolve(file.getFileName()))) {
        Files.delete(file);
      }
    }
    for (Path file : listFiles(snapshot)) {
      Files.write(store.resolve(file.getFileName()), Files.readAllBytes(file));
    }
    restartNodeWithoutBlocks();

    fixture.launchChain();
    requireHistoryPrefix(expected);
  }

  @Test
  void unprovenHeightOfOneNodeCausesNoWait() throws Exception {
    replaceData(true);
    startLastNode(1_000_000);
    fixture.launchChain();
    requireHistoryPrefix(published);
  }

  @Test
  void trimmedJournalContinuesTheStoreThatItWasTrimmedFor() throws Exception {
    Path backup = copyFiles(data.resolve("store"), directory.resolve("backup"));
    LoopThread chain = fixture.launchChain();
    requireHistoryPrefix(published);
    ChainServer.trimJournal(directory.resolve("chain.json"), backup);
    requireHistoryPrefix(published);
    fixture.stopServer(chain);
    List<SignedBlock> expected = List.copyOf(fixture.node.blocks);
    checkpoint = backup;
    replaceData(true);
    restartNodeWithoutBlocks();

    fixture.launchChain();
    requireHistoryPrefix(expected);
  }

  /** Leaves a journal that lacks the blocks after the checkpoint, and restores the checkpoint. */
  private void restoreBelowTheJournal() throws Exception {
    if (Files.exists(journal)) {
      // A trim keeps a whole segment, but a newly seeded journal starts at the tip.
      moveAside(journal);
      startLastNode(0);
      fixture.stopServer(fixture.startChain());
      lastNode.stop(0);
    }
    trimJournal();
    replaceData(true);
  }

  @Test
  void nodesSupplyTheBlocksBelowTheJournal() throws Exception {
    restoreBelowTheJournal();
    fixture.launchChain();
    requireHistoryPrefix(published);
  }

  @Test
  void noSkipPassesAGapBelowTheJournal() throws Exception {
    restoreBelowTheJournal();
    restartNodeWithoutBlocks();
    LoopThread chain = fixture.launchChain();
    requireWait("restore a newer backup");
    assertThat(fixture.skipWait("operators=3")).isEqualTo(404);

    startLastNode(0);
    requireExit(chain, "restore a newer backup");
  }

  @Test
  void refusesTheStoreOfAnotherBranch() throws Exception {
    String config = Files.readString(directory.resolve("chain.json"));
    fixture.configureJournal("other-journal", null);
    fixture.deleteTipMarker();
    replaceData(true);
    restartNodeWithoutBlocks();
    startLastNode(0);
    LoopThread chain = fixture.startChain();
    long height = readChainHeight();
    waitUntil("the other branch grows", () -> fixture.node.blocks.size() > height + 1);
    fixture.stopServer(chain);

    Files.writeString(directory.resolve("chain.json"), config);
    requireExit(fixture.launchChain(), "the data directory and the journal hold different blocks");
  }
}
