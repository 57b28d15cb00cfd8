package org.tarnwell.replication.context;

import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.chain.EpochRecord;

/** Who orders a ledger's next update, as its replica on this node sees it. */
public interface Leadership {
  int NO_LEADER = -1;

  /** Returns the epoch of the next update, or else the oldest open one that names this node. */
  @Nullable EpochRecord findLiveEpoch();

  /**
   * Returns the leader, or NO_LEADER while it is suspected, or is this node and cannot propose yet.
   */
  int getLeader();

  /** Returns whether this node is the leader. */
  boolean isLeading();

  boolean isFrozen();

  /** Returns whether this node has intact state of the epoch, confirmed by its peers. */
  boolean isReady();

  /** Returns whether a member of the live epoch has not said that it holds the whole history. */
  boolean hasMemberWithoutHistory();

  /**
   * Returns whether all members of the live epoch, or a majority that is running, hold the whole
   * history.
   */
  boolean hasMajorityWithHistory();

  /** Reports new work for the next update. It has no effect unless this node leads. */
  void scheduleProposal();
}
