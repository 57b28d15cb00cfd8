package org.tarnwell.server.storage;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.zip.CRC32C;
import net.jpountz.lz4.LZ4Factory;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.encoding.BinaryWriter;

/**
 * The append-only files that hold updates for ever. Values are written once, in compressed groups,
 * and the database holds a pointer to each. A group is the CRC32C of its other bytes, its
 * uncompressed length and an LZ4 block. Reads are thread-safe; one thread writes.
 */
final class ArchiveFiles implements AutoCloseable {
  static final String FILE_SUFFIX = ".archive";
  private static final int MAX_FILE_BYTES = 1 << 30;

  /**
   * An update repeats many keys and hashes of its neighbors. A read decompresses all of a group.
   */
  private static final int GROUP_BYTES = 16 * 1024;

  private static final int GROUP_HEADER_BYTES = 2 * Integer.BYTES;
  private static final int CACHED_GROUPS = 64;
  private static final int MAX_IDLE_READERS = 16;
  private static final int POINTER_BYTES = 5 * Integer.BYTES;
  private static final LZ4Factory LZ4 = LZ4Factory.nativeInstance();

  private record GroupId(int fileNumber, int offset, int length) {}

  @SuppressWarnings("ArrayRecordComponent") // Never compared, and the array is never modified.
  private record Member(byte[] key, int offset, int length) {}

  private final Path directory;
  private final LinkedHashMap<GroupId, byte[]> groups = new LinkedHashMap<>(16, 0.75f, true);

  /** By file number, least recently used first. A channel is absent while a thread reads it. */
  private final LinkedHashMap<Integer, FileChannel> idleReaders = new LinkedHashMap<>();

  private final BinaryWriter group = new BinaryWriter();
  private final List<Member> members = new ArrayList<>();
  private ByteBuffer compressed = ByteBuffer.allocate(0);
  private @Nullable FileChannel channel;
  private int fileNumber;
  private int fileBytes;
  private boolean isDirty;

  /**
   * Writes go to a new file, because a checkpoint may share the existing ones.
   *
   * @param fileSizes the size that the database relies on, by file number in ascending order
   */
  ArchiveFiles(Path directory, Map<Integer, Integer> fileSizes) throws IOException {
    this.directory = directory;
    for (Map.Entry<Integer, Integer> file : fileSizes.entrySet()) {
      fileNumber = file.getKey();
      fileBytes = file.getValue();
      Path path = getPath(fileNumber);
      if (Files.notExists(path) || Files.size(path) < fileBytes) {
        throw new CorruptStoreException(
            path, "the file is missing or shorter than size=" + fileBytes, null);
      }
    }
  }

  Path getPath(int number) {
    return directory.resolve("%06d%s".formatted(number, FILE_SUFFIX));
  }

  /** Adds a value. Its pointer reaches pointerSink in this call or a later one. */
  void addValue(byte[] key, byte[] value, BiConsumer<byte[], byte[]> pointerSink)
      throws IOException {
    if (group.getLength() + value.length > GROUP_BYTES) {
      writeGroup(pointerSink);
    }
    members.add(new Member(key, group.getLength(), value.length));
    group.writeRaw(value);
  }

  private void writeGroup(BiConsumer<byte[], byte[]> pointerSink) throws IOException {
    if (members.isEmpty()) {
      return;
    }
    int maxBytes = GROUP_HEADER_BYTES + LZ4.fastCompressor().maxCompressedLength(group.getLength());
    if (compressed.capacity() < maxBytes) {
      compressed = ByteBuffer.allocate(maxBytes);
    }
    int length =
        GROUP_HEADER_BYTES
            + LZ4.fastCompressor()
                .compress(
                    group.getArray(), 0, group.getLength(), compressed.array(), GROUP_HEADER_BYTES);
    compressed.clear().limit(length).putInt(Integer.BYTES, group.getLength());
    compressed.putInt(0, computeChecksum(compressed));
    FileChannel target = openChannel();
    while (compressed.hasRemaining()) {
      target.write(compressed);
    }
    for (Member member : members) {
      pointerSink.accept(
          member.key(),
          ByteBuffer.allocate(POINTER_BYTES)
              .putInt(fileNumber)
              .putInt(fileBytes)
              .putInt(length)
              .putInt(member.offset())
              .putInt(member.length())
              .array());
    }
    fileBytes = Math.addExact(fileBytes, length);
    isDirty = true;
    members.clear();
    group.resetBuffer();
  }

