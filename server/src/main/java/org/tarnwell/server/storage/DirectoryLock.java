package org.tarnwell.server.storage;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;

/** Exclusive use of a data directory. The kernel releases the lock when the process ends. */
public final class DirectoryLock implements AutoCloseable {
  private final FileChannel channel;

  /** Creates the directory if it is absent. Throws if another instance holds the lock. */
  public DirectoryLock(Path directory) throws IOException {
    Files.createDirectories(directory);
    channel =
        FileChannel.open(
            directory.resolve("lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
    if (!acquireLock(channel)) {
      channel.close();
      throw new IOException(
          "data_directory="
              + directory
              + " is in use by another process; stop that process or configure a different directory");
    }
  }

  private static boolean acquireLock(FileChannel channel) throws IOException {
    try {
      return channel.tryLock() != null;
    } catch (OverlappingFileLockException exception) {
      return false;
    }
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }
}
