package org.tarnwell.server.storage;

import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.zip.CRC32C;

/**
 * The log of all writes (journal/storage.md). Its few files are overwritten in turn, so a sync
 * changes no metadata. One thread writes.
 *
 * <p>A file starts with the format version, its first sequence number, a salt and their CRC32C. A
 * record is the payload's length, the payload, and the CRC32C of the salt, the sequence number and
 * those two. The payload holds, per write, the lengths of the key and the value, then both.
 */
final class WriteAheadLog implements AutoCloseable {
  static final String FILE_SUFFIX = ".wal";
  static final int HEADER_BYTES = 2 * Integer.BYTES + 2 * Long.BYTES;
  private static final int LOG_VERSION = 3;
  private static final int BUFFER_BYTES = 256 * 1024;
  private static final int PAGE_BYTES = 4096;

  /** One is written while the other is flushed. */
  private static final int PREPARED_FILES = 2;

  private final Path directory;
  private final List<LogSegment.File> files = new ArrayList<>();
  private final Deque<LogSegment.File> freeFiles = new ConcurrentLinkedDeque<>();
  private final SecureRandom random = new SecureRandom();
  private final ByteBuffer buffer = ByteBuffer.allocateDirect(BUFFER_BYTES);
  private final ByteBuffer lengths = ByteBuffer.allocate(2 * Integer.BYTES);

  /** The writes of the buffered records, which readers must not find before the file has them. */
  private final List<Map.Entry<byte[], LogSegment.Extent>> unpublished = new ArrayList<>();

  WriteAheadLog(Path directory) {
    this.directory = directory;
  }

  /**
   * Returns the durable segments with the consecutive records after appliedSequence, oldest first.
   * None is appended to again, because a later record may follow its torn one.
   */
  List<LogSegment> recoverSegments(long appliedSequence, long syncedSequence) throws IOException {
    List<LogSegment> candidates = new ArrayList<>();
    try (DirectoryStream<Path> paths = Files.newDirectoryStream(directory, "*" + FILE_SUFFIX)) {
      for (Path path : paths) {
        LogSegment.File file = openFile(path);
        freeFiles.add(file);
        LogSegment segment = LogReader.readHeader(file);
        if (segment != null && segment.firstSequence > appliedSequence) {
          LogReader.readRecords(segment);
          candidates.add(segment);
        }
      }
    }
    // A segment whose first record was torn shares its sequence number with its successor.
    candidates.sort(
        Comparator.<LogSegment>comparingLong(segment -> segment.firstSequence)
            .thenComparingLong(segment -> segment.nextSequence));
    List<LogSegment> recovered = new ArrayList<>();
    long lastSequence = appliedSequence;
    for (LogSegment segment : candidates) {
      if (segment.firstSequence != lastSequence + 1) {
        // A segment is synced before the next one starts.
        throw createLossException(lastSequence, segment.firstSequence - 1);
      }
      if (segment.nextSequence > segment.firstSequence) {
        segment.file.syncData();
        freeFiles.remove(segment.file);
        recovered.add(segment);
        lastSequence = segment.nextSequence - 1;
      }
    }
    if (lastSequence < syncedSequence) {
      throw createLossException(lastSequence, syncedSequence);
    }
    // The process may have died between the creation of a file and the sync of its name.
    DurableFiles.syncPath(directory);
    return recovered;
  }

  private CorruptStoreException createLossException(long lastSequence, long syncedSequence) {
    return new CorruptStoreException(
        directory,
        "log files=%s are readable up to sequence=%d, but sequence=%d was synced"
            .formatted(
                files.stream().map(file -> file.path().getFileName()).sorted().toList(),
                lastSequence,
                syncedSequence),
        null);
  }

  private LogSegment.File openFile(Path path) throws IOException {
    files.add(new LogSegment.File(path, FileChannel.open(path, READ, WRITE)));
    return files.getLast();
  }

  private LogSegment.File createFile() throws IOException {
    for (int number = 1; ; number++) {
      Path path = directory.resolve("%06d%s".formatted(number, FILE_SUFFIX));
      if (Files.notExists(path)) {
        LogSegment.File file = openFile(Files.createFile(path));
        DurableFiles.syncPath(directory);
        return file;
      }
    }
  }

