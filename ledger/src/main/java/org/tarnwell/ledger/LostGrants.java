package org.tarnwell.ledger;

import java.util.UUID;
import org.tarnwell.protocol.wallet.GrantIds;

/**
 * Remembers the scopes of void grants whose debits a repair has repeated. Nothing counts those
 * debits, so such a grant must not be created again. The scopes are rows of {@link PaidRequests} in
 * an hour that never ends, and in which no payment request can expire.
 */
final class LostGrants {
  static final long HOUR = Long.MAX_VALUE;

  private LostGrants() {}

  /** Handles a repeated debit of the wallet at walletIndex that the ledger peer has credited. */
  static void recordRepeatedDebit(LedgerState state, int walletIndex, UUID id, int peer) {
    long scope = id.getMostSignificantBits();
    if (GrantIds.mayBeInScope(id)
        && !state.grants.containsScope(walletIndex, scope)
        && !containsScope(state, walletIndex, scope)
        && !state.paidRequests.isFull()) {
      state.paidRequests.addRow(HOUR, new PaidRequests.Row(createKey(walletIndex, scope), peer));
    }
  }

  static boolean containsScope(LedgerState state, int walletIndex, long scope) {
    return state.paidRequests.containsId(HOUR, createKey(walletIndex, scope));
  }

  /** The table indexes the low half, so that depends on both values. */
  private static UUID createKey(int walletIndex, long scope) {
    return new UUID(scope, scope + walletIndex);
  }
}
