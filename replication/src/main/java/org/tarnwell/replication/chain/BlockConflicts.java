package org.tarnwell.replication.chain;

import org.tarnwell.protocol.chain.SignedBlock;

/**
 * Records the refused blocks that prove a fork of the chain, by their source. Any peer can relay a
 * block of an old fork, so only one that the chain itself serves may stop the node.
 */
public final class BlockConflicts {
  /** For how many blocks a relayed conflict is reported. */
  public static final int ALERT_BLOCKS = 10;

  private final ChainView chain;
  private long chainHeight;
  private long relayedHeight;

  public BlockConflicts(ChainView chain) {
    this.chain = chain;
  }

  public void inspectChainBlock(SignedBlock refused) {
    if (chain.isConflicting(refused)) {
      chainHeight = refused.block().height();
    }
  }

  public void inspectRelayedBlock(SignedBlock refused) {
    if (chain.isConflicting(refused)) {
      relayedHeight = refused.block().height();
    }
  }

  /** Returns the height of a conflicting block that the chain has served, or 0. */
  public long getChainHeight() {
    return chainHeight;
  }

  /** Returns the height of a conflicting block that a peer has recently relayed, or 0. */
  public long getRelayedHeight() {
    return chain.getHeight() < relayedHeight + ALERT_BLOCKS ? relayedHeight : 0;
  }
}
