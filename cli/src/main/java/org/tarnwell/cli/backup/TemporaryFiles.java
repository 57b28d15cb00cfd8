package org.tarnwell.cli.backup;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import org.tarnwell.cli.cluster.FileTrees;
import org.tarnwell.cli.common.AdminClient;
import org.tarnwell.server.storage.DirectoryLock;

/**
 * The temporary files of one backup. They are deleted when it ends, also by SIGTERM. After SIGKILL
 * the next backup deletes them: each is written only under a lock, so one that has content and no
 * lock is abandoned. A checkpoint that an operator requested has no lock file, and stays.
 */
final class TemporaryFiles implements AutoCloseable {
  static final String CHECKPOINT_LOCK_FILE = "backup.lock";

  /** A locked file. Closing any other channel to path would release the lock. */
  record LockedFile(Path path, FileChannel channel) {}

  private final List<Path> paths = new ArrayList<>();
  private final List<FileChannel> channels = new ArrayList<>();
  private final Thread shutdownHook = new Thread(this::deleteOnShutdown);
  private boolean isClosed;

  TemporaryFiles() {
    Runtime.getRuntime().addShutdownHook(shutdownHook);
  }

  static void deleteAbandoned(Path outputDirectory, Path dataDirectory) throws IOException {
    deleteUnlocked(outputDirectory, "backup[0-9]+\\.partial", path -> path);
    if (Files.isDirectory(dataDirectory)) {
      deleteUnlocked(dataDirectory, "checkpoint-.*", path -> path.resolve(CHECKPOINT_LOCK_FILE));
    }
  }

  private static void deleteUnlocked(Path directory, String pattern, UnaryOperator<Path> toLockFile)
      throws IOException {
    if (!Files.isReadable(directory)) {
      return;
    }
    try (DirectoryStream<Path> entries =
        Files.newDirectoryStream(
            directory, entry -> String.valueOf(entry.getFileName()).matches(pattern))) {
      for (Path entry : entries) {
        Path lockFile = toLockFile.apply(entry);
        try {
          if (Files.isWritable(lockFile)
              && Files.size(lockFile) > 0
              && !DirectoryLock.isFileLocked(lockFile)) {
            FileTrees.deleteTree(entry);
          }
        } catch (NoSuchFileException _) {
          // A concurrent backup has deleted it.
        }
      }
    }
  }

  /** Returns a new directory that only this user can read. */
  synchronized Path createDirectory() throws IOException {
    requireOpen();
    paths.add(Files.createTempDirectory("tarnwell-backup-"));
    return paths.getLast();
  }

  /** Returns a new, empty file with mode 0600. */
  synchronized LockedFile createPartialFile(Path outputDirectory) throws IOException {
    requireOpen();
    paths.add(Files.createTempFile(outputDirectory, "backup", ".partial"));
    return new LockedFile(paths.getLast(), lockFile(FileChannel.open(paths.getLast(), WRITE)));
  }

  /** A shutdown waits for the request, because only its answer names the checkpoint. */
  synchronized Path createCheckpoint(AdminClient admin, Path dataDirectory)
      throws IOException, InterruptedException {
    requireOpen();
    Path checkpoint = admin.createCheckpoint(dataDirectory);
    paths.add(checkpoint);
    lockFile(FileChannel.open(checkpoint.resolve(CHECKPOINT_LOCK_FILE), CREATE_NEW, WRITE))
        .write(ByteBuffer.allocate(1));
    return checkpoint;
  }

  private FileChannel lockFile(FileChannel channel) throws IOException {
    channels.add(channel);
    var _ = channel.lock();
    return channel;
  }

  private void requireOpen() throws IOException {
    if (isClosed) {
      throw new IOException("the backup was interrupted");
    }
  }

  private synchronized void deleteFiles() throws IOException {
    isClosed = true;
    try {
      // The archive goes first, so that it cannot be completed from a partly deleted checkpoint.
      while (!paths.isEmpty()) {
        FileTrees.deleteTree(paths.removeLast());
      }
    } finally {
      for (FileChannel channel : channels) {
        channel.close();
      }
    }
  }

  private void deleteOnShutdown() {
    try {
      deleteFiles();
    } catch (IOException failure) {
      System.err.println("tarnwell: cannot delete a temporary file: " + failure.getMessage());
    }
  }

  @Override
  public void close() throws IOException {
    deleteFiles();
    try {
      Runtime.getRuntime().removeShutdownHook(shutdownHook);
    } catch (IllegalStateException _) {
      // The shutdown has begun.
    }
  }
}
