package org.tarnwell.server.storage;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.tarnwell.server.testing.Polling.waitUntil;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.tarnwell.protocol.encoding.Json;
import org.tarnwell.replication.storage.Table;
import org.tarnwell.server.config.ResourceLimits;

/**
 * A second JVM writes a store under recording-sync.c. The test then opens what a power loss would
 * leave before each sync: only the synced bytes, under the synced names or under the newest ones.
 */
class PowerLossTest {
  private static final ResourceLimits LIMITS =
      Json.readValue(ResourceLimits.class, "{\"memtable_mib\":1}".getBytes(UTF_8));
  private static final int BATCH_COUNT = 24;
  private static final int BATCHES_PER_RUN = 4;

  /** The writer closes the store after this batch, which it does not sync, and opens it again. */
  private static final int RESTART_BATCH = 13;

  private static final byte[] COUNTER_KEY = Table.LOG_STATE.createKey(0);
  private static final List<Map<byte[], byte[]>> BATCHES =
      IntStream.rangeClosed(1, BATCH_COUNT).mapToObj(PowerLossTest::createBatch).toList();

  @TempDir Path root;

  /** Appends an update and a page, and replaces snapshots and runs, as a replica does. */
  private static Map<byte[], byte[]> createBatch(int number) {
    SplittableRandom random = new SplittableRandom(number);
    Map<byte[], byte[]> writes = new TreeMap<>(Arrays::compareUnsigned);
    writes.put(COUNTER_KEY, ByteBuffer.allocate(Integer.BYTES).putInt(number).array());
    writes.put(Table.BODY.createKey(0, number), createValue(random, 20_000));
    writes.put(Table.EVIDENCE.createKey(0, number), createValue(random, 70_000));
    writes.put(createPageKey(number), createValue(random, 6000));
    if (number > 2 * BATCHES_PER_RUN) {
      writes.put(createPageKey(number - 2 * BATCHES_PER_RUN), Database.TOMBSTONE);
    }
    if (number % 3 == 0) {
      writes.put(
          Table.SNAPSHOT_CHUNK.beginKey(0, 8).putInt(number % 2).putInt(0).array(),
          createValue(random, 140_000));
    }
    return writes;
  }

  private static byte[] createPageKey(int number) {
    return Table.INDEX_PAGE
        .beginKey(0, 12)
        .putLong(number / BATCHES_PER_RUN)
        .putInt(number)
        .array();
  }

  /** The row of a backfill, which the batch after number may rely on. */
  private static Map<byte[], byte[]> createUnloggedRows(int number) {
    return number % 5 == 0
        ? Map.of(Table.BODY.createKey(1, number), createValue(new SplittableRandom(-number), 9000))
        : Map.of();
  }

  private static byte[] createValue(SplittableRandom random, int length) {
    byte[] value = new byte[length];
    random.nextBytes(value);
    return value;
  }

  @Test
  void everyPowerLossLeavesAPrefixWithAllSyncedBatches() throws Exception {
    Path record = Files.createDirectory(root.resolve("record"));
    new PreloadedJvm(root, "recording-sync")
        .runMain(
            WriterMain.class,
            Map.of(
                "STORE_DIRECTORY",
                root.toRealPath().resolve("store").toString(),
                "RECORD_DIRECTORY",
                record.toString()));

    Map<Map<String, String>, Integer> images = listImages(record);
    Set<String> names = new TreeSet<>();
    images.keySet().forEach(image -> names.addAll(image.keySet()));
    assertThat(names)
        .anyMatch(name -> name.endsWith(".sst"))
        .anyMatch(name -> name.endsWith(ArchiveFiles.FILE_SUFFIX))
        .anyMatch(
            name ->
                name.endsWith(BulkFiles.FILE_SUFFIX)
                    && Files.notExists(root.resolve("store").resolve(name)));
    assertThat(images).containsValue(BATCH_COUNT);
    for (Map.Entry<Map<String, String>, Integer> image : images.entrySet()) {
      try {
        checkImage(record, image.getKey(), image.getValue());
      } catch (AssertionError | IOException | RuntimeException failure) {
        throw new AssertionError("files=syncedCount: " + image, failure);
      }
    }
  }

