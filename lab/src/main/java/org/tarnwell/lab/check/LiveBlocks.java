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
import org.tarnwell.lab.record.TransferLog.Status;
import org.tarnwell.lab.record.TransferLog.Transfer;

/**
 * The block intervals in which each ledger saved an update, which is what P2 calls live. An
 * operation that began and was verified within one interval proves that. A header's chain height
 * does not, because a stalled quorum can save it many blocks later.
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
      Status status = log.getStatus(row);
      boolean reachedDestination = status == Status.COMPLETED || status == Status.REFUNDED;
      if (reachedDestination || status == Status.REJECTED) {
        addOperation(transfer.sender(), transfer.scheduledUs(), log.getFinishedUs(row));
      }
      if (reachedDestination) {
        addOperation(transfer.receiver(), transfer.scheduledUs(), log.getFinishedUs(row));
      }
    }
    for (int row = 0; row < record.reads().getRowCount(); row++) {
      Read read = record.reads().getRead(row);
      if (read.isAnswered()) {
        addOperation(read.wallet(), read.scheduledUs(), read.finishedUs());
      }
    }
  }

  private void addOperation(int wallet, long scheduledUs, long finishedUs) {
    Map.Entry<Long, Long> block = heightsByStartUs.floorEntry(finishedUs);
    if (block != null && block.getKey() <= scheduledUs) {
      liveHeights.get(layout.getLedger(wallet)).set(Math.toIntExact(block.getValue()));
    }
  }

  boolean wasLive(int ledger, long chainHeight) {
    return liveHeights.get(ledger).get(Math.toIntExact(chainHeight));
  }
}
