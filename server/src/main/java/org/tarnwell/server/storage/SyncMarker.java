package org.tarnwell.server.storage;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.zip.CRC32C;

/**
 * The file that holds a store's format version and the newest sequence number known to be synced.
 * Log recovery stops at the first damaged record; this number tells a torn, never acknowledged tail
 * from lost data. It is synced after the records that it counts, and before they are acknowledged
 * (journal/storage.md).
 */
final class SyncMarker implements AutoCloseable {
  static final String FILE_NAME = "SYNCED";
  static final int FORMAT_VERSION = 5;

  /** The files of this and each later version are a subset of those of the current one. */
  private static final int OLDEST_COMPATIBLE_VERSION = 3;

  private static final int CHECKED_CONVERSION_VERSION = 4;

  /** Formats 1 and 2 both wrote this version, and a sequence number of RocksDB's own log. */
  private static final int OLD_VERSION = 1;

  private static final int SEQUENCE_OFFSET = Long.BYTES;
  private static final int SIZE_BYTES = 2 * Long.BYTES;

  private final Path file;
  private final FileChannel channel;
  private final ByteBuffer content;

  /** Creates the file of a store that has no data. */
  static void createIfNew(Path directory) throws IOException {
    Path file = directory.resolve(FILE_NAME);
    if (Files.notExists(file) && !StoreFiles.hasDataFiles(directory)) {
      createFile(file, 0);
    }
  }

  /** Locks the file until {@link #close}: see {@link DirectoryLock}. */
  SyncMarker(Path directory) throws IOException {
    this(directory, true);
  }

  SyncMarker(Path directory, boolean isExclusive) throws IOException {
    file = directory.resolve(FILE_NAME);
    if (Files.notExists(file)) {
      throw new CorruptStoreException(directory, "file=" + FILE_NAME + " is missing", null);
    }
    content = readContent(directory, file);
    channel = FileChannel.open(file, StandardOpenOption.WRITE);
    if (isExclusive) {
      DirectoryLock.requireLock(channel, directory);
    }
  }

  private static ByteBuffer readContent(Path directory, Path file) throws IOException {
    if (Files.size(file) != SIZE_BYTES) {
      throw new CorruptStoreException(
          directory,
          "file=" + FILE_NAME + " has size=" + Files.size(file) + "; expected " + SIZE_BYTES,
          null);
    }
    ByteBuffer content = ByteBuffer.wrap(UnreadableSectors.readFile(file));
    // The check value tells a damaged version, which means lost state, from another release's
    // store.
    int version = content.getInt(0);
    if (content.getInt(Integer.BYTES) != computeCheckValue(version)) {
      throw new CorruptStoreException(
          directory, "file=" + FILE_NAME + " has a damaged version", null);
    }
    if (version != OLD_VERSION
        && (version < OLDEST_COMPATIBLE_VERSION || version > FORMAT_VERSION)) {
      throw new StoreRefusedException(
          "file="
              + file
              + " has format version="
              + version
              + "; this release reads version "
              + FORMAT_VERSION);
    }
    return content;
  }

  /**
   * Version 1 has its complement. Others have a checksum, since inverted bytes keep a complement
   * valid.
   */
  static int computeCheckValue(int version) {
    CRC32C checksum = new CRC32C();
    checksum.update(ByteBuffer.allocate(Integer.BYTES).putInt(version).array());
    return version == OLD_VERSION ? ~version : (int) checksum.getValue();
  }

  static void createFile(Path file, long sequence) throws IOException {
    Path temporary = file.resolveSibling(FILE_NAME + ".tmp");
    Files.write(
        temporary,
        ByteBuffer.allocate(SIZE_BYTES)
            .putInt(FORMAT_VERSION)
            .putInt(computeCheckValue(FORMAT_VERSION))
            .putLong(sequence)
            .array());
    DurableFiles.syncPath(temporary);
    Files.move(temporary, file, StandardCopyOption.ATOMIC_MOVE);
    DurableFiles.syncParent(file);
  }

  boolean isOldVersion() {
    return content.getInt(0) == OLD_VERSION;
  }

  /** Returns whether a conversion in progress was begun by a release that detects its losses. */
  boolean hasCheckedConversion() {
    return content.getInt(0) >= CHECKED_CONVERSION_VERSION;
  }

  /** Makes earlier releases refuse the store. */
  void upgradeVersion() throws IOException {
    if (content.getInt(0) != FORMAT_VERSION) {
      long sequence = isOldVersion() ? 0 : getSequence();
      content.putInt(0, FORMAT_VERSION).putInt(Integer.BYTES, computeCheckValue(FORMAT_VERSION));
      writeSequence(sequence);
    }
  }

  long getSequence() {
    return content.getLong(SEQUENCE_OFFSET);
  }

  /** Makes sequence durable. The file lies within one sector, so the write is atomic. */
  void writeSequence(long sequence) throws IOException {
    content.putLong(SEQUENCE_OFFSET, sequence).rewind();
    while (content.hasRemaining()) {
      channel.write(content, content.position());
    }
    DurableFiles.syncData(channel, file);
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }
}
