package org.tarnwell.protocol.verification;

import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.chain.EpochRecord;

/** Supplies epoch records that came from the chain. */
@FunctionalInterface
public interface EpochLookup {
  @Nullable EpochRecord findEpoch(int ledger, int epoch);
}
