package org.tarnwell.server.storage;

import static java.nio.file.StandardOpenOption.WRITE;

import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;
import org.tarnwell.protocol.encoding.BinaryWriter;
import org.tarnwell.replication.storage.Table;
import org.tarnwell.server.storage.GroupCache.GroupId;

/**
 * The append-only files that hold updates, each those of one ledger. Values are written once, in
 * {@link ArchiveGroups}, and the database holds a pointer to each. Reads are thread-safe; one
 * thread writes.
 */
final class ArchiveFiles implements AutoCloseable {
  static final String FILE_SUFFIX = ".archive";

  /** Applied to keys in ascending order, puts the rows of an update together and its body last. */
  static final Comparator<byte[]> ROW_ORDER =
      ((Comparator<byte[]>) ArchiveFiles::compareUpdates)
          .thenComparing(key -> key.length > 0 && key[0] == Table.BODY.ordinal());

  private static final int MAX_FILE_BYTES = 1 << 30;

  /**
   * An update repeats many keys and hashes of its neighbors. A read decompresses all of a group.
   */
  private static final int GROUP_BYTES = 16 * 1024;

  /** The room that a group needs to take another update, so that few small ones are split. */
  private static final int SMALL_UPDATE_BYTES = 2048;

  private static final int MAX_PENDING_GROUPS = 128;
  private static final int MIN_CORES_FOR_COMPRESSOR_THREADS = 4;

  /** Shared by all stores. The writing thread alone would limit a backfill. */
  private static final Executor COMPRESSORS =
      Runtime.getRuntime().availableProcessors() < MIN_CORES_FOR_COMPRESSOR_THREADS
          ? Runnable::run
          : ThreadPriority.createLowPriorityPool("store-compressor-", 2);

  private static final int UPDATE_KEY_BYTES = Table.PREFIX_BYTES + Long.BYTES;
  private static final int MAX_IDLE_READERS = 16;
  private static final int POINTER_BYTES = 5 * Integer.BYTES;

  /** The ledger of a file of format 3, which holds the updates of all ledgers. */
  static final int ANY_LEDGER = -1;

  /**
   * What the database stores about a file.
   *
   * @param size the bytes that the database relies on; 0 for a file that is to be deleted
   */
  record FileRow(int ledger, int size) {
    static FileRow decodeRow(byte[] value) {
      ByteBuffer fields = ByteBuffer.wrap(value);
      int size = fields.getInt();
      return new FileRow(fields.hasRemaining() ? fields.getInt() : ANY_LEDGER, size);
    }

    byte[] encodeRow() {
      return ByteBuffer.allocate(2 * Integer.BYTES).putInt(size).putInt(ledger).array();
    }
  }

  @SuppressWarnings("ArrayRecordComponent") // Never compared, and the array is never modified.
  private record Member(byte[] key, int offset, int length) {}

  /**
   * A group that is being compressed.
   *
   * @param dictionaryGroupCount the number of groups right before it that are its dictionary
   */
  private record PendingGroup(
      int ledger,
      List<Member> members,
      int contentLength,
      int contentChecksum,
      int dictionaryGroupCount,
      CompletableFuture<byte[]> frame) {}

  private final Path directory;

  /** The target of the store's {@link ArchiveLink}, or else directory. It takes the new files. */
  private final Path newFileDirectory;

  /** The files in directory at the start, which stay there. */
  private final Set<Path> localFiles;

  /** By file number, least recently used first. A channel is absent while a thread reads it. */
  private final LinkedHashMap<Integer, FileChannel> idleReaders = new LinkedHashMap<>();

  private final BinaryWriter group = new BinaryWriter();
  private final List<Member> members = new ArrayList<>();

  /** The content of the written groups that hold rows of the current update. */
  private final BinaryWriter dictionary = new BinaryWriter();

  private int dictionaryGroupCount;
  private final ArrayDeque<PendingGroup> pendingGroups = new ArrayDeque<>();

  /** The stored lengths of the groups since the last sync. */
  private final List<Integer> storedLengths = new ArrayList<>();

  private byte[] lastKey = {};

  /** By file number. A file that grows is ahead of its row in the database until the next batch. */
  private final NavigableMap<Integer, FileRow> files = new ConcurrentSkipListMap<>();

  /** By ledger, the number of the file that takes its next group. */
  private final Map<Integer, Integer> currentNumbers = new HashMap<>();

