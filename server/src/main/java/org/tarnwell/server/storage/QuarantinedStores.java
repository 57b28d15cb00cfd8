package org.tarnwell.server.storage;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.encoding.Bytes;
import org.tarnwell.replication.host.Store;
import org.tarnwell.server.config.ResourceLimits;
import org.tarnwell.server.runtime.CoreLoop;
import org.tarnwell.server.runtime.Log;

/**
 * The stores that were moved aside for damage or by a restore. Their intact rows may be the last
 * copy of an update, so they stay readable. They are open only while needed, because an operator
 * may delete them. Confined to the core loop.
 */
public final class QuarantinedStores implements AutoCloseable {
  /** Follows the name of the store's directory. */
  public static final String NAME_INFIX = "-corrupt-";

  /** Starts the name of the directory into which a restore moves the store's directory. */
  public static final String RESTORE_PREFIX = "before-restore-";

  private static final int OPEN_SECONDS = 60;

  private final Path liveDirectory;
  private final CoreLoop loop;
  private final List<Database> databases = new ArrayList<>();
  private boolean isOpen;

  QuarantinedStores(Path liveDirectory, CoreLoop loop) {
    this.liveDirectory = liveDirectory.toAbsolutePath();
    this.loop = loop;
  }

  /** The stores are valid until the end of the event. */
  List<Store> listStores() {
    if (!isOpen) {
      isOpen = true;
      loop.runAfter(OPEN_SECONDS, TimeUnit.SECONDS, this::close);
      Path parent = liveDirectory.resolveSibling(".");
      String name = String.valueOf(liveDirectory.getFileName());
      try (DirectoryStream<Path> damaged =
              Files.newDirectoryStream(parent, name + NAME_INFIX + "*");
          DirectoryStream<Path> replaced = Files.newDirectoryStream(parent, RESTORE_PREFIX + "*")) {
        damaged.forEach(this::openDatabase);
        for (Path directory : replaced) {
          if (Files.isDirectory(directory.resolve(name))) {
            openDatabase(directory.resolve(name));
          }
        }
      } catch (IOException exception) {
        throw new UncheckedIOException(exception);
      }
    }
    return databases.stream().<Store>map(IntactRows::new).toList();
  }

  private void openDatabase(Path directory) {
    try {
      Database database = Database.openDamaged(directory, ResourceLimits.DEFAULTS);
      databases.add(database);
    } catch (IOException | UncheckedIOException | CorruptStoreException exception) {
      Log.logWarning("quarantined_store_unreadable", String.valueOf(exception.getMessage()));
    }
  }

  /** A row that cannot be read counts as absent, and ends a scan. */
  private record IntactRows(Database database) implements ReadOnlyStore {
    @Override
    public byte @Nullable [] getValue(byte[] key) {
      try {
        return database.readValue(key);
      } catch (CorruptStoreException | UncheckedIOException _) {
        return null;
      }
    }

    @Override
    public List<Row> scanRange(byte[] fromKey, byte[] toKey, int limit) {
      List<Row> rows = new ArrayList<>();
      try {
        database.visitRows(
            fromKey,
            toKey,
            (key, value) ->
                rows.size() < limit
                    && rows.add(new Row(Bytes.wrapArray(key), Bytes.wrapArray(value))));
      } catch (CorruptStoreException | UncheckedIOException _) {
        // The rows before the damage are intact.
      }
      return rows;
    }
  }

  @Override
  public void close() {
    isOpen = false;
    try {
      while (!databases.isEmpty()) {
        databases.removeLast().close();
      }
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }
}
