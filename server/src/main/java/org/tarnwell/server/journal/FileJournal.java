package org.tarnwell.server.journal;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.chain.Block;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.crypto.Hashing;
import org.tarnwell.server.runtime.Log;
import org.tarnwell.server.storage.DurableFiles;

/**
 * A journal in a locked directory of append-only segments, each named after its first height. No
 * byte is ever overwritten: after a torn or damaged frame, the next block starts a new segment.
 */
public final class FileJournal implements BlockJournal {
  /** Bounds what a start must scan, and the size of a page. */
  private static final long SEGMENT_BYTES = 8 << 20;

  private static final String LOCK_FILE = "lock";
  private static final String SUFFIX = ".blocks";

  private final Path directory;
  private final RecordCodec codec;
  private final long segmentBytes;
  private final FileChannel lock;
  private final Object lockFileKey;
  private Tip tip = Tip.ABSENT;

  /** The segment that ends cleanly with the tip, if there is one. */
  private @Nullable FileChannel segment;

  /** Creates directory if it is absent. Throws if another process uses it. */
  public FileJournal(Path directory, RecordCodec codec) throws IOException {
    this(directory, codec, SEGMENT_BYTES);
  }

  FileJournal(Path directory, RecordCodec codec, long segmentBytes) throws IOException {
    this.directory = directory;
    this.codec = codec;
    this.segmentBytes = segmentBytes;
    this.lock = lockDirectory();
    try {
      this.lockFileKey = readLockFileKey();
      recoverTip();
    } catch (IOException exception) {
      close();
      throw new IOException(describeFailure("read", exception), exception);
    }
  }

