package org.tarnwell.lab.check;

import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.tarnwell.protocol.wallet.EntryType;

/**
 * Where the final histories show each transfer. Only the audit of one wallet writes a given cell,
 * so wallets can be audited concurrently.
 */
final class TransferHeights {
  /** Indexed by entry type, then by row: the entry's chain height plus 1, or 0 if there is none. */
  private final Map<EntryType, int[]> heights = new EnumMap<>(EntryType.class);

  TransferHeights(int rowCount) {
    for (EntryType type : List.of(EntryType.DEBIT, EntryType.CREDIT, EntryType.REFUND)) {
      heights.put(type, new int[rowCount]);
    }
  }

  void addEntry(EntryType type, int row, long chainHeight) {
    Objects.requireNonNull(heights.get(type))[row] = Math.toIntExact(chainHeight + 1);
  }

  boolean hasEntry(EntryType type, int row) {
    return getChainHeight(type, row) >= 0;
  }

  long getChainHeight(EntryType type, int row) {
    return Objects.requireNonNull(heights.get(type))[row] - 1L;
  }
}
