package org.tarnwell.client;

import java.util.List;
import org.tarnwell.protocol.update.Header;
import org.tarnwell.protocol.wallet.Grant;
import org.tarnwell.protocol.wallet.WalletState;

/**
 * A wallet's verified balance, and its grants and holds at the same header.
 *
 * @param grants the open ones in order of creation, each in its current period
 */
public record GrantsView(WalletState state, Header header, List<Grant> grants) {
  /** Returns the balance, which includes what holds reserve. */
  public long getBalance() {
    return state.balance();
  }

  /** Returns what the wallet can spend. */
  public long getAvailable() {
    long available = getBalance();
    for (Grant grant : grants) {
      available = Math.max(0, available - grant.getHeldAmount(header.timeMillis()));
    }
    return available;
  }
}