  /**
   * Returns each possible disk, which maps a file's name to that of its recorded copy or to "", and
   * the number of batches that it must hold.
   */
  private static Map<Map<String, String>, Integer> listImages(Path record) throws IOException {
    Map<Map<String, String>, Integer> images = new LinkedHashMap<>();
    Map<String, String> copiesByInode = new HashMap<>();
    List<String> syncedEntries = List.of();
    List<String> newestEntries = List.of();
    int syncedCount = 0;
    for (String line : Files.readAllLines(record.resolve("events"))) {
      List<String> words = List.of(line.split(" ", -1));
      List<String> arguments = words.subList(1, words.size());
      switch (words.getFirst()) {
        case "names" -> newestEntries = arguments;
        case "directory" -> syncedEntries = newestEntries = arguments;
        case "file" -> copiesByInode.put(arguments.getFirst(), arguments.getLast());
        case "synced" -> syncedCount = Integer.parseInt(arguments.getFirst());
        default -> throw new IllegalStateException("unknown event=" + line);
      }
      for (List<String> entries : List.of(syncedEntries, newestEntries)) {
        Map<String, String> image = new TreeMap<>();
        for (String entry : entries) {
          String[] nameAndInode = entry.split("=", -1);
          image.put(nameAndInode[0], copiesByInode.getOrDefault(nameAndInode[1], ""));
        }
        images.put(image, syncedCount);
      }
    }
    return images;
  }

  private void checkImage(Path record, Map<String, String> image, int syncedCount)
      throws IOException {
    Path store = Files.createTempDirectory(root, "image");
    for (Map.Entry<String, String> file : image.entrySet()) {
      Files.write(
          store.resolve(file.getKey()),
          file.getValue().isEmpty()
              ? new byte[0]
              : Files.readAllBytes(record.resolve(file.getValue())));
    }
    NavigableMap<byte[], byte[]> rows = new TreeMap<>(Arrays::compareUnsigned);
    try (StorageEngine engine = new StorageEngine(store, LIMITS, _ -> {})) {
      engine.visitRows(
          new byte[0], new byte[] {Byte.MAX_VALUE}, (key, value) -> rows.put(key, value) == null);
    }
    int batchCount =
        rows.containsKey(COUNTER_KEY) ? ByteBuffer.wrap(rows.get(COUNTER_KEY)).getInt() : 0;
    assertThat(batchCount).isGreaterThanOrEqualTo(syncedCount);
    Map<byte[], byte[]> expected = new TreeMap<>(Arrays::compareUnsigned);
    for (int number = 1; number <= batchCount; number++) {
      expected.putAll(BATCHES.get(number - 1));
      for (Map.Entry<byte[], byte[]> row : createUnloggedRows(number).entrySet()) {
        if (number < batchCount || rows.containsKey(row.getKey())) {
          expected.put(row.getKey(), row.getValue());
        }
      }
    }
    expected.values().removeIf(Database::isTombstone);
    assertThat(rows.keySet()).containsExactlyElementsOf(expected.keySet());
    assertThat(rows.keySet()).allMatch(key -> Arrays.equals(rows.get(key), expected.get(key)));
    try (Stream<Path> files = Files.list(store)) {
      for (Path file : files.toList()) {
        Files.delete(file);
      }
    }
  }

  /** Writes all batches, and records each completed sync as the event "synced BATCH_NUMBER". */
  static final class WriterMain {
    private WriterMain() {}

    public static void main(String[] arguments) throws IOException {
      writeBatches(1, RESTART_BATCH);
      writeBatches(RESTART_BATCH + 1, BATCH_COUNT);
    }

    private static void writeBatches(int firstNumber, int lastNumber) throws IOException {
      Path store = Path.of(System.getenv("STORE_DIRECTORY"));
      try (StorageEngine engine = new StorageEngine(store, LIMITS, _ -> {})) {
        // A start makes durable whatever it lets the caller read.
        recordSync(firstNumber - 1);
        for (int number = firstNumber; number <= lastNumber; number++) {
          boolean isSynced = number % 2 == 0;
          engine.writeBatch(BATCHES.get(number - 1), isSynced).join();
          if (isSynced) {
            recordSync(number);
          }
          Map<byte[], byte[]> unlogged = createUnloggedRows(number);
          if (!unlogged.isEmpty()) {
            engine.writeBatch(unlogged, unlogged.keySet(), false).join();
            engine.flushUnloggedRows().join();
          }
        }
        if (lastNumber == BATCH_COUNT) {
          waitUntil(
              "RocksDB has written a table file",
              () -> engine.getDatabase().sumProperty("rocksdb.live-sst-files-size") > 0);
        }
      }
    }

    private static void recordSync(int number) throws IOException {
      Files.writeString(
          Path.of(System.getenv("RECORD_DIRECTORY"), "events"),
          "synced " + number + "\n",
          StandardOpenOption.APPEND);
    }
  }
}
