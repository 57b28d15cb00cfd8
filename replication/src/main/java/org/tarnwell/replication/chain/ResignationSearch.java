package org.tarnwell.replication.chain;

import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.chain.SignedCheckpoint;
import org.tarnwell.replication.host.NodeHost;

/**
 * Reads the resignations that precede a node's kept blocks from the chain's checkpoints. Release
 * 0.3.0 applied those blocks without recording them.
 */
final class ResignationSearch {
  private final ChainView chain;
  private final NodeHost host;
  private long nextHeight = 1;
  private boolean isFetching;
  private boolean hasFailed;

  ResignationSearch(ChainView chain, NodeHost host) {
    this.chain = chain;
    this.host = host;
  }

  /** Starts the search, or repeats a failed request. */
  void continueSearch() {
    if (!isFetching && nextHeight <= chain.getHeight() && !chain.hasKeptBlock(nextHeight)) {
      isFetching = true;
      host.getCheckpointSource().fetchCheckpoint(nextHeight, this::applyCheckpoint);
    }
  }

  /**
   * After a failure nothing waits, or a chain without such a checkpoint would prolong vacancies.
   */
  boolean isPending() {
    return isFetching && !hasFailed;
  }

  private void applyCheckpoint(@Nullable SignedCheckpoint signed) {
    isFetching = false;
    if (signed != null
        && signed.checkpoint().fromHeight() <= nextHeight
        && signed.checkpoint().getHeight() >= nextHeight
        && chain.applyResignations(signed)) {
      nextHeight = signed.checkpoint().getHeight() + 1;
      continueSearch();
    } else {
      hasFailed = true;
    }
  }
}
