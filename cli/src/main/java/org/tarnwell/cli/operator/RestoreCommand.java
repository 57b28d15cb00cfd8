package org.tarnwell.cli.operator;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.tarnwell.cli.backup.Restoration;
import org.tarnwell.cli.cluster.ProcessFiles;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
    name = "restore",
    description =
        "Restore a backup into a stopped operator's directory, or into a new one. The node then syncs from its peers before it signs anything.")
final class RestoreCommand extends OperatorSubcommand {
  @Parameters(paramLabel = "FILE", description = "The backup.")
  private Path archive;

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
    Restoration.Restored restored =
        new Restoration(archive, Restoration.Kind.NODE, configFile).restoreBackup(owner);
    return printResult(restored, restored.formatText("tarnwell node --config " + configFile));
  }
}
