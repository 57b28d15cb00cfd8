package org.tarnwell.lab.age;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.tarnwell.cli.cluster.ClusterBuilder;
import org.tarnwell.cli.cluster.ClusterSpec;
import org.tarnwell.cli.cluster.FileTrees;
import org.tarnwell.cli.cluster.LocalCluster;
import org.tarnwell.cli.cluster.ManagedProcess;
import org.tarnwell.client.ClientOptions;
import org.tarnwell.client.NetworkClient;
import org.tarnwell.client.WalletView;
import org.tarnwell.lab.network.Seeds;
import org.tarnwell.lab.network.WalletDirectory;
import org.tarnwell.lab.network.WalletLayout;
import org.tarnwell.lab.transport.NettyTransport;
import org.tarnwell.protocol.api.Call;
import org.tarnwell.protocol.chain.EpochRecord;
import org.tarnwell.protocol.update.Entry;

/** Measures whether a ledger's costs grow with its history, on real processes. */
public final class AgeBenchmark {
  private static final int OPERATOR_COUNT = 6;
  private static final int QUORUM_SIZE = 3;

  /** Short blocks let the 63-block replay window pass within the run. */
  private static final int BLOCK_INTERVAL_MS = 3000;

  private static final Duration REPLAY_WINDOW = Duration.ofMillis(64L * BLOCK_INTERVAL_MS);

  private static final long OPENING_BALANCE = 1_000_000_000;
  private static final int RESTART_COUNT = 3;

  /** Separates the restarts, so that they find the newest snapshot at different distances. */
  private static final int TRANSFERS_BETWEEN_RESTARTS = 70_000;

  private static final int READ_COUNT = 300;
  private static final int PAGE_ENTRIES = 20;
  private static final Duration TIMEOUT = Duration.ofMinutes(5);
  private static final Seeds SEEDS = new Seeds(1);

  private final LocalCluster cluster;
  private final NetworkClient client;

  private final TransferFiller filler;

  private AgeBenchmark(LocalCluster cluster, NetworkClient client, WalletDirectory wallets) {
    this.cluster = cluster;
    this.client = client;

    this.filler = new TransferFiller(client, SEEDS, wallets);
  }

  /** Builds a network in a temporary directory, and deletes it. transferCounts must ascend. */
  public static AgeReport runBenchmark(int walletCount, List<Integer> transferCounts)
      throws IOException, InterruptedException {
    WalletDirectory wallets =
        WalletDirectory.deriveKeys(SEEDS, new WalletLayout(1, walletCount, 0));
    ClusterSpec spec =
        ClusterSpec.createSpec(OPERATOR_COUNT, QUORUM_SIZE).withBlockIntervalMs(BLOCK_INTERVAL_MS);
    List<Entry.OpeningBalance> balances =
        IntStream.range(0, walletCount)
            .mapToObj(index -> new Entry.OpeningBalance(wallets.getKey(index), OPENING_BALANCE))
            .toList();
    LocalCluster cluster =
        new ClusterBuilder(spec.withLedger(0, spec.ledgers().getFirst().withWallets(balances)))
            .buildCluster(Files.createTempDirectory("tarnwell-age-"));
    // Servers in this process's session end with it on an interrupt from the terminal.
    cluster.listProcesses().forEach(ManagedProcess::shareSession);
    try (NetworkClient client =
        new NetworkClient(
            cluster.getNetwork(),
            ClientOptions.DEFAULTS.withTimeout(TIMEOUT).withTransport(new NettyTransport(4)))) {
      cluster.startAll(TIMEOUT);
      AgeBenchmark benchmark = new AgeBenchmark(cluster, client, wallets);
      List<AgeReport.Stage> stages = new ArrayList<>();
      for (int transferCount : transferCounts) {
        stages.add(benchmark.measureStage(transferCount));
        System.err.println(stages.getLast());
      }
      return new AgeReport(AgeReport.VERSION, walletCount, stages);
    } finally {
      cluster.destroyCluster();
    }
  }