  /**
   * Fills the first files of a new log with zeros, because a sync that allocates a block, even a
   * reserved one, waits for the file system's journal. A further file is slow only in its first
   * use.
   */
  void prepareFiles(long segmentBytes) throws IOException {
    // Larger writes would create larger folios in the page cache, which every sync writes whole.
    ByteBuffer page = ByteBuffer.allocateDirect(PAGE_BYTES);
    while (files.size() < PREPARED_FILES) {
      LogSegment.File file = createFile();
      for (long offset = 0; offset < segmentBytes; ) {
        offset += file.channel().write(page.clear(), offset);
      }
      file.syncData();
      freeFiles.add(file);
    }
  }

  /** The previous segment must be synced. The header is written with the first record. */
  LogSegment createSegment(long firstSequence) throws IOException {
    LogSegment.File file = freeFiles.pollFirst();
    if (file == null) {
      file = createFile();
    }
    LogSegment segment = new LogSegment(file, firstSequence, random.nextLong());
    buffer.put(createHeader(segment));
    return segment;
  }

  /** Frees the file of a segment whose writes are durable in the database. Thread-safe. */
  void retireSegment(LogSegment segment) {
    segment.isRetired = true;
    freeFiles.addFirst(segment.file);
  }

  static ByteBuffer createHeader(LogSegment segment) {
    ByteBuffer header =
        ByteBuffer.allocate(HEADER_BYTES)
            .putInt(LOG_VERSION)
            .putLong(segment.firstSequence)
            .putLong(segment.salt);
    CRC32C checksum = new CRC32C();
    checksum.update(header.array(), 0, header.position());
    return header.putInt((int) checksum.getValue()).flip();
  }

  /** Starts the checksum of the record of segment that has sequence. */
  static CRC32C beginChecksum(LogSegment segment, long sequence) {
    CRC32C checksum = new CRC32C();
    checksum.update(
        ByteBuffer.allocate(2 * Long.BYTES).putLong(segment.salt).putLong(sequence).array());
    return checksum;
  }

  /** Buffers writes as one atomic record, until {@link #writeRecords}. */
  void appendRecord(LogSegment segment, Map<byte[], byte[]> writes) throws IOException {
    int payloadBytes = 0;
    for (Map.Entry<byte[], byte[]> write : writes.entrySet()) {
      payloadBytes =
          Math.addExact(
              payloadBytes, lengths.capacity() + write.getKey().length + write.getValue().length);
    }
    CRC32C checksum = beginChecksum(segment, segment.nextSequence);
    appendBytes(segment, lengths.putInt(0, payloadBytes).array(), Integer.BYTES, checksum);
    for (Map.Entry<byte[], byte[]> write : writes.entrySet()) {
      byte[] key = write.getKey();
      byte[] value = write.getValue();
      int valueLength = Database.isTombstone(value) ? LogSegment.TOMBSTONE_LENGTH : value.length;
      lengths.putInt(0, key.length).putInt(Integer.BYTES, valueLength);
      appendBytes(segment, lengths.array(), lengths.capacity(), checksum);
      appendBytes(segment, key, key.length, checksum);
      long offset = segment.endOffset + buffer.position();
      appendBytes(segment, value, value.length, checksum);
      unpublished.add(
          Map.entry(
              key, new LogSegment.Extent(offset, valueLength, LogSegment.computeChecksum(value))));
    }
    lengths.putInt(0, (int) checksum.getValue());
    appendBytes(segment, lengths.array(), Integer.BYTES, checksum);
    segment.nextSequence++;
  }

  private void appendBytes(LogSegment segment, byte[] bytes, int length, CRC32C checksum)
      throws IOException {
    checksum.update(bytes, 0, length);
    for (int offset = 0; offset < length; ) {
      if (!buffer.hasRemaining()) {
        writeBuffer(segment);
      }
      int count = Math.min(length - offset, buffer.remaining());
      buffer.put(bytes, offset, count);
      offset += count;
    }
  }

  /** Writes the buffered records, without a sync, and shows them to readers. */
  void writeRecords(LogSegment segment) throws IOException {
    writeBuffer(segment);
    unpublished.forEach(write -> segment.extents.put(write.getKey(), write.getValue()));
    unpublished.clear();
  }

  private void writeBuffer(LogSegment segment) throws IOException {
    for (buffer.flip(); buffer.hasRemaining(); ) {
      long offset = segment.endOffset;
      segment.endOffset = offset + segment.file.channel().write(buffer, offset);
    }
    buffer.clear();
  }

  @Override
  public void close() throws IOException {
    for (LogSegment.File file : files) {
      file.channel().close();
    }
  }
}
