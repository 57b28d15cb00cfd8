package org.tarnwell.client;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Set;
import java.util.UUID;

/** Durable writes of files with mode 0600. */
public final class PrivateFiles {
  private PrivateFiles() {}

  /** Throws {@link java.nio.file.FileAlreadyExistsException} if file exists. */
  static void createFile(Path file, byte[] content) throws IOException {
    writeNewFile(file, content);
    syncParent(file);
  }

  /** Creates or replaces file atomically. */
  public static void replaceFile(Path file, byte[] content) throws IOException {
    Path partial = file.resolveSibling(UUID.randomUUID() + ".partial");
    try {
      writeNewFile(partial, content);
      Files.move(partial, file, StandardCopyOption.ATOMIC_MOVE);
    } finally {
      Files.deleteIfExists(partial);
    }
    syncParent(file);
  }

  static void syncParent(Path file) throws IOException {
    try (FileChannel directory = FileChannel.open(file.toAbsolutePath().resolveSibling("."))) {
      directory.force(true);
    }
  }

  private static void writeNewFile(Path file, byte[] content) throws IOException {
    FileChannel channel =
        FileChannel.open(
            file,
            Set.of(StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE),
            PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
    try (channel) {
      ByteBuffer remaining = ByteBuffer.wrap(content);
      while (remaining.hasRemaining()) {
        channel.write(remaining);
      }
      channel.force(true);
    } catch (IOException failure) {
      // An incomplete file would pass for a key, and block every repeat.
      Files.delete(file);
      throw new IOException("cannot write " + file + ": " + failure.getMessage(), failure);
    }
  }
}
