package org.tarnwell.lab.load;

import java.util.BitSet;
import java.util.SplittableRandom;
import org.tarnwell.lab.network.WalletLayout;

/** Draws wallets by Zipf weight: from the whole network, from one ledger, or from all others. */
final class WalletSampler {
  private static final int GUIDE_SLOTS = 1 << 14;

  private final WalletLayout layout;

  /** The total weight of the wallets below each index. Ledgers are ranges of it. */
  private final double[] cumulativeWeights;

  /**
   * The last wallet below each of equally spaced cumulative weights. It narrows a binary search,
   * whose cache misses took a twentieth of the generator's time.
   */
  private final int[] guide;

  /** walletsByRank lists every wallet, the busiest first. Excluded wallets get no weight. */
  WalletSampler(WalletLayout layout, int[] walletsByRank, double exponent, BitSet excluded) {
    this.layout = layout;
    cumulativeWeights = new double[walletsByRank.length + 1];
    for (int rank = 0; rank < walletsByRank.length; rank++) {
      int wallet = walletsByRank[rank];
      cumulativeWeights[wallet + 1] = excluded.get(wallet) ? 0 : Math.pow(rank + 1, -exponent);
    }
    for (int index = 1; index < cumulativeWeights.length; index++) {
      cumulativeWeights[index] += cumulativeWeights[index - 1];
    }
    guide = new int[GUIDE_SLOTS + 2];
    for (int index = 0; index < walletsByRank.length; index++) {
      guide[getGuideSlot(cumulativeWeights[index]) + 1] = index;
    }
    for (int slot = 1; slot < guide.length; slot++) {
      guide[slot] = Math.max(guide[slot], guide[slot - 1]);
    }
  }

  private int getGuideSlot(double weight) {
    return Math.min(
        GUIDE_SLOTS,
        (int) (weight / cumulativeWeights[cumulativeWeights.length - 1] * GUIDE_SLOTS));
  }

  int drawAny(SplittableRandom random) {
    return drawInRange(random, 0, layout.getWalletCount());
  }

  int drawInside(SplittableRandom random, int ledger) {
    return drawInRange(random, layout.getFirstWallet(ledger), layout.getFirstWallet(ledger + 1));
  }

  int drawOutside(SplittableRandom random, int ledger) {
    int start = layout.getFirstWallet(ledger);
    int end = layout.getFirstWallet(ledger + 1);
    int walletCount = layout.getWalletCount();
    double weightBefore = cumulativeWeights[start];
    double weightAfter = cumulativeWeights[walletCount] - cumulativeWeights[end];
    boolean before =
        end == walletCount || random.nextDouble() * (weightBefore + weightAfter) < weightBefore;
    return before ? drawInRange(random, 0, start) : drawInRange(random, end, walletCount);
  }

  private int drawInRange(SplittableRandom random, int start, int end) {
    double target =
        cumulativeWeights[start]
            + random.nextDouble() * (cumulativeWeights[end] - cumulativeWeights[start]);
    int slot = getGuideSlot(target);
    int low = Math.clamp(guide[slot], start, Math.max(start, end - 1));
    int high = Math.min(guide[slot + 1], end - 1);
    while (low < high) {
      int middle = (low + high + 1) >>> 1;
      if (cumulativeWeights[middle] <= target) {
        low = middle;
      } else {
        high = middle - 1;
      }
    }
    return low;
  }
}
