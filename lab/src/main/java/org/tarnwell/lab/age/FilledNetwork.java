package org.tarnwell.lab.age;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.tarnwell.cli.cluster.ClusterBuilder;
import org.tarnwell.cli.cluster.ClusterSpec;
import org.tarnwell.cli.cluster.LocalCluster;
import org.tarnwell.cli.cluster.ManagedProcess;
import org.tarnwell.cli.common.AdminClient;
import org.tarnwell.client.ClientOptions;
import org.tarnwell.client.NetworkClient;
import org.tarnwell.lab.network.Seeds;
import org.tarnwell.lab.network.WalletDirectory;
import org.tarnwell.lab.network.WalletLayout;
import org.tarnwell.lab.transport.NettyTransport;
import org.tarnwell.protocol.chain.EpochRecord;
import org.tarnwell.protocol.update.Entry;
import org.tarnwell.replication.host.NodeStatus;

/** A local network whose ledger 0 has 3 members and all wallets, and a client of it. */
final class FilledNetwork implements AutoCloseable {
  static final Duration TIMEOUT = Duration.ofMinutes(5);
  static final Seeds SEEDS = new Seeds(1);

  /** Short blocks let the 63-block replay window pass within a run. */
  static final int BLOCK_INTERVAL_MS = 3000;

  private static final int QUORUM_SIZE = 3;
  private static final long OPENING_BALANCE = 1_000_000_000;

  final LocalCluster cluster;
  final NetworkClient client;
  final TransferFiller filler;

  /** Builds the network in directory unless it is there, and starts it. */
  FilledNetwork(Path directory, int operatorCount, int walletCount)
      throws IOException, InterruptedException {
    // The last wallet is the offline one.
    WalletDirectory wallets =
        WalletDirectory.deriveKeys(SEEDS, new WalletLayout(1, walletCount + 1, 0));
    ClusterSpec spec =
        ClusterSpec.createSpec(operatorCount, QUORUM_SIZE).withBlockIntervalMs(BLOCK_INTERVAL_MS);
    List<Entry.OpeningBalance> balances =
        IntStream.rangeClosed(0, walletCount)
            .mapToObj(index -> new Entry.OpeningBalance(wallets.getKey(index), OPENING_BALANCE))
            .toList();
    cluster =
        LocalCluster.isCluster(directory)
            ? LocalCluster.openCluster(directory)
            : new ClusterBuilder(
                    spec.withLedger(
                        0,
                        spec.ledgers()
                            .getFirst()
                            .withWallets(balances)
                            .withRecoveryKey(WalletDirectory.RECOVERY_KEY)))
                .buildCluster(directory);
    // Servers in this process's session end with it on an interrupt from the terminal.
    cluster.listProcesses().forEach(ManagedProcess::shareSession);
    client =
        new NetworkClient(
            cluster.getNetwork(),
            ClientOptions.DEFAULTS.withTimeout(TIMEOUT).withTransport(new NettyTransport(4)));
    filler = new TransferFiller(client, SEEDS, wallets);
    try {
      cluster.startAll(TIMEOUT);
    } catch (IOException | RuntimeException failure) {
      close();
      throw failure;
    }
  }

  EpochRecord queryEpoch() {
    return client.getChain().getRoute(0).join().epochs().getFirst();
  }

  /** Returns null while node does not run, or has no replica of ledger 0. */
  NodeStatus.@Nullable ReplicaStatus findReplica(int node)
      throws IOException, InterruptedException {
    AdminClient admin = AdminClient.findClient(cluster.getNode(node).getFiles().getDataDirectory());
    return admin == null
        ? null
        : admin.getStatus().replicas().stream()
            .filter(replica -> replica.ledger() == 0)
            .findFirst()
            .orElse(null);
  }

  boolean hasHistory(int node) throws IOException, InterruptedException {
    NodeStatus.ReplicaStatus replica = findReplica(node);
    return replica != null && replica.certifiedHeight() > 0 && replica.backfillHeight() == 0;
  }

  interface Condition {
    boolean isMet() throws IOException, InterruptedException;
  }

  static void waitUntil(String description, Condition condition)
      throws IOException, InterruptedException {
    long deadlineNs = System.nanoTime() + TIMEOUT.toNanos();
    while (!condition.isMet()) {
      if (System.nanoTime() - deadlineNs > 0) {
        throw new IOException("timed out waiting for " + description);
      }
      Thread.sleep(50);
    }
  }

  @Override
  public void close() throws IOException {
    client.close();
    try {
      cluster.stopAll();
    } catch (InterruptedException interrupted) {
      Thread.currentThread().interrupt();
      throw new IOException("interrupted while the servers stopped", interrupted);
    }
  }
}
