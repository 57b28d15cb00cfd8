package org.tarnwell.server.storage;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordedEvent;
import jdk.jfr.consumer.RecordingFile;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.tarnwell.protocol.encoding.Bytes;
import org.tarnwell.protocol.encoding.Json;
import org.tarnwell.replication.storage.Table;
import org.tarnwell.server.config.ResourceLimits;

/** A store with one damaged file has all its synced rows, or reports that it is corrupt. */
class StoreDamageTest {
  private static final ResourceLimits LIMITS =
      Json.readValue(ResourceLimits.class, "{\"memtable_mib\":1}".getBytes(UTF_8));

  @TempDir Path root;
  private final SplittableRandom random = new SplittableRandom(1);
  private final Map<Bytes, Bytes> expectedRows = new HashMap<>();

  private static StorageEngine openEngine(Path directory) throws IOException {
    return new StorageEngine(directory, LIMITS, _ -> {});
  }

  private void writeBatch(StorageEngine engine, Table table, int rowCount, int valueBytes) {
    Map<byte[], byte[]> writes = new LinkedHashMap<>();
    for (int index = 0; index < rowCount; index++) {
      byte[] key = table.createKey(0, expectedRows.size());
      byte[] value = new byte[valueBytes];
      random.nextBytes(value);
      writes.put(key, value);
      expectedRows.put(Bytes.wrapArray(key), Bytes.wrapArray(value));
    }
    engine.writeBatch(writes, true).join();
  }

  /** The row counts decide which column family RocksDB flushes, and which stays in its log. */
  private Path createStore(int roundCount, int indexRowCount, int archiveRowCount)
      throws IOException {
    Path directory = root.resolve("store");
    try (StorageEngine engine = openEngine(directory)) {
      for (int round = 0; round < roundCount; round++) {
        writeBatch(engine, Table.INDEX_PAGE, indexRowCount, 10_000);
        writeBatch(engine, Table.BODY, archiveRowCount, 100);
      }
    }
    return directory;
  }

  @ParameterizedTest
  @CsvSource({"1, 1, 1", "9, 30, 20", "9, 1, 2000"})
  void detectsEveryLossOfRows(int roundCount, int indexRowCount, int archiveRowCount)
      throws IOException {
    Path original = createStore(roundCount, indexRowCount, archiveRowCount);
    List<String> failures = new ArrayList<>();
    for (Path file : listFiles(original)) {
      byte[] intact = Files.readAllBytes(file);
      String name = file.getFileName().toString();
      Map<String, byte @Nullable []> variants = new LinkedHashMap<>();
      variants.put("deleted", null);
      int stepCount = name.startsWith("MANIFEST") ? 12 : 2;
      for (int step = 0; step < stepCount && intact.length > 0; step++) {
        int offset = intact.length * step / stepCount;
        variants.put("truncated to " + offset, Arrays.copyOf(intact, offset));
      }
      if (intact.length > 1) {
        variants.put("zeroed", new byte[intact.length]);
        for (int offset : List.of(intact.length / 3, intact.length - 2)) {
          byte[] damaged = intact.clone();
          damaged[offset] ^= 1;
          variants.put("bit inverted at " + offset, damaged);
        }
      }
      for (Map.Entry<String, byte @Nullable []> variant : variants.entrySet()) {
        Path copy = copyStore(original, name, variant.getValue());
        // The second start follows a crash between the detection and the quarantine.
        for (int start = 0; start < 2; start++) {
          String failure = findFailure(copy);
          if (failure != null) {
            failures.add("%s %s, start=%d: %s".formatted(name, variant.getKey(), start, failure));
          }
        }
        for (Path copied : listFiles(copy)) {
          Files.delete(copied);
        }
      }
    }
    assertThat(failures).isEmpty();
    assertThat(readRows(original).equals(expectedRows)).as("the intact store opens").isTrue();
  }

  /** A start keeps RocksDB's logs, recycled ones too, so a later start reads them again. */
  @Test
  void manyRestartsBetweenFlushesLoseNoRow() throws IOException {
    Path directory = root.resolve("store");
    for (int start = 0; start < 25; start++) {
      try (StorageEngine engine = openEngine(directory)) {
        for (int count = random.nextInt(start % 5 == 0 ? 16 : 3); count > 0; count--) {
          writeBatch(engine, Table.INDEX_PAGE, 1 + random.nextInt(50), 10_000);
          writeBatch(engine, Table.BODY, random.nextInt(500), 100);
        }
      }
      if (random.nextBoolean()) {
        appendTornRecord(directory);
      }
    }
    assertThat(findFailure(directory)).isNull();
    assertThat(readRows(directory)).hasSameSizeAs(expectedRows);
  }

