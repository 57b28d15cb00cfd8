package org.tarnwell.protocol.chain;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** The chain's newest known records. */
public interface ChainReader {
  long getHeight();

  @Nullable LedgerRecord findLedger(int ledger);

  @Nullable EpochRecord findEpoch(int ledger, int epoch);

  @Nullable OperatorRecord findOperator(int operator);

  /** Returns the ledger's events in blocks afterHeight + 1 to throughHeight, in order. */
  List<VaultEvent> listVaultEvents(int ledger, long afterHeight, long throughHeight);
}
