package org.tarnwell.cli.cluster;

import java.util.List;

/**
 * The content of {@code cluster.json}. It is written last, so it marks a complete cluster.
 *
 * @param hostedWalletCounts per operator, the genesis wallets of all ledgers that it replicates
 */
record ClusterManifest(
    int version,
    ClusterAddresses addresses,
    LaunchOptions launch,
    List<Integer> hostedWalletCounts,
    int largestLedgerWalletCount) {
  static final int VERSION = 1;
}
