package org.tarnwell.cli.cluster;

import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.crypto.PublicKey;
import org.tarnwell.protocol.update.Entry;

/**
 * The genesis of one ledger. Operator i starts as the operator of ledger i.
 *
 * @param members the indexes of its 3, 5 or 7 members
 * @param wallets the customers' opening balances
 * @param operatorBalance the opening balance of the operator's own wallet
 * @param liquidity the operator's funds in the vault, which are the ledger's initial headroom
 * @param recoveryKey that of every wallet of the genesis, or null
 */
public record LedgerSpec(
    List<Integer> members,
    List<Entry.OpeningBalance> wallets,
    long operatorBalance,
    long liquidity,
    long fee,
    long minimumHeadroom,
    @Nullable PublicKey recoveryKey) {
  public static final long DEFAULT_OPERATOR_BALANCE = 1_000_000_000_000L;
  public static final long DEFAULT_LIQUIDITY = 1_000_000_000_000L;
  public static final long DEFAULT_FEE = 1;

  public LedgerSpec {
    members = members.stream().sorted().toList();
    if (!Set.of(3, 5, 7).contains(members.size()) || Set.copyOf(members).size() != members.size()) {
      throw new IllegalArgumentException(
          "members=" + members + " must be 3, 5 or 7 distinct operators");
    }
    if (operatorBalance < 0 || fee < 0 || minimumHeadroom < 0 || liquidity < minimumHeadroom) {
      throw new IllegalArgumentException(
          "operatorBalance=%d, fee=%d and minimumHeadroom=%d must not be negative, and liquidity=%d must cover minimumHeadroom"
              .formatted(operatorBalance, fee, minimumHeadroom, liquidity));
    }
  }

  public LedgerSpec(
      List<Integer> members,
      List<Entry.OpeningBalance> wallets,
      long operatorBalance,
      long liquidity,
      long fee,
      long minimumHeadroom) {
    this(members, wallets, operatorBalance, liquidity, fee, minimumHeadroom, null);
  }

  /** Returns a ledger with no customers and the default amounts. */
  public static LedgerSpec createSpec(List<Integer> members) {
    return new LedgerSpec(
        members, List.of(), DEFAULT_OPERATOR_BALANCE, DEFAULT_LIQUIDITY, DEFAULT_FEE, 0);
  }

  public LedgerSpec withWallets(List<Entry.OpeningBalance> newWallets) {
    return new LedgerSpec(
        members, newWallets, operatorBalance, liquidity, fee, minimumHeadroom, recoveryKey);
  }

  public LedgerSpec withLiquidity(long newLiquidity) {
    return new LedgerSpec(
        members, wallets, operatorBalance, newLiquidity, fee, minimumHeadroom, recoveryKey);
  }

  public LedgerSpec withRecoveryKey(PublicKey key) {
    return new LedgerSpec(members, wallets, operatorBalance, liquidity, fee, minimumHeadroom, key);
  }
}
