package org.tarnwell.server.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.tarnwell.protocol.encoding.Bytes;

/** Recovers a log with recycled files after seeded torn writes and damage. */
class WriteAheadLogTest {
  private static final int SECTOR_BYTES = 32;

  @TempDir Path directory;
  private SplittableRandom random;

  /** By sequence number minus 1. */
  private final List<Map<byte[], byte[]>> records = new ArrayList<>();

  private final ArrayDeque<LogSegment> unflushed = new ArrayDeque<>();
  private Map<Path, byte[]> durableFiles = Map.of();
  private long appliedSequence;
  private long syncedSequence;

  static IntStream listSeeds() {
    return IntStream.range(0, 10);
  }

  /** After power loss the marker can lag, so recovery gets any lower number. */
  @ParameterizedTest
  @MethodSource("listSeeds")
  void recoversAPrefixWithEverySyncedRecord(int seed) throws IOException {
    random = new SplittableRandom(seed);
    for (int crash = 0; crash < 25; crash++) {
      try (WriteAheadLog log = new WriteAheadLog(directory)) {
        recoverLog(log, random.nextLong(syncedSequence + 1));
        writeRecords(log);
      }
      for (Map.Entry<Path, byte[]> file : readFiles().entrySet()) {
        tearFile(file.getKey(), file.getValue());
      }
    }
    assertThat(readFiles().size()).as("files are recycled").isLessThan((int) appliedSequence / 2);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void detectsAnyDamageToAnUnflushedRecord(int seed) throws IOException {
    random = new SplittableRandom(seed);
    try (WriteAheadLog log = new WriteAheadLog(directory)) {
      while (unflushed.isEmpty() || unflushed.getLast().nextSequence != syncedSequence + 1) {
        syncRecords();
        writeRecords(log);
      }
    }
    for (LogSegment segment : unflushed) {
      Path path = segment.file.path();
      byte[] intact = Files.readAllBytes(path);
      for (int trial = 0; trial < 20; trial++) {
        int offset = random.nextInt((int) segment.endOffset);
        byte[] damaged = trial % 4 == 0 ? Arrays.copyOf(intact, offset) : intact.clone();
        if (damaged.length > offset) {
          damaged[offset] ^= (byte) random.nextInt(1, 256);
        }
        Files.write(path, damaged);
        try (WriteAheadLog log = new WriteAheadLog(directory)) {
          assertThatThrownBy(() -> log.recoverSegments(appliedSequence, syncedSequence))
              .isInstanceOf(CorruptStoreException.class);
        }
      }
      Files.write(path, intact);
    }
  }

  private void recoverLog(WriteAheadLog log, long markerSequence) throws IOException {
    unflushed.clear();
    unflushed.addAll(log.recoverSegments(appliedSequence, markerSequence));
    long lastSequence = appliedSequence;
    for (LogSegment segment : unflushed) {
      assertThat(segment.firstSequence).isEqualTo(lastSequence + 1);
      Map<Bytes, Object> expected = new HashMap<>();
      for (; lastSequence + 1 < segment.nextSequence; lastSequence++) {
        records
            .get((int) lastSequence)
            .forEach(
                (key, value) ->
                    expected.put(
                        Bytes.wrapArray(key),
                        Database.isTombstone(value) ? "deleted" : Bytes.wrapArray(value)));
      }
      assertThat(readSegment(segment)).isEqualTo(expected);
    }
    assertThat(lastSequence).isGreaterThanOrEqualTo(syncedSequence);
    records.subList((int) lastSequence, records.size()).clear();
    syncRecords();
  }

  private static Map<Bytes, Object> readSegment(LogSegment segment) throws IOException {
    Map<Bytes, Object> values = new HashMap<>();
    for (Map.Entry<byte[], LogSegment.Extent> write : segment.extents.entrySet()) {
      LogSegment.Extent extent = write.getValue();
      values.put(
          Bytes.wrapArray(write.getKey()),
          extent.isTombstone()
              ? "deleted"
              : Bytes.wrapArray(segment.requireIntact(extent, segment.readBytes(extent))));
    }
    return values;
  }

  private void writeRecords(WriteAheadLog log) throws IOException {
    LogSegment segment = null;
    for (int count = random.nextInt(1, 12); count > 0; count--) {
      if (segment == null || random.nextInt(5) == 0) {
        syncRecords();
        while (unflushed.size() > random.nextInt(3)) {
          appliedSequence = unflushed.getFirst().nextSequence - 1;
          log.retireSegment(unflushed.removeFirst());
        }
        segment = log.createSegment(records.size() + 1);
        unflushed.add(segment);
      }
      records.add(createWrites());
      log.appendRecord(segment, records.getLast());
      log.writeRecords(segment);
      if (random.nextInt(4) == 0) {
        syncRecords();
      }
    }
  }

  /** Few sizes make an old record start where a new one ends. A rare one exceeds the buffer. */
  private Map<byte[], byte[]> createWrites() {
    Map<byte[], byte[]> writes = new TreeMap<>(Arrays::compareUnsigned);
    for (int count = random.nextInt(1, 3); count > 0; count--) {
      byte[] value = new byte[random.nextInt(300) == 0 ? 300_000 : 20 * random.nextInt(2)];
      random.nextBytes(value);
      writes.put(
          new byte[] {(byte) random.nextInt(8)},
          random.nextInt(8) == 0 ? Database.TOMBSTONE : value);
    }
    return writes;
  }

  private void syncRecords() throws IOException {
    syncedSequence = records.size();
    durableFiles = readFiles();
  }

  /** Each unsynced sector keeps its old or its new content, and the file a size in between. */
  private void tearFile(Path path, byte[] written) throws IOException {
    byte[] durable = durableFiles.getOrDefault(path, new byte[0]);
    byte[] torn = Arrays.copyOf(durable, random.nextInt(durable.length, written.length + 1));
    int keptPercent = random.nextInt(50, 101);
    for (int offset = 0; offset < torn.length; offset += SECTOR_BYTES) {
      if (random.nextInt(100) < keptPercent) {
        System.arraycopy(
            written, offset, torn, offset, Math.min(SECTOR_BYTES, torn.length - offset));
      }
    }
    Files.write(path, torn);
  }

  private Map<Path, byte[]> readFiles() throws IOException {
    Map<Path, byte[]> contents = new TreeMap<>();
    try (Stream<Path> files = Files.list(directory)) {
      for (Path file : files.toList()) {
        contents.put(file, Files.readAllBytes(file));
      }
    }
    return contents;
  }
}
