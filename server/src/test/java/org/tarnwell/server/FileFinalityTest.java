package org.tarnwell.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Files;
import org.junit.jupiter.api.Test;
import org.tarnwell.server.config.ChainConfig;
import org.tarnwell.server.testing.LoopThread;

class FileFinalityTest extends ChainFinalityContract {
  @Test
  void secondProcessOnAnotherDataDirectoryDoesNotStart() throws Exception {
    fixture.startChain();
    fixture.writeJson("chain.json", new ChainConfig(1, "genesis.json", "chain.key", "other", "0"));

    assertThatThrownBy(fixture::launchChain).hasMessageContaining("journal is in use");
    requireHistoryPrefix(published);
  }

  @Test
  void failedAppendPublishesNothing() throws Exception {
    LoopThread chain = fixture.startChain();
    long height =
        chain.callOnLoop(
            () -> {
              Files.delete(journal.resolve("lock"));
              return fixture.readJournalHeight();
            });
    requireExit(chain, "lock");

    assertThat(fixture.node.blocks).hasSizeLessThanOrEqualTo((int) height);
    assertThat(ChainServer.trimJournal(directory.resolve("chain.json"), data.resolve("store")))
        .isEqualTo(height);
  }
}
