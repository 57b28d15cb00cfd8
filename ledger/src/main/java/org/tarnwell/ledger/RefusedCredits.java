package org.tarnwell.ledger;

import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** The amounts of recent credits that lacked headroom. They are not part of the state. */
final class RefusedCredits {
  static final int MEMORY_BLOCKS = 30;
  static final int MAX_AMOUNT_COUNT = 1024;

  private final NavigableMap<Long, Long> heightsByAmount = new TreeMap<>();
  private long prunedHeight;

  /** Beyond MAX_AMOUNT_COUNT it keeps the largest amount and the smallest ones. */
  void addAmount(long amount, long chainHeight) {
    if (prunedHeight != chainHeight) {
      prunedHeight = chainHeight;
      heightsByAmount.values().removeIf(height -> chainHeight >= height + MEMORY_BLOCKS);
    }
    heightsByAmount.put(amount, chainHeight);
    if (heightsByAmount.size() > MAX_AMOUNT_COUNT) {
      heightsByAmount.headMap(heightsByAmount.lastKey(), false).pollLastEntry();
    }
  }

  /** Returns the action that restores the current amounts. */
  Runnable createUndoAction() {
    NavigableMap<Long, Long> oldHeights = new TreeMap<>(heightsByAmount);
    long oldPrunedHeight = prunedHeight;
    return () -> {
      heightsByAmount.clear();
      heightsByAmount.putAll(oldHeights);
      prunedHeight = oldPrunedHeight;
    };
  }

  void removeAmounts(long maxAmount) {
    heightsByAmount.headMap(maxAmount, true).clear();
  }

  /** Returns the largest recent amount up to maxAmount, or 0. */
  long getLargestAmount(long maxAmount, long chainHeight) {
    return heightsByAmount.headMap(maxAmount, true).descendingMap().entrySet().stream()
        .filter(entry -> chainHeight < entry.getValue() + MEMORY_BLOCKS)
        .mapToLong(Map.Entry::getKey)
        .findFirst()
        .orElse(0);
  }
}
