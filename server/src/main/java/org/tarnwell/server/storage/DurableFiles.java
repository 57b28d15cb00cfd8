package org.tarnwell.server.storage;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;

/** File operations that survive power loss once they return. */
public final class DurableFiles {
  private DurableFiles() {}

  /** Syncs a file or a directory. */
  public static void syncPath(Path path) throws IOException {
    try (FileChannel channel = FileChannel.open(path)) {
      channel.force(true);
    }
  }

  /** Syncs the content and size of the file at path, which channel has open. */
  static void syncData(FileChannel channel, Path path) throws IOException {
    try {
      channel.force(false);
    } catch (IOException exception) {
      throw new IOException("cannot sync file=" + path + ": " + exception.getMessage(), exception);
    }
  }

  public static void syncParent(Path path) throws IOException {
    syncPath(Objects.requireNonNull(path.toAbsolutePath().getParent()));
  }

  /** Deletes a file or an empty directory, if it exists. */
  public static void deletePath(Path path) throws IOException {
    if (Files.deleteIfExists(path)) {
      syncParent(path);
    }
  }
}
