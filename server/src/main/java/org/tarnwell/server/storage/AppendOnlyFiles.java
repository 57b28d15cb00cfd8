package org.tarnwell.server.storage;

import static java.nio.file.StandardOpenOption.WRITE;

import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.tarnwell.server.runtime.DescriptorBudget;

/**
 * The numbered files with one suffix, into which the database points. Each holds one stream of one
 * ledger. Reads are thread-safe; one thread writes.
 */
final class AppendOnlyFiles implements AutoCloseable {
  /** The ledger of an archive file of format 3, which holds the updates of all ledgers. */
  static final int ANY_LEDGER = -1;

  private static final int MAX_FILE_BYTES = 1 << 30;
  private static final int BUFFER_BYTES = 256 * 1024;
  private static final int MAX_IDLE_READERS = 64;

  /**
   * What the database stores about a file.
   *
   * @param size the bytes that the database relies on; 0 for a file that is to be deleted
   * @param releasedBytes the bytes to which nothing points any more
   */
  record FileRow(int ledger, int size, int releasedBytes) {
    static FileRow decodeRow(byte[] value) {
      ByteBuffer fields = ByteBuffer.wrap(value);
      int size = fields.getInt();
      return fields.hasRemaining()
          ? new FileRow(fields.getInt(), size, fields.getInt())
          : new FileRow(ANY_LEDGER, size, 0);
    }

    byte[] encodeRow() {
      return ByteBuffer.allocate(3 * Integer.BYTES)
          .putInt(size)
          .putInt(ledger)
          .putInt(releasedBytes)
          .array();
    }
  }

  /** Values that are deleted together, and therefore share files. */
  record StreamId(int ledger, int table, long number) {}

  record Position(int fileNumber, int offset) {}

  private final Path directory;
  private final Path newFileDirectory;
  private final String suffix;

  /** The files in directory at the start, which stay there. */
  private final Set<Path> localFiles = new HashSet<>();

  /** By file number. A changed row is ahead of the database until the next batch. */
  private final NavigableMap<Integer, FileRow> files = new ConcurrentSkipListMap<>();

  /** By file number, least recently used first. A file is absent while a thread reads it. */
  private final LinkedHashMap<Integer, LogSegment.File> idleReaders = new LinkedHashMap<>();

  private final int maxIdleReaderCount =
      DescriptorBudget.STORE_FILES.limitCount(4 * MAX_IDLE_READERS) / 4;

  /** The number of the file that takes each stream's next bytes. */
  private final Map<StreamId, Integer> currentNumbers = new HashMap<>();

  /** By file number, the files that have grown since the last sync. */
  private final Map<Integer, FileChannel> writers = new HashMap<>();

  private final Set<Integer> changedNumbers = new HashSet<>();
  private final Set<Integer> obsoleteNumbers = new HashSet<>();

  /** The unwritten bytes, which belong at bufferPosition. */
  private @Nullable ByteBuffer buffer;

  private Position bufferPosition = new Position(0, 0);

  /** Never decreases, because a reader may still hold a deleted file. */
  private int lastNumber;

  /** Writes go to new files, because a checkpoint may share the existing ones. */
  AppendOnlyFiles(
      Path directory, Path newFileDirectory, String suffix, Map<Integer, FileRow> storedFiles)
      throws IOException {
    this.directory = directory;
    this.newFileDirectory = newFileDirectory;
    this.suffix = suffix;
    try (DirectoryStream<Path> paths = Files.newDirectoryStream(directory, "*" + suffix)) {
      paths.forEach(localFiles::add);
    }
    if (!storedFiles.isEmpty()) {
      ArchiveLink.requireMounted(newFileDirectory);
    }
    for (Map.Entry<Integer, FileRow> file : storedFiles.entrySet()) {
      lastNumber = Math.max(lastNumber, file.getKey());
      Path path = getPath(file.getKey());
      int size = file.getValue().size();
      if (size == 0) {
        obsoleteNumbers.add(file.getKey());
      } else if (StoreFiles.isMissingOrShorter(path, size)) {
        throw new CorruptStoreException(
            path, "the file is missing or shorter than size=" + size, null);
      } else {
        files.put(file.getKey(), file.getValue());
      }
    }
  }

