package org.tarnwell.replication.host;

import java.util.List;
import org.tarnwell.protocol.api.Health;
import org.tarnwell.protocol.update.Totals;

/**
 * A node's condition, for metrics and administration.
 *
 * @param operator the node's registry id, or -1 before it is registered
 */
public record NodeStatus(int operator, long chainHeight, List<ReplicaStatus> replicas) {
  /** The node's part in a ledger. */
  public enum Role {
    OPERATOR,
    MEMBER,
    /** Named only by the pending epoch. */
    NEWCOMER
  }

  /** What a replica is able to do. */
  public enum Phase {
    SYNCING,
    SERVING,
    AMNESIA,
    FROZEN
  }

  /**
   * One replica.
   *
   * @param lagUpdates how far the head is behind the highest height that peers report
   * @param channelBacklog the most unacknowledged messages on one outbound channel
   * @param backfillHeight the highest update whose history is still missing, or 0
   * @param leader the operator id of the participant that orders updates, or -1 while there is none
   * @param missingLiquidity what the ledger lacks and this node, as its operator, cannot top up
   */
  public record ReplicaStatus(
      int ledger,
      int epoch,
      Role role,
      Phase phase,
      long headHeight,
      long certifiedHeight,
      long lagUpdates,
      int walletCount,
      Totals totals,
      long channelBacklog,
      int accusationCount,
      long backfillHeight,
      Health health,
      int leader,
      int view,
      int votingMemberCount,
      long missingLiquidity) {}
}