  /**
   * Repeats the start of the newest log's first record, as if a crash had cut a write short. A
   * whole record has at least 23 bytes.
   */
  private void appendTornRecord(Path directory) throws IOException {
    Path newest =
        listFiles(directory).stream()
            .filter(file -> file.toString().endsWith(".log"))
            .toList()
            .getLast();
    byte[] content = Files.readAllBytes(newest);
    Files.write(
        newest,
        Arrays.copyOf(content, Math.min(content.length, random.nextInt(1, 20))),
        StandardOpenOption.APPEND);
  }

  /** RocksDB acts on a record's type before its checksum. */
  @Test
  @Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void detectsAnInvertedBitInTheTypeOfARecord() throws IOException {
    Path original = createStore(9, 30, 20);
    List<Path> files =
        listFiles(original).stream()
            .filter(file -> file.getFileName().toString().matches("MANIFEST-.*|.*\\.log"))
            .toList();
    assertThat(files).hasSizeGreaterThan(1);
    for (Path file : files) {
      byte[] intact = Files.readAllBytes(file);
      ByteBuffer fields = ByteBuffer.wrap(intact).order(ByteOrder.LITTLE_ENDIAN);
      // In a *.log file, the first record fills the first block.
      int secondOffset =
          intact.length == 0 ? 0 : Math.min(32 * 1024, 7 + Short.toUnsignedInt(fields.getShort(4)));
      for (int offset : List.of(6, secondOffset + 6)) {
        for (int bit = 0; bit < Byte.SIZE && offset < intact.length; bit++) {
          byte[] damaged = intact.clone();
          damaged[offset] ^= (byte) (1 << bit);
          Path copy = copyStore(original, file.getFileName().toString(), damaged);
          assertThat(findFailure(copy)).as("%s offset=%d bit=%d", file, offset, bit).isNull();
          for (Path copied : listFiles(copy)) {
            Files.delete(copied);
          }
        }
      }
    }
  }

  private Path copyStore(Path original, String damagedName, byte @Nullable [] content)
      throws IOException {
    Path copy = Files.createDirectories(root.resolve("copy"));
    for (Path file : listFiles(original)) {
      if (!file.endsWith(damagedName)) {
        Files.copy(file, copy.resolve(file.getFileName()));
      } else if (content != null) {
        Files.write(copy.resolve(damagedName), content);
      }
    }
    return copy;
  }

  private @Nullable String findFailure(Path directory) {
    try {
      Map<Bytes, Bytes> rows = readRows(directory);
      return rows.equals(expectedRows)
          ? null
          : "opened with %d of %d rows".formatted(rows.size(), expectedRows.size());
    } catch (CorruptStoreException _) {
      return null;
    } catch (IOException | RuntimeException exception) {
      return exception.toString();
    }
  }

  private static Map<Bytes, Bytes> readRows(Path directory) throws IOException {
    Map<Bytes, Bytes> rows = new HashMap<>();
    try (StorageEngine engine = openEngine(directory)) {
      engine.visitRows(
          new byte[0],
          new byte[] {Byte.MAX_VALUE},
          (key, value) -> rows.put(Bytes.wrapArray(key), Bytes.wrapArray(value)) == null);
    }
    return rows;
  }

  @Test
  void detectsTheLossOfBothFilesThatMarkAnExistingStore() throws IOException {
    Path directory = createStore(9, 30, 20);
    Files.delete(directory.resolve("CURRENT"));
    Files.delete(directory.resolve(SyncMarker.FILE_NAME));
    assertThatThrownBy(() -> openEngine(directory)).isInstanceOf(CorruptStoreException.class);
  }

  /** Otherwise a power loss lowers the marker, and a damaged record passes as a torn one. */
  @Test
  void syncsTheMarkerAfterTheRecordAndBeforeTheAcknowledgement() throws IOException {
    Path directory = root.resolve("store");
    Path eventFile = root.resolve("events.jfr");
    try (StorageEngine engine = openEngine(directory);
        Recording recording = new Recording()) {
      recording.enable("jdk.FileForce").withoutThreshold();
      recording.start();
      writeBatch(engine, Table.BODY, 1, 100);
      recording.stop();
      recording.dump(eventFile);
    }
    assertThat(
            RecordingFile.readAllEvents(eventFile).stream()
                .sorted(Comparator.comparing(RecordedEvent::getStartTime))
                .map(event -> Path.of(event.getString("path")))
                .filter(path -> path.startsWith(directory)))
        .containsExactly(directory.resolve("000001.wal"), directory.resolve(SyncMarker.FILE_NAME));
  }

  private static List<Path> listFiles(Path directory) throws IOException {
    try (Stream<Path> files = Files.list(directory)) {
      return files.sorted().toList();
    }
  }
}
