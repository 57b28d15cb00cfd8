package org.tarnwell.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tarnwell.server.testing.Polling.waitUntil;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.Callable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.tarnwell.protocol.chain.SignedBlock;
import org.tarnwell.server.config.ChainConfig;
import org.tarnwell.server.testing.LoopThread;
import org.tarnwell.server.testing.Polling;
import org.tarnwell.server.testing.TestEtcd;

class EtcdFinalityTest extends ChainFinalityContract {
  private TestEtcd etcd;

  @Override
  void configureChain() throws IOException {
    etcd = new TestEtcd(directory.resolve("etcd"), 1);
    fixture.configureJournal(null, etcd.getConfig());
  }

  @AfterEach
  @Override
  void closeFixture() throws Exception {
    try (TestEtcd _ = etcd) {
      super.closeFixture();
    }
  }

  /** The first process resumes with its memory intact, as after the pause of its host. */
  @Test
  void resumedProcessExitsInsteadOfSigningASecondBlock() throws Exception {
    LoopThread first = fixture.startChain();
    int port = Polling.findFreePort();
    fixture.writeJson(
        "chain.json",
        new ChainConfig(
            1,
            "genesis.json",
            "chain.key",
            "other",
            "" + port,
            null,
            null,
            null,
            null,
            null,
            etcd.getConfig(),
            null));
    Callable<LoopThread> runSecondProcess =
        () -> {
          LoopThread second = fixture.launchChain();
          waitUntil("it serves", () -> ServerFixture.readPath(port, "/ready").contains(" 200 OK"));
          long height = fixture.readJournalHeight();
          waitUntil("it appends", () -> fixture.readJournalHeight() > height + 2);
          return second;
        };
    LoopThread second = first.callOnLoop(runSecondProcess);

    requireExit(first, "a second chain process");
    assertThat(second.isFinished()).isFalse();
    fixture.stopServer(second);
    List<SignedBlock> expected = List.copyOf(fixture.node.blocks);
    fixture.configureJournal(null, etcd.getConfig());
    fixture.launchChain();
    requireHistoryPrefix(expected);
  }

  @Test
  void chainMovesFromEtcdToAFileAndBack() throws Exception {
    startLastNode(0);
    for (String journalDirectory : new String[] {"journal", null}) {
      fixture.configureJournal(
          journalDirectory, journalDirectory == null ? etcd.getConfig() : null);
      LoopThread chain = fixture.launchChain();
      requireHistoryPrefix(published);
      fixture.stopServer(chain);
      published = List.copyOf(fixture.node.blocks);
    }
    replaceData(false);
    restartNodeWithoutBlocks();
    fixture.launchChain();
    requireHistoryPrefix(published);
  }
}
