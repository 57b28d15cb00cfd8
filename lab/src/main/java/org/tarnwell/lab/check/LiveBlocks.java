package org.tarnwell.lab.check;

import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.stream.Stream;
import org.tarnwell.lab.network.WalletLayout;
import org.tarnwell.lab.record.ClientRecord;
import org.tarnwell.lab.record.ReadLog.Read;
import org.tarnwell.lab.record.TransferLog;
import org.tarnwell.lab.record.TransferLog.Side;
import org.tarnwell.lab.record.TransferLog.Transfer;

/**
 * The block intervals in which each ledger committed an update, which is what P2 calls live. A
 * client that verified an operation's last step within an interval proves that, however long the
 * operation had waited. A header's chain height does not, because a stalled quorum can commit it
 * much later.
 */
final class LiveBlocks {
  private final WalletLayout layout;
  private final NavigableMap<Long, Long> heightsByStartUs;
  private final List<BitSet> liveHeights;

  LiveBlocks(ClientRecord record, NavigableMap<Long, Long> heightsByStartUs) {
    this.layout = record.wallets().getLayout();
    this.heightsByStartUs = heightsByStartUs;
    liveHeights = Stream.generate(BitSet::new).limit(layout.getLedgerCount()).toList();
    TransferLog log = record.transfers();
    for (int row = 0; row < log.getRowCount(); row++) {
      Transfer transfer = log.getTransfer(row);
      long height = getHeightAt(log.getFinishedUs(row));
      switch (log.getStatus(row)) {
        case REJECTED, REFUNDED -> markLive(transfer.sender(), height);
        case COMPLETED -> {
          markLive(transfer.receiver(), height);
          if (log.isAcknowledged(row, Side.DEBIT) && getHeightAt(log.getSentUs(row)) == height) {
            markLive(transfer.sender(), height);
          }
        }
        default -> {}
      }
    }
    for (int row = 0; row < record.reads().getRowCount(); row++) {
      Read read = record.reads().getRead(row);
      if (read.isAnswered()) {
        markLive(read.wallet(), getHeightAt(read.finishedUs()));
      }
    }
  }

  /** Returns the height of the newest block at timeUs, or 0 before the first. */
  long getHeightAt(long timeUs) {
    Map.Entry<Long, Long> block = heightsByStartUs.floorEntry(timeUs);
    return block == null ? 0 : block.getValue();
  }

  /**
   * Returns the longest run of heights in [fromHeight, toHeight) with both wallets' ledgers live.
   */
  int countConsecutiveLive(Transfer transfer, long fromHeight, long toHeight) {
    BitSet source = liveHeights.get(layout.getLedger(transfer.sender()));
    BitSet destination = liveHeights.get(layout.getLedger(transfer.receiver()));
    int longestCount = 0;
    int count = 0;
    for (int height = Math.toIntExact(fromHeight); height < toHeight; height++) {
      count = source.get(height) && destination.get(height) ? count + 1 : 0;
      longestCount = Math.max(longestCount, count);
    }
    return longestCount;
  }

  private void markLive(int wallet, long height) {
    liveHeights.get(layout.getLedger(wallet)).set(Math.toIntExact(height));
  }
}
