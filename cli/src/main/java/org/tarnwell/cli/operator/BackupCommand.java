package org.tarnwell.cli.operator;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import org.tarnwell.cli.backup.Backups;
import org.tarnwell.cli.backup.Restoration;
import org.tarnwell.cli.cluster.LocalCluster;
import org.tarnwell.cli.cluster.ProcessFiles;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "backup",
    description = "Write the keys, configuration and data to one file. The node may be running.")
final class BackupCommand extends OperatorSubcommand {
  @Option(
      names = "--output",
      required = true,
      paramLabel = "FILE",
      description = "The new backup. It contains the secret keys.")
  private Path archive;

  @Override
  public Integer call() throws IOException, InterruptedException {
    OperatorDirectory operator = OperatorDirectory.openDirectory(directory);
    Map<String, Path> files =
        Map.of(
            LocalCluster.NETWORK_FILE,
            operator.getNetworkFile(),
            OperatorDirectory.REGISTRATION_FILE,
            operator.resolvePath(OperatorDirectory.REGISTRATION_FILE));
    Backups.Written written =
        Backups.writeBackup(
            archive,
            new Backups.Content(
                Restoration.Kind.NODE,
                operator.files().getConfigFile(),
                operator.readNetwork().networkId(),
                Map.of(
                    ProcessFiles.KEY_FILE,
                    operator.getKeyFile(),
                    ProcessFiles.ACCOUNT_KEY_FILE,
                    operator.resolvePath(ProcessFiles.ACCOUNT_KEY_FILE)),
                files,
                operator.getDataDirectory()),
            operator.isDiskFull());
    return printResult(written, written.formatText());
  }
}
