package org.tarnwell.replication.storage;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeSet;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.crypto.Hashing;
import org.tarnwell.protocol.update.Header;
import org.tarnwell.replication.host.Store;

/** Records the heights at which a read met a damaged or missing row, and overwrites such rows. */
public final class DamagedUpdates {
  private static final int MAX_RECORDED_HEIGHTS = 1024;

  private final Store store;
  private final LedgerLog log;
  private final int ledger;
  private final NavigableSet<Long> heights = new TreeSet<>();
  private long unservedHeight;

  public DamagedUpdates(Store store, LedgerLog log, int ledger) {
    this.store = store;
    this.log = log;
    this.ledger = ledger;
  }

  /**
   * Returns the result of reader, which must have no side effect. If that meets a damaged update,
   * records its height and returns fallback.
   */
  public <T extends @Nullable Object> T readOrDefault(Supplier<T> reader, T fallback) {
    return store.readUnlessDamaged(
        reader,
        key -> {
          recordHeight(ByteBuffer.wrap(key).getLong(Table.PREFIX_BYTES));
          return fallback;
        });
  }

  /** Requests the repair of the update at height, if it is damaged. */
  public void recordHeight(long height) {
    if (heights.size() < MAX_RECORDED_HEIGHTS) {
      heights.add(height);
    }
  }

  /** As {@link #readOrDefault} with the fallback null. */
  public <T> @Nullable T readIfIntact(Supplier<@Nullable T> reader) {
    return readOrDefault(() -> Optional.<T>ofNullable(reader.get()), Optional.<T>empty())
        .orElse(null);
  }

  /**
   * Records whether a peer's request for the history through height got the update of this log. A
   * quarantined store may have supplied a fork's, which the peer discards.
   */
  public void recordFetch(long height, List<Header> servedHeaders) {
    if (height < unservedHeight) {
      return;
    }
    if (servedHeaders.stream()
        .anyMatch(header -> Hashing.hashRecord(header).equals(findHash(height)))) {
      unservedHeight = 0;
    } else if (height > log.getState().backfillHeight()
        && height <= log.getState().certifiedHeight()) {
      // Only once, or the repairs of two nodes that lack height would restart each other.
      if (height != unservedHeight) {
        recordHeight(height);
      }
      unservedHeight = height;
    }
  }

  /**
   * Returns the height of a stored update that this node failed to serve, which stops its peers'
   * backfills. Returns 0 if there is none, or a peer has since fetched that or a later update.
   */
  public long getUnservedHeight() {
    return unservedHeight;
  }

  /** Removes and returns a recorded height that is still damaged, or returns 0. */
  public long pollHeight() {
    while (!heights.isEmpty()) {
      long height = heights.removeLast();
      if (isDamaged(height)) {
        return height;
      }
    }
    return 0;
  }

  public boolean isDamaged(long height) {
    return store.readUnlessDamaged(
        () -> {
          log.findUpdate(height);
          log.getResults().listResults(height);
          log.findCertificate(height);
          return log.isIncomplete(height);
        },
        _ -> true);
  }

  /** Returns the header hash at height, or null unless that header or its child is intact. */
  public @Nullable Hash findHash(long height) {
    Header own = findHeader(height);
    if (own != null) {
      return Hashing.hashRecord(own);
    }
    Header child = findHeader(height + 1);
    return child == null ? null : child.parent();
  }

  /** Returns null if the header is absent or damaged. */
  public @Nullable Header findHeader(long height) {
    LedgerLog.SignedHeader signed =
        new Rows(store.getTolerantView())
            .findRow(LedgerLog.SignedHeader.class, Table.HEADER.createKey(ledger, height));
    return signed == null ? null : signed.header();
  }

  /**
   * Stores a verified copy of a damaged update, whose index entries stay valid. A damaged
   * certificate is deleted if a later one proves the update.
   */
  public void replacePart(UpdatePart part) {
    long height = part.getHeader().height();
    part.visitRows(store::putValue);
    if (part.getNextBlock() > 0) {
      return;
    }
    if (height == unservedHeight) {
      unservedHeight = 0;
    }
    if (height < log.getState().certifiedHeight() && isDamaged(height)) {
      store.deleteKey(Table.CERTIFICATE.createKey(ledger, height));
    }
  }
}
