package org.tarnwell.server.storage;

import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.rocksdb.RocksDBException;
import org.tarnwell.server.config.ResourceLimits;

/** Checks of a store's files that change none of them. */
public final class StoreFiles {
  /** RocksDB's log format: blocks of records, each with a checksum, a length and a type. */
  private static final int BLOCK_BYTES = 32 * 1024;

  private static final int LENGTH_OFFSET = 4;
  private static final int TYPE_OFFSET = 6;
  private static final int HEADER_BYTES = 7;
  private static final int MAX_MANIFEST_RECORD_TYPE = 4;

  private static final Pattern TABLE_FILE_NAME = Pattern.compile("[0-9]+\\.(?:sst|blob)");

  private StoreFiles() {}

  /**
   * Reads all of a store that no process has open, in any format, and checks every checksum. Throws
   * {@link CorruptStoreException} if synced data is damaged or missing.
   */
  public static void verifyStore(Path directory) throws IOException {
    try (Database database = Database.openReadOnly(directory, ResourceLimits.DEFAULTS);
        WriteAheadLog log = new WriteAheadLog(directory)) {
      database.verifyRows();
      if (!database.getMarker().isOldVersion()) {
        log.recoverSegments(database.readAppliedSequence(), database.getMarker().getSequence());
      }
    }
  }

  /** Returns whether directory has a file that only a completely created database has. */
  static boolean hasDataFiles(Path directory) throws IOException {
    try (DirectoryStream<Path> files =
        Files.newDirectoryStream(directory, "{CURRENT,*.log,*.sst,*.wal,*.archive,*.bulk}")) {
      return files.iterator().hasNext();
    }
  }

  /** Throws if the size cannot be read for another reason, such as the file's permissions. */
  static boolean isMissingOrShorter(Path file, long minBytes) throws IOException {
    try {
      return Files.size(file) < minBytes;
    } catch (NoSuchFileException _) {
      return true;
    }
  }

  /**
   * RocksDB reports a missing table file as an I/O error. It counts as damage unless the whole
   * store is gone, as with an unmounted disk.
   */
  static void throwIfTableFileMissing(Path directory, RocksDBException failure) {
    String message = String.valueOf(failure.getMessage());
    Matcher name = TABLE_FILE_NAME.matcher(message);
    if (message.contains("No such file or directory")
        && name.find()
        && Files.exists(directory.resolve(SyncMarker.FILE_NAME))) {
      throw new CorruptStoreException(
          directory.resolve(name.group()), "the file is missing", failure);
    }
  }

  /** RocksDB would replace a database without CURRENT, and call a lost manifest an I/O error. */
  static void requireManifest(Path directory) throws IOException {
    Path current = directory.resolve("CURRENT");
    if (Files.notExists(current)) {
      throw new CorruptStoreException(directory, "file=CURRENT is missing", null);
    }
    String name =
        new String(UnreadableSectors.readFile(current), StandardCharsets.ISO_8859_1).strip();
    if (!name.matches("MANIFEST-[0-9]{1,20}")) {
      throw new CorruptStoreException(directory, "file=CURRENT names no manifest", null);
    }
    if (Files.notExists(directory.resolve(name))) {
      throw new CorruptStoreException(
          directory, "file=" + name + ", which CURRENT names, is missing", null);
    }
    requireRecordTypes(directory.resolve(name));
  }

  /** RocksDB loops for ever on some types that no manifest has, before it reads their checksum. */
  private static void requireRecordTypes(Path manifest) throws IOException {
    try (InputStream input = Files.newInputStream(manifest)) {
      for (byte[] bytes = input.readNBytes(BLOCK_BYTES);
          bytes.length > 0;
          bytes = input.readNBytes(BLOCK_BYTES)) {
        ByteBuffer block = ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN);
        for (int offset = 0;
            offset + HEADER_BYTES <= bytes.length;
            offset += HEADER_BYTES + Short.toUnsignedInt(block.getShort(offset + LENGTH_OFFSET))) {
          int type = Byte.toUnsignedInt(bytes[offset + TYPE_OFFSET]);
          if (type > MAX_MANIFEST_RECORD_TYPE) {
            throw new CorruptStoreException(
                manifest, "a record has the invalid type=" + type, null);
          }
        }
      }
    } catch (IOException failure) {
      UnreadableSectors.throwIfDamaged(manifest, 0, Long.MAX_VALUE, failure);
      throw failure;
    }
  }
}
