package org.tarnwell.lab.load;

import java.util.BitSet;
import java.util.SplittableRandom;
import org.tarnwell.lab.network.WalletLayout;

/** Draws wallets by Zipf weight: from the whole network, from one ledger, or from all others. */
final class WalletSampler {
  private final WalletLayout layout;

  /** The total weight of the wallets below each index. Ledgers are ranges of it. */
  private final double[] cumulativeWeights;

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
    int low = start;
    int high = end - 1;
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
