package org.tarnwell.replication.host;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.api.Health;
import org.tarnwell.protocol.update.Totals;

/**
 * A node's condition, for metrics and administration.
 *
 * @param operator the node's registry id, or -1 before it is registered
 * @param formerReplicas the replicas with role FORMER or phase PAUSED, which replicas omits
 * @param isReadingChain whether the node runs no ledger until the chain has shown it its tip
 * @param witnessedLedgers those that it still witnesses, if its operator has neither a stake nor a
 *     seat
 */
public record NodeStatus(
    int operator,
    long chainHeight,
    List<ReplicaStatus> replicas,
    List<ReplicaStatus> formerReplicas,
    boolean isReadingChain,
    List<Integer> witnessedLedgers) {
  /** The node's part in a ledger. */
  public enum Role {
    OPERATOR,
    MEMBER,
    /** Named only by the pending epoch. */
    NEWCOMER,
    /** It has left the ledger, whose members may still need its copy of the history. */
    FORMER
  }

  /** What a replica is able to do. */
  public enum Phase {
    SYNCING,
    SERVING,
    AMNESIA,
    FROZEN,
    /** The node does not run the ledger, for lack of disk space. */
    PAUSED
  }

  /**
   * The nodes that keep a member from ending a freeze.
   *
   * @param members those whose report from an intact disk, or whose endorsement, is missing
   * @param witnesses those that have not answered, if their answers can replace the missing reports
   */
  public record FreezeWait(List<Integer> members, List<Integer> witnesses) {}

  /**
   * One replica.
   *
   * @param lagUpdates how far the head is behind the highest height that peers report
   * @param channelBacklog the most unacknowledged messages on one outbound channel
   * @param backfillHeight the highest update whose history may still be missing, or 0. It is
   *     positive for a replica that has no state or has yet to catch up.
   * @param health null for role FORMER and phase PAUSED, which observe no commits
   * @param leader the operator id of the participant that orders updates, or -1 while there is none
   * @param missingLiquidity what the ledger lacks and this node, as its operator, cannot top up
   * @param divergedLedgers the peer ledgers whose channel has diverged; null if there are none
   * @param freezeWait null unless this member waits for other nodes to end a freeze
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
      @Nullable Health health,
      int leader,
      int view,
      int votingMemberCount,
      long missingLiquidity,
      @Nullable List<Integer> divergedLedgers,
      @Nullable FreezeWait freezeWait) {
    public ReplicaStatus withBackfillHeight(long height) {
      return new ReplicaStatus(
          ledger,
          epoch,
          role,
          phase,
          headHeight,
          certifiedHeight,
          lagUpdates,
          walletCount,
          totals,
          channelBacklog,
          accusationCount,
          height,
          health,
          leader,
          view,
          votingMemberCount,
          missingLiquidity,
          divergedLedgers,
          freezeWait);
    }
  }
}
