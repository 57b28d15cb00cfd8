package org.tarnwell.replication.context;

import org.tarnwell.protocol.chain.EpochRecord;
import org.tarnwell.replication.chain.ChainView;

/** The leader of every ledger, from the chain's records and the leaders' verified announcements. */
public final class LeaderDirectory {
  private final ChainView chain;

  public LeaderDirectory(ChainView chain) {
    this.chain = chain;
  }

  /** Returns the ledger's leader, or {@link Leadership#NO_LEADER} if it does not exist. */
  public int getLeader(int ledger) {
    EpochRecord epoch = chain.findCurrentEpoch(ledger);
    return epoch == null ? Leadership.NO_LEADER : epoch.operator();
  }

  /** Returns whether the ledger's participants fail to show that it commits updates. */
  public boolean isStalled(int ledger) {
    EpochRecord epoch = chain.findCurrentEpoch(ledger);
    return epoch != null && epoch.state() == EpochRecord.State.FROZEN;
  }
}
