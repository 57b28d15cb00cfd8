package org.tarnwell.server.storage;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Isolated;
import org.rocksdb.Env;
import org.rocksdb.Priority;
import org.tarnwell.protocol.encoding.Json;
import org.tarnwell.replication.storage.Table;
import org.tarnwell.server.config.ResourceLimits;

/** A store whose compactions do not run, so that it has many table files. */
@Isolated
class TableFilesTest {
  private static final ResourceLimits LIMITS =
      Json.readValue(ResourceLimits.class, "{\"memtable_mib\":1}".getBytes(UTF_8));
  private static final int FLUSH_COUNT = 60;

  @TempDir Path root;

  @AfterEach
  void resumeCompactions() {
    Env.getDefault().setBackgroundThreads(1, Priority.LOW);
  }

  /** Each checkpoint flushes a table file with one row. */
  private void createStore() throws Exception {
    try (StorageEngine engine = new StorageEngine(root.resolve("store"), LIMITS, _ -> {})) {
      Env.getDefault().setBackgroundThreads(0, Priority.LOW);
      try {
        for (int index = 0; index < FLUSH_COUNT; index++) {
          engine.writeBatch(Map.of(createKey(index), new byte[100]), false).join();
          engine.createCheckpoint(root.resolve("copy-" + index)).get(1, TimeUnit.MINUTES);
        }
        assertThat(listTableFiles()).hasSizeGreaterThanOrEqualTo(FLUSH_COUNT);
      } finally {
        resumeCompactions();
      }
    }
  }

  private static byte[] createKey(int index) {
    return Table.INDEX_PAGE.createKey(0, index);
  }

  private Path getCopy() {
    return root.resolve("copy-" + (FLUSH_COUNT - 1));
  }

  private List<Path> listTableFiles() throws IOException {
    try (Stream<Path> files = Files.list(getCopy())) {
      return files.filter(file -> file.toString().endsWith(".sst")).sorted().toList();
    }
  }

  @Test
  void writesContinueWhileNoCompactionRuns() throws Exception {
    createStore();
    try (StorageEngine engine = new StorageEngine(getCopy(), LIMITS, _ -> {})) {
      for (int index = 0; index < FLUSH_COUNT; index++) {
        assertThat(engine.readValue(createKey(index))).hasSize(100);
      }
    }
  }

  @Test
  void openDetectsEveryMissingOrTruncatedTableFile() throws Exception {
    createStore();
    for (Path file : listTableFiles()) {
      byte[] content = Files.readAllBytes(file);
      Files.delete(file);
      requireCorruption();
      Files.write(file, Arrays.copyOf(content, content.length - 1));
      requireCorruption();
      Files.write(file, content);
    }
  }

  private void requireCorruption() {
    assertThatThrownBy(() -> Database.openReadOnly(getCopy(), LIMITS).close())
        .isInstanceOf(CorruptStoreException.class);
  }

  @Test
  void readOfATableFileThatWasDeletedAfterTheOpenIsDamage() throws Exception {
    createStore();
    try (Database database = Database.openReadOnly(getCopy(), LIMITS)) {
      for (Path file : listTableFiles()) {
        Files.delete(file);
      }
      assertThatThrownBy(
              () -> database.visitRows(createKey(0), createKey(FLUSH_COUNT), (_, _) -> true))
          .isInstanceOf(CorruptStoreException.class);
    }
  }
}
