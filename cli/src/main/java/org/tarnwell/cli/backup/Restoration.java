package org.tarnwell.cli.backup;

import java.io.IOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tarnwell.cli.cluster.ClusterBuilder;
import org.tarnwell.cli.cluster.FileTrees;
import org.tarnwell.cli.cluster.LocalCluster;
import org.tarnwell.cli.cluster.ProcessFiles;
import org.tarnwell.cli.common.CommandException;
import org.tarnwell.cli.common.JsonFiles;
import org.tarnwell.cli.common.Passphrases;
import org.tarnwell.client.KeyFiles;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.crypto.PublicKey;
import org.tarnwell.protocol.encoding.Json;
import org.tarnwell.server.config.ChainConfig;
import org.tarnwell.server.config.NodeConfig;
import org.tarnwell.server.storage.DirectoryLock;
import org.tarnwell.server.storage.DurableFiles;

/** Restores a backup for a stopped process. Existing data is moved aside, never deleted. */
public final class Restoration {
  private static final String RESTORED_MARKER = "restored";
  private static final String PREVIOUS_PREFIX = "before-restore-";

  /** The files of a process that exists already, to which the backup must belong. */
  public record Owner(Hash networkId, Path keyFile, Path dataDirectory) {}

  /** The result of a restore command. */
  public record Restored(String createdAt, @Nullable String previousData) {
    public String formatText(String startCommand) {
      return "Restored the backup of %s. Start it with: %s".formatted(createdAt, startCommand)
          + (previousData == null
              ? ""
              : "\nThe previous data is in "
                  + previousData
                  + ". Delete it once the process serves again.");
    }
  }

  /** The kinds of process. */
  public enum Kind {
    NODE(NodeConfig.class, "network_file", LocalCluster.NETWORK_FILE),
    CHAIN(ChainConfig.class, "genesis_file", ClusterBuilder.GENESIS_FILE);

    private final Class<?> configType;

    /** The property of the configuration, and the name of its file, that only this kind has. */
    private final String property;

    private final String fileName;

    Kind(Class<?> configType, String property, String fileName) {
      this.configType = configType;
      this.property = property;
      this.fileName = fileName;
    }
  }

  private final Path archive;
  private final Kind kind;
  private final Path configFile;

  public Restoration(Path archive, Kind kind, Path configFile) {
    this.archive = archive;
    this.kind = kind;
    this.configFile = configFile;
  }

  /** Without an owner, also installs the keys and the configuration beside configFile. */
  public Restored restoreBackup(@Nullable Owner owner) throws IOException {
    if (!Files.isRegularFile(archive)) {
      throw new NoSuchFileException(archive.toString());
    }
    Path dataDirectory =
        owner == null
            ? configFile.resolveSibling(ProcessFiles.DATA_DIRECTORY)
            : owner.dataDirectory();
    try (DirectoryLock _ = new DirectoryLock(dataDirectory)) {
      Path staging = Files.createTempDirectory(dataDirectory, "restore");
      try {
        BackupArchive.Manifest manifest = BackupArchive.extractArchive(archive, staging);
        if (!Files.exists(staging.resolve(kind.fileName))) {
          throw new CommandException(
              archive
                  + " is not the backup of a "
                  + kind.name().toLowerCase(Locale.ROOT)
                  + ". Nothing was changed.");
        }
        if (owner != null) {
          requireSameOwner(owner, manifest);
        } else {
          prepareKeys(staging);
        }
        Path previous = replaceData(dataDirectory, staging);
        // The configuration goes last: without it no process can start on a partial restore.
        if (owner == null) {
          installFiles(staging);
        }
        return new Restored(manifest.createdAt(), previous == null ? null : previous.toString());
      } finally {
        FileTrees.deleteTree(staging);
      }
    }
  }

