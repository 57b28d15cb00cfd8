package org.tarnwell.server.storage;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.rocksdb.RocksDBException;

/**
 * Distinguishes an unreadable sector, which is damage, from any other failed read. A node gives up
 * a damaged store, so a fault of a whole device, which many nodes may share, must not count.
 */
public final class UnreadableSectors {
  /** Neither the JDK nor RocksDB exposes errno. The launchers set the locale of this text. */
  private static final String EIO_MESSAGE = "Input/output error";

  private static final Pattern ROCKSDB_READ_ERROR =
      Pattern.compile(
          "While (?:pread offset (\\d+) len (\\d+)|reading file sequentially): .*?([^/]+): "
              + EIO_MESSAGE);

  private static final int BUFFER_BYTES = 64 * 1024;

  private UnreadableSectors() {}

  /** Returns the content of file. An unreadable sector is a {@link CorruptStoreException}. */
  public static byte[] readFile(Path file) throws IOException {
    try {
      return Files.readAllBytes(file);
    } catch (IOException failure) {
      throwIfDamaged(file, 0, Long.MAX_VALUE, failure);
      throw failure;
    }
  }

  /** As {@link #readFile}, for up to maxLength bytes from offset. */
  public static byte[] readRange(Path file, long offset, int maxLength) throws IOException {
    try (FileChannel channel = FileChannel.open(file)) {
      return Channels.newInputStream(channel.position(offset)).readNBytes(maxLength);
    } catch (IOException failure) {
      throwIfDamaged(file, offset, maxLength, failure);
      throw failure;
    }
  }

  /** Throws {@link CorruptStoreException} if an unreadable sector in the range caused failure. */
  static void throwIfDamaged(Path file, long offset, long length, IOException failure) {
    if (EIO_MESSAGE.equals(failure.getMessage())) {
      repeatRead(file, offset, length, failure);
    }
  }

  /** Throws {@link CorruptStoreException} if an unreadable sector in directory caused failure. */
  static void throwIfDamaged(Path directory, RocksDBException failure) {
    Matcher matcher = ROCKSDB_READ_ERROR.matcher(String.valueOf(failure.getMessage()));
    if (matcher.find()) {
      boolean hasRange = matcher.group(1) != null;
      repeatRead(
          directory.resolve(matcher.group(3)),
          hasRange ? Long.parseLong(matcher.group(1)) : 0,
          hasRange ? Long.parseLong(matcher.group(2)) : Long.MAX_VALUE,
          failure);
    }
  }

  /** The range is damaged only if it fails with EIO again after the device has synced a write. */
  private static void repeatRead(Path file, long offset, long length, Exception failure) {
    try (FileChannel channel = FileChannel.open(file)) {
      probeDevice(file);
      if (!isReadable(channel, offset, length)) {
        throw new CorruptStoreException(
            file, "a read from offset=" + offset + " fails repeatedly: " + EIO_MESSAGE, failure);
      }
    } catch (IOException inconclusive) {
      failure.addSuppressed(inconclusive);
    }
  }

  private static void probeDevice(Path sibling) throws IOException {
    Path probeFile = sibling.resolveSibling("probe-" + UUID.randomUUID());
    try (FileChannel probe = FileChannel.open(probeFile, CREATE_NEW, WRITE, DELETE_ON_CLOSE)) {
      probe.write(ByteBuffer.allocate(1));
      probe.force(true);
    }
  }

  /** Returns false for EIO, and throws any other error. */
  private static boolean isReadable(FileChannel channel, long offset, long length)
      throws IOException {
    ByteBuffer buffer = ByteBuffer.allocate(BUFFER_BYTES);
    try {
      for (long byteCount = 0; byteCount < length; byteCount += buffer.position()) {
        buffer.clear().limit((int) Math.min(BUFFER_BYTES, length - byteCount));
        if (channel.read(buffer, offset + byteCount) < 0) {
          break;
        }
      }
      return true;
    } catch (IOException exception) {
      if (EIO_MESSAGE.equals(exception.getMessage())) {
        return false;
      }
      throw exception;
    }
  }
}
