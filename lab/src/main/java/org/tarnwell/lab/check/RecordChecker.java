package org.tarnwell.lab.check;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.tarnwell.lab.network.WalletLayout;
import org.tarnwell.lab.record.ClientRecord;
import org.tarnwell.lab.record.ReadLog.Read;
import org.tarnwell.lab.record.TransferLog;
import org.tarnwell.lab.record.TransferLog.Kind;
import org.tarnwell.lab.record.TransferLog.Side;
import org.tarnwell.lab.record.TransferLog.Status;
import org.tarnwell.lab.record.TransferLog.Transfer;
import org.tarnwell.lab.record.Violations;
import org.tarnwell.protocol.wallet.EntryType;

/**
 * Checks one shard's record against the final wallet histories. Audit every wallet first, on any
 * threads, then call {@link #checkTransfers}.
 */
public final class RecordChecker {
  /** P2: the blocks within which a transfer ends once both ledgers are live. */
  private static final int ATOMICITY_BLOCKS = 3;

  private final ClientRecord record;
  private final Violations violations;
  private final WalletLayout layout;
  private final TransferHeights transferHeights;
  private final LiveBlocks liveBlocks;
  private final BitSet touchedWallets = new BitSet();

  /** Linked lists of answered reads: the first row of each wallet, and each row's next; -1 ends. */
  private final int[] firstReads;

  private final int[] nextReads;

  /** heightsByStartUs maps each block's time on the record's clock to its height. */
  public RecordChecker(
      ClientRecord record, NavigableMap<Long, Long> heightsByStartUs, Violations violations) {
    this.record = record;
    this.violations = violations;
    layout = record.wallets().getLayout();
    transferHeights = new TransferHeights(record.transfers().getRowCount());
    liveBlocks = new LiveBlocks(record, heightsByStartUs);
    for (int row = 0; row < record.transfers().getRowCount(); row++) {
      Transfer transfer = record.transfers().getTransfer(row);
      touchedWallets.set(transfer.sender());
      touchedWallets.set(transfer.receiver());
    }
    firstReads = new int[layout.getWalletCount()];
    Arrays.fill(firstReads, -1);
    nextReads = new int[record.reads().getRowCount()];
    for (int row = 0; row < nextReads.length; row++) {
      Read read = record.reads().getRead(row);
      if (read.isAnswered()) {
        touchedWallets.set(read.wallet());
        nextReads[row] = firstReads[read.wallet()];
        firstReads[read.wallet()] = row;
        if (read.sequence() < read.floor()) {
          violations.addViolation(
              "P3",
              "a read returned a state older than an acknowledged one: " + read,
              layout.getLedger(read.wallet()));
        }
      }
    }
  }

  /** Returns a copy of the set of wallets that the record mentions. */
  public BitSet listTouchedWallets() {
    return (BitSet) touchedWallets.clone();
  }

  public WalletAudit beginAudit(int wallet) {
    List<Read> reads = new ArrayList<>();
    for (int row = firstReads[wallet]; row >= 0; row = nextReads[row]) {
      reads.add(record.reads().getRead(row));
    }
    reads.sort(Comparator.comparingLong(Read::sequence));
    return new WalletAudit(record, transferHeights, violations, wallet, new ArrayDeque<>(reads));
  }

