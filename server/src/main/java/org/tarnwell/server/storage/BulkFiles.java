package org.tarnwell.server.storage;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Map;
import org.tarnwell.replication.storage.Table;
import org.tarnwell.server.storage.AppendOnlyFiles.FileRow;
import org.tarnwell.server.storage.AppendOnlyFiles.Position;
import org.tarnwell.server.storage.AppendOnlyFiles.StreamId;

/**
 * The large values of index runs and snapshots, which hardly compress, and which RocksDB would
 * rewrite in every compaction (journal/store-cpu.md). Each run and each snapshot has its own files.
 * A value's row in the database holds a pointer, and a file is deleted with its last pointer. Reads
 * are thread-safe; one thread writes.
 */
final class BulkFiles implements AutoCloseable {
  static final String FILE_SUFFIX = ".bulk";

  /** No page or chunk of formats 1 to 3 starts with this byte. */
  private static final byte POINTER_MARK = -1;

  private static final int POINTER_BYTES = 1 + 4 * Integer.BYTES;
  private static final int MIN_PAGE_BYTES = 2048;

  /** A small ledger's snapshot is mostly replaced before a compaction, and compresses. */
  private static final int MIN_CHUNK_BYTES = 128 * 1024;

  private final AppendOnlyFiles files;

  BulkFiles(Path directory, Map<Integer, FileRow> storedFiles) throws IOException {
    files = new AppendOnlyFiles(directory, directory, FILE_SUFFIX, storedFiles);
  }

  AppendOnlyFiles getFiles() {
    return files;
  }

  /** Returns whether the row of key may hold a pointer. */
  static boolean isBulkKey(byte[] key) {
    return key.length >= Table.PREFIX_BYTES + Long.BYTES
        && (key[0] == Table.INDEX_PAGE.ordinal() || key[0] == Table.SNAPSHOT_CHUNK.ordinal());
  }

  static boolean isPointer(byte[] key, byte[] stored) {
    return stored.length == POINTER_BYTES && stored[0] == POINTER_MARK && isBulkKey(key);
  }

  /** Returns what the row of a bulk key holds for value: a pointer, or a small value itself. */
  byte[] addValue(byte[] key, byte[] value) throws IOException {
    boolean isPage = key[0] == Table.INDEX_PAGE.ordinal();
    if (value.length < (isPage ? MIN_PAGE_BYTES : MIN_CHUNK_BYTES) && !isPointer(key, value)) {
      return value;
    }
    ByteBuffer columns = ByteBuffer.wrap(key);
    // A page's key continues with the id of its run, and a chunk's with the slot of its snapshot.
    long number = isPage ? columns.getLong(Table.PREFIX_BYTES) : columns.getInt(Table.PREFIX_BYTES);
    Position position = files.appendBytes(new StreamId(columns.getInt(1), key[0], number), value);
    return ByteBuffer.allocate(POINTER_BYTES)
        .put(POINTER_MARK)
        .putInt(position.fileNumber())
        .putInt(position.offset())
        .putInt(value.length)
        .putInt(LogSegment.computeChecksum(value))
        .array();
  }

  /** The batch must delete or overwrite the row that holds pointer. */
  void releaseValue(byte[] pointer) {
    ByteBuffer fields = ByteBuffer.wrap(pointer);
    files.releaseBytes(fields.getInt(1), fields.getInt(1 + 2 * Integer.BYTES));
  }

  byte[] readValue(byte[] pointer) throws IOException {
    ByteBuffer fields = ByteBuffer.wrap(pointer, 1, POINTER_BYTES - 1);
    int fileNumber = fields.getInt();
    int offset = fields.getInt();
    byte[] value = files.readBytes(fileNumber, offset, fields.getInt()).array();
    if (LogSegment.computeChecksum(value) != fields.getInt()) {
      throw new CorruptStoreException(
          files.getPath(fileNumber), "the value at offset=" + offset + " fails its checksum", null);
    }
    return value;
  }

  @Override
  public void close() throws IOException {
    files.close();
  }
}
