package org.tarnwell.server.storage;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.tarnwell.testing.ExpectedFailure.expectFailure;

import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tarnwell.replication.host.Store;
import org.tarnwell.replication.storage.Table;
import org.tarnwell.server.config.ResourceLimits;
import org.tarnwell.server.runtime.CoreLoop;

/** The intact rows of a store whose archive is damaged in the second of three updates. */
class DamagedRowsTest {
  private static final int LEDGER = 7;

  @TempDir Path root;
  private Path directory;
  private final byte[] value = new byte[20_000];

  private static byte[] createKey(long height) {
    return Table.BODY.createKey(LEDGER, height);
  }

  @BeforeEach
  void createDamagedStore() throws IOException {
    directory = root.resolve("store");
    new SplittableRandom(1).nextBytes(value);
    try (StorageEngine engine = new StorageEngine(directory, ResourceLimits.DEFAULTS, _ -> {})) {
      for (long height = 1; height <= 3; height++) {
        engine.writeBatch(Map.of(createKey(height), value), true).join();
      }
      engine.createCheckpoint(root.resolve("copy")).join();
    }
    Path file = directory.resolve("000001.archive");
    byte[] content = Files.readAllBytes(file);
    content[content.length / 2] ^= 1;
    Files.write(file, content);
  }

  private void requireIntactRows(Store view) {
    assertThat(view.getValue(createKey(1))).isEqualTo(value);
    assertThat(view.getValue(createKey(2))).isNull();
    assertThat(view.getValue(createKey(3))).isEqualTo(value);
    assertThat(view.scanRange(createKey(1), createKey(4), 10)).hasSize(1);
  }

  @Test
  void onlyTheTolerantViewSkipsADamagedRow() throws IOException {
    try (CoreLoop loop = new CoreLoop();
        RocksStore store = new RocksStore(directory, ResourceLimits.DEFAULTS, loop)) {
      requireIntactRows(store.getTolerantView());
      assertThatThrownBy(() -> store.getValue(createKey(2)))
          .isInstanceOf(CorruptStoreException.class);
    }
  }

  @Test
  void backgroundViewMeetsDamageThatTheCacheHidesAndEveryViewCountsIt() throws IOException {
    byte[] key = Table.BODY.createKey(LEDGER + 1, 1);
    try (StorageEngine engine = new StorageEngine(directory, ResourceLimits.DEFAULTS, _ -> {})) {
      engine.writeBatch(Map.of(key, new byte[] {1}), true).join();
      engine.createCheckpoint(root.resolve("second-copy")).join();
    }
    try (CoreLoop loop = new CoreLoop();
        RocksStore store = new RocksStore(directory, ResourceLimits.DEFAULTS, loop)) {
      assertThat(store.getValue(key)).containsExactly(1);
      Path file = directory.resolve("000002.archive");
      Files.write(file, new byte[(int) Files.size(file)]);
      assertThat(store.getTolerantView().getValue(key)).isNotNull();

      assertThat(store.createBackgroundView().getValue(key)).isNull();
      assertThat(store.getTolerantView().getValue(key)).isNull();
      assertThat(store.getDamageCount(LEDGER + 1)).isEqualTo(2);
      assertThat(store.getDamageCount(LEDGER)).isZero();
    }
  }

  /** A node moves its store aside when its loop stops with a CorruptStoreException. */
  @Test
  void damagedIndexPageAbortsOnlyItsRead() throws IOException {
    byte[] key = Table.INDEX_PAGE.createKey(LEDGER, 1);
    try (StorageEngine engine = new StorageEngine(directory, ResourceLimits.DEFAULTS, _ -> {})) {
      engine.writeBatch(Map.of(key, value), true).join();
      engine.createCheckpoint(root.resolve("second-copy")).join();
    }
    try (CoreLoop loop = new CoreLoop();
        RocksStore store = new RocksStore(directory, ResourceLimits.DEFAULTS, loop);
        DirectoryStream<Path> files =
            Files.newDirectoryStream(directory, "*" + BulkFiles.FILE_SUFFIX)) {
      for (Path file : files) {
        Files.write(file, new byte[(int) Files.size(file)]);
      }

      loop.runEvent(() -> store.readUnlessDamaged(() -> store.getValue(key), _ -> value));

      expectFailure(
          "damaged-index-row-drops-store",
          () -> assertThat(loop.isRunning() ? null : loop.runUntilStopped()).isNull());
    }
  }