  /**
   * Checks every transfer's answer against the histories.
   *
   * @param audited the wallets whose whole history was replayed; the rest are on unavailable
   *     ledgers
   * @return for each ledger, what this shard's transfers changed
   */
  public List<LedgerBooks.Flows> checkTransfers(IntPredicate audited) {
    TransferLog log = record.transfers();
    long[] netInflows = new long[layout.getLedgerCount()];
    long[] paidFees = new long[layout.getLedgerCount()];
    for (int row = 0; row < log.getRowCount(); row++) {
      Transfer transfer = log.getTransfer(row);
      boolean senderAudited = audited.test(transfer.sender());
      boolean receiverAudited = audited.test(transfer.receiver());
      boolean debited = transferHeights.hasEntry(EntryType.DEBIT, row);
      boolean credited = transferHeights.hasEntry(EntryType.CREDIT, row);
      boolean refunded = transferHeights.hasEntry(EntryType.REFUND, row);
      if (senderAudited && !debited && log.isAcknowledged(row, Side.DEBIT)) {
        addViolation("P1", row, "its acknowledged debit is missing from the sender's history");
      }
      if (receiverAudited && !credited && log.isAcknowledged(row, Side.CREDIT)) {
        addViolation("P1", row, "its acknowledged credit is missing from the receiver's history");
      }
      if (senderAudited && receiverAudited) {
        checkAtomicity(row, transfer, debited, credited, refunded);
        checkAnswer(row, transfer, debited, credited, refunded);
        if (log.getStatus(row) != Status.UNRESOLVED) {
          checkDuration(
              row,
              transfer,
              "submitted",
              liveBlocks.getHeightAt(log.getSentUs(row)),
              liveBlocks.getHeightAt(log.getFinishedUs(row)));
        }
      }
      if (debited && !refunded) {
        netInflows[layout.getLedger(transfer.sender())] -= transfer.amount() + record.fee();
        paidFees[layout.getLedger(transfer.sender())] += record.fee();
      }
      if (credited) {
        netInflows[layout.getLedger(transfer.receiver())] += transfer.amount();
      }
    }
    return IntStream.range(0, netInflows.length)
        .mapToObj(ledger -> new LedgerBooks.Flows(netInflows[ledger], paidFees[ledger]))
        .toList();
  }

  private void checkAtomicity(
      int row, Transfer transfer, boolean debited, boolean credited, boolean refunded) {
    if (credited && (!debited || refunded)) {
      addViolation("P2", row, "credited with debited=" + debited + " refunded=" + refunded);
    } else if (debited && !credited && !refunded) {
      addViolation("P2", row, "debited, but neither credited nor refunded");
    } else if (debited) {
      checkDuration(
          row,
          transfer,
          "debited",
          transferHeights.getChainHeight(EntryType.DEBIT, row),
          transferHeights.getChainHeight(credited ? EntryType.CREDIT : EntryType.REFUND, row));
    }
  }

  private void checkDuration(
      int row, Transfer transfer, String startEvent, long startHeight, long endHeight) {
    int liveCount = liveBlocks.countConsecutiveLive(transfer, startHeight, endHeight);
    if (liveCount > ATOMICITY_BLOCKS) {
      addViolation(
          "P2",
          row,
          "%s at chain height %d and ended at %d, although both ledgers committed updates at %d consecutive heights"
              .formatted(startEvent, startHeight, endHeight, liveCount));
    }
  }

  private void checkAnswer(
      int row, Transfer transfer, boolean debited, boolean credited, boolean refunded) {
    Status status = record.transfers().getStatus(row);
    boolean truthful =
        switch (status) {
          case COMPLETED -> debited && credited && !refunded;
          case REFUNDED -> debited && refunded && !credited;
          case REJECTED, EXPIRED, NOT_SENT -> !debited && !credited;
          case UNRESOLVED -> false;
        };
    if (!truthful) {
      addViolation(
          "P5",
          row,
          "the histories show debited="
              + debited
              + " credited="
              + credited
              + " refunded="
              + refunded);
    }
    if (status == Status.REJECTED && record.transfers().isPayable(row)) {
      addViolation("P5", row, "rejected although verified entries showed a sufficient balance");
    }
    if (transfer.kind() == Kind.OVERDRAFT && debited) {
      addViolation("P4", row, "an overdraft was debited");
    }
  }

  private void addViolation(String promise, int row, String detail) {
    Transfer transfer = record.transfers().getTransfer(row);
    violations.addViolation(
        promise,
        "transfer %s from ledger %d to %d, status %s, %s: %s"
            .formatted(
                record.shard().createId(row),
                layout.getLedger(transfer.sender()),
                layout.getLedger(transfer.receiver()),
                record.transfers().getStatus(row),
                transfer,
                detail),
        layout.getLedger(transfer.sender()),
        layout.getLedger(transfer.receiver()));
  }
}
