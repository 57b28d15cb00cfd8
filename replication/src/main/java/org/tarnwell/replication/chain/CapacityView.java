package org.tarnwell.replication.chain;

import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.chain.CapacityPolicy;
import org.tarnwell.protocol.chain.CapacityRecords;
import org.tarnwell.protocol.chain.LedgerCapacity;
import org.tarnwell.replication.storage.Rows;
import org.tarnwell.replication.storage.Table;

/** A node's durable copy of the capacity policy and the ledgers' loads. */
public final class CapacityView {
  private static final int POLICY_ROW = 30;
  private static final int LEDGER_ROWS = 31;

  private final Rows rows;
  private @Nullable CapacityPolicy policy;

  CapacityView(Rows rows) {
    this.rows = rows;
    policy = rows.findRow(CapacityPolicy.class, Table.BLOCK.createKey(POLICY_ROW));
  }

  void applyRecords(@Nullable CapacityRecords records) {
    if (records == null) {
      return;
    }
    if (records.policy() != null) {
      policy = records.policy();
      rows.putRow(CapacityPolicy.class, Table.BLOCK.createKey(POLICY_ROW), policy);
    }
    for (LedgerCapacity record : records.ledgers()) {
      rows.putRow(
          LedgerCapacity.class, Table.BLOCK.createKey(LEDGER_ROWS, record.ledger()), record);
    }
  }

  /** Returns null in a network without classes. */
  public @Nullable CapacityPolicy findPolicy() {
    return policy;
  }

  public LedgerCapacity getLedger(int ledger) {
    return Objects.requireNonNullElse(
        policy == null
            ? null
            : rows.findRow(LedgerCapacity.class, Table.BLOCK.createKey(LEDGER_ROWS, ledger)),
        LedgerCapacity.createDefault(ledger));
  }
}
