package org.tarnwell.server.storage;

import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.update.Header;
import org.tarnwell.server.runtime.Log;

/** Reads headers from archive files without the database, which may be the damaged part. */
final class ArchiveHeaders {
  private static final Comparator<Header> AGE_ORDER =
      Comparator.comparingInt(Header::epoch).thenComparingLong(Header::height);

  private ArchiveHeaders() {}

  /**
   * Returns {@link AppendOnlyFiles#ANY_LEDGER} for a file of format 3, or one with a damaged start.
   */
  static int readLedger(Path file) {
    List<Header> headers = new ArrayList<>();
    visitHeaders(file, header -> !headers.add(header));
    return headers.isEmpty() ? AppendOnlyFiles.ANY_LEDGER : headers.getFirst().ledger();
  }

  /** Reads all of files, which are in the order of their writing. Returns nothing for damage. */
  static Optional<Header> readNewestHeader(List<Path> files) {
    AtomicReference<@Nullable Header> newest = new AtomicReference<>();
    Predicate<Header> visitor =
        header -> {
          Header previous = newest.get();
          if (previous == null || AGE_ORDER.compare(header, previous) >= 0) {
            newest.set(header);
          }
          return true;
        };
    return files.stream().allMatch(file -> visitHeaders(file, visitor))
        ? Optional.ofNullable(newest.get())
        : Optional.empty();
  }

  /** Returns false if damage, a group of format 3 or visitor has ended the visit. */
  private static boolean visitHeaders(Path file, Predicate<Header> visitor) {
    try (InputStream input = new BufferedInputStream(Files.newInputStream(file))) {
      for (ByteBuffer stored; (stored = ArchiveGroups.readGroup(input)) != null; ) {
        if (!ArchiveGroups.isIntact(stored) || !ArchiveGroups.isFormatFour(stored)) {
          return false;
        }
        if (ArchiveGroups.getMethod(stored) == ArchiveGroups.Method.ROWS
            && !DerivedHashes.listHeaders(ArchiveGroups.decodeGroup(stored, new byte[0])).stream()
                .allMatch(visitor)) {
          return false;
        }
      }
      return true;
    } catch (IOException exception) {
      Log.logWarning("quarantined_store_unreadable", String.valueOf(exception.getMessage()));
      return false;
    }
  }
}