  @Test
  void storeThatARestoreReplacedStaysReadable() throws IOException {
    Files.move(directory, Files.createDirectory(root.resolve("before-restore-1")).resolve("store"));
    Path withoutStore = Files.createDirectory(root.resolve("before-restore-2"));
    try (CoreLoop loop = new CoreLoop();
        RocksStore store = new RocksStore(directory, ResourceLimits.DEFAULTS, loop)) {
      assertThat(store.listQuarantinedStores()).hasSize(1).allSatisfy(this::requireIntactRows);
    }
    assertThat(withoutStore).isEmptyDirectory();
  }

  @ParameterizedTest
  @ValueSource(strings = {"store-corrupt-1", "store-corrupt-1/store"})
  void damagedStoreThatAnEarlierRestoreMovedStaysReadable(String name) throws IOException {
    Path previous = root.resolve("before-restore-1");
    Files.createDirectories(previous.resolve(name).getParent());
    Files.move(directory, previous.resolve(name));
    Files.writeString(previous.resolve("store-corrupt-2.tar"), "archive");
    Files.writeString(Files.createDirectory(previous.resolve("tls")).resolve("key.pem"), "key");
    try (CoreLoop loop = new CoreLoop();
        RocksStore store = new RocksStore(directory, ResourceLimits.DEFAULTS, loop)) {
      assertThat(store.listQuarantinedStores()).hasSize(1).allSatisfy(this::requireIntactRows);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void quarantinedStoreServesItsWriteAheadLog(boolean hasManifest) throws IOException {
    try (StorageEngine engine = new StorageEngine(directory, ResourceLimits.DEFAULTS, _ -> {})) {
      engine.writeBatch(Map.of(createKey(3), Database.TOMBSTONE), true).join();
      engine.writeBatch(Map.of(createKey(4), value, createKey(5), value), true).join();
    }
    if (!hasManifest) {
      Files.delete(directory.resolve("CURRENT"));
    }
    Files.move(directory, root.resolve("store-corrupt-1"));
    try (CoreLoop loop = new CoreLoop();
        RocksStore store = new RocksStore(directory, ResourceLimits.DEFAULTS, loop)) {
      assertThat(store.listQuarantinedStores()).hasSize(1);
      Store view = store.listQuarantinedStores().getFirst();
      assertThat(view.getValue(createKey(3))).isNull();
      assertThat(view.getValue(createKey(4))).isEqualTo(value);
      assertThat(view.scanRange(createKey(3), createKey(9), 1))
          .map(row -> row.key().getArray())
          .containsExactly(createKey(4));
    }
  }

  @Test
  void quarantinedStoreServesTheRecordsAfterADamagedOne() throws IOException {
    String damagedValue = "the value of the damaged record";
    try (StorageEngine engine = new StorageEngine(directory, ResourceLimits.DEFAULTS, _ -> {})) {
      engine.writeBatch(Map.of(createKey(4), damagedValue.getBytes(ISO_8859_1)), true).join();
      engine.writeBatch(Map.of(createKey(5), value), true).join();
    }
    try (DirectoryStream<Path> files = Files.newDirectoryStream(directory, "*.wal")) {
      for (Path file : files) {
        String content = Files.readString(file, ISO_8859_1);
        Files.writeString(
            file, content.replace(damagedValue, damagedValue.replace('v', 'w')), ISO_8859_1);
      }
    }
    try (QuarantinedStore store = new QuarantinedStore(directory)) {
      assertThat(store.getValue(createKey(4))).isNull();
      assertThat(store.getValue(createKey(5))).isEqualTo(value);
    }
  }

  @Test
  void quarantinedStoreStaysReadable() throws IOException {
    Files.move(directory, root.resolve("store-corrupt-1"));
    Files.createDirectory(root.resolve("store-corrupt-unreadable"));
    try (CoreLoop loop = new CoreLoop();
        RocksStore store = new RocksStore(directory, ResourceLimits.DEFAULTS, loop)) {
      assertThat(store.listQuarantinedStores()).hasSize(1).allSatisfy(this::requireIntactRows);
    }
  }
}
