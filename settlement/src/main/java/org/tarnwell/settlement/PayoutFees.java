package org.tarnwell.settlement;

import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import org.tarnwell.protocol.crypto.Hash;

/** The slot fees that payouts have paid since format 5. A free payout has no row. */
final class PayoutFees {
  record Key(int ledger, Hash entryHash) implements Comparable<Key> {
    @Override
    public int compareTo(Key other) {
      return ledger != other.ledger
          ? Integer.compare(ledger, other.ledger)
          : entryHash.compareTo(other.entryHash);
    }
  }

  record Row(Key key, long fee) {}

  private final ArchivedRecords archive;
  private final SortedMap<Key, Row> recentRows = new TreeMap<>();

  PayoutFees(ArchivedRecords archive) {
    this.archive = archive;
  }

  void addRow(Row row) {
    recentRows.put(row.key(), row);
  }

  long getFee(Key key) {
    Row row = recentRows.containsKey(key) ? recentRows.get(key) : archive.findPayoutFee(key);
    return row == null ? 0 : row.fee();
  }

  List<Row> listRecentRows() {
    return List.copyOf(recentRows.values());
  }

  void archiveRows() {
    recentRows.values().forEach(archive::putPayoutFee);
    recentRows.clear();
  }
}
