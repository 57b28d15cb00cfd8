package org.tarnwell.server.journal;

import java.io.IOException;
import java.nio.file.Path;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.server.config.ChainConfig;
import org.tarnwell.server.runtime.ConfigFiles;
import org.tarnwell.settlement.Genesis;

/** Selects the journal that a chain's configuration names. */
public final class Journals {
  private Journals() {}

  public static BlockJournal openJournal(Path configFile, ChainConfig config) throws IOException {
    Hash networkId =
        ConfigFiles.readJson(Genesis.class, configFile.resolveSibling(config.genesisFile()))
            .networkId();
    RecordCodec codec =
        new RecordCodec(
            ConfigFiles.readSigner(configFile.resolveSibling(config.keyFile()), networkId));
    return config.journalEtcd() == null
        ? new FileJournal(configFile.resolveSibling(config.getJournalDirectory()), codec)
        : new EtcdJournal(configFile, config.journalEtcd(), networkId, codec);
  }

  /** Deletes blocks below height, and none from height on. The chain may be running. */
  public static void trimJournal(Path configFile, ChainConfig config, long height)
      throws IOException {
    if (config.journalEtcd() == null) {
      FileJournal.trimBlocks(configFile.resolveSibling(config.getJournalDirectory()), height);
    } else {
      try (EtcdJournal journal = (EtcdJournal) openJournal(configFile, config)) {
        journal.trimBlocks(height);
      }
    }
  }
}
