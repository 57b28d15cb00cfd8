package org.tarnwell.server.storage;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.tarnwell.server.testing.Polling.waitUntil;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.ClosedByInterruptException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tarnwell.protocol.encoding.Json;
import org.tarnwell.replication.storage.Table;
import org.tarnwell.server.config.ResourceLimits;

/** Which failed reads count as damage. A second JVM reads the store under failing-read.c. */
class ReadErrorTest {
  private static final ResourceLimits LIMITS =
      Json.readValue(ResourceLimits.class, "{\"memtable_mib\":1}".getBytes(UTF_8));
  private static final List<String> FILE_GLOBS =
      List.of("*.archive", "*.wal", "*.sst", "*.log", "MANIFEST-*", "CURRENT", "SYNCED");
  private static final int EIO = 5;
  private static final int ENOMEM = 12;
  private static final int EACCES = 13;
  private static final int EMFILE = 24;

  @TempDir static Path root;
  private static PreloadedJvm jvm;

  @BeforeAll
  static void createStoreAndLibrary() throws Exception {
    try (StorageEngine engine = new StorageEngine(root.resolve("store"), LIMITS, _ -> {})) {
      writeRows(engine, 1, 100);
      // The checkpoint flushes the first rows into *.sst files.
      engine.createCheckpoint(root.resolve("checkpoint")).join();
      // A full segment moves into RocksDB's *.log file.
      writeRows(engine, 2, 300_000);
      waitUntil("the segment is flushed", () -> engine.getDatabase().readAppliedSequence() == 2);
      writeRows(engine, 3, 100);
    }
    jvm = new PreloadedJvm(root, "failing-read");
  }

  private static void writeRows(StorageEngine engine, long height, int valueBytes) {
    byte[] value = new byte[valueBytes];
    engine
        .writeBatch(
            Map.of(
                Table.BODY.createKey(0, height),
                value,
                Table.INDEX_PAGE.createKey(0, height),
                value),
            true)
        .join();
  }

  private static void assertOutcomes(Path directory, String fault, String expectedOutcome)
      throws Exception {
    assertThat(
            jvm.runMain(
                ReaderMain.class,
                Map.of("READ_FAULT_FILE", directory + "/fault"),
                root.resolve("store").toString(),
                fault))
        .filteredOn(line -> line.startsWith("outcome="))
        .hasSameSizeAs(FILE_GLOBS)
        .allMatch(line -> line.startsWith("outcome=" + expectedOutcome));
  }

  @Test
  void unreadableSectorIsDamage(@TempDir Path directory) throws Exception {
    assertOutcomes(directory, "read " + EIO, "corrupt");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "transient " + EIO,
        "device " + EIO,
        "read " + ENOMEM,
        "open " + EACCES,
        "open " + EMFILE
      })
  void otherErrorIsNoDamage(String fault, @TempDir Path directory) throws Exception {
    assertOutcomes(directory, fault, "failed");
  }

  @Test
  void interruptIsNoDamage(@TempDir Path directory) throws IOException {
    try (StorageEngine engine = new StorageEngine(directory, LIMITS, _ -> {})) {
      writeRows(engine, 1, 100);
      try {
        assertThatThrownBy(
                () -> {
                  Thread.currentThread().interrupt();
                  engine.readValue(Table.BODY.createKey(0, 1));
                })
            .isInstanceOf(UncheckedIOException.class)
            .hasRootCauseInstanceOf(ClosedByInterruptException.class);
      } finally {
        boolean _ = Thread.interrupted();
      }
    }
  }

  /** For each kind of file, reads a copy of a store under a fault and prints the outcome. */
  static final class ReaderMain {
    private ReaderMain() {}

    public static void main(String[] arguments) throws IOException {
      Path faultFile = Path.of(System.getenv("READ_FAULT_FILE"));
      for (String glob : FILE_GLOBS) {
        Path copy = Files.createTempDirectory(faultFile.getParent(), "store");
        for (Path file : listFiles(Path.of(arguments[0]), "*")) {
          Files.copy(file, copy.resolve(file.getFileName()));
        }
        Path target = listFiles(copy, glob).getLast();
        Files.writeString(faultFile, arguments[1] + " " + Files.getAttribute(target, "unix:ino"));
        try {
          System.out.println("outcome=intact " + glob + " rowCount=" + countRows(copy));
        } catch (CorruptStoreException exception) {
          System.out.println("outcome=corrupt " + glob + " " + exception);
        } catch (IOException | UncheckedIOException exception) {
          System.out.println("outcome=failed " + glob + " " + exception);
          Files.deleteIfExists(faultFile);
          assertThat(countRows(copy)).as("rows after the fault has ended").isEqualTo(6);
        }
        Files.deleteIfExists(faultFile);
      }
    }

    private static int countRows(Path directory) throws IOException {
      List<byte[]> keys = new ArrayList<>();
      try (StorageEngine engine = new StorageEngine(directory, LIMITS, _ -> {})) {
        engine.visitRows(new byte[0], new byte[] {Byte.MAX_VALUE}, (key, _) -> keys.add(key));
      }
      return keys.size();
    }

    private static List<Path> listFiles(Path directory, String glob) throws IOException {
      List<Path> files = new ArrayList<>();
      try (DirectoryStream<Path> paths = Files.newDirectoryStream(directory, glob)) {
        paths.forEach(files::add);
      }
      return files.stream().sorted().toList();
    }
  }
}