  private void requireSameOwner(Owner owner, BackupArchive.Manifest manifest) throws IOException {
    PublicKey key = KeyFiles.readPublicPart(owner.keyFile()).publicKey();
    if (!key.equals(manifest.operatorKey()) || !owner.networkId().equals(manifest.networkId())) {
      throw new CommandException(
          "%s belongs to key=%s on network=%s, but %s has key=%s on network=%s. Restore into a new directory."
              .formatted(
                  archive,
                  manifest.operatorKey(),
                  manifest.networkId(),
                  configFile,
                  key,
                  owner.networkId()));
    }
  }

  /** Decrypts the process's own key, which it must read unattended. Other keys stay encrypted. */
  private void prepareKeys(Path staging) throws IOException {
    for (String name : List.of(ProcessFiles.KEY_FILE, ProcessFiles.ACCOUNT_KEY_FILE)) {
      if (Files.exists(staging.resolve(name)) && Files.exists(configFile.resolveSibling(name))) {
        throw new FileAlreadyExistsException(configFile.resolveSibling(name).toString());
      }
    }
    Path keyFile = staging.resolve(ProcessFiles.KEY_FILE);
    KeyFiles.replaceKeyFile(keyFile, Passphrases.readKeyFile(keyFile, archive), null);
  }

  /** Returns the directory to which the previous data moved, or null if there was none. */
  private @Nullable Path replaceData(Path dataDirectory, Path staging) throws IOException {
    if (kind == Kind.NODE) {
      // The marker must be durable before the old store is. A node that started on old data
      // without it could sign a second update at a position, which is fraud.
      DurableFiles.syncPath(Files.write(dataDirectory.resolve(RESTORED_MARKER), new byte[0]));
      DurableFiles.syncPath(dataDirectory);
    }
    Path previous = null;
    for (Path entry : listDirectory(dataDirectory)) {
      String name = String.valueOf(entry.getFileName());
      if (!entry.equals(staging)
          && !name.equals(RESTORED_MARKER)
          && !name.equals("lock")
          && !name.equals("lost+found")
          && !name.startsWith(PREVIOUS_PREFIX)
          && !Files.isSameFile(entry, archive)) {
        previous =
            previous != null ? previous : Files.createTempDirectory(dataDirectory, PREVIOUS_PREFIX);
        Files.move(entry, previous.resolve(name));
      }
    }
    DurableFiles.syncPath(dataDirectory);
    if (Files.exists(staging.resolve(Backups.STORE_DIRECTORY))) {
      Files.move(
          staging.resolve(Backups.STORE_DIRECTORY), dataDirectory.resolve(Backups.STORE_DIRECTORY));
    }
    DurableFiles.syncPath(dataDirectory);
    return previous;
  }

  private void installFiles(Path staging) throws IOException {
    Map<String, Object> config = new LinkedHashMap<>();
    Object saved =
        JsonFiles.readFile(
            kind.configType, staging.resolve(ProcessFiles.CONFIG_FILE), "a configuration");
    ((Map<?, ?>) Json.readValue(Object.class, Json.writeValue(saved)))
        .forEach((name, value) -> config.put(name.toString(), value));
    config.put(kind.property, kind.fileName);
    config.put("key_file", ProcessFiles.KEY_FILE);
    config.put("data_directory", ProcessFiles.DATA_DIRECTORY);
    ProcessFiles files = new ProcessFiles(configFile.toAbsolutePath().resolveSibling("."));
    if (config.replace("admin_token_file", ProcessFiles.ADMIN_TOKEN_FILE) != null) {
      Files.deleteIfExists(files.getAdminTokenFile());
      files.createAdminToken();
    }
    Files.delete(staging.resolve(ProcessFiles.CONFIG_FILE));
    Files.delete(staging.resolve(BackupArchive.MANIFEST_FILE));
    for (Path file : listDirectory(staging)) {
      Files.move(
          file, configFile.resolveSibling(file.getFileName()), StandardCopyOption.REPLACE_EXISTING);
    }
    DurableFiles.syncPath(Files.writeString(configFile, Json.writeIndented(config)));
    DurableFiles.syncParent(configFile);
  }

  private static List<Path> listDirectory(Path directory) throws IOException {
    try (Stream<Path> entries = Files.list(directory)) {
      return entries.toList();
    }
  }
}
