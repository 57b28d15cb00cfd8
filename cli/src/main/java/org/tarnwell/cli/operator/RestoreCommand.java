package org.tarnwell.cli.operator;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.tarnwell.cli.backup.Restoration;
import org.tarnwell.cli.cluster.ProcessFiles;
import org.tarnwell.cli.common.CommandException;
import org.tarnwell.server.storage.StoreSalvage;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "restore",
    description =
        "Restore a backup into a stopped operator's directory, or into a new one. The node then syncs from its peers before it signs anything.")
final class RestoreCommand extends OperatorSubcommand {
  @Parameters(paramLabel = "FILE", description = "The backup.")
  private Path archive;

  @Option(
      names = "--discard",
      description =
          "Replace a store that is intact. The node then no longer vouches for its payments.")
  private boolean discardsIntactStore;

  @Override
  public Integer call() throws IOException {
    Path configFile = new ProcessFiles(directory).getConfigFile();
    Restoration.Owner owner = null;
    if (Files.exists(configFile)) {
      OperatorDirectory operator = OperatorDirectory.openDirectory(directory);
      owner =
          new Restoration.Owner(
              operator.readNetwork().networkId(),
              operator.getKeyFile(),
              operator.getDataDirectory());
    }
    Path dataDirectory =
        owner == null
            ? configFile.resolveSibling(ProcessFiles.DATA_DIRECTORY)
            : owner.dataDirectory();
    if (!discardsIntactStore
        && Files.isDirectory(dataDirectory)
        && StoreSalvage.hasIntactStore(dataDirectory)) {
      throw new CommandException(
          "the store in %s is intact, and may hold payments that the backup lacks. %s with it, or replace it with --discard. Nothing was changed."
              .formatted(
                  dataDirectory,
                  owner == null
                      ? "Restore into an empty directory, copy all but its data/ here, and start the node"
                      : "Start the node"));
    }
    Restoration.Restored restored =
        new Restoration(archive, Restoration.Kind.NODE, configFile).restoreBackup(owner);
    return printResult(restored, restored.formatText("tarnwell node --config " + configFile));
  }
}
