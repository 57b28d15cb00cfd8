package org.tarnwell.cli.backup;

import java.io.IOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Collection;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.tarnwell.cli.cluster.FileTrees;
import org.tarnwell.cli.cluster.ProcessFiles;
import org.tarnwell.cli.common.AdminClient;
import org.tarnwell.cli.common.CommandException;
import org.tarnwell.cli.common.Passphrases;
import org.tarnwell.client.KeyFiles;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.encoding.Json;
import org.tarnwell.protocol.encoding.JsonNumber;
import org.tarnwell.server.GenesisFiles;
import org.tarnwell.server.chain.ChainRuntime;
import org.tarnwell.server.storage.ArchiveLink;
import org.tarnwell.server.storage.CorruptStoreException;
import org.tarnwell.server.storage.DirectoryLock;
import org.tarnwell.server.storage.DiskBudget;
import org.tarnwell.server.storage.StoreFiles;

/** Writes the backup of a process that may be running. */
public final class Backups {
  /** The directory of a backup that holds a new node's {@link GenesisFiles}. */
  static final String GENESIS_DATA_DIRECTORY = "new-data";

  /**
   * What a backup holds. The maps give each file's name in the archive; absent files are skipped.
   *
   * @param keyFiles the process's own key is named {@link ProcessFiles#KEY_FILE}
   */
  public record Content(
      Restoration.Kind kind,
      Path configFile,
      Hash networkId,
      Map<String, Path> keyFiles,
      Map<String, Path> otherFiles,
      Path dataDirectory) {}

  /** The result of a backup command. */
  public record Written(String file, JsonNumber sizeBytes, boolean keysEncrypted) {
    public String formatText() {
      return "Wrote %s (%d bytes). It contains the secret keys, %s."
          .formatted(file, sizeBytes.value(), keysEncrypted ? "encrypted" : "not encrypted");
    }
  }

  private Backups() {}

  public static Written writeBackup(Path archive, Content content)
      throws IOException, InterruptedException {
    return writeBackup(archive, content, false);
  }

  /** isAwaitingSpace is whether the process may hold its lock with a closed store. */
  public static Written writeBackup(Path archive, Content content, boolean isAwaitingSpace)
      throws IOException, InterruptedException {
    if (!Files.isWritable(archive.toAbsolutePath().resolveSibling("."))) {
      throw new CommandException(
          "--output "
              + archive
              + " is not in a writable directory. Create it, or choose another path.");
    }
    if (Files.exists(archive)) {
      throw new FileAlreadyExistsException(archive.toString());
    }
    BackupArchive.Manifest manifest =
        new BackupArchive.Manifest(
            BackupArchive.Manifest.VERSION,
            content.networkId(),
            KeyFiles.readPublicPart(
                    Objects.requireNonNull(content.keyFiles().get(ProcessFiles.KEY_FILE)))
                .publicKey(),
            Instant.now().toString());
    char[] passphrase = Passphrases.choosePassphrase(archive);
    Map<String, Path> sources = new TreeMap<>(content.otherFiles());
    sources.putAll(content.keyFiles());
    sources.values().removeIf(Files::notExists);
    Path outputDirectory = archive.toAbsolutePath().resolveSibling(".");
    TemporaryFiles.deleteAbandoned(outputDirectory, content.dataDirectory());
    try (TemporaryFiles temporary = new TemporaryFiles()) {
      Path staging = temporary.createDirectory();
      SavedConfig config = new SavedConfig(content.kind().getConfigType(), content.configFile());
      sources.putAll(
          config.exportTlsFiles(content.configFile().toAbsolutePath().resolveSibling(".")));
      sources.put(
          ProcessFiles.CONFIG_FILE,
          Files.writeString(
              staging.resolve(ProcessFiles.CONFIG_FILE),
              Json.writeIndented(config.getProperties())));
      for (String name : content.keyFiles().keySet()) {
        Path keyFile = sources.get(name);
        if (passphrase != null
            && keyFile != null
            && !KeyFiles.readPublicPart(keyFile).encrypted()) {
          KeyFiles.writeKeyFile(staging.resolve(name), KeyFiles.readKeyFile(keyFile), passphrase);
          sources.put(name, staging.resolve(name));
        }
      }
      AdminClient admin = AdminClient.findClient(content.dataDirectory());
      Runnable checkSources =
          admin == null
              ? new StoppedData(content.dataDirectory(), isAwaitingSpace)::requireUnchanged
              : () -> {};
      try {
        sources.putAll(
            admin == null
                ? listStoppedData(content)
                : listStore(temporary.createCheckpoint(admin, content.dataDirectory())));
        if (admin != null && content.kind() == Restoration.Kind.NODE) {
          requireOutputSpace(outputDirectory, content.dataDirectory(), sources.values(), admin);
        }
        BackupArchive.writeArchive(
            archive, temporary.createPartialFile(outputDirectory), manifest, sources, checkSources);
      } catch (IOException | RuntimeException failure) {
        // A store that changes while it is read can look damaged.
        checkSources.run();
        throw failure;
      }
    } catch (CorruptStoreException damage) {
      throw new CommandException(
          damage.getMessage()
              + ". No backup was written. Stop the process and restore an earlier backup"
              + (content.kind() == Restoration.Kind.NODE ? ", or move the store aside." : "."),
          damage);
    }
    return new Written(archive.toString(), new JsonNumber(Files.size(archive)), passphrase != null);
  }

