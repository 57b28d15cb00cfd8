package org.tarnwell.replication.chain;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.api.BlockPage;
import org.tarnwell.protocol.chain.SignedBlock;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.encoding.MalformedException;
import org.tarnwell.replication.host.Store;
import org.tarnwell.replication.storage.Rows;

/**
 * The blocks in a node's stores that were moved aside. The updates in those stores depend on them,
 * so a restored chain must not sign others at their heights.
 */
public final class QuarantinedBlocks {
  private static final int MAX_PAGE_BLOCKS = 8;

  private final Store liveStore;
  private long maxHeight;
  private long latestTimestampMs;

  /** Whether damage may hide a block that the live store lacks. */
  private boolean isAnyTipUnknown;

  public QuarantinedBlocks(Store liveStore) {
    this.liveStore = liveStore;
    long liveHeight = findTipHeight(liveStore, 0);
    for (Store store : liveStore.listQuarantinedStores()) {
      maxHeight = Math.max(maxHeight, findTipHeight(store, liveHeight));
      latestTimestampMs = Math.max(latestTimestampMs, readTipTimestampMs(store, liveHeight));
      // A later branch may end below the live store's height.
      latestTimestampMs = Math.max(latestTimestampMs, readTipTimestampMs(store, 0));
      isAnyTipUnknown |= store.mayHaveLostWrite(ChainView.createTipKey());
    }
  }

  /** Records that the live store has reached the chain's tip, so no other holds a later block. */
  public void confirmTip() {
    isAnyTipUnknown = false;
  }

  /**
   * Returns the blocks from fromHeight on that descend from parent. Of two branches it selects the
   * one that the chain extended last. The page's tipHeight also counts a store that lacks the block
   * at fromHeight, because its later blocks may descend from parent, and one whose end is
   * unreadable.
   *
   * @param maxTimestampMs if a store of any branch ends with a later block, tipHeight is at least
   *     fromHeight
   * @param liveHeight the live store's newest block; once that has caught up, no store is opened
   */
  public BlockPage readPage(long fromHeight, Hash parent, long maxTimestampMs, long liveHeight) {
    long tipHeight =
        isAnyTipUnknown || latestTimestampMs > maxTimestampMs
            ? Math.max(liveHeight, fromHeight)
            : liveHeight;
    List<SignedBlock> selectedBlocks = List.of();
    long selectedTimestampMs = -1;
    if (maxHeight > liveHeight && maxHeight >= fromHeight) {
      for (Store store : liveStore.listQuarantinedStores()) {
        long timestampMs = readTipTimestampMs(store, liveHeight);
        List<SignedBlock> blocks = listBlocks(store, fromHeight);
        if (fromHeight > 1
            && !blocks.isEmpty()
            && !blocks.getFirst().block().parent().equals(parent)) {
          continue;
        }
        tipHeight = Math.max(tipHeight, findTipHeight(store, fromHeight - 1));
        if (!blocks.isEmpty() && timestampMs > selectedTimestampMs) {
          selectedBlocks = blocks;
          selectedTimestampMs = timestampMs;
        }
      }
    }
    return new BlockPage(tipHeight, selectedBlocks);
  }

  /** Returns 0 if store ends below minHeight, or its newest block is unreadable. */
  private static long readTipTimestampMs(Store store, long minHeight) {
    SignedBlock tip =
        findRow(
            store, SignedBlock.class, ChainView.createBlockKey(findTipHeight(store, minHeight)));
    return tip == null ? 0 : tip.block().timestampMs();
  }

  private static List<SignedBlock> listBlocks(Store store, long fromHeight) {
    List<SignedBlock> blocks = new ArrayList<>();
    while (blocks.size() < MAX_PAGE_BLOCKS) {
      SignedBlock block =
          findRow(store, SignedBlock.class, ChainView.createBlockKey(fromHeight + blocks.size()));
      if (block == null) {
        break;
      }
      blocks.add(block);
    }
    return blocks;
  }

  /** Returns at least minHeight. In a damaged store, the tip's row can be absent or outdated. */
  static long findTipHeight(Store store, long minHeight) {
    ChainView.Tip tip = findRow(store, ChainView.Tip.class, ChainView.createTipKey());
    long height = Math.max(minHeight, tip == null ? 0 : tip.height());
    while (store.getValue(ChainView.createBlockKey(height + 1)) != null) {
      height++;
    }
    return height;
  }

  static <T> @Nullable T findRow(Store store, Class<T> type, byte[] key) {
    try {
      return new Rows(store).findRow(type, key);
    } catch (MalformedException _) {
      return null;
    }
  }
}
