package org.tarnwell.cli.backup;

import java.io.IOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tarnwell.cli.cluster.ClusterBuilder;
import org.tarnwell.cli.cluster.FileTrees;
import org.tarnwell.cli.cluster.LocalCluster;
import org.tarnwell.cli.cluster.ProcessFiles;
import org.tarnwell.cli.common.CommandException;
import org.tarnwell.cli.common.Passphrases;
import org.tarnwell.client.KeyFiles;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.crypto.PublicKey;
import org.tarnwell.protocol.encoding.Json;
import org.tarnwell.server.GenesisFiles;
import org.tarnwell.server.chain.ChainRuntime;
import org.tarnwell.server.config.ChainConfig;
import org.tarnwell.server.config.NodeConfig;
import org.tarnwell.server.storage.CorruptStoreException;
import org.tarnwell.server.storage.DirectoryLock;
import org.tarnwell.server.storage.DurableFiles;
import org.tarnwell.server.storage.QuarantinedStores;
import org.tarnwell.server.storage.StoreFiles;

/** Restores a backup for a stopped process. Its store is moved aside, and no key is touched. */
public final class Restoration {
  private static final String RESTORED_MARKER = "restored";
  private static final String STAGING_PREFIX = "partial-restore-";
  private static final String STAGING_PATTERN = STAGING_PREFIX + "[0-9]+";

  /** The files of a backup that hold no secret. */
  private static final Set<String> REPLACEABLE_FILES =
      Set.of(LocalCluster.NETWORK_FILE, ClusterBuilder.GENESIS_FILE, "registration.json");

  /** The files of a process that exists already, to which the backup must belong. */
  public record Owner(Hash networkId, Path keyFile, Path dataDirectory) {}

  /** The result of a restore command. */
  public record Restored(
      String createdAt, @Nullable String previousData, List<String> missingFiles) {
    public String formatText(String startCommand) {
      return "Restored the backup of %s. Start it with: %s".formatted(createdAt, startCommand)
          + (previousData == null
              ? ""
              : "\nThe previous data is in "
                  + previousData
                  + ". Delete it once the process serves again and, for a node,"
                  + " `operator status` shows every history as complete.")
          + (missingFiles.isEmpty()
              ? ""
              : "\nThe backup lacks "
                  + String.join(" and ", missingFiles)
                  + ". The process cannot start until you provide them.");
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

    Class<?> getConfigType() {
      return configType;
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
      // Under the lock, any other staging directory belongs to a restore that was interrupted.
      for (Path entry : listDirectory(dataDirectory)) {
        if (String.valueOf(entry.getFileName()).matches(STAGING_PATTERN)) {
          FileTrees.deleteTree(entry);
        }
      }
      Path staging = Files.createTempDirectory(dataDirectory, STAGING_PREFIX).toRealPath();
      try {
        BackupArchive.Manifest manifest = extractBackup(staging, owner);
        SavedConfig config = owner == null ? prepareFiles(staging) : null;
        Path previous = replaceData(dataDirectory, staging);
        // The configuration goes last: without it no process can start on a partial restore.
        if (config != null) {
          installFiles(staging, config);
        }
        return new Restored(
            manifest.createdAt(),
            previous == null ? null : previous.toString(),
            config == null ? List.of() : config.listMissingTlsFiles(getDirectory()));
      } finally {
        FileTrees.deleteTree(staging);
      }
    }
  }

  /** Extracts into an empty directory, and throws unless owner could start from the backup. */
  BackupArchive.Manifest extractBackup(Path staging, @Nullable Owner owner) throws IOException {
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
    }
    requireUsableStore(staging);
    return manifest;
  }

