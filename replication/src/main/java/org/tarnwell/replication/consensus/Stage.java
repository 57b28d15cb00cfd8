package org.tarnwell.replication.consensus;

import org.jspecify.annotations.Nullable;
import org.tarnwell.replication.message.LogSuffix;

/** Where a node stands in an epoch. It moves between the first two, and then only forwards. */
sealed interface Stage {
  /** The stages in which the node signs updates. */
  sealed interface Open extends Stage {}

  /**
   * The node has left the last leader, and the view has not started.
   *
   * @param adopted the suffix that this node, as the view's leader, is fetching
   */
  record ChangingView(@Nullable LogSuffix adopted) implements Open {}

  /**
   * The leader proposes.
   *
   * @param inherited the updates that the view starts from; null in view 0
   */
  record InView(@Nullable LogSuffix inherited) implements Open {}

  /** The node signs no more updates. It reports once evidence has had time to raise its verdict. */
  record Frozen(EpochState.Freeze freeze, boolean isReportDue) implements Stage {}

  record Reported() implements Stage {}

  record Closed() implements Stage {}
}
