package org.tarnwell.server.admin;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermissions;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.encoding.Json;
import org.tarnwell.server.runtime.ConfigFiles;
import org.tarnwell.server.storage.ArchiveLink;
import org.tarnwell.server.storage.DirectoryLock;

/**
 * The content of {@code admin.json} in a data directory: the loopback admin listener of the process
 * that runs there. The token is new at each start, so a stale file reveals nothing of value.
 */
public record AdminEndpoint(String url, String token) {
  static final String CHECKPOINT_PREFIX = ArchiveLink.CHECKPOINT_PREFIX;

  /** Returns null unless a live process holds the directory and has bound its listener. */
  public static @Nullable AdminEndpoint findEndpoint(Path dataDirectory) throws IOException {
    Path file = dataDirectory.resolve(DirectoryLock.ENDPOINT_FILE);
    return Files.exists(file) && DirectoryLock.isLocked(dataDirectory) && Files.exists(file)
        ? ConfigFiles.readJson(AdminEndpoint.class, file)
        : null;
  }

  /** Returns the checkpoint that a response names, or throws if directory is anything else. */
  public static Path resolveCheckpoint(Path dataDirectory, String directory) throws IOException {
    String name = directory.substring(directory.lastIndexOf('/') + 1);
    if (!name.matches(CHECKPOINT_PREFIX + "[0-9a-f-]{36}")
        || !Files.isDirectory(dataDirectory.resolve(name), LinkOption.NOFOLLOW_LINKS)) {
      throw new IOException(
          "the admin listener named no checkpoint in data_directory=" + dataDirectory);
    }
    return dataDirectory.resolve(name);
  }

  void writeFile(Path dataDirectory) {
    Path temporary = dataDirectory.resolve(DirectoryLock.ENDPOINT_FILE + ".tmp");
    try {
      Files.deleteIfExists(temporary);
      Files.createFile(
          temporary,
          PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
      Files.write(temporary, Json.writeValue(this));
      Files.move(
          temporary,
          dataDirectory.resolve(DirectoryLock.ENDPOINT_FILE),
          StandardCopyOption.ATOMIC_MOVE);
    } catch (IOException exception) {
      throw new UncheckedIOException(
          "cannot write file=" + temporary + ": " + exception, exception);
    }
  }

  @Override
  public String toString() {
    return "AdminEndpoint[url=" + url + "]";
  }
}
