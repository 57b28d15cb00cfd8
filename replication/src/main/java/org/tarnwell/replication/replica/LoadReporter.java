package org.tarnwell.replication.replica;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import org.tarnwell.ledger.Ledger;
import org.tarnwell.protocol.chain.CapacityPolicy;
import org.tarnwell.protocol.chain.EpochRecord;
import org.tarnwell.protocol.chain.Load;
import org.tarnwell.protocol.chain.LoadReport;
import org.tarnwell.protocol.chain.SignedLoadReport;
import org.tarnwell.protocol.chain.Transaction;
import org.tarnwell.protocol.update.Header;
import org.tarnwell.replication.context.NodeContext;
import org.tarnwell.replication.log.LedgerHead;

/** Measures a ledger's load, and as its member tells the chain when that has grown. */
final class LoadReporter {
  /** timeMillis is that of the header after which the ledger had entryCount entries. */
  private record Sample(long timeMillis, long entryCount) {}

  private final NodeContext context;
  private final LedgerHead log;

  /** One per block interval, oldest first. */
  private final Deque<Sample> samples = new ArrayDeque<>();

  private int tickCount;

  LoadReporter(NodeContext context, LedgerHead log) {
    this.context = context;
    this.log = log;
  }

  void onTick() {
    CapacityPolicy policy = context.chain().getCapacity().findPolicy();
    Ledger ledger = log.findLedger();
    Header head = ledger == null ? null : ledger.getHead();
    if (++tickCount % NodeContext.TICKS_PER_BLOCK != 0
        || policy == null
        || policy.getHighestClass() == 0
        || ledger == null
        || head == null) {
      return;
    }
    Load measured =
        measureLoad(policy.windowBlocks(), new Sample(head.timeMillis(), ledger.getEntryCount()));
    EpochRecord epoch = Objects.requireNonNull(context.chain().findCurrentEpoch(head.ledger()));
    Load recorded = context.chain().getCapacity().getLedger(head.ledger()).peakLoad();
    if (epoch.state() == EpochRecord.State.ACTIVE
        && epoch.findSeat(context.self()) != null
        && policy.isSignificantGrowth(recorded, measured)) {
      LoadReport report =
          new LoadReport(
              epoch.ledger(), epoch.epoch(), context.self(), context.chain().getHeight(), measured);
      context
          .host()
          .submitTransaction(
              new Transaction.ReportLoad(
                  List.of(new SignedLoadReport(report, context.signRecord(report)))));
    }
  }

  /**
   * The period is the whole window at least, so that a burst or a leader's timestamps cannot raise
   * the rate. It is longer if the headers say so, because this replica has been catching up.
   */
  private Load measureLoad(int windowBlocks, Sample newest) {
    samples.addLast(newest);
    while (samples.size() > windowBlocks + 1) {
      samples.removeFirst();
    }
    Sample oldest = samples.getFirst();
    long periodMillis =
        Math.max(
            windowBlocks * context.getBlockMicros() / 1000,
            newest.timeMillis() - oldest.timeMillis());
    long addedCount = Math.max(0, newest.entryCount() - oldest.entryCount());
    return new Load(
        Math.min(Load.MAX_VALUE, (long) (1000.0 * addedCount / periodMillis)),
        Math.min(Load.MAX_VALUE, newest.entryCount()));
  }
}
