package org.tarnwell.cli.backup;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.tarnwell.cli.cluster.ClusterBuilder;
import org.tarnwell.cli.cluster.ProcessFiles;
import org.tarnwell.cli.common.BaseCommand;
import org.tarnwell.cli.common.JsonFiles;
import org.tarnwell.server.ChainServer;
import org.tarnwell.server.config.ChainConfig;
import org.tarnwell.server.storage.DirectoryLock;
import org.tarnwell.settlement.Genesis;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The commands that back up and restore the chain, and trim its journal below a backup. */
public final class ChainBackupCommands {
  private ChainBackupCommands() {}

  abstract static class ChainSubcommand extends BaseCommand {
    @Option(
        names = "--config",
        required = true,
        paramLabel = "FILE",
        description = "The chain's configuration file.")
    Path configFile;

    final ChainConfig readConfig() throws IOException {
      return JsonFiles.readFile(ChainConfig.class, configFile, "the chain's configuration");
    }

    final Restoration.Owner readOwner() throws IOException {
      ChainConfig config = readConfig();
      return new Restoration.Owner(
          JsonFiles.readFile(
                  Genesis.class, configFile.resolveSibling(config.genesisFile()), "a genesis")
              .networkId(),
          configFile.resolveSibling(config.keyFile()),
          configFile.resolveSibling(config.dataDirectory()));
    }
  }

  /** {@code chain backup}. */
  @Command(
      name = "backup",
      description =
          "Write the key, configuration, genesis and blocks to one file, without the journal. The chain may be running.")
  public static final class BackupCommand extends ChainSubcommand {
    @Option(
        names = "--output",
        required = true,
        paramLabel = "FILE",
        description = "The new backup. It contains the secret key.")
    private Path archive;

    @Override
    public Integer call() throws IOException, InterruptedException {
      Restoration.Owner owner = readOwner();
      ChainConfig config = readConfig();
      Backups.Written written =
          Backups.writeBackup(
              archive,
              new Backups.Content(
                  Restoration.Kind.CHAIN,
                  configFile,
                  owner.networkId(),
                  Map.of(ProcessFiles.KEY_FILE, owner.keyFile()),
                  Map.of(
                      ClusterBuilder.GENESIS_FILE, configFile.resolveSibling(config.genesisFile())),
                  owner.dataDirectory()));
      return printResult(written, written.formatText());
    }
  }

  /** {@code chain trim-journal}. */
  @Command(
      name = "trim-journal",
      description =
          "Verify a backup, and delete from the journal the older blocks that it holds. The chain may be running. A restore then needs that backup or a newer one.")
  public static final class TrimJournalCommand extends ChainSubcommand {
    /** The result of the command. */
    record Trimmed(long backupHeight) {}

    @Parameters(paramLabel = "BACKUP", description = "The oldest backup that you keep.")
    private Path archive;

    @Override
    public Integer call() throws IOException {
      try (TemporaryFiles temporary = new TemporaryFiles()) {
        Path staging = temporary.createDirectory().toRealPath();
        new Restoration(archive, Restoration.Kind.CHAIN, configFile)
            .extractBackup(staging, readOwner());
        long height =
            ChainServer.trimJournal(configFile, staging.resolve(DirectoryLock.STORE_DIRECTORY));
        return printResult(
            new Trimmed(height),
            "Trimmed the journal below height=%d. Keep %s, or a newer backup, off this host."
                .formatted(height, archive));
      }
    }
  }

  /** {@code chain restore}. */
  @Command(
      name = "restore",
      description =
          "Restore a backup for a stopped chain, or beside a --config that does not exist yet. The chain then takes the newer blocks from its journal.")
  public static final class RestoreCommand extends ChainSubcommand {
    @Parameters(paramLabel = "BACKUP", description = "The backup.")
    private Path archive;

    @Override
    public Integer call() throws IOException {
      Restoration.Restored restored =
          new Restoration(archive, Restoration.Kind.CHAIN, configFile)
              .restoreBackup(Files.exists(configFile) ? readOwner() : null);
      return printResult(restored, restored.formatText("tarnwell chain --config " + configFile));
    }
  }
}
