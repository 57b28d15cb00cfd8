package org.tarnwell.protocol.chain;

import org.jspecify.annotations.Nullable;

/** The chain's newest known records. */
public interface ChainRecords {
  long getHeight();

  @Nullable LedgerRecord findLedger(int ledger);

  @Nullable EpochRecord findEpoch(int ledger, int epoch);

  @Nullable OperatorRecord findOperator(int operator);
}
