package org.tarnwell.replication.chain;

import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.chain.SignedBlock;
import org.tarnwell.protocol.chain.VaultEvent;
import org.tarnwell.replication.host.Store;

/**
 * Compares a replaced store's blocks with the live ones, down to the newest common block. It finds
 * a discarded branch and its vault events even if damage hides the rows of its tip or its events.
 */
final class BlockComparison {
  /** By ledger, the lowest block with a vault event that the live block lacks. */
  private final Map<Integer, Long> eventHeights = new HashMap<>();

  private long maxDifferingHeight;
  private long minUnreadableHeight = Long.MAX_VALUE;

  BlockComparison(Store store, Store liveStore, long maxHeight) {
    for (long height = maxHeight; height > 0; height--) {
      SignedBlock live = findBlock(liveStore.getTolerantView(), height);
      SignedBlock stored = findBlock(store, height);
      if (live == null || live.equals(stored)) {
        break;
      }
      if (stored == null) {
        minUnreadableHeight = height;
        continue;
      }
      maxDifferingHeight = Math.max(maxDifferingHeight, height);
      for (VaultEvent event : stored.block().vaultEvents()) {
        if (!live.block().vaultEvents().contains(event)) {
          eventHeights.put(event.ledger(), height);
        }
      }
    }
  }

  static @Nullable SignedBlock findBlock(Store store, long height) {
    return QuarantinedBlocks.findRow(store, SignedBlock.class, ChainView.createBlockKey(height));
  }

  /** Returns 0 if no readable block differs. */
  long getMaxDifferingHeight() {
    return maxDifferingHeight;
  }

  /** Returns the lowest discarded block that may hold an event of ledger, or Long.MAX_VALUE. */
  long getConflictHeight(int ledger) {
    return maxDifferingHeight == 0
        ? Long.MAX_VALUE
        : Math.min(minUnreadableHeight, eventHeights.getOrDefault(ledger, Long.MAX_VALUE));
  }
}
