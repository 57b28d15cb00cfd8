package org.tarnwell.settlement;

import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.chain.EpochRecord;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.crypto.PublicKey;
import org.tarnwell.protocol.encoding.Encoding;
import org.tarnwell.protocol.encoding.Tag;

/**
 * The accounts, applied orders, paid withdrawals and past epochs that have left the chain's memory.
 */
final class ArchivedRecords {
  /** Its encoding is a row's key. */
  sealed interface RowKey {
    @Tag(1)
    record LastBlock() implements RowKey {}

    @Tag(2)
    record Order(AppliedOrder.Key key) implements RowKey {}

    @Tag(3)
    record FirstDeposit(AppliedOrder.DepositKey key) implements RowKey {}

    @Tag(4)
    record Payout(int ledger, Hash entryHash) implements RowKey {}

    @Tag(5)
    record Epoch(int ledger, int epoch) implements RowKey {}

    @Tag(10)
    record PayoutFee(PayoutFees.Key key) implements RowKey {}

    @Tag(20)
    record Account(PublicKey key) implements RowKey {}

    @Tag(21)
    record AccountTotal() implements RowKey {}
  }

  /** The height up to which the archive is complete. */
  record Height(long value) {}

  /** The sum of the archived accounts' balances. */
  record Total(long value) {}

  private final ChainArchive archive;

  ArchivedRecords(ChainArchive archive) {
    this.archive = archive;
  }

  /** Returns 0 if nothing is archived. */
  long getHeight() {
    Height height = findRow(Height.class, new RowKey.LastBlock());
    return height == null ? 0 : height.value();
  }

  void putHeight(long height) {
    putRow(Height.class, new RowKey.LastBlock(), new Height(height));
  }

  @Nullable AccountState findAccount(PublicKey key) {
    return findRow(AccountState.class, new RowKey.Account(key));
  }

  void putAccount(AccountState account) {
    putRow(AccountState.class, new RowKey.Account(account.key()), account);
  }

  long getAccountTotal() {
    Total total = findRow(Total.class, new RowKey.AccountTotal());
    return total == null ? 0 : total.value();
  }

  void putAccountTotal(long total) {
    putRow(Total.class, new RowKey.AccountTotal(), new Total(total));
  }

  @Nullable AppliedOrder findOrder(AppliedOrder.Key key) {
    return findRow(AppliedOrder.class, new RowKey.Order(key));
  }

  void putOrder(AppliedOrder order) {
    putRow(AppliedOrder.class, new RowKey.Order(order.key()), order);
  }

  @Nullable AppliedOrder findFirstDeposit(AppliedOrder.DepositKey key) {
    return findRow(AppliedOrder.class, new RowKey.FirstDeposit(key));
  }

  void putFirstDeposit(AppliedOrder.DepositKey key, AppliedOrder order) {
    putRow(AppliedOrder.class, new RowKey.FirstDeposit(key), order);
  }

  boolean hasPayout(int ledger, Hash entryHash) {
    return archive.getValue(encodeKey(new RowKey.Payout(ledger, entryHash))) != null;
  }

  void putPayout(int ledger, Hash entryHash) {
    archive.putValue(encodeKey(new RowKey.Payout(ledger, entryHash)), new byte[] {1});
  }

  PayoutFees.@Nullable Row findPayoutFee(PayoutFees.Key key) {
    return findRow(PayoutFees.Row.class, new RowKey.PayoutFee(key));
  }

  void putPayoutFee(PayoutFees.Row row) {
    putRow(PayoutFees.Row.class, new RowKey.PayoutFee(row.key()), row);
  }

  EpochRecord getEpoch(int ledger, int epoch) {
    EpochRecord record = findRow(EpochRecord.class, new RowKey.Epoch(ledger, epoch));
    if (record == null) {
      throw new IllegalStateException("the archive lacks epoch=" + epoch + " of ledger=" + ledger);
    }
    return record;
  }

  void putEpoch(EpochRecord epoch) {
    putRow(EpochRecord.class, new RowKey.Epoch(epoch.ledger(), epoch.epoch()), epoch);
  }

  private <T> @Nullable T findRow(Class<T> type, RowKey key) {
    byte[] value = archive.getValue(encodeKey(key));
    return value == null ? null : Encoding.decodeValue(type, value);
  }

  private <T> void putRow(Class<T> type, RowKey key, T value) {
    archive.putValue(encodeKey(key), Encoding.encodeValue(type, value));
  }

  private static byte[] encodeKey(RowKey key) {
    return Encoding.encodeValue(RowKey.class, key);
  }
}
