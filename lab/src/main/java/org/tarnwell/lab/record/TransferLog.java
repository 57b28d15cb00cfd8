package org.tarnwell.lab.record;

import org.tarnwell.protocol.crypto.Hash;

/** What a shard's clients sent and got, one row per transfer. Times count from the first phase. */
public final class TransferLog {
  /** What the generator knew when it signed. */
  public enum Kind {
    /** The sender's balance certainly covers it. */
    PAYABLE,
    /** The amount exceeds any possible balance. */
    OVERDRAFT,
    /** One of two payments of a whole balance; the partner row is the other. */
    DOUBLE_SPEND
  }

  /** The final answer that the client verified. */
  public enum Status {
    UNRESOLVED,
    COMPLETED,
    REFUNDED,
    REJECTED,
    EXPIRED,
    /** The generator had reached its limit of operations in flight. */
    NOT_SENT
  }

  /** A side of a transfer. */
  public enum Side {
    DEBIT,
    CREDIT
  }

  /** The arguments of one transfer. */
  public record Transfer(
      Kind kind, int phase, int sender, int receiver, long amount, long scheduledUs) {}

  private enum Column {
    KIND_AND_PHASE,
    PARTIES,
    AMOUNT,
    SCHEDULED_US,
    SENT_US,
    FINISHED_US,
    STATUS,
    PARTNER,
    DEBIT_FLOOR,
    DEBIT_DIGEST,
    CREDIT_FLOOR,
    CREDIT_DIGEST
  }

  private static final Kind[] KINDS = Kind.values();
  private static final Status[] STATUSES = Status.values();

  private final Table<Column> table;

  public TransferLog(int capacity) {
    table = new Table<>(Column.class, capacity);
  }

  /** Shortens a hash for storage. It is never 0, and two entries collide with probability 2^-63. */
  public static long computeDigest(Hash hash) {
    return hash.getWord(0) | 1;
  }

  /** The floors are the highest sequences of sender and receiver that reads had returned. */
  public int appendTransfer(Transfer transfer, long sentUs, long debitFloor, long creditFloor) {
    int row = table.appendRow();
    table.setCell(
        row, Column.KIND_AND_PHASE, (long) transfer.kind().ordinal() << 32 | transfer.phase());
    table.setCell(row, Column.PARTIES, (long) transfer.sender() << 32 | transfer.receiver());
    table.setCell(row, Column.AMOUNT, transfer.amount());
    table.setCell(row, Column.SCHEDULED_US, transfer.scheduledUs());
    table.setCell(row, Column.SENT_US, sentUs);
    table.setCell(row, Column.DEBIT_FLOOR, debitFloor);
    table.setCell(row, Column.CREDIT_FLOOR, creditFloor);
    return row;
  }

  public void linkPartners(int firstRow, int secondRow) {
    table.setCell(firstRow, Column.PARTNER, secondRow);
    table.setCell(secondRow, Column.PARTNER, firstRow);
  }

  /** Records the history entry that a verified proof showed for one side. */
  public void recordEntry(int row, Side side, long digest) {
    table.setCell(row, side == Side.DEBIT ? Column.DEBIT_DIGEST : Column.CREDIT_DIGEST, digest);
  }

  public void recordStatus(int row, Status status, long finishedUs) {
    table.setCell(row, Column.STATUS, status.ordinal());
    table.setCell(row, Column.FINISHED_US, finishedUs);
  }

  public int getRowCount() {
    return table.getRowCount();
  }

  public Transfer getTransfer(int row) {
    long kindAndPhase = table.getCell(row, Column.KIND_AND_PHASE);
    long parties = table.getCell(row, Column.PARTIES);
    return new Transfer(
        KINDS[(int) (kindAndPhase >>> 32)],
        (int) kindAndPhase,
        (int) (parties >>> 32),
        (int) parties,
        table.getCell(row, Column.AMOUNT),
        table.getCell(row, Column.SCHEDULED_US));
  }

  public Status getStatus(int row) {
    return STATUSES[(int) table.getCell(row, Column.STATUS)];
  }

  /** Returns a time at or before the first submission. */
  public long getSentUs(int row) {
    return table.getCell(row, Column.SENT_US);
  }

  public long getFinishedUs(int row) {
    return table.getCell(row, Column.FINISHED_US);
  }

  public int getPartner(int row) {
    return (int) table.getCell(row, Column.PARTNER);
  }

  public long getFloor(int row, Side side) {
    return table.getCell(row, side == Side.DEBIT ? Column.DEBIT_FLOOR : Column.CREDIT_FLOOR);
  }

  /** Returns whether the client verified an entry for the side. */
  public boolean isAcknowledged(int row, Side side) {
    return getDigest(row, side) != 0;
  }

  public long getDigest(int row, Side side) {
    return table.getCell(row, side == Side.DEBIT ? Column.DEBIT_DIGEST : Column.CREDIT_DIGEST);
  }

  /** Returns whether the transfer should have completed: all but the rightly rejectable ones. */
  public boolean isPayable(int row) {
    boolean rejected = getStatus(row) == Status.REJECTED;
    return switch (getTransfer(row).kind()) {
      case PAYABLE -> true;
      case OVERDRAFT -> false;
      case DOUBLE_SPEND -> !rejected || getStatus(getPartner(row)) == Status.REJECTED;
    };
  }
}