  private FileChannel lockDirectory() throws IOException {
    FileChannel channel;
    try {
      DurableFiles.syncParent(Files.createDirectories(directory));
      channel =
          FileChannel.open(
              directory.resolve(LOCK_FILE), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
    } catch (IOException exception) {
      throw new UncheckedIOException(describeFailure("lock", exception), exception);
    }
    try {
      if (channel.tryLock() != null) {
        return channel;
      }
    } catch (OverlappingFileLockException _) {
      // This process holds the lock already.
    }
    channel.close();
    throw new IOException("journal_directory=" + directory + " is in use by another process");
  }

  private void recoverTip() throws IOException {
    boolean isNewest = true;
    boolean isIntact = true;
    for (Map.Entry<Long, Path> entry : listSegments(directory).reversed().entrySet()) {
      Path file = entry.getValue();
      SegmentReader reader = new SegmentReader(file);
      Map.Entry<Long, byte[]> last = readRecords(reader, entry.getKey()).lastEntry();
      long height = last == null ? entry.getKey() - 1 : last.getKey();
      byte[] lastRecord = last == null ? null : last.getValue();
      SegmentReader.End end = reader.getEnd();
      // A segment gets its name only once its first frame is durable.
      if (end == SegmentReader.End.DAMAGED || lastRecord == null) {
        Log.logWarning(
            "journal_damaged", "file=" + file + " is damaged, and readable to height=" + height);
        isIntact = false;
      }
      if (lastRecord != null) {
        tip = new Tip(height, Hashing.hashRecord(codec.decodeRecord(lastRecord, height)), isIntact);
        // A crash can leave a frame or a file name that is readable but not durable.
        DurableFiles.syncPath(file);
        DurableFiles.syncPath(directory);
        if (isNewest && end == SegmentReader.End.CLEAN) {
          segment = FileChannel.open(file, StandardOpenOption.APPEND);
        }
        return;
      }
      isNewest = false;
    }
  }

  /** After damage, which may cover several frames, only a record's content tells its height. */
  private NavigableMap<Long, byte[]> readRecords(SegmentReader reader, long firstHeight) {
    NavigableMap<Long, byte[]> records = new TreeMap<>();
    for (byte[] record; (record = reader.readRecord()) != null; ) {
      long height =
          reader.getEnd() == SegmentReader.End.DAMAGED
              ? codec.findHeight(record)
              : firstHeight + records.size();
      if (height >= firstHeight) {
        records.put(height, record);
      }
    }
    return records;
  }

  /** Returns the segments by their first height. */
  private static NavigableMap<Long, Path> listSegments(Path directory) throws IOException {
    NavigableMap<Long, Path> segments = new TreeMap<>();
    try (Stream<Path> files = Files.list(directory)) {
      for (Path file : files.toList()) {
        String name = String.valueOf(file.getFileName());
        if (name.matches("[0-9]{18}\\" + SUFFIX)) {
          segments.put(Long.parseLong(name.replace(SUFFIX, "")), file);
        }
      }
    }
    return segments;
  }

  @Override
  public boolean isOnChainHost() {
    return true;
  }

  @Override
  public Tip readTip() {
    return tip;
  }

  @Override
  public void appendBlock(Hash parentHash, Block block) {
    try {
      if (!parentHash.equals(tip.hash())) {
        throw new IOException("the tip has hash=" + tip.hash() + ", expected " + parentHash);
      }
      requireLockFile();
      ByteBuffer frame = SegmentReader.createFrame(codec.encodeRecord(block));
      if (segment == null || segment.size() >= segmentBytes) {
        startSegment(block.height(), frame);
      } else {
        writeFrame(segment, frame);
      }
      requireLockFile();
    } catch (IOException exception) {
      throw new UncheckedIOException(
          describeFailure("append height=" + block.height() + " to", exception), exception);
    }
    tip = new Tip(block.height(), Hashing.hashRecord(block), true);
  }

  /** After a deletion or a move of the lock file, another process can lock a new one. */
  private void requireLockFile() throws IOException {
    if (!lockFileKey.equals(readLockFileKey())) {
      throw new IOException("its lock file was replaced");
    }
  }

  private Object readLockFileKey() throws IOException {
    return Files.getAttribute(directory.resolve(LOCK_FILE), "fileKey");
  }

  private void startSegment(long height, ByteBuffer frame) throws IOException {
    if (segment != null) {
      segment.close();
    }
    Path draft = directory.resolve("next-segment");
    Files.deleteIfExists(draft);
    segment = FileChannel.open(draft, StandardOpenOption.CREATE_NEW, StandardOpenOption.APPEND);
    writeFrame(segment, frame);
    Path file = directory.resolve("%018d%s".formatted(height, SUFFIX));
    for (Path unreadable : listSegments(directory).tailMap(height).values()) {
      Path saved = Path.of(unreadable + ".damaged-" + UUID.randomUUID());
      // A link, so that no crash leaves the directory without evidence of the damage.
      Files.createLink(saved, unreadable);
      if (!unreadable.equals(file)) {
        Files.delete(unreadable);
      }
    }
    Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
    DurableFiles.syncPath(directory);
  }

  private static void writeFrame(FileChannel channel, ByteBuffer frame) throws IOException {
    while (frame.hasRemaining()) {
      channel.write(frame);
    }
    channel.force(false);
  }

  @Override
  public List<Block> readBlocks(long fromHeight) {
    List<Block> blocks = new ArrayList<>();
    try {
      Map.Entry<Long, Path> entry = listSegments(directory).floorEntry(fromHeight);
      if (entry != null) {
        Map<Long, byte[]> records =
            readRecords(new SegmentReader(entry.getValue()), entry.getKey());
        for (long height = fromHeight; records.containsKey(height); height++) {
          blocks.add(codec.decodeRecord(records.get(height), height));
        }
      }
    } catch (IOException exception) {
      throw new UncheckedIOException(describeFailure("read", exception), exception);
    }
    return blocks;
  }

  /** Deletes the segments that end below height. A chain may be appending meanwhile. */
  static void trimBlocks(Path directory, long height) throws IOException {
    NavigableMap<Long, Path> segments = listSegments(directory);
    Long keptHeight = segments.floorKey(height);
    if (keptHeight != null) {
      for (Path file : segments.headMap(keptHeight).values()) {
        DurableFiles.deletePath(file);
      }
    }
  }

  private String describeFailure(String operation, IOException cause) {
    return "cannot %s journal_directory=%s: %s".formatted(operation, directory, cause);
  }

  @Override
  public void close() throws IOException {
    try (lock) {
      if (segment != null) {
        segment.close();
      }
    }
  }
}
