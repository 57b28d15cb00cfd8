package org.tarnwell.replication.storage;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.crypto.PublicKey;
import org.tarnwell.protocol.encoding.Bytes;
import org.tarnwell.protocol.update.Result;
import org.tarnwell.replication.host.Store;
import org.tarnwell.replication.storage.HistoryIndex.HistoryRow;

/**
 * Consecutive history entries of a wallet, each in memory or to be found in a few rows of the
 * store. Immutable, so any thread can read the missing ones.
 */
public record HistoryLoad(int ledger, PublicKey wallet, long afterSequence, List<Item> items) {
  public sealed interface Item {}

  record Known(HistoryRow row) implements Item {}

  record Located(List<Location> candidates) implements Item {}

  /** The entry's location is under key in one of these index pages, unless a merge deletes it. */
  record Indexed(IndexKey key, List<Bytes> pageKeys) implements Item {}

  /** Returns the rows, or null if any must be read from the store. */
  public @Nullable List<HistoryRow> findKnownRows() {
    List<HistoryRow> rows = new ArrayList<>(items.size());
    for (Item item : items) {
      if (!(item instanceof Known(HistoryRow row))) {
        return null;
      }
      rows.add(row);
    }
    return rows;
  }

  /**
   * Returns the rows, or null if store lacks any. store must hold no result that a rollback has
   * removed.
   */
  public @Nullable List<HistoryRow> readRows(Store store) {
    ResultStore results = new ResultStore(new Rows(store), ledger);
    // A wallet's entries are adjacent in a run.
    Map<Bytes, IndexEntries> pages = new HashMap<>();
    List<HistoryRow> rows = new ArrayList<>(items.size());
    for (Item item : items) {
      long sequence = afterSequence + rows.size() + 1;
      HistoryRow row =
          switch (item) {
            case Known known -> known.row();
            case Located located -> findRow(results, located.candidates(), sequence);
            case Indexed indexed ->
                findRow(results, readCandidates(store, pages, indexed), sequence);
          };
      if (row == null) {
        return null;
      }
      rows.add(row);
    }
    return rows;
  }

  private static List<Location> readCandidates(
      Store store, Map<Bytes, IndexEntries> pages, Indexed item) {
    List<Location> candidates = new ArrayList<>(1);
    for (Bytes pageKey : item.pageKeys()) {
      pages
          .computeIfAbsent(pageKey, _ -> readPage(store, pageKey))
          .visitKey(item.key(), (_, bits) -> candidates.add(Location.unpackBits(bits)));
    }
    return candidates;
  }

  /** Returns no entries if store lacks the page. */
  private static IndexEntries readPage(Store store, Bytes pageKey) {
    byte[] page = store.getValue(pageKey.getArray());
    return page == null ? new IndexEntries(0) : IndexEntries.decodeEntries(page);
  }

  private @Nullable HistoryRow findRow(
      ResultStore results, List<Location> candidates, long sequence) {
    for (Location location : candidates) {
      HistoryRow row = matchRow(location, results.findResult(location), wallet, sequence);
      if (row != null) {
        return row;
      }
    }
    return null;
  }

  /** Returns null unless result is the entry of wallet with sequence. */
  static @Nullable HistoryRow matchRow(
      Location location, @Nullable Result result, PublicKey wallet, long sequence) {
    return result instanceof Result.WalletEntry entry
            && entry.sequence() == sequence
            && entry.wallet().equals(wallet)
        ? new HistoryRow(location, entry)
        : null;
  }
}
