package org.tarnwell.cli.backup;

import java.io.IOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tarnwell.cli.cluster.FileTrees;
import org.tarnwell.cli.cluster.ProcessFiles;
import org.tarnwell.cli.common.AdminClient;
import org.tarnwell.cli.common.CommandException;
import org.tarnwell.cli.common.Passphrases;
import org.tarnwell.client.KeyFiles;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.encoding.JsonNumber;
import org.tarnwell.server.config.TlsConfig;
import org.tarnwell.server.storage.DirectoryLock;

/** Writes the backup of a process that may be running. */
public final class Backups {
  static final String STORE_DIRECTORY = "store";

  /**
   * What a backup holds. The maps give each file's name in the archive; absent files are skipped.
   *
   * @param keyFiles the process's own key is named {@link ProcessFiles#KEY_FILE}
   */
  public record Content(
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
    Path staging = Files.createTempDirectory("tarnwell-backup-");
    try {
      for (String name : content.keyFiles().keySet()) {
        Path keyFile = sources.get(name);
        if (passphrase != null
            && keyFile != null
            && !KeyFiles.readPublicPart(keyFile).encrypted()) {
          KeyFiles.writeKeyFile(staging.resolve(name), KeyFiles.readKeyFile(keyFile), passphrase);
          sources.put(name, staging.resolve(name));
        }
      }
      writeWithStore(archive, manifest, sources, content.dataDirectory());
    } finally {
      FileTrees.deleteTree(staging);
    }
    return new Written(archive.toString(), new JsonNumber(Files.size(archive)), passphrase != null);
  }

  /**
   * Returns the TLS files that lie beside configFile, as those that genesis issues do: nothing can
   * replace them. Files elsewhere belong to a tool that renews them.
   */
  public static Map<String, Path> listTlsFiles(
      Path configFile, @Nullable TlsConfig tls, @Nullable String authorityFile) {
    Map<String, Path> files = new HashMap<>();
    Stream.concat(
            Stream.ofNullable(authorityFile),
            tls == null ? Stream.empty() : Stream.of(tls.certificateFile(), tls.privateKeyFile()))
        .filter(name -> !name.contains("/"))
        .forEach(name -> files.put(name, configFile.resolveSibling(name)));
    return files;
  }

  private static void writeWithStore(
      Path archive, BackupArchive.Manifest manifest, Map<String, Path> sources, Path dataDirectory)
      throws IOException, InterruptedException {
    AdminClient admin = AdminClient.findClient(dataDirectory);
    if (admin != null) {
      Path checkpoint = admin.createCheckpoint(dataDirectory);
      try {
        sources.put(STORE_DIRECTORY, checkpoint);
        BackupArchive.writeArchive(archive, manifest, sources);
      } finally {
        FileTrees.deleteTree(checkpoint);
      }
      return;
    }
    // The lock proves that the process is stopped, and keeps it stopped during the copy.
    try (DirectoryLock _ = new DirectoryLock(dataDirectory)) {
      if (Files.exists(dataDirectory.resolve(STORE_DIRECTORY))) {
        sources.put(STORE_DIRECTORY, dataDirectory.resolve(STORE_DIRECTORY));
      }
      BackupArchive.writeArchive(archive, manifest, sources);
    }
  }
}