  /** By file number, the files that have grown since the last sync. */
  private final Map<Integer, FileChannel> writers = new HashMap<>();

  private int groupLedger;

  /** Writes go to new files, because a checkpoint may share the existing ones. */
  ArchiveFiles(Path directory, Map<Integer, FileRow> storedFiles) throws IOException {
    this.directory = directory;
    newFileDirectory = Objects.requireNonNullElse(ArchiveLink.findTarget(directory), directory);
    localFiles = Set.copyOf(ArchiveLink.listFiles(directory));
    files.putAll(storedFiles);
    if (!files.isEmpty()) {
      ArchiveLink.requireMounted(newFileDirectory);
    }
    for (Map.Entry<Integer, FileRow> file : files.entrySet()) {
      Path path = getPath(file.getKey());
      int size = file.getValue().size();
      if (size > 0 && StoreFiles.isMissingOrShorter(path, size)) {
        throw new CorruptStoreException(
            path, "the file is missing or shorter than size=" + size, null);
      }
    }
  }

  /** Returns the files that the database relies on. */
  List<Path> listFiles() {
    return files.entrySet().stream()
        .filter(file -> file.getValue().size() > 0)
        .map(file -> getPath(file.getKey()))
        .toList();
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

  /** Adds the files to the checkpoint in target. A hard link cannot cross volumes. */
  void linkFiles(Path target) throws IOException {
    for (Path file : listFiles()) {
      Path link = target.resolve(file.getFileName());
      if (directory.equals(file.getParent())) {
        Files.createLink(link, file);
      } else {
        Files.createSymbolicLink(link, file.toAbsolutePath());
      }
    }
  }

  Map<Integer, Long> getBytesByLedger() {
    return files.values().stream()
        .filter(row -> row.size() > 0)
        .collect(Collectors.groupingBy(FileRow::ledger, Collectors.summingLong(FileRow::size)));
  }

  /** Makes ledger's files obsolete. Returns their new rows, by file number. */
  Map<Integer, FileRow> releaseFiles(int ledger) {
    Map<Integer, FileRow> released = new HashMap<>();
    files.forEach(
        (number, row) -> {
          if (row.ledger() == ledger && row.size() > 0) {
            released.put(number, new FileRow(ledger, 0));
          }
        });
    files.putAll(released);
    currentNumbers.remove(ledger);
    return released;
  }

  /** The rows of {@link #releaseFiles} must be durable. */
  void deleteObsoleteFiles() throws IOException {
    for (Map.Entry<Integer, FileRow> file : files.entrySet()) {
      if (file.getValue().size() == 0 && Files.deleteIfExists(getPath(file.getKey()))) {
        // An open descriptor would keep the file's blocks allocated.
        FileChannel reader;
        synchronized (idleReaders) {
          reader = idleReaders.remove(file.getKey());
        }
        if (reader != null) {
          reader.close();
        }
      }
    }
  }

  Path getPath(int number) {
    String name = "%06d%s".formatted(number, FILE_SUFFIX);
    Path local = directory.resolve(name);
    return localFiles.contains(local) ? local : newFileDirectory.resolve(name);
  }

  /**
   * Adds a value. Its pointer reaches pointerSink in this call or a later one. Values compress best
   * in {@link #ROW_ORDER}.
   */
  void addValue(byte[] key, byte[] value, BiConsumer<byte[], byte[]> pointerSink)
      throws IOException {
    int ledger = key.length < Table.PREFIX_BYTES ? ANY_LEDGER : ByteBuffer.wrap(key).getInt(1);
    boolean isNewUpdate = ledger != groupLedger || compareUpdates(key, lastKey) != 0;
    int maxBytes = isNewUpdate ? GROUP_BYTES - SMALL_UPDATE_BYTES : GROUP_BYTES;
    boolean isGroupFull = group.getLength() + value.length > maxBytes;
    // The results of an update repeat the keys, ids and memos of its body, and are read more often.
    boolean usesDictionary =
        !isNewUpdate && key[0] == Table.BODY.ordinal() && (isGroupFull || dictionaryGroupCount > 0);
    if (ledger != groupLedger || isGroupFull || usesDictionary) {
      endGroup(pointerSink, false);
    }
    if (isNewUpdate) {
      clearDictionary();
    }
    groupLedger = ledger;
    lastKey = key;
    group.writeByte(key[0]);
    group.writeInt(value.length);
    members.add(new Member(key, group.getLength(), value.length));
    group.writeRaw(value);
    if (usesDictionary) {
      endGroup(pointerSink, true);
      clearDictionary();
    }
  }

  private static int compareUpdates(byte[] left, byte[] right) {
    boolean isLeftUpdate = Table.isArchiveKey(left) && left.length >= UPDATE_KEY_BYTES;
    boolean isRightUpdate = Table.isArchiveKey(right) && right.length >= UPDATE_KEY_BYTES;
    return isLeftUpdate && isRightUpdate
        ? Arrays.compareUnsigned(left, 1, UPDATE_KEY_BYTES, right, 1, UPDATE_KEY_BYTES)
        : Boolean.compare(isLeftUpdate, isRightUpdate);
  }

  private void clearDictionary() {
    dictionary.resetBuffer();
    dictionaryGroupCount = 0;
  }

  private void endGroup(BiConsumer<byte[], byte[]> pointerSink, boolean usesDictionary)
      throws IOException {
    if (members.isEmpty()) {
      return;
    }
    byte[] content = group.toByteArray();
    int checksum = LogSegment.computeChecksum(content);
    DerivedHashes.removeHashes(content);
    byte[] usedDictionary = usesDictionary ? dictionary.toByteArray() : new byte[0];
    pendingGroups.add(
        new PendingGroup(
            groupLedger,
            List.copyOf(members),
            content.length,
            checksum,
            usesDictionary ? dictionaryGroupCount : 0,
            CompletableFuture.supplyAsync(
                () -> ArchiveGroups.compressContent(content, usedDictionary), COMPRESSORS)));
    dictionary.writeRaw(content);
    dictionaryGroupCount++;
    members.clear();
    group.resetBuffer();
    while (!pendingGroups.isEmpty()
        && (pendingGroups.size() > MAX_PENDING_GROUPS
            || pendingGroups.getFirst().frame().isDone())) {
      appendGroup(pendingGroups.removeFirst(), pointerSink);
    }
  }

  private void appendGroup(PendingGroup pending, BiConsumer<byte[], byte[]> pointerSink)
      throws IOException {
    int storedDictionaryBytes =
        storedLengths.reversed().stream()
            .limit(pending.dictionaryGroupCount())
            .mapToInt(Integer::intValue)
            .sum();
    ByteBuffer stored =
        ArchiveGroups.encodeGroup(
            pending.frame().join(),
            pending.contentLength(),
            pending.contentChecksum(),
            storedDictionaryBytes);
    int fileNumber = openWriter(pending.ledger());
    int fileBytes = Objects.requireNonNull(files.get(fileNumber)).size();
    FileChannel target = Objects.requireNonNull(writers.get(fileNumber));
    while (stored.hasRemaining()) {
      target.write(stored, (long) fileBytes + stored.position());
    }
    for (Member member : pending.members()) {
      pointerSink.accept(
          member.key(),
          ByteBuffer.allocate(POINTER_BYTES)
              .putInt(fileNumber)
              .putInt(fileBytes)
              .putInt(stored.limit())
              .putInt(member.offset())
              .putInt(member.length())
              .array());
    }
    files.put(fileNumber, new FileRow(pending.ledger(), Math.addExact(fileBytes, stored.limit())));
    storedLengths.add(stored.limit());
  }

  /** Returns the number of the file for ledger's next group, which writers then holds. */
  private int openWriter(int ledger) throws IOException {
    Integer number = currentNumbers.get(ledger);
    if (number == null) {
      number = files.isEmpty() ? 1 : files.lastKey() + 1;
      // A crash may have left one to which nothing points.
      Files.deleteIfExists(getPath(number));
      Files.createFile(getPath(number));
      DurableFiles.syncParent(getPath(number));
      files.put(number, new FileRow(ledger, 0));
      currentNumbers.put(ledger, number);
    }
    if (!writers.containsKey(number)) {
      writers.put(number, openExisting(number));
    }
    return number;
  }

  private FileChannel openExisting(int number) throws IOException {
    try {
      return FileChannel.open(getPath(number), WRITE);
    } catch (NoSuchFileException exception) {
      ArchiveLink.requireMounted(newFileDirectory);
      throw new CorruptStoreException(getPath(number), "the file is missing", exception);
    }
  }

  /** Makes the added values durable. Returns the rows of the files that grew, by their numbers. */
  Map<Integer, FileRow> syncValues(BiConsumer<byte[], byte[]> pointerSink) throws IOException {
    endGroup(pointerSink, false);
    clearDictionary();
    while (!pendingGroups.isEmpty()) {
      appendGroup(pendingGroups.removeFirst(), pointerSink);
    }
    storedLengths.clear();
    Map<Integer, FileRow> grown = new HashMap<>();
    for (int number : List.copyOf(writers.keySet())) {
      try (FileChannel writer = Objects.requireNonNull(writers.remove(number))) {
        DurableFiles.syncData(writer, getPath(number));
      }
      FileRow row = Objects.requireNonNull(files.get(number));
      grown.put(number, row);
      if (row.size() >= MAX_FILE_BYTES) {
        currentNumbers.remove(row.ledger());
      }
    }
    return grown;
  }

  byte[] readValue(byte[] key, byte[] pointer, GroupCache cache) throws IOException {
    ByteBuffer fields = ByteBuffer.wrap(pointer);
    GroupId id =
        new GroupId(
            fields.getInt(), fields.getInt(), fields.getInt(), key[0] == Table.HEADER.ordinal());
    byte[] content = cache.findGroup(id);
    if (content == null) {
      content = readGroup(id);
      if (content.length <= GROUP_BYTES + DerivedHashes.ROW_PREFIX_BYTES) {
        cache.putGroup(id, content);
      }
    }
    int offset = fields.getInt();
    return Arrays.copyOfRange(content, offset, offset + fields.getInt());
  }

  private byte[] readGroup(GroupId id) throws IOException {
    ByteBuffer stored = requireIntact(id, readBytes(id.fileNumber(), id.offset(), id.length()));
    int dictionaryBytes = ArchiveGroups.getStoredDictionaryBytes(stored);
    BinaryWriter preceding = new BinaryWriter();
    if (dictionaryBytes > 0) {
      ByteBuffer storedGroups =
          readBytes(id.fileNumber(), id.offset() - dictionaryBytes, dictionaryBytes);
      while (storedGroups.hasRemaining()) {
        preceding.writeRaw(
            ArchiveGroups.decodeGroup(
                requireIntact(id, ArchiveGroups.takeGroup(storedGroups)), new byte[0]));
      }
    }
    byte[] content = ArchiveGroups.decodeGroup(stored, preceding.toByteArray());
    if (id.restoresHashes() && ArchiveGroups.isFormatFour(stored)) {
      DerivedHashes.restoreHashes(content);
      if (LogSegment.computeChecksum(content) != ArchiveGroups.getContentChecksum(stored)) {
        throw createChecksumException(id);
      }
    }
    return content;
  }

  private ByteBuffer requireIntact(GroupId id, ByteBuffer stored) {
    if (!ArchiveGroups.isIntact(stored)) {
      throw createChecksumException(id);
    }
    return stored;
  }

  private CorruptStoreException createChecksumException(GroupId id) {
    return new CorruptStoreException(
        getPath(id.fileNumber()),
        "the group at offset=" + id.offset() + " fails its checksum",
        null);
  }

  private ByteBuffer readBytes(int fileNumber, int offset, int length) throws IOException {
    ByteBuffer bytes = ByteBuffer.allocate(length);
    try {
      FileChannel source = takeReader(fileNumber);
      try {
        LogSegment.readFully(source, getPath(fileNumber), bytes, offset);
      } finally {
        releaseReader(fileNumber, source);
      }
    } catch (NoSuchFileException | EOFException exception) {
      ArchiveLink.requireMounted(newFileDirectory);
      throw new CorruptStoreException(
          getPath(fileNumber), "the file is missing or truncated", exception);
    }
    return bytes.flip();
  }

  private FileChannel takeReader(int number) throws IOException {
    FileChannel idle;
    synchronized (idleReaders) {
      idle = idleReaders.remove(number);
    }
    return idle != null && idle.isOpen() ? idle : FileChannel.open(getPath(number));
  }

  private void releaseReader(int number, FileChannel reader) throws IOException {
    FileChannel excess;
    synchronized (idleReaders) {
      excess = idleReaders.put(number, reader);
      if (idleReaders.size() > MAX_IDLE_READERS) {
        excess = idleReaders.pollFirstEntry().getValue();
      }
    }
    if (excess != null) {
      excess.close();
    }
  }

  /** Ends the current files. A later value starts a new one. */
  void endFiles() {
    currentNumbers.clear();
  }

  void closeIdleReaders() throws IOException {
    synchronized (idleReaders) {
      for (FileChannel reader : idleReaders.values()) {
        reader.close();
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
