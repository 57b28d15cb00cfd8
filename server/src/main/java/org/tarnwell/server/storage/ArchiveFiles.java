package org.tarnwell.server.storage;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import org.tarnwell.protocol.encoding.BinaryWriter;
import org.tarnwell.replication.storage.Table;
import org.tarnwell.server.storage.AppendOnlyFiles.FileRow;
import org.tarnwell.server.storage.AppendOnlyFiles.Position;
import org.tarnwell.server.storage.AppendOnlyFiles.StreamId;
import org.tarnwell.server.storage.GroupCache.GroupId;

/**
 * The append-only files that hold updates, each those of one ledger. Values are written once, in
 * {@link ArchiveGroups}, and the database holds a pointer to each. A large update's result blocks
 * and its body have a group each; all other rows share groups. Reads are thread-safe; one thread
 * writes.
 */
final class ArchiveFiles implements AutoCloseable {
  static final String FILE_SUFFIX = ".archive";

  /** Applied to keys in ascending order, puts the rows of an update together and its body last. */
  static final Comparator<byte[]> ROW_ORDER =
      ((Comparator<byte[]>) ArchiveFiles::compareUpdates)
          .thenComparing(key -> key.length > 0 && key[0] == Table.BODY.ordinal());

  /**
   * An update repeats many keys and hashes of its neighbors. A read decompresses all of a group.
   */
  private static final int GROUP_BYTES = 16 * 1024;

  /** The room that a group needs to take another update, so that few small ones are split. */
  private static final int SMALL_UPDATE_BYTES = 2048;

  /** A result block of this size, about 15 entries, makes its update a large one. */
  private static final int MIN_LARGE_BLOCK_BYTES = 3072;

  private static final int UPDATE_KEY_BYTES = Table.PREFIX_BYTES + Long.BYTES;
  private static final int POINTER_BYTES = 5 * Integer.BYTES;

  @SuppressWarnings("ArrayRecordComponent") // Never compared, and the array is never modified.
  private record Member(byte[] key, int offset, int length) {}

  private final AppendOnlyFiles files;

  /** The shared group. */
  private final BinaryWriter group = new BinaryWriter();

  private final List<Member> members = new ArrayList<>();

  /** The result blocks of the current update, if it is large. They are its body's dictionary. */
  private final BinaryWriter results = new BinaryWriter();

  private IntStream.Builder entryOffsets = IntStream.builder();
  private int storedResultBytes;
  private byte[] lastKey = {};
  private StreamId stream = new StreamId(0, 0, 0);

  /** New files go to the target of the store's {@link ArchiveLink}, if it has one. */
  ArchiveFiles(Path directory, Map<Integer, FileRow> storedFiles) throws IOException {
    Path newFileDirectory =
        Objects.requireNonNullElse(ArchiveLink.findTarget(directory), directory);
    files = new AppendOnlyFiles(directory, newFileDirectory, FILE_SUFFIX, storedFiles);
  }

  AppendOnlyFiles getFiles() {
    return files;
  }

  /**
   * Adds a value. Its pointer reaches pointerSink in this call or a later one. Values compress best
   * in {@link #ROW_ORDER}.
   */
  void addValue(byte[] key, byte[] value, BiConsumer<byte[], byte[]> pointerSink)
      throws IOException {
    int ledger =
        key.length < Table.PREFIX_BYTES
            ? AppendOnlyFiles.ANY_LEDGER
            : ByteBuffer.wrap(key).getInt(1);
    boolean isNewUpdate = ledger != stream.ledger() || compareUpdates(key, lastKey) != 0;
    lastKey = key;
    if (ledger != stream.ledger()) {
      endGroup(pointerSink);
      stream = new StreamId(ledger, 0, 0);
    }
    if (isNewUpdate) {
      clearResults();
    }
    if (key[0] == Table.RESULT_BLOCK.ordinal()
        && (storedResultBytes > 0 || value.length >= MIN_LARGE_BLOCK_BYTES)) {
      int blockOffset = results.getLength();
      byte[] stored =
          ArchiveGroups.encodeResults(value, offset -> entryOffsets.add(blockOffset + offset));
      appendGroup(stored, List.of(new Member(key, 0, value.length)), pointerSink);
      results.writeRaw(value);
      storedResultBytes += stored.length;
    } else if (key[0] == Table.BODY.ordinal() && storedResultBytes > 0) {
      byte[] stored =
          ArchiveGroups.encodeBody(
              value, results.getArray(), entryOffsets.build().toArray(), storedResultBytes);
      appendGroup(stored, List.of(new Member(key, 0, value.length)), pointerSink);
      clearResults();
    } else {
      int maxBytes = isNewUpdate ? GROUP_BYTES - SMALL_UPDATE_BYTES : GROUP_BYTES;
      if (group.getLength() + value.length > maxBytes) {
        endGroup(pointerSink);
      }
      group.writeByte(key[0]);
      group.writeInt(value.length);
      members.add(new Member(key, group.getLength(), value.length));
      group.writeRaw(value);
    }
  }

