package org.tarnwell.server.storage;

import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.NavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.zip.CRC32C;

/**
 * One use of a log file, and the index of the newest value of each key in it. The values stay in
 * the page cache, so that they never reach the heap's old generation. Thread-safe for readers.
 */
final class LogSegment {
  /** The length that marks a deletion. */
  static final int TOMBSTONE_LENGTH = -1;

  /** A log file, which stays open. */
  record File(Path path, FileChannel channel) {
    void syncData() throws IOException {
      DurableFiles.syncData(channel, path);
    }
  }

  /** The position and checksum of a value in the file. */
  record Extent(long offset, int length, int checksum) {
    boolean isTombstone() {
      return length == TOMBSTONE_LENGTH;
    }
  }

  final File file;
  final long firstSequence;

  /** Enters every record's checksum, so that no bytes of an earlier use pass as a record. */
  final long salt;

  final NavigableMap<byte[], Extent> extents = new ConcurrentSkipListMap<>(Arrays::compareUnsigned);

  /** The writer's position, which other threads read only once the segment is sealed. */
  long nextSequence;

  volatile long endOffset;

  /** The offset of the record after the last damage that a reader skipped, or 0. */
  long damageEndOffset;

  /** Whether the database holds the segment's writes, so that the file may be overwritten. */
  volatile boolean isRetired;

  LogSegment(File file, long firstSequence, long salt) {
    this.file = file;
    this.firstSequence = firstSequence;
    this.nextSequence = firstSequence;
    this.salt = salt;
  }

  /** Copies the first byteCount bytes to a new file of the same name in directory. */
  void copyRecords(Path directory, long byteCount) throws IOException {
    try (FileChannel copy =
        FileChannel.open(
            directory.resolve(file.path().getFileName()),
            StandardOpenOption.CREATE_NEW,
            StandardOpenOption.WRITE)) {
      for (long offset = 0; offset < byteCount; ) {
        long copiedBytes = file.channel().transferTo(offset, byteCount - offset, copy);
        if (copiedBytes == 0) {
          throw new EOFException("file=" + file.path() + " has no byte at offset=" + offset);
        }
        offset += copiedBytes;
      }
      copy.force(true);
    }
    DurableFiles.syncPath(directory);
  }

  /** Returns the bytes at extent, unchecked. */
  byte[] readBytes(Extent extent) throws IOException {
    ByteBuffer value = ByteBuffer.allocate(extent.length());
    try {
      readFully(file.channel(), file.path(), value, extent.offset());
    } catch (EOFException exception) {
      throw new CorruptStoreException(file.path(), "the file is truncated", exception);
    }
    return value.array();
  }

  byte[] requireIntact(Extent extent, byte[] value) {
    if (computeChecksum(value) != extent.checksum()) {
      throw new CorruptStoreException(
          file.path(), "the value at offset=" + extent.offset() + " fails its checksum", null);
    }
    return value;
  }

  static int computeChecksum(byte[] value) {
    CRC32C checksum = new CRC32C();
    checksum.update(value);
    return (int) checksum.getValue();
  }

  /** Throws {@link CorruptStoreException} for an unreadable sector. */
  static void readFully(FileChannel channel, Path path, ByteBuffer target, long offset)
      throws IOException {
    try {
      while (target.hasRemaining()) {
        if (channel.read(target, offset + target.position()) < 0) {
          throw new EOFException("no byte at offset=" + (offset + target.position()));
        }
      }
    } catch (IOException failure) {
      UnreadableSectors.throwIfDamaged(
          path, offset + target.position(), target.remaining(), failure);
      throw failure;
    }
  }
}
