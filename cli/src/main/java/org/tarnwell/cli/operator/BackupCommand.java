package org.tarnwell.cli.operator;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.tarnwell.cli.cluster.FileTrees;
import org.tarnwell.cli.cluster.ProcessFiles;
import org.tarnwell.cli.common.CommandException;
import org.tarnwell.protocol.crypto.Signer;
import org.tarnwell.protocol.encoding.JsonNumber;
import org.tarnwell.server.storage.DirectoryLock;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "backup",
    description = "Write the key, configuration and data to one file. The node may be running.")
final class BackupCommand extends OperatorSubcommand {
  /** The parts of a data directory that hold state. */
  static final List<String> STATE_DIRECTORIES = List.of("store", "genesis");

  @Option(
      names = "--output",
      required = true,
      paramLabel = "FILE",
      description = "The new backup. It contains the secret key.")
  private Path archive;

  record Written(String file, JsonNumber sizeBytes) {}

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (!Files.isWritable(archive.toAbsolutePath().resolveSibling("."))) {
      throw new CommandException(
          "--output "
              + archive
              + " is not in a writable directory. Create it, or choose another path.");
    }
    OperatorDirectory operator = OperatorDirectory.openDirectory(directory);
    Signer signer = operator.createSigner();
    BackupArchive.Manifest manifest =
        new BackupArchive.Manifest(
            BackupArchive.Manifest.VERSION,
            signer.getNetworkId(),
            signer.getPublicKey(),
            Instant.now().toString());
    Map<String, Path> sources = new LinkedHashMap<>();
    sources.put(ProcessFiles.KEY_FILE, operator.getKeyFile());
    sources.put(ProcessFiles.CONFIG_FILE, operator.files().getConfigFile());
    sources.put(OperatorDirectory.NETWORK_FILE, operator.getNetworkFile());
    addIfPresent(
        sources,
        OperatorDirectory.REGISTRATION_FILE,
        operator.resolvePath(OperatorDirectory.REGISTRATION_FILE));

    Path checkpoint =
        operator.config().adminListen() == null
            ? null
            : new AdminClient(operator).createCheckpoint();
    if (checkpoint != null) {
      try {
        sources.put("store", checkpoint);
        BackupArchive.writeArchive(archive, manifest, sources);
      } finally {
        FileTrees.deleteTree(checkpoint);
      }
    } else {
      // The lock proves that the node is stopped, and keeps it stopped during the copy.
      try (DirectoryLock _ = new DirectoryLock(operator.getDataDirectory())) {
        addIfPresent(sources, "store", operator.getDataDirectory().resolve("store"));
        BackupArchive.writeArchive(archive, manifest, sources);
      }
    }
    long sizeBytes = Files.size(archive);
    return printResult(
        new Written(archive.toString(), new JsonNumber(sizeBytes)),
        "Wrote %s (%d bytes). It contains the operator's secret key."
            .formatted(archive, sizeBytes));
  }

  private static void addIfPresent(Map<String, Path> sources, String name, Path path) {
    if (Files.exists(path)) {
      sources.put(name, path);
    }
  }
}