  Path getPath(int number) {
    String name = "%06d%s".formatted(number, suffix);
    Path local = directory.resolve(name);
    return localFiles.contains(local) ? local : newFileDirectory.resolve(name);
  }

  /** Returns the size of the files that are outside the store's directory. */
  long getLinkedBytes() {
    return newFileDirectory.equals(directory)
        ? 0
        : files.entrySet().stream()
            .filter(file -> !localFiles.contains(getPath(file.getKey())))
            .mapToLong(file -> file.getValue().size())
            .sum();
  }

  Map<Integer, Long> getBytesByLedger() {
    return files.values().stream()
        .collect(Collectors.groupingBy(FileRow::ledger, Collectors.summingLong(FileRow::size)));
  }

  /**
   * Adds the files to the checkpoint in target, and appends to none of them again. A hard link
   * cannot cross volumes.
   */
  void linkFiles(Path target) throws IOException {
    currentNumbers.clear();
    for (int number : files.keySet()) {
      Path file = getPath(number);
      Path link = target.resolve(file.getFileName());
      if (directory.equals(file.getParent())) {
        Files.createLink(link, file);
      } else {
        Files.createSymbolicLink(link, file.toAbsolutePath());
      }
    }
  }

  /**
   * Appends bytes, and returns their position. A stream keeps its file until the next {@link
   * #syncFiles}, unless a part of that file is released.
   */
  Position appendBytes(StreamId stream, byte[] bytes) throws IOException {
    int number = openWriter(stream);
    FileRow row = Objects.requireNonNull(files.get(number));
    if (buffer == null) {
      buffer = ByteBuffer.allocateDirect(BUFFER_BYTES);
    }
    if (number != bufferPosition.fileNumber()) {
      writeBuffer();
      bufferPosition = new Position(number, row.size());
    }
    for (int offset = 0; offset < bytes.length; ) {
      if (!buffer.hasRemaining()) {
        writeBuffer();
      }
      int count = Math.min(bytes.length - offset, buffer.remaining());
      buffer.put(bytes, offset, count);
      offset += count;
    }
    putRow(
        number,
        new FileRow(row.ledger(), Math.addExact(row.size(), bytes.length), row.releasedBytes()));
    return new Position(number, row.size());
  }

  private void writeBuffer() throws IOException {
    if (buffer == null || buffer.position() == 0) {
      return;
    }
    FileChannel target = Objects.requireNonNull(writers.get(bufferPosition.fileNumber()));
    for (buffer.flip(); buffer.hasRemaining(); ) {
      target.write(buffer, (long) bufferPosition.offset() + buffer.position());
    }
    bufferPosition =
        new Position(bufferPosition.fileNumber(), bufferPosition.offset() + buffer.limit());
    buffer.clear();
  }

  private void putRow(int number, FileRow row) {
    files.put(number, row);
    changedNumbers.add(number);
  }

  /** Returns the number of the file for stream's next bytes, which writers then holds. */
  private int openWriter(StreamId stream) throws IOException {
    Integer number = currentNumbers.get(stream);
    if (number == null) {
      number = ++lastNumber;
      // A crash may have left one to which nothing points.
      Files.deleteIfExists(getPath(number));
      Files.createFile(getPath(number));
      DurableFiles.syncParent(getPath(number));
      putRow(number, new FileRow(stream.ledger(), 0, 0));
      currentNumbers.put(stream, number);
    }
    if (!writers.containsKey(number)) {
      try {
        writers.put(number, FileChannel.open(getPath(number), WRITE));
      } catch (NoSuchFileException exception) {
        throw createMissingException(number, exception);
      }
    }
    return number;
  }

  /** Records that nothing points to length bytes of a file, which then takes no more. */
  void releaseBytes(int number, int length) {
    FileRow row = Objects.requireNonNull(files.get(number));
    putRow(number, new FileRow(row.ledger(), row.size(), row.releasedBytes() + length));
    currentNumbers.values().remove(number);
  }

