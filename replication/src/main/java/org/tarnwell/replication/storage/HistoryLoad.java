package org.tarnwell.replication.storage;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.crypto.PublicKey;
import org.tarnwell.protocol.update.Result;
import org.tarnwell.replication.host.Store;
import org.tarnwell.replication.storage.HistoryIndex.HistoryRow;

/**
 * Consecutive history entries of a wallet, each either in memory or at one of a few locations.
 * Immutable, so any thread can read the missing ones.
 */
public record HistoryLoad(int ledger, PublicKey wallet, long afterSequence, List<Item> items) {
  /** candidates is empty if row is known. */
  public record Item(@Nullable HistoryRow row, List<Location> candidates) {}

  /** Returns the rows, or null if any must be read from the store. */
  public @Nullable List<HistoryRow> findKnownRows() {
    List<HistoryRow> rows = new ArrayList<>(items.size());
    for (Item item : items) {
      if (item.row() == null) {
        return null;
      }
      rows.add(item.row());
    }
    return rows;
  }

  /**
   * Returns the rows, or null if store lacks any. store must hold no result that a rollback has
   * removed.
   */
  public @Nullable List<HistoryRow> readRows(Store store) {
    ResultStore results = new ResultStore(new Rows(store), ledger);
    List<HistoryRow> rows = new ArrayList<>(items.size());
    for (Item item : items) {
      long sequence = afterSequence + rows.size() + 1;
      HistoryRow row = item.row();
      for (int index = 0; row == null && index < item.candidates().size(); index++) {
        Location location = item.candidates().get(index);
        row = matchRow(location, results.findResult(location), wallet, sequence);
      }
      if (row == null) {
        return null;
      }
      rows.add(row);
    }
    return rows;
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