  private static int compareUpdates(byte[] left, byte[] right) {
    boolean isLeftUpdate = Table.isArchiveKey(left) && left.length >= UPDATE_KEY_BYTES;
    boolean isRightUpdate = Table.isArchiveKey(right) && right.length >= UPDATE_KEY_BYTES;
    return isLeftUpdate && isRightUpdate
        ? Arrays.compareUnsigned(left, 1, UPDATE_KEY_BYTES, right, 1, UPDATE_KEY_BYTES)
        : Boolean.compare(isLeftUpdate, isRightUpdate);
  }

  private void clearResults() {
    if (storedResultBytes > 0) {
      results.resetBuffer();
      entryOffsets = IntStream.builder();
      storedResultBytes = 0;
    }
  }

  private void endGroup(BiConsumer<byte[], byte[]> pointerSink) throws IOException {
    // A body's dictionary must precede it directly.
    clearResults();
    if (!members.isEmpty()) {
      appendGroup(ArchiveGroups.encodeRows(group.toByteArray()), members, pointerSink);
      members.clear();
      group.resetBuffer();
    }
  }

  private void appendGroup(
      byte[] stored, List<Member> groupMembers, BiConsumer<byte[], byte[]> pointerSink)
      throws IOException {
    Position position = files.appendBytes(stream, stored);
    for (Member member : groupMembers) {
      pointerSink.accept(
          member.key(),
          ByteBuffer.allocate(POINTER_BYTES)
              .putInt(position.fileNumber())
              .putInt(position.offset())
              .putInt(stored.length)
              .putInt(member.offset())
              .putInt(member.length())
              .array());
    }
  }

  /** Makes the added values durable. Returns the rows that have changed, by file number. */
  Map<Integer, FileRow> syncValues(BiConsumer<byte[], byte[]> pointerSink) throws IOException {
    endGroup(pointerSink);
    return files.syncFiles();
  }

  byte[] readValue(byte[] key, byte[] pointer, GroupCache cache) throws IOException {
    ByteBuffer fields = ByteBuffer.wrap(pointer);
    GroupId id =
        new GroupId(
            fields.getInt(), fields.getInt(), fields.getInt(), key[0] == Table.HEADER.ordinal());
    int offset = fields.getInt();
    int length = fields.getInt();
    byte[] content = cache.findGroup(id);
    if (content == null) {
      content = readGroup(id);
      // A group of one value is not worth the eviction of a shared one.
      if (content.length == length) {
        return content;
      }
      if (content.length <= GROUP_BYTES + DerivedHashes.ROW_PREFIX_BYTES) {
        cache.putGroup(id, content);
      }
    }
    return Arrays.copyOfRange(content, offset, offset + length);
  }

  private byte[] readGroup(GroupId id) throws IOException {
    ByteBuffer stored =
        requireIntact(id, files.readBytes(id.fileNumber(), id.offset(), id.length()));
    byte[] content =
        ArchiveGroups.decodeGroup(
            stored, readDictionary(id, ArchiveGroups.getStoredDictionaryBytes(stored)));
    if (!ArchiveGroups.isFormatFour(stored)) {
      return content;
    }
    if (ArchiveGroups.getMethod(stored) == ArchiveGroups.Method.ROWS) {
      if (!id.restoresHashes()) {
        return content;
      }
      DerivedHashes.restoreHashes(content);
    }
    if (LogSegment.computeChecksum(content) != ArchiveGroups.getContentChecksum(stored)) {
      throw createChecksumException(id);
    }
    return content;
  }

  private byte[] readDictionary(GroupId id, int storedBytes) throws IOException {
    if (storedBytes == 0) {
      return new byte[0];
    }
    BinaryWriter dictionary = new BinaryWriter();
    ByteBuffer groups = files.readBytes(id.fileNumber(), id.offset() - storedBytes, storedBytes);
    while (groups.hasRemaining()) {
      dictionary.writeRaw(
          ArchiveGroups.decodeGroup(
              requireIntact(id, ArchiveGroups.takeGroup(groups)), new byte[0]));
    }
    return dictionary.getArray();
  }

  private ByteBuffer requireIntact(GroupId id, ByteBuffer stored) {
    if (!ArchiveGroups.isIntact(stored)) {
      throw createChecksumException(id);
    }
    return stored;
  }

  private CorruptStoreException createChecksumException(GroupId id) {
    return new CorruptStoreException(
        files.getPath(id.fileNumber()),
        "the group at offset=" + id.offset() + " fails its checksum",
        null);
  }

  @Override
  public void close() throws IOException {
    files.close();
  }
}
