package org.tarnwell.replication.log;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.chain.SignedBlock;
import org.tarnwell.replication.chain.ChainView;
import org.tarnwell.replication.host.Store;

/**
 * Reads the blocks of a node's replaced stores, which may be the last copies that a rolled-back
 * chain can recover. It reads none once the chain has confirmed the node's tip.
 */
public record ReplacedBlocks(ChainView chain, Store liveStore) {
  private static final int PAGE_BLOCKS = 8;

  /** Returns the height of the newest block with the chain's signature, or 0. */
  public long getHeight() {
    return readStores(chain::findNewestVerifiedBlock)
        .mapToLong(signed -> signed.block().height())
        .max()
        .orElse(0);
  }

  /** Returns a few consecutive blocks from fromHeight on. */
  public List<SignedBlock> listBlocks(long fromHeight) {
    List<SignedBlock> blocks = new ArrayList<>();
    while (blocks.size() < PAGE_BLOCKS) {
      long height = fromHeight + blocks.size();
      SignedBlock signed =
          readStores(store -> chain.findVerifiedBlock(store, height)).findFirst().orElse(null);
      if (signed == null) {
        break;
      }
      blocks.add(signed);
    }
    return blocks;
  }

  private Stream<SignedBlock> readStores(Function<Store, @Nullable SignedBlock> read) {
    return chain.isTipConfirmed()
        ? Stream.empty()
        : Stores.<SignedBlock>readReplacedStores(liveStore, read);
  }
}
