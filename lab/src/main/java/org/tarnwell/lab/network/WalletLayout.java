package org.tarnwell.lab.network;

import java.util.Arrays;
import org.tarnwell.lab.workload.Workload;

/** Assigns consecutive wallet indexes to ledgers, with Zipf sizes and at least one wallet each. */
public final class WalletLayout {
  /** Ledger l holds the indexes from offsets[l] to offsets[l + 1], exclusive. */
  private final int[] offsets;

  public WalletLayout(int ledgerCount, int walletCount, double zipfExponent) {
    double totalWeight = 0;
    for (int rank = 1; rank <= ledgerCount; rank++) {
      totalWeight += StrictMath.pow(rank, -zipfExponent);
    }
    int[] sizes = new int[ledgerCount];
    int remainder = walletCount;
    for (int ledger = 0; ledger < ledgerCount; ledger++) {
      double share = StrictMath.pow(ledger + 1, -zipfExponent) / totalWeight;
      sizes[ledger] = 1 + (int) (share * (walletCount - ledgerCount));
      remainder -= sizes[ledger];
    }
    offsets = new int[ledgerCount + 1];
    for (int ledger = 0; ledger < ledgerCount; ledger++) {
      offsets[ledger + 1] = offsets[ledger] + sizes[ledger] + (ledger < remainder ? 1 : 0);
    }
  }

  public static WalletLayout createLayout(Workload.NetworkSpec network) {
    return new WalletLayout(network.operators(), network.wallets(), network.ledgerSizeZipf());
  }

  public int getLedgerCount() {
    return offsets.length - 1;
  }

  public int getWalletCount() {
    return offsets[offsets.length - 1];
  }

  /** Accepts the ledger count too, which gives the wallet count. */
  public int getFirstWallet(int ledger) {
    return offsets[ledger];
  }

  public int getLedgerSize(int ledger) {
    return offsets[ledger + 1] - offsets[ledger];
  }

  public int getLedger(int wallet) {
    int position = Arrays.binarySearch(offsets, wallet);
    return position >= 0 ? position : -position - 2;
  }
}