  private AgeReport.Stage measureStage(int transferCount) throws IOException, InterruptedException {
    int stepCount = Math.min(TRANSFERS_BETWEEN_RESTARTS, transferCount / 12);
    List<Double> burstRestartS =
        measureRestarts(transferCount - RESTART_COUNT * stepCount, stepCount);
    // The unexpired ids are part of the state. Their number follows the rate, not the history.
    Thread.sleep(REPLAY_WINDOW);
    List<Double> restartS = measureRestarts(transferCount, stepCount);
    SplittableRandom random = SEEDS.createRandom("reads", transferCount);
    double balanceMs =
        measureReadMs(() -> filler.getWallet(filler.drawWallet(random)).getBalance());
    double newestPageMs =
        measureReadMs(
            () ->
                filler
                    .getWallet(filler.drawWallet(random))
                    .getHistory(Call.Read.LATEST, PAGE_ENTRIES));
    double oldestPageMs =
        measureReadMs(
            () -> filler.getWallet(filler.drawWallet(random)).getHistory(0, PAGE_ENTRIES));
    long byteCount = 0;
    for (Path file :
        FileTrees.listTree(
            cluster.getNode(queryEpoch().operator()).getFiles().getDataDirectory())) {
      // Unlike Files.size, this tolerates a file that a compaction has just deleted.
      byteCount += file.toFile().length();
    }
    return new AgeReport.Stage(
        transferCount,
        restartS,
        burstRestartS,
        measureFirstVote(),
        balanceMs,
        newestPageMs,
        oldestPageMs,
        (double) byteCount / transferCount);
  }

  /** Restarts after every stepCount transfers, the last time at transferCount. */
  private List<Double> measureRestarts(int transferCount, int stepCount)
      throws IOException, InterruptedException {
    List<Double> restartS = new ArrayList<>();
    for (int remaining = RESTART_COUNT - 1; remaining >= 0; remaining--) {
      filler.fillTo(transferCount - remaining * stepCount);
      restartS.add(measureRestartS());
    }
    return restartS;
  }

  /** Kills all nodes together, so that no survivor starts a takeover meanwhile. */
  private double measureRestartS() throws IOException, InterruptedException {
    for (ManagedProcess node : cluster.getNodes()) {
      node.killProcess();
    }
    long startNs = System.nanoTime();
    cluster.startAll(TIMEOUT);
    filler.getWallet(0).getBalance().join();
    return (System.nanoTime() - startNs) / 1e9;
  }

  /** Kills a member. Its successor's epoch saves nothing without the vote of all three members. */
  private AgeReport.FirstVote measureFirstVote() throws IOException, InterruptedException {
    EpochRecord previous = queryEpoch();
    int member = previous.members().getFirst().operator();
    cluster.getNode(member).killProcess();
    long deadlineNs = System.nanoTime() + TIMEOUT.toNanos();
    EpochRecord epoch = queryEpoch();
    for (; epoch.findSeat(member) != null; epoch = queryEpoch()) {
      sleepBefore(deadlineNs, "a successor of member=" + member);
    }
    long startNs = System.nanoTime();
    while (client.getHead(0).join().header().epoch() < epoch.epoch()) {
      sleepBefore(deadlineNs, "a certificate of epoch=" + epoch.epoch());
    }
    double elapsedS = (System.nanoTime() - startNs) / 1e9;
    cluster.startAll(TIMEOUT);
    boolean isFormerMember =
        epoch.listMembers().stream()
            .anyMatch(
                node -> previous.findSeat(node) == null && hasHeldSeat(node, previous.epoch()));
    return new AgeReport.FirstVote(elapsedS, isFormerMember);
  }

  private boolean hasHeldSeat(int node, int beforeEpoch) {
    return IntStream.range(1, beforeEpoch)
        .mapToObj(number -> client.getChain().getEpoch(0, number).join().epoch())
        .anyMatch(epoch -> epoch.findSeat(node) != null);
  }

  private static void sleepBefore(long deadlineNs, String awaited)
      throws IOException, InterruptedException {
    if (System.nanoTime() - deadlineNs > 0) {
      throw new IOException("timed out waiting for " + awaited);
    }
    Thread.sleep(20);
  }

  private EpochRecord queryEpoch() {
    return client.getChain().getRoute(0).join().epochs().getFirst();
  }

  private static double measureReadMs(Supplier<CompletableFuture<WalletView>> read) {
    long[] samplesNs = new long[READ_COUNT];
    for (int index = 0; index < READ_COUNT; index++) {
      long startNs = System.nanoTime();
      read.get().join();
      samplesNs[index] = System.nanoTime() - startNs;
    }
    Arrays.sort(samplesNs);
    return samplesNs[READ_COUNT / 2] / 1e6;
  }
}
