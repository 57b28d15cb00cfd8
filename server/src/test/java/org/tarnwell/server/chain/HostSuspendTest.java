package org.tarnwell.server.chain;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.tarnwell.client.KeyFile;
import org.tarnwell.protocol.crypto.Ed25519;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.crypto.Signer;
import org.tarnwell.replication.chain.CheckpointIndex;
import org.tarnwell.server.config.ResourceLimits;
import org.tarnwell.server.journal.FileJournal;
import org.tarnwell.server.journal.RecordCodec;
import org.tarnwell.server.runtime.CoreLoop;
import org.tarnwell.server.storage.RocksStore;
import org.tarnwell.settlement.Genesis;

class HostSuspendTest {
  /** The test cannot move the wall clock, so the block slews back by a tenth of the suspend. */
  @Test
  void blockTimeCountsASuspend(@TempDir Path directory) throws Exception {
    Path uptimeFile = Files.writeString(directory.resolve("uptime"), "100.25 7.00\n");
    Signer signer = KeyFile.generateKey(null).createSigner(Hash.ZERO);
    try (FileJournal journal =
            new FileJournal(directory.resolve("journal"), new RecordCodec(signer));
        CoreLoop loop = new CoreLoop();
        RocksStore store =
            new RocksStore(directory.resolve("store"), ResourceLimits.DEFAULTS, loop)) {
      BlockLog log =
          new BlockLog(
              store,
              journal,
              new Genesis(1, Hash.ZERO, 1000, 50, 100, List.of(), List.of(), List.of()),
              signer,
              new BlockLog.Options(
                  new UptimeClock(uptimeFile), Ed25519.SCHEME, CheckpointIndex.Schedule.DEFAULT));
      log.startSigning();
      long beforeMs = log.appendBlock().block().timestampMs();

      Files.writeString(uptimeFile, "36100.25 7.00\n");
      assertThat(log.appendBlock().block().timestampMs() - beforeMs)
          .isEqualTo(Duration.ofHours(9).toMillis());
    }
  }
}
