package org.tarnwell.server.storage;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;

/**
 * Exclusive use of a data directory. The kernel releases the lock when the process ends. An open
 * store also locks its {@link SyncMarker}, so deleting the lock file admits no second process.
 */
public final class DirectoryLock implements AutoCloseable {
  /** Describes the process that holds the lock, and is deleted when another takes it. */
  public static final String ENDPOINT_FILE = "admin.json";

  public static final String STORE_DIRECTORY = "store";

  private static final String LOCK_FILE = "lock";

  private final Path directory;
  private final FileChannel channel;

  /** Creates the directory if it is absent. Throws if another instance holds the lock. */
  public DirectoryLock(Path directory) throws IOException {
    try {
      this.directory = Files.createDirectories(directory);
      channel =
          FileChannel.open(
              directory.resolve(LOCK_FILE), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
    } catch (IOException exception) {
      throw new UncheckedIOException(
          "cannot lock data_directory=" + directory + ": " + exception, exception);
    }
    requireLock(channel, directory);
    if (isStoreOpen(directory)) {
      channel.close();
      throw createInUseException(directory);
    }
    Files.deleteIfExists(directory.resolve(ENDPOINT_FILE));
  }

  /** Locks the file of channel, which is in directory, or closes channel and throws. */
  static void requireLock(FileChannel channel, Path directory) throws IOException {
    if (!acquireLock(channel)) {
      channel.close();
      throw createInUseException(directory);
    }
  }

  private static IOException createInUseException(Path directory) {
    return new StoreRefusedException(
        "data_directory="
            + directory
            + " is in use by another process; stop that process or configure a different directory");
  }

  /** Returns whether a process holds directory. */
  public static boolean isLocked(Path directory) throws IOException {
    return isFileLocked(directory.resolve(LOCK_FILE)) || isStoreOpen(directory);
  }

  private static boolean isStoreOpen(Path directory) throws IOException {
    return isFileLocked(directory.resolve(STORE_DIRECTORY).resolve(SyncMarker.FILE_NAME));
  }

  /** Returns whether file exists and a process holds a lock on it. */
  public static boolean isFileLocked(Path file) throws IOException {
    try (FileChannel probe = FileChannel.open(file, StandardOpenOption.WRITE)) {
      return !acquireLock(probe);
    } catch (NoSuchFileException _) {
      return false;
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
    try (channel) {
      Files.deleteIfExists(directory.resolve(ENDPOINT_FILE));
    }
  }
}
