package org.tarnwell.cli.operator;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.tarnwell.cli.cluster.FileTrees;
import org.tarnwell.cli.cluster.ProcessFiles;
import org.tarnwell.cli.common.CommandException;
import org.tarnwell.cli.common.JsonFiles;
import org.tarnwell.protocol.crypto.Signer;
import org.tarnwell.protocol.encoding.Json;
import org.tarnwell.server.NodeConfig;
import org.tarnwell.server.storage.DirectoryLock;
import org.tarnwell.server.storage.DurableFiles;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
    name = "restore",
    description =
        "Restore a backup into a stopped operator's directory, or into a new one. The node then syncs from its peers before it signs anything.")
final class RestoreCommand extends OperatorSubcommand {
  private static final String RESTORED_MARKER = "restored";

  @Parameters(paramLabel = "FILE", description = "The backup.")
  private Path archive;

  record Restored(String createdAt, @Nullable String previousData) {}

  @Override
  public Integer call() throws IOException {
    if (!Files.isRegularFile(archive)) {
      throw new java.nio.file.NoSuchFileException(archive.toString());
    }
    ProcessFiles files = new ProcessFiles(directory);
    OperatorDirectory existing =
        Files.exists(files.getConfigFile()) ? OperatorDirectory.openDirectory(directory) : null;
    Path dataDirectory = existing == null ? files.getDataDirectory() : existing.getDataDirectory();
    try (DirectoryLock _ = new DirectoryLock(dataDirectory)) {
      Path staging = Files.createTempDirectory(dataDirectory, "restore");
      try {
        BackupArchive.Manifest manifest = BackupArchive.extractArchive(archive, staging);
        if (existing != null) {
          requireSameOperator(existing.createSigner(), manifest);
        } else if (Files.exists(files.getKeyFile())) {
          throw new java.nio.file.FileAlreadyExistsException(files.getKeyFile().toString());
        }
        Path previous = replaceData(dataDirectory, staging);
        // The configuration goes last: without it no node can start on a partial restore.
        if (existing == null) {
          installIdentity(files, staging);
        }
        return printResult(
            new Restored(manifest.createdAt(), previous == null ? null : previous.toString()),
            "Restored the backup of %s. Start the node with: tarnwell node --config %s"
                    .formatted(manifest.createdAt(), files.getConfigFile())
                + (previous == null
                    ? ""
                    : "\nThe previous data is in "
                        + previous
                        + ". Delete it once the node serves again."));
      } finally {
        FileTrees.deleteTree(staging);
      }
    }
  }

  private void requireSameOperator(Signer signer, BackupArchive.Manifest manifest) {
    if (!signer.getPublicKey().equals(manifest.operatorKey())
        || !signer.getNetworkId().equals(manifest.networkId())) {
      throw new CommandException(
          "%s belongs to key=%s on network=%s, but %s has key=%s on network=%s. Restore into a new directory."
              .formatted(
                  archive,
                  manifest.operatorKey(),
                  manifest.networkId(),
                  directory,
                  signer.getPublicKey(),
                  signer.getNetworkId()));
    }
  }

  /** Returns the directory to which the previous data moved, or null if there was none. */
  private static @Nullable Path replaceData(Path dataDirectory, Path staging) throws IOException {
    // The marker must be durable before the old store is. A node that started on old data without
    // it could sign a second update at a position, which is fraud.
    Path marker = Files.write(dataDirectory.resolve(RESTORED_MARKER), new byte[0]);
    DurableFiles.syncPath(marker);
    DurableFiles.syncPath(dataDirectory);
    Path previous = null;
    for (String name : BackupCommand.STATE_DIRECTORIES) {
      if (Files.exists(dataDirectory.resolve(name))) {
        previous =
            previous != null
                ? previous
                : Files.createTempDirectory(dataDirectory, "before-restore-");
        Files.move(dataDirectory.resolve(name), previous.resolve(name));
      }
      if (Files.exists(staging.resolve(name))) {
        Files.move(staging.resolve(name), dataDirectory.resolve(name));
      }
    }
    DurableFiles.syncPath(dataDirectory);
    return previous;
  }

  private static void installIdentity(ProcessFiles files, Path staging) throws IOException {
    NodeConfig saved =
        JsonFiles.readFile(
            NodeConfig.class, staging.resolve(ProcessFiles.CONFIG_FILE), "a node configuration");
    Files.setPosixFilePermissions(
        staging.resolve(ProcessFiles.KEY_FILE), PosixFilePermissions.fromString("rw-------"));
    for (String name :
        List.of(
            ProcessFiles.KEY_FILE,
            OperatorDirectory.NETWORK_FILE,
            OperatorDirectory.REGISTRATION_FILE)) {
      if (Files.exists(staging.resolve(name))) {
        Files.move(
            staging.resolve(name),
            files.directory().resolve(name),
            StandardCopyOption.REPLACE_EXISTING);
      }
    }
    Files.deleteIfExists(files.getAdminTokenFile());
    files.createAdminToken();
    NodeConfig config =
        new NodeConfig(
            saved.version(),
            OperatorDirectory.NETWORK_FILE,
            ProcessFiles.KEY_FILE,
            ProcessFiles.DATA_DIRECTORY,
            saved.peerListen(),
            saved.apiListen(),
            saved.adminListen(),
            ProcessFiles.ADMIN_TOKEN_FILE,
            saved.apiTls(),
            saved.limits(),
            saved.updatePeriodMs());
    DurableFiles.syncPath(Files.writeString(files.getConfigFile(), Json.writeIndented(config)));
    DurableFiles.syncPath(files.directory());
  }
}