  void releaseLedger(int ledger) {
    files.forEach(
        (number, row) -> {
          if (row.ledger() == ledger) {
            releaseBytes(number, row.size() - row.releasedBytes());
          }
        });
  }

  /** Makes the appended bytes durable. Returns the rows that have changed, by file number. */
  Map<Integer, FileRow> syncFiles() throws IOException {
    writeBuffer();
    for (int number : List.copyOf(writers.keySet())) {
      try (FileChannel writer = Objects.requireNonNull(writers.remove(number))) {
        DurableFiles.syncData(writer, getPath(number));
      }
    }
    Map<Integer, FileRow> changed = new HashMap<>();
    for (int number : changedNumbers) {
      FileRow row = Objects.requireNonNull(files.get(number));
      if (row.releasedBytes() == row.size()) {
        files.remove(number);
        obsoleteNumbers.add(number);
        row = new FileRow(row.ledger(), 0, 0);
      } else if (row.size() >= MAX_FILE_BYTES) {
        currentNumbers.values().remove(number);
      }
      changed.put(number, row);
    }
    changedNumbers.clear();
    return changed;
  }

  /**
   * The rows of {@link #syncFiles} must be durable. A file that a checkpoint needs stays until a
   * later call.
   */
  void deleteObsoleteFiles() throws IOException {
    for (Integer number : List.copyOf(obsoleteNumbers)) {
      Path file = getPath(number);
      if (!directory.equals(file.getParent())
          && ArchiveLink.isLinkedByCheckpoint(directory, file)) {
        continue;
      }
      Files.deleteIfExists(file);
      obsoleteNumbers.remove(number);
      // An open descriptor would keep the file's blocks allocated.
      LogSegment.File reader;
      synchronized (idleReaders) {
        reader = idleReaders.remove(number);
      }
      if (reader != null) {
        reader.channel().close();
      }
    }
  }

  /** Deletes the files that were in the store's directory at the start, but have no row. */
  void deleteUnknownFiles() throws IOException {
    Set<Path> unknown = new HashSet<>(localFiles);
    files.keySet().forEach(number -> unknown.remove(getPath(number)));
    for (Path file : unknown) {
      Files.deleteIfExists(file);
    }
  }

  ByteBuffer readBytes(int number, int offset, int length) throws IOException {
    ByteBuffer bytes = ByteBuffer.allocate(length);
    try {
      LogSegment.File source = takeReader(number);
      try {
        LogSegment.readFully(source.channel(), source.path(), bytes, offset);
      } finally {
        releaseReader(number, source);
      }
    } catch (NoSuchFileException | EOFException exception) {
      throw createMissingException(number, exception);
    }
    return bytes.flip();
  }

  private CorruptStoreException createMissingException(int number, IOException cause)
      throws StoreRefusedException {
    ArchiveLink.requireMounted(newFileDirectory);
    return new CorruptStoreException(getPath(number), "the file is missing or truncated", cause);
  }

  private LogSegment.File takeReader(int number) throws IOException {
    LogSegment.File idle;
    synchronized (idleReaders) {
      idle = idleReaders.remove(number);
    }
    if (idle != null && idle.channel().isOpen()) {
      return idle;
    }
    Path path = getPath(number);
    return new LogSegment.File(path, FileChannel.open(path));
  }

  private void releaseReader(int number, LogSegment.File reader) throws IOException {
    LogSegment.File excess;
    synchronized (idleReaders) {
      excess = idleReaders.put(number, reader);
      if (idleReaders.size() > maxIdleReaderCount) {
        excess = idleReaders.pollFirstEntry().getValue();
      }
    }
    if (excess != null) {
      excess.channel().close();
    }
  }

  void closeIdleReaders() throws IOException {
    synchronized (idleReaders) {
      for (LogSegment.File reader : idleReaders.values()) {
        reader.channel().close();
      }
    }
  }

  @Override
  public void close() throws IOException {
    for (FileChannel writer : writers.values()) {
      writer.close();
    }
    closeIdleReaders();
  }
}