  private void requireSameOwner(Owner owner, BackupArchive.Manifest manifest) throws IOException {
    if (Files.notExists(owner.keyFile())) {
      throw new CommandException(
          "key_file=%s does not exist, so the backup's owner cannot be checked. Restore into a new directory, which installs the key."
              .formatted(owner.keyFile()));
    }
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

  private Path getDirectory() {
    return configFile.toAbsolutePath().resolveSibling(".");
  }

  /** A node replaces a damaged store from its peers, but the chain cannot start with one. */
  private void requireUsableStore(Path staging) throws IOException {
    Path store = staging.resolve(DirectoryLock.STORE_DIRECTORY);
    try {
      if (kind == Kind.CHAIN && Files.exists(store)) {
        StoreFiles.verifyStore(store);
      }
    } catch (CorruptStoreException damage) {
      throw new CommandException(
          archive + " is not an intact backup (" + damage.getMessage() + "). Nothing was changed.",
          damage);
    }
  }

  /**
   * Leaves in staging the files that the directory lacks, and throws if one would replace a key.
   * Decrypts the process's own key, which it must read unattended. Other keys stay encrypted.
   */
  private SavedConfig prepareFiles(Path staging) throws IOException {
    SavedConfig config =
        new SavedConfig(kind.configType, staging.resolve(ProcessFiles.CONFIG_FILE));
    config.importTlsFiles(staging, getDirectory());
    Files.delete(staging.resolve(ProcessFiles.CONFIG_FILE));
    Files.delete(staging.resolve(BackupArchive.MANIFEST_FILE));
    Path keyFile = staging.resolve(ProcessFiles.KEY_FILE);
    KeyFiles.replaceKeyFile(keyFile, Passphrases.readKeyFile(keyFile, archive), null);
    for (Path name : listInstalledFiles(staging)) {
      Path target = configFile.resolveSibling(name);
      if (!REPLACEABLE_FILES.contains(name.toString()) && Files.exists(target)) {
        if (!isEquivalent(staging.resolve(name), target)) {
          throw new FileAlreadyExistsException(target.toString());
        }
        Files.delete(staging.resolve(name));
      }
    }
    return config;
  }

  private static boolean isEquivalent(Path saved, Path existing) throws IOException {
    return Files.mismatch(saved, existing) < 0
        || (saved.endsWith(ProcessFiles.KEY_FILE)
            && KeyFiles.readPublicPart(saved).equals(KeyFiles.readPublicPart(existing)));
  }

  /** Returns the relative paths of the staged files that belong beside the configuration. */
  private static List<Path> listInstalledFiles(Path staging) throws IOException {
    return FileTrees.listTree(staging).stream()
        .filter(Files::isRegularFile)
        .map(staging::relativize)
        .filter(name -> !name.startsWith(DirectoryLock.STORE_DIRECTORY))
        .filter(name -> !name.startsWith(Backups.GENESIS_DATA_DIRECTORY))
        .toList();
  }

  /**
   * Returns the directory to which the previous store moved, or null if there was none. Other
   * entries stay, because the data directory may also hold the keys.
   */
  private @Nullable Path replaceData(Path dataDirectory, Path staging) throws IOException {
    // The marker must be durable before the old store is. Without it, a node could sign a second
    // update at a position, which is fraud, and a chain could publish an older genesis file.
    DurableFiles.syncPath(Files.write(dataDirectory.resolve(RESTORED_MARKER), new byte[0]));
    DurableFiles.syncPath(dataDirectory);
    if (kind == Kind.CHAIN) {
      // Likewise, a chain on old data must wait for the nodes.
      DurableFiles.deletePath(dataDirectory.resolve(ChainRuntime.NEW_NETWORK_FILE));
    }
    Path store = dataDirectory.resolve(DirectoryLock.STORE_DIRECTORY);
    Path previous = null;
    if (Files.exists(store, LinkOption.NOFOLLOW_LINKS)) {
      previous = Files.createTempDirectory(dataDirectory, QuarantinedStores.RESTORE_PREFIX);
      Files.move(store, previous.resolve(DirectoryLock.STORE_DIRECTORY));
      DurableFiles.syncPath(previous);
      DurableFiles.syncPath(dataDirectory);
    }
    Path genesisData = staging.resolve(Backups.GENESIS_DATA_DIRECTORY);
    for (Path file : GenesisFiles.listFiles(genesisData)) {
      moveFile(file, dataDirectory.resolve(genesisData.relativize(file)));
    }
    if (Files.exists(staging.resolve(DirectoryLock.STORE_DIRECTORY))) {
      Files.move(staging.resolve(DirectoryLock.STORE_DIRECTORY), store);
    }
    DurableFiles.syncPath(dataDirectory);
    return previous;
  }

  private void installFiles(Path staging, SavedConfig saved) throws IOException {
    Map<String, Object> config = saved.getProperties();
    config.put(kind.property, kind.fileName);
    config.put("key_file", ProcessFiles.KEY_FILE);
    config.put("data_directory", ProcessFiles.DATA_DIRECTORY);
    // A listed operator may have returned since the backup, and hold the last copy of a payment.
    config.remove("lost_operators");
    // The restored store holds the archive files itself, and a new host may lack that volume.
    if (config.get("archive_directory") instanceof String path
        && !Files.isDirectory(getDirectory().resolve(path))) {
      config.remove("archive_directory");
    }
    ProcessFiles files = new ProcessFiles(getDirectory());
    if (config.replace("admin_token_file", ProcessFiles.ADMIN_TOKEN_FILE) != null) {
      Files.deleteIfExists(files.getAdminTokenFile());
      files.createAdminToken();
      DurableFiles.syncPath(files.getAdminTokenFile());
    }
    for (Path name : listInstalledFiles(staging)) {
      moveFile(staging.resolve(name), getDirectory().resolve(name));
    }
    DurableFiles.syncPath(getDirectory());
    Path stagedConfig = staging.resolve(ProcessFiles.CONFIG_FILE);
    DurableFiles.syncPath(Files.writeString(stagedConfig, Json.writeIndented(config)));
    moveFile(stagedConfig, configFile.toAbsolutePath());
    DurableFiles.syncParent(getDirectory().toRealPath());
  }

  /** The data directory may be another file system, from which a move is a copy. */
  private static void moveFile(Path source, Path target) throws IOException {
    Files.createDirectories(Objects.requireNonNull(target.getParent()));
    DurableFiles.syncPath(Files.move(source, target, StandardCopyOption.REPLACE_EXISTING));
    DurableFiles.syncParent(target);
  }

  private static List<Path> listDirectory(Path directory) throws IOException {
    try (Stream<Path> entries = Files.list(directory)) {
      return entries.toList();
    }
  }
}
