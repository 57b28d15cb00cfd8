package org.tarnwell.replication.storage;

import java.util.LinkedHashMap;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.crypto.PublicKey;
import org.tarnwell.protocol.encoding.Encoding;
import org.tarnwell.protocol.update.Result;

/**
 * The newest entries of the wallets whose history was read recently. Their later entries are added
 * as updates are appended, so the next page needs no store read. Entries are kept encoded, because
 * they reach the old generation, and a decoded one is many objects.
 */
final class HistoryCache {
  /** The usual page of 20, and a few uncommitted entries. */
  static final int WALLET_ROWS = 24;

  /** About 40 MB, which only a ledger whose readers use this node reaches. */
  static final int MAX_ROWS = 180_000;

  @SuppressWarnings("ArrayRecordComponent") // Never compared, and the array is never modified.
  private record Row(long sequence, long locationBits, byte[] entry) {}

  /** Least recently read first. A row's index is its sequence modulo WALLET_ROWS. */
  private final LinkedHashMap<PublicKey, @Nullable Row[]> wallets = new LinkedHashMap<>();

  /** A wallet itself counts as one row. */
  private int rowCount;

  /** Starts or continues to cache the entries of wallet. */
  void recordRead(PublicKey wallet) {
    @Nullable Row[] rows = wallets.get(wallet);
    wallets.putLast(wallet, rows == null ? new Row[WALLET_ROWS] : rows);
    addRowCount(rows == null ? 1 : 0);
  }

  /** Ignores the entry if its wallet is not cached, or a newer entry has its index. */
  void addEntry(Location location, Result.WalletEntry entry) {
    @Nullable Row[] rows = wallets.isEmpty() ? null : wallets.get(entry.wallet());
    if (rows == null) {
      return;
    }
    int index = Math.floorMod(entry.sequence(), WALLET_ROWS);
    Row replaced = rows[index];
    if (replaced == null || replaced.sequence() < entry.sequence()) {
      byte[] encoded = Encoding.encodeValue(Result.WalletEntry.class, entry);
      rows[index] = new Row(entry.sequence(), location.packBits(), encoded);
      addRowCount(replaced == null ? 1 : 0);
    }
  }

  HistoryIndex.@Nullable HistoryRow findRow(PublicKey wallet, long sequence) {
    @Nullable Row[] rows = wallets.get(wallet);
    Row row = rows == null ? null : rows[Math.floorMod(sequence, WALLET_ROWS)];
    return row == null || row.sequence() != sequence
        ? null
        : new HistoryIndex.HistoryRow(
            Location.unpackBits(row.locationBits()),
            Encoding.decodeValue(Result.WalletEntry.class, row.entry()));
  }

  void clearRows() {
    wallets.clear();
    rowCount = 0;
  }

  private void addRowCount(int count) {
    rowCount += count;
    while (rowCount > MAX_ROWS) {
      rowCount--;
      for (Row row : wallets.pollFirstEntry().getValue()) {
        rowCount -= row == null ? 0 : 1;
      }
    }
  }
}
