package org.tarnwell.protocol.chain;

import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.crypto.PublicKey;
import org.tarnwell.protocol.encoding.Since;

/**
 * A change to a vault that its ledger books in the first update at or past the block's height.
 *
 * @param account the depositor or liquidity provider; null for DRAW
 * @param wallet the wallet to credit; non-null only for DEPOSIT
 * @param orderId the id of the order that caused it, if any
 */
public record VaultEvent(
    int ledger,
    Kind kind,
    long amount,
    @Nullable PublicKey account,
    @Nullable PublicKey wallet,
    @Since(2) @Nullable UUID orderId) {
  public VaultEvent(
      int ledger, Kind kind, long amount, @Nullable PublicKey account, @Nullable PublicKey wallet) {
    this(ledger, kind, amount, account, wallet, null);
  }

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
