package org.tarnwell.protocol.chain;

import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.crypto.PublicKey;

/**
 * A change to a vault that its ledger books in the first update at or past the block's height.
 *
 * @param account the depositor or liquidity provider; null for DRAW
 * @param wallet the wallet to credit; non-null only for DEPOSIT
 */
public record VaultEvent(
    int ledger, Kind kind, long amount, @Nullable PublicKey account, @Nullable PublicKey wallet) {
  /** The order is part of the wire format. */
  public enum Kind {
    DEPOSIT,
    ADD_LIQUIDITY,
    /** The ledger's debt to account is cancelled for fraud; amount is 0. */
    FORFEIT_LIQUIDITY,
    /** The clearing pool paid amount into the vault. */
    DRAW
  }
}