  private FileChannel openChannel() throws IOException {
    if (channel == null) {
      Path path = getPath(++fileNumber);
      // A crash may have left one to which nothing points.
      Files.deleteIfExists(path);
      channel = FileChannel.open(path, CREATE_NEW, WRITE);
      fileBytes = 0;
      DurableFiles.syncPath(directory);
    }
    return channel;
  }

  /** Makes the added values durable. Returns the size of the file that grew, by its number. */
  Map<Integer, Integer> syncValues(BiConsumer<byte[], byte[]> pointerSink) throws IOException {
    writeGroup(pointerSink);
    if (!isDirty) {
      return Map.of();
    }
    DurableFiles.syncData(openChannel(), getPath(fileNumber));
    isDirty = false;
    if (fileBytes >= MAX_FILE_BYTES) {
      endFile();
    }
    return Map.of(fileNumber, fileBytes);
  }

  byte[] readValue(byte[] pointer) throws IOException {
    ByteBuffer fields = ByteBuffer.wrap(pointer);
    GroupId id = new GroupId(fields.getInt(), fields.getInt(), fields.getInt());
    byte[] content;
    synchronized (groups) {
      content = groups.get(id);
    }
    if (content == null) {
      content = readGroup(id);
      cacheGroup(id, content);
    }
    int offset = fields.getInt();
    return Arrays.copyOfRange(content, offset, offset + fields.getInt());
  }

  private void cacheGroup(GroupId id, byte[] content) {
    if (content.length <= GROUP_BYTES) {
      synchronized (groups) {
        groups.put(id, content);
        if (groups.size() > CACHED_GROUPS) {
          groups.pollFirstEntry();
        }
      }
    }
  }

  private byte[] readGroup(GroupId id) throws IOException {
    ByteBuffer stored = ByteBuffer.allocate(id.length());
    try {
      FileChannel source = takeReader(id.fileNumber());
      try {
        LogSegment.readFully(source, getPath(id.fileNumber()), stored, id.offset());
      } finally {
        releaseReader(id.fileNumber(), source);
      }
    } catch (NoSuchFileException | EOFException exception) {
      throw new CorruptStoreException(
          getPath(id.fileNumber()), "the file is missing or truncated", exception);
    }
    if (stored.getInt(0) != computeChecksum(stored)) {
      throw new CorruptStoreException(
          getPath(id.fileNumber()),
          "the group at offset=" + id.offset() + " fails its checksum",
          null);
    }
    byte[] content = new byte[stored.getInt(Integer.BYTES)];
    LZ4.safeDecompressor()
        .decompress(
            stored.array(), GROUP_HEADER_BYTES, id.length() - GROUP_HEADER_BYTES, content, 0);
    return content;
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

  private static int computeChecksum(ByteBuffer storedGroup) {
    CRC32C checksum = new CRC32C();
    checksum.update(storedGroup.slice(Integer.BYTES, storedGroup.limit() - Integer.BYTES));
    return (int) checksum.getValue();
  }

  /** Ends the current file. A later value starts the next. */
  void endFile() throws IOException {
    if (channel != null) {
      channel.close();
      channel = null;
    }
  }

  @Override
  public void close() throws IOException {
    endFile();
    synchronized (idleReaders) {
      for (FileChannel reader : idleReaders.values()) {
        reader.close();
      }
    }
  }
}
