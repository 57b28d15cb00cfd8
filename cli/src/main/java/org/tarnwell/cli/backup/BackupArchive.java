package org.tarnwell.cli.backup;

import java.io.BufferedOutputStream;
import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Map;
import java.util.Objects;
import java.util.zip.CRC32;
import java.util.zip.CheckedInputStream;
import java.util.zip.Deflater;
import java.util.zip.ZipEntry;
import java.util.zip.ZipException;
import java.util.zip.ZipFile;
import java.util.zip.ZipOutputStream;
import org.tarnwell.cli.cluster.FileTrees;
import org.tarnwell.cli.common.CommandException;
import org.tarnwell.cli.common.JsonFiles;
import org.tarnwell.client.Texts;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.crypto.PublicKey;
import org.tarnwell.protocol.encoding.Json;
import org.tarnwell.server.storage.DurableFiles;

/** A backup: a ZIP file with a manifest, a process's key and configuration, and its data. */
final class BackupArchive {
  static final String MANIFEST_FILE = "backup.json";

  /** Identifies the owner of a backup. operatorKey is the key of the node, or of the chain. */
  record Manifest(int version, Hash networkId, PublicKey operatorKey, String createdAt) {
    static final int VERSION = 1;

    Manifest {
      if (version != VERSION) {
        throw new IllegalArgumentException(
            "version=" + version + " is unsupported; expected " + VERSION);
      }
    }
  }

  private BackupArchive() {}

  /**
   * Writes a new archive with mode 0600. It appears complete and durable, or not at all.
   *
   * @param sources files, by their name in the archive
   * @param checkSources runs after the copy, and throws to cancel the archive
   */
  static void writeArchive(
      Path archive,
      TemporaryFiles.LockedFile partial,
      Manifest manifest,
      Map<String, Path> sources,
      Runnable checkSources)
      throws IOException {
    try (ZipOutputStream zip =
        new ZipOutputStream(
            new BufferedOutputStream(Channels.newOutputStream(partial.channel()), 1 << 16))) {
      // Keys, hashes and signatures do not compress.
      zip.setLevel(Deflater.NO_COMPRESSION);
      zip.putNextEntry(new ZipEntry(MANIFEST_FILE));
      zip.write(Json.writeValue(manifest));
      for (Map.Entry<String, Path> source : sources.entrySet()) {
        zip.putNextEntry(new ZipEntry(source.getKey()));
        Files.copy(source.getValue(), zip);
      }
      checkSources.run();
      zip.finish();
      zip.flush();
      partial.channel().force(true);
      Files.move(partial.path(), archive);
    }
    DurableFiles.syncParent(archive);
  }

  /** Extracts into an empty directory, checks every checksum, and syncs the files. */
  static Manifest extractArchive(Path archive, Path directory) throws IOException {
    Path root = directory.toRealPath();
    try (ZipFile zip = new ZipFile(archive.toFile())) {
      if (zip.getEntry(MANIFEST_FILE) == null) {
        throw new ZipException(MANIFEST_FILE + " is missing");
      }
      for (ZipEntry entry : zip.stream().toList()) {
        Path file = root.resolve(entry.getName()).normalize();
        if (!file.startsWith(root) || file.equals(root)) {
          throw new ZipException(
              "entry=" + Texts.escapeControls(entry.getName()) + " is outside the archive");
        }
        Files.createDirectories(Objects.requireNonNull(file.getParent()));
        try (CheckedInputStream input =
            new CheckedInputStream(zip.getInputStream(entry), new CRC32())) {
          Files.copy(input, file);
          Files.setPosixFilePermissions(file, PosixFilePermissions.fromString("rw-------"));
          if (input.getChecksum().getValue() != entry.getCrc()) {
            throw new ZipException("entry=" + entry.getName() + " fails its checksum");
          }
        }
      }
    } catch (ZipException | java.io.EOFException damaged) {
      throw new CommandException(
          archive + " is not an intact backup (" + damaged.getMessage() + "). Nothing was changed.",
          damaged);
    }
    FileTrees.syncTree(root);
    return JsonFiles.readFile(Manifest.class, root.resolve(MANIFEST_FILE), "a backup manifest");
  }
}
