package org.tarnwell.protocol.chain;

import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.crypto.PublicKey;
import org.tarnwell.protocol.encoding.Since;

/**
 * A change to a vault or base that its ledger books in the first update at or past the block's
 * height.
 *
 * @param account the depositor, liquidity provider or payee, if any
 * @param wallet non-null only for DEPOSIT and VOID_WITHDRAWAL
 * @param orderId the id of the order that caused it, if any
 * @param voidHead non-null only for REPAIR_APPROVED
 * @param hasSurvivors true only for a BASE_DECLARED whose base holds every commit, unless a member
 *     has omitted one from its intact report
 */
public record VaultEvent(
    int ledger,
    Kind kind,
    long amount,
    @Nullable PublicKey account,
    @Nullable PublicKey wallet,
    @Since(2) @Nullable UUID orderId,
    @Since(4) @Nullable VoidHead voidHead,
    @Since(5) boolean hasSurvivors) {
  public VaultEvent(
      int ledger,
      Kind kind,
      long amount,
      @Nullable PublicKey account,
      @Nullable PublicKey wallet,
      @Nullable UUID orderId,
      @Nullable VoidHead voidHead) {
    this(ledger, kind, amount, account, wallet, orderId, voidHead, false);
  }

  public VaultEvent(
      int ledger,
      Kind kind,
      long amount,
      @Nullable PublicKey account,
      @Nullable PublicKey wallet,
      @Nullable UUID orderId) {
    this(ledger, kind, amount, account, wallet, orderId, null);
  }

  public VaultEvent(
      int ledger, Kind kind, long amount, @Nullable PublicKey account, @Nullable PublicKey wallet) {
    this(ledger, kind, amount, account, wallet, null);
  }

  public static VaultEvent createBaseDeclared(int ledger, boolean hasSurvivors) {
    return new VaultEvent(ledger, Kind.BASE_DECLARED, 0, null, null, null, null, hasSurvivors);
  }

  /** The order is part of the wire format. */
  public enum Kind {
    DEPOSIT,
    ADD_LIQUIDITY,
    /** The ledger's debt to account is cancelled for fraud; amount is 0. */
    FORFEIT_LIQUIDITY,
    /** The clearing pool paid amount into the vault. */
    DRAW,
    /** A declaration selected the ledger's base, so updates may be void; amount is 0. */
    BASE_DECLARED,
    /** The vault paid account for wallet's withdrawal orderId, whose update is void. */
    VOID_WITHDRAWAL,
    /** The administrator vouches for voidHead in place of a void certificate; amount is 0. */
    REPAIR_APPROVED
  }
}
