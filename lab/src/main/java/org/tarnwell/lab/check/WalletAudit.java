package org.tarnwell.lab.check;

import java.util.Deque;
import org.tarnwell.lab.record.ClientRecord;
import org.tarnwell.lab.record.ReadLog.Read;
import org.tarnwell.lab.record.TransferLog;
import org.tarnwell.lab.record.TransferLog.Side;
import org.tarnwell.lab.record.TransferLog.Status;
import org.tarnwell.lab.record.TransferLog.Transfer;
import org.tarnwell.lab.record.Violations;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.update.Result.WalletEntry;
import org.tarnwell.protocol.wallet.Address;
import org.tarnwell.protocol.wallet.EntryType;
import org.tarnwell.protocol.wallet.WalletState;

/**
 * Replays one wallet's final history, entry by entry, against the record. It recomputes the hash
 * chain and the balance itself, so that a defect in the SDK's verification cannot hide one here.
 */
public final class WalletAudit {
  private final ClientRecord record;
  private final TransferHeights transferHeights;
  private final Violations violations;
  private final int wallet;
  private final Address address;

  /** The answered reads that the replay has not reached, in ascending order of sequence. */
  private final Deque<Read> reads;

  private long sequence;
  private long balance;
  private long chainHeight;
  private Hash head = Hash.ZERO;

  /** The latest time at which a replayed transfer or read was sent. */
  private long latestSentUs = Long.MIN_VALUE;

  private boolean consistent = true;

  WalletAudit(
      ClientRecord record,
      TransferHeights transferHeights,
      Violations violations,
      int wallet,
      Deque<Read> reads) {
    this.record = record;
    this.transferHeights = transferHeights;
    this.violations = violations;
    this.wallet = wallet;
    this.address = record.wallets().getAddress(wallet);
    this.reads = reads;
    this.balance = record.initialBalance();
    checkReads();
  }

  /** Returns the sequence of the last entry replayed. */
  public long getSequence() {
    return sequence;
  }

  public void addEntry(WalletEntry entry) {
    if (entry.sequence() != sequence + 1
        || !entry.previous().equals(head)
        || !entry.wallet().equals(address.key())
        || entry.chainHeight() < chainHeight) {
      addViolation(
          "P3", "entry does not follow sequence=" + sequence + " head=" + head + ": " + entry);
    }
    long change = entry.amount() + entry.fee();
    long expectedBalance = entry.type().isOutflow() ? balance - change : balance + change;
    if (entry.balance() != expectedBalance || expectedBalance < 0) {
      addViolation("P4", "expected balance=" + expectedBalance + ", not negative, in " + entry);
    }
    sequence++;
    balance = entry.balance();
    chainHeight = entry.chainHeight();
    head = entry.computeLinkHash();

    matchTransfer(entry);
    checkReads();
  }

  /** Compares the replay with the state that the ledger proved. Returns whether all checks held. */
  public boolean finishAudit(WalletState state) {
    if (state.sequence() != sequence || (sequence > 0 && !state.head().equals(head))) {
      addViolation(
          "P3",
          "history ends at sequence=" + sequence + " head=" + head + ", but the state is " + state);
    } else if (state.balance() != balance) {
      addViolation("P4", "final balance=" + state.balance() + ", but the history gives " + balance);
    }
    if (!reads.isEmpty()) {
      addViolation(
          "P1",
          "a read saw sequence="
              + reads.getLast().sequence()
              + ", but the history ends at "
              + sequence);
    }
    return consistent;
  }

  private void matchTransfer(WalletEntry entry) {
    TransferLog log = record.transfers();
    EntryType type = entry.type();
    boolean transferEntry =
        type == EntryType.DEBIT || type == EntryType.CREDIT || type == EntryType.REFUND;
    if (transferEntry && record.shard().isForeignId(entry.id())) {
      return;
    }
    long index = entry.id().getLeastSignificantBits();
    if (!transferEntry
        || entry.id().getMostSignificantBits() != record.shard().getIdPrefix()
        || index < 0
        || index >= log.getRowCount()) {
      addViolation("P4", "no client requested " + entry);
      return;
    }
    int row = (int) index;
    Transfer transfer = log.getTransfer(row);
    boolean credit = type == EntryType.CREDIT;
    Address counterparty =
        record.wallets().getAddress(credit ? transfer.sender() : transfer.receiver());
    if (wallet != (credit ? transfer.receiver() : transfer.sender())
        || entry.amount() != transfer.amount()
        || entry.fee() != (credit ? 0 : record.fee())
        || !counterparty.equals(entry.counterparty())) {
      addViolation("P4", entry + " does not match the signed " + transfer);
      return;
    }
    if (transferHeights.hasEntry(type, row)) {
      addViolation("P2", "second " + type + " of " + transfer + " at sequence=" + sequence);
      return;
    }
    if (type == EntryType.REFUND) {
      if (!transferHeights.hasEntry(EntryType.DEBIT, row)) {
        addViolation("P2", "refund at sequence=" + sequence + " precedes the debit of " + transfer);
      }
    } else {
      checkPosition(row, credit ? Side.CREDIT : Side.DEBIT, entry);
    }
    transferHeights.addEntry(type, row, entry.chainHeight());
  }

  private void checkPosition(int row, Side side, WalletEntry entry) {
    TransferLog log = record.transfers();
    String position = side + " of row=" + row + " is at sequence=" + sequence;
    if (log.isAcknowledged(row, side)) {
      // The hash commits to the entry's sequence, predecessor and balance.
      if (log.getDigest(row, side) != TransferLog.computeDigest(entry.computeHash())) {
        addViolation("P3", position + ", but was acknowledged with another hash");
      }
      if (log.getStatus(row) != Status.UNRESOLVED && log.getFinishedUs(row) < latestSentUs) {
        addViolation(
            "P3", position + ", after an operation that was sent when it was already acknowledged");
      }
    }
    if (sequence <= log.getFloor(row, side)) {
      addViolation(
          "P3",
          position
              + ", but sequence="
              + log.getFloor(row, side)
              + " was read before it was signed");
    }
    latestSentUs = Math.max(latestSentUs, log.getSentUs(row));
  }

  private void checkReads() {
    while (!reads.isEmpty() && reads.getFirst().sequence() == sequence) {
      Read read = reads.removeFirst();
      latestSentUs = Math.max(latestSentUs, read.sentUs());
      if (read.balance() != balance || read.headDigest() != TransferLog.computeDigest(head)) {
        addViolation(
            "P3", read + " is not a prefix of the final history, which has balance=" + balance);
      }
    }
  }

  private void addViolation(String promise, String detail) {
    consistent = false;
    violations.addViolation(
        promise,
        "wallet " + wallet + " on ledger " + address.ledger() + ": " + detail,
        address.ledger());
  }
}
