package org.tarnwell.server.node;

import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.api.BlockPage;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.replication.chain.QuarantinedBlocks;
import org.tarnwell.replication.host.NodeEvents;
import org.tarnwell.replication.host.Store;

/** The blocks that this node shows to a starting chain. */
final class RecoveryBlocks {
  private final NodeEvents node;
  private final QuarantinedBlocks quarantined;

  RecoveryBlocks(NodeEvents node, Store store) {
    this.node = node;
    this.quarantined = new QuarantinedBlocks(store);
  }

  void confirmTip() {
    quarantined.confirmTip();
  }

  /** With a parent, also searches the stores that were moved aside for its descendants. */
  BlockPage readPage(long fromHeight, @Nullable Hash parent, long maxTimestampMs) {
    long liveHeight = node.getChainHeight();
    return parent == null || fromHeight <= liveHeight
        ? new BlockPage(liveHeight, node.getQueries().listBlocks(fromHeight))
        : quarantined.readPage(fromHeight, parent, maxTimestampMs, liveHeight);
  }
}
