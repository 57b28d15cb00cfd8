package org.tarnwell.server.storage;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.encoding.Bytes;
import org.tarnwell.protocol.update.Header;
import org.tarnwell.server.config.ResourceLimits;
import org.tarnwell.server.runtime.Log;

/**
 * The intact rows of one store that was moved aside: those of its write-ahead log, over those of
 * its database. Either may be unreadable. A row that cannot be read counts as absent.
 */
final class QuarantinedStore implements ReadOnlyStore, AutoCloseable {
  private static final long UNKNOWN_SEQUENCE = Long.MAX_VALUE;

  private final List<FileChannel> channels = new ArrayList<>();

  /** Newest first. */
  private final List<LogSegment> segments = new ArrayList<>();

  private final DisposableArchive archive;
  private @Nullable Database database;

  /** The last record that the database holds. */
  private long appliedSequence;

  private boolean hasAllBatches;
  private long syncedSequence = UNKNOWN_SEQUENCE;

  QuarantinedStore(Path directory) {
    this(directory, new DisposableArchive(List::of));
  }

  QuarantinedStore(Path directory, DisposableArchive archive) {
    this.archive = archive;
    try {
      try (SyncMarker marker = new SyncMarker(directory)) {
        syncedSequence = marker.getSequence();
      }
      database = Database.openDamaged(directory, ResourceLimits.DEFAULTS);
      appliedSequence = database.readAppliedSequence();
      database.requireAllBatches();
      hasAllBatches = true;
    } catch (IOException | UncheckedIOException | CorruptStoreException exception) {
      logFailure(exception);
    }
    try (DirectoryStream<Path> files =
        Files.newDirectoryStream(directory, "*" + WriteAheadLog.FILE_SUFFIX)) {
      files.forEach(this::openSegment);
    } catch (IOException exception) {
      logFailure(exception);
    }
    segments.sort(
        Comparator.<LogSegment>comparingLong(segment -> segment.firstSequence).reversed());
    segments.forEach(this::readRecords);
    segments.removeIf(segment -> segment.nextSequence == segment.firstSequence);
  }

  private void openSegment(Path file) {
    try {
      channels.add(FileChannel.open(file));
      LogSegment segment = LogReader.readHeader(new LogSegment.File(file, channels.getLast()));
      if (segment != null && segment.firstSequence > appliedSequence) {
        segments.add(segment);
      }
    } catch (IOException | CorruptStoreException exception) {
      logFailure(exception);
    }
  }

  private void readRecords(LogSegment segment) {
    // A segment is synced before the next one starts.
    long lastSequence =
        segments.stream()
            .mapToLong(other -> other.firstSequence - 1)
            .filter(sequence -> sequence >= segment.firstSequence)
            .min()
            .orElse(syncedSequence);
    try {
      LogReader.readIntactRecords(segment, lastSequence);
    } catch (IOException | CorruptStoreException exception) {
      logFailure(exception);
    }
  }

  private static void logFailure(Exception exception) {
    Log.logWarning("quarantined_store_unreadable", String.valueOf(exception.getMessage()));
  }

  @Override
  public byte @Nullable [] getValue(byte[] key) {
    try {
      return readValue(key);
    } catch (IOException | UncheckedIOException | CorruptStoreException _) {
      return null;
    }
  }

  private byte @Nullable [] readValue(byte[] key) throws IOException {
    for (LogSegment segment : segments) {
      LogSegment.Extent extent = segment.extents.get(key);
      if (extent != null) {
        return extent.isTombstone()
            ? null
            : segment.requireIntact(extent, segment.readBytes(extent));
      }
    }
    return database == null ? null : database.readValue(key);
  }

  @Override
  public Set<Integer> listDisposableLedgers() {
    return archive.listLedgers();
  }

  @Override
  public @Nullable Header findNewestDisposableHeader(int ledger) {
    return archive.findNewestHeader(ledger);
  }

  @Override
  public void purgeLedger(int ledger) {
    archive.deleteFiles(ledger, database == null ? () -> {} : database::closeIdleReaders);
  }

  @Override
  public boolean mayHaveLostWrite(byte[] key) {
    try {
      var _ = readValue(key);
    } catch (IOException | UncheckedIOException | CorruptStoreException _) {
      return true;
    }
    // Every synced record after the newest readable write of key must be readable too.
    long requiredSequence = syncedSequence;
    for (LogSegment segment : segments) {
      LogSegment.Extent extent = segment.extents.get(key);
      if (segment.nextSequence <= requiredSequence
          || segment.damageEndOffset > (extent == null ? 0 : extent.offset())) {
        return true;
      }
      if (extent != null) {
        return false;
      }
      requiredSequence = segment.firstSequence - 1;
    }
    return !hasAllBatches || appliedSequence < requiredSequence;
  }

  /** Omits the database's rows from its first damaged one. */
  @Override
  public List<Row> scanRange(byte[] fromKey, byte[] toKey, int limit) {
    List<Row> rows = new ArrayList<>();
    if (Arrays.compareUnsigned(fromKey, toKey) >= 0) {
      return rows;
    }
    NavigableSet<byte[]> keys = new TreeSet<>(Arrays::compareUnsigned);
    segments.forEach(segment -> keys.addAll(segment.extents.subMap(fromKey, toKey).keySet()));
    // Each key of the log may be the deletion of a row of the database.
    keys.addAll(listDatabaseKeys(fromKey, toKey, (long) limit + keys.size()));
    while (rows.size() < limit && !keys.isEmpty()) {
      byte[] key = keys.removeFirst();
      byte[] value = getValue(key);
      if (value != null) {
        rows.add(new Row(Bytes.wrapArray(key), Bytes.wrapArray(value)));
      }
    }
    return rows;
  }

  private List<byte[]> listDatabaseKeys(byte[] fromKey, byte[] toKey, long limit) {
    List<byte[]> keys = new ArrayList<>();
    try {
      if (database != null) {
        database.visitRows(fromKey, toKey, (key, _) -> keys.add(key) && keys.size() < limit);
      }
    } catch (CorruptStoreException | UncheckedIOException _) {
      // The rows before the damage are intact.
    }
    return keys;
  }

  @Override
  public void close() throws IOException {
    for (FileChannel channel : channels) {
      channel.close();
    }
    if (database != null) {
      database.close();
    }
  }
}