  /** A backup on one of the running node's volumes must leave the node its reserve. */
  private static void requireOutputSpace(
      Path outputDirectory, Path dataDirectory, Collection<Path> sources, AdminClient admin)
      throws IOException, InterruptedException {
    Path store = dataDirectory.resolve(DirectoryLock.STORE_DIRECTORY);
    Path archiveDirectory = Objects.requireNonNullElse(ArchiveLink.findTarget(store), store);
    Object device = DiskBudget.getDevice(outputDirectory);
    if (!device.equals(DiskBudget.getDevice(store))
        && !device.equals(DiskBudget.getDevice(archiveDirectory))) {
      return;
    }
    long requiredBytes = admin.getStatus().disk().reserveBytes();
    for (Path source : sources) {
      requiredBytes += Files.size(source);
    }
    long freeBytes = DiskBudget.measureFreeBytes(outputDirectory);
    if (freeBytes < requiredBytes) {
      throw new CommandException(
          "--output is on a volume of the node with free_bytes=%d, but the backup and the node's reserve need %d. No backup was written. Choose another volume."
              .formatted(freeBytes, requiredBytes));
    }
  }

  /** Only the process of a new network, before its first start, has no store to back up. */
  private static Map<String, Path> listStoppedData(Content content) throws IOException {
    Path dataDirectory = content.dataDirectory();
    Path store = dataDirectory.resolve(DirectoryLock.STORE_DIRECTORY);
    Map<String, Path> files = new TreeMap<>();
    for (Path file : GenesisFiles.listFiles(dataDirectory)) {
      files.put(GENESIS_DATA_DIRECTORY + "/" + dataDirectory.relativize(file), file);
    }
    if (Files.exists(store)) {
      files.putAll(listStore(store));
    } else if (files.isEmpty()
        && Files.notExists(dataDirectory.resolve(ChainRuntime.NEW_NETWORK_FILE))) {
      throw new CommandException(
          "data_directory=%s has no store, so no backup was written. Check that its disk is mounted, or start the process first."
              .formatted(dataDirectory));
    }
    return files;
  }

  /** Verifies a store, and returns its files by their name in the archive. */
  private static Map<String, Path> listStore(Path store) throws IOException {
    StoreFiles.verifyStore(store);
    Map<String, Path> files = new TreeMap<>();
    Path root = store.toRealPath();
    for (Path file : FileTrees.listTree(root)) {
      if (!Files.isDirectory(file) && !file.endsWith(TemporaryFiles.CHECKPOINT_LOCK_FILE)) {
        files.put(DirectoryLock.STORE_DIRECTORY + "/" + root.relativize(file), file);
      }
    }
    for (Path file : ArchiveLink.listLinkedFiles(root)) {
      files.putIfAbsent(DirectoryLock.STORE_DIRECTORY + "/" + file.getFileName(), file);
    }
    return files;
  }
}
