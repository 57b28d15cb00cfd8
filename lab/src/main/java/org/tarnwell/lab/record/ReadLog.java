package org.tarnwell.lab.record;

import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.wallet.WalletState;

/** What a shard's linearizable reads asked and got. Times count from the first phase. */
public final class ReadLog {
  /**
   * One read. The fields after finishedUs are meaningful only if it was answered.
   *
   * @param floor the wallet's highest sequence that reads had returned when this one was sent
   */
  public record Read(
      int phase,
      int wallet,
      long scheduledUs,
      long sentUs,
      long floor,
      long finishedUs,
      long sequence,
      long balance,
      long headDigest) {
    public boolean isAnswered() {
      return finishedUs >= 0;
    }
  }

  private enum Column {
    PHASE_AND_WALLET,
    SCHEDULED_US,
    SENT_US,
    FLOOR,
    FINISHED_US,
    SEQUENCE,
    BALANCE,
    HEAD_DIGEST
  }

  private final Table<Column> table;

  public ReadLog(int capacity) {
    table = new Table<>(Column.class, capacity);
  }

  public int appendRead(int phase, int wallet, long scheduledUs, long sentUs, long floor) {
    int row = table.appendRow();
    table.setCell(row, Column.PHASE_AND_WALLET, (long) phase << 32 | wallet);
    table.setCell(row, Column.SCHEDULED_US, scheduledUs);
    table.setCell(row, Column.SENT_US, sentUs);
    table.setCell(row, Column.FLOOR, floor);
    table.setCell(row, Column.FINISHED_US, -1);
    return row;
  }

  public void recordAnswer(int row, WalletState state, long finishedUs) {
    table.setCell(row, Column.SEQUENCE, state.sequence());
    table.setCell(row, Column.BALANCE, state.balance());
    table.setCell(
        row,
        Column.HEAD_DIGEST,
        TransferLog.computeDigest(state.sequence() == 0 ? Hash.ZERO : state.head()));
    table.setCell(row, Column.FINISHED_US, finishedUs);
  }

  public int getRowCount() {
    return table.getRowCount();
  }

  public Read getRead(int row) {
    long phaseAndWallet = table.getCell(row, Column.PHASE_AND_WALLET);
    return new Read(
        (int) (phaseAndWallet >>> 32),
        (int) phaseAndWallet,
        table.getCell(row, Column.SCHEDULED_US),
        table.getCell(row, Column.SENT_US),
        table.getCell(row, Column.FLOOR),
        table.getCell(row, Column.FINISHED_US),
        table.getCell(row, Column.SEQUENCE),
        table.getCell(row, Column.BALANCE),
        table.getCell(row, Column.HEAD_DIGEST));
  }
}
