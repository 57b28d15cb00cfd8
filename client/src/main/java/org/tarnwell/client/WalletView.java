package org.tarnwell.client;

import java.util.List;
import org.tarnwell.protocol.update.Header;
import org.tarnwell.protocol.update.Result;
import org.tarnwell.protocol.wallet.WalletState;

/**
 * A wallet's verified state as of a saved header, and consecutive history entries.
 *
 * @param cursor the value of {@code after} that reads the next page
 * @param linearizable whether header was saved after the read began
 * @param ageBlocks the estimated chain height minus the header's; 0 if linearizable
 */
public record WalletView(
    WalletState state,
    Header header,
    List<Result.WalletEntry> entries,
    long cursor,
    boolean linearizable,
    long ageBlocks) {
  public long getBalance() {
    return state.balance();
  }

  /** Returns whether the wallet had entries past cursor. */
  public boolean hasMore() {
    return cursor < state.sequence();
  }
}
