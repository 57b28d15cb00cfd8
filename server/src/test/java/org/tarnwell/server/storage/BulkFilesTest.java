package org.tarnwell.server.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.tarnwell.replication.storage.Table;
import org.tarnwell.server.config.ResourceLimits;

/** A run's or a snapshot's files live exactly as long as its rows, across crashes too. */
class BulkFilesTest {
  @TempDir Path root;
  private final SplittableRandom random = new SplittableRandom(1);

  private Path getDirectory() {
    return root.resolve("store");
  }

  private Database openDatabase() throws IOException {
    return Database.openWritable(getDirectory(), ResourceLimits.DEFAULTS);
  }

  private static byte[] createPageKey(int ledger, long runId, int pageIndex) {
    return Table.INDEX_PAGE.beginKey(ledger, 12).putLong(runId).putInt(pageIndex).array();
  }

  private byte[] createValue(int length) {
    byte[] value = new byte[length];
    random.nextBytes(value);
    return value;
  }

  private static void commitWrites(Database database, Map<byte[], byte[]> writes)
      throws IOException {
    try (Database.Batch batch = database.createBatch()) {
      for (Map.Entry<byte[], byte[]> write : writes.entrySet()) {
        if (Database.isTombstone(write.getValue())) {
          batch.deleteKey(write.getKey());
        } else {
          batch.putValue(write.getKey(), write.getValue());
        }
      }
      batch.commitWrites(0);
    }
  }

  private List<Path> listFiles() throws IOException {
    try (Stream<Path> files = Files.list(getDirectory())) {
      return files.filter(file -> file.toString().endsWith(BulkFiles.FILE_SUFFIX)).toList();
    }
  }

  @Test
  void fileIsDeletedWithItsLastRowAndStaysInACheckpoint() throws IOException {
    byte[] value = createValue(6000);
    try (Database database = openDatabase()) {
      commitWrites(database, Map.of(createPageKey(0, 1, 0), value, createPageKey(0, 2, 0), value));
      commitWrites(database, Map.of(createPageKey(0, 1, 1), value, createPageKey(1, 1, 0), value));
      assertThat(listFiles()).hasSize(3);
      database.createCheckpoint(root.resolve("copy"), 0);
      commitWrites(database, Map.of(createPageKey(0, 1, 0), Database.TOMBSTONE));
    }
    try (Database database = openDatabase()) {
      assertThat(database.readValue(createPageKey(0, 1, 1))).isEqualTo(value);
      commitWrites(database, Map.of(createPageKey(0, 1, 1), Database.TOMBSTONE));
      assertThat(listFiles()).hasSize(2);
      database.purgeLedger(0);
      assertThat(listFiles()).hasSize(1);
      assertThat(database.readValue(createPageKey(1, 1, 0))).isEqualTo(value);
    }
    try (Database copy = Database.openReadOnly(root.resolve("copy"), ResourceLimits.DEFAULTS)) {
      assertThat(copy.readValue(createPageKey(0, 1, 0))).isEqualTo(value);
    }
  }

  @Test
  void overwrittenSnapshotTakesNoSpace() throws IOException {
    try (Database database = openDatabase()) {
      for (int version = 0; version < 4; version++) {
        commitWrites(database, Map.of(Table.SNAPSHOT_CHUNK.createKey(0, 0), createValue(200_000)));
        commitWrites(database, Map.of(Table.SNAPSHOT_CHUNK.createKey(0, 1), createValue(200_000)));
        assertThat(database.getTableBytes()).isEqualTo(400_000);
      }
    }
  }

  /** A crash comes before the batch that names a file, or after the one that releases it. */
  @Test
  void startDeletesTheFilesThatACrashLeft() throws IOException {
    byte[] value = createValue(300_000);
    try (Database database = openDatabase()) {
      commitWrites(database, Map.of(createPageKey(0, 1, 0), value));
      Path released = listFiles().getFirst();
      commitWrites(
          database,
          Map.of(createPageKey(0, 1, 0), Database.TOMBSTONE, createPageKey(0, 2, 0), value));
      Files.write(released, value);
      try (Database.Batch uncommitted = database.createBatch()) {
        uncommitted.putValue(createPageKey(0, 2, 1), value);
        uncommitted.putValue(createPageKey(0, 3, 0), value);
        uncommitted.deleteKey(createPageKey(0, 2, 0));
      }
      assertThat(listFiles()).hasSize(3);
    }
    try (Database database = openDatabase()) {
      assertThat(listFiles()).hasSize(1);
      assertThat(database.readValue(createPageKey(0, 2, 0))).isEqualTo(value);
      assertThat(database.readValue(createPageKey(0, 2, 1))).isNull();
      commitWrites(database, Map.of(createPageKey(0, 2, 0), Database.TOMBSTONE));
      assertThat(listFiles()).isEmpty();
    }
  }

  @Test
  void scanThatIsOlderThanADeletedFileMeetsNoDamage() throws IOException {
    byte[] value = createValue(6000);
    try (Database database = openDatabase()) {
      for (int runId = 1; runId <= 3; runId++) {
        commitWrites(database, Map.of(createPageKey(0, runId, 0), createValue(6000)));
      }
      Map<byte[], byte[]> writes =
          Map.of(createPageKey(0, 2, 0), Database.TOMBSTONE, createPageKey(0, 3, 0), value);
      List<byte[]> values = new ArrayList<>();
      database.visitRows(
          Table.INDEX_PAGE.createKey(0),
          Table.INDEX_PAGE.createKey(1),
          (_, visited) -> {
            if (values.isEmpty()) {
              assertThatCode(() -> commitWrites(database, writes)).doesNotThrowAnyException();
            }
            return values.add(visited);
          });
      assertThat(values).hasSize(2).last().isEqualTo(value);
    }
  }

  @Test
  void smallValueThatResemblesAPointerReadsBack() throws IOException {
    byte[] value = createValue(17);
    value[0] = -1;
    try (Database database = openDatabase()) {
      commitWrites(database, Map.of(createPageKey(0, 1, 0), value));
      assertThat(database.readValue(createPageKey(0, 1, 0))).isEqualTo(value);
    }
  }

  @Test
  void detectsDamagedAndMissingFiles() throws IOException {
    try (Database database = openDatabase()) {
      commitWrites(database, Map.of(createPageKey(0, 1, 0), createValue(6000)));
      Files.write(listFiles().getFirst(), createValue(6000));
      assertThatThrownBy(() -> database.readValue(createPageKey(0, 1, 0)))
          .isInstanceOf(CorruptStoreException.class);
    }
    assertThatThrownBy(() -> StoreFiles.verifyStore(getDirectory()))
        .isInstanceOf(CorruptStoreException.class);
    Files.delete(listFiles().getFirst());
    assertThatThrownBy(this::openDatabase).isInstanceOf(CorruptStoreException.class);
  }
}
