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
import org.tarnwell.cli.cluster.FileTrees;
import org.tarnwell.cli.cluster.LocalCluster;
import org.tarnwell.cli.cluster.ManagedProcess;
import org.tarnwell.client.NetworkClient;
import org.tarnwell.client.WalletView;
import org.tarnwell.protocol.api.Call;
import org.tarnwell.protocol.chain.EpochRecord;

/** Measures whether a ledger's costs grow with its history, on real processes. */
public final class AgeBenchmark {
  private static final int OPERATOR_COUNT = 6;
  private static final Duration REPLAY_WINDOW =
      Duration.ofMillis(64L * FilledNetwork.BLOCK_INTERVAL_MS);
  private static final int RESTART_COUNT = 3;

  /** Separates the restarts, so that they find the newest snapshot at different distances. */
  private static final int TRANSFERS_BETWEEN_RESTARTS = 70_000;

  private static final int READ_COUNT = 300;
  private static final int PAGE_ENTRIES = 20;
  private static final int PAYMENTS_PER_SECOND = 500;
  private static final Duration WARM_UP = Duration.ofSeconds(20);
  private static final Duration LATENCY_WINDOW = Duration.ofSeconds(10);
  private static final int LATENCY_WINDOW_COUNT = 3;

  private final FilledNetwork network;
  private final LocalCluster cluster;
  private final NetworkClient client;
  private final TransferFiller filler;

  private AgeBenchmark(FilledNetwork network) {
    this.network = network;
    cluster = network.cluster;
    client = network.client;
    filler = network.filler;
  }

  /** Builds a network in a temporary directory, and deletes it. transferCounts must ascend. */
  public static AgeReport runBenchmark(int walletCount, List<Integer> transferCounts)
      throws IOException, InterruptedException {
    Path directory = Files.createTempDirectory("tarnwell-age-");
    try (FilledNetwork network = new FilledNetwork(directory, OPERATOR_COUNT, walletCount)) {
      AgeBenchmark benchmark = new AgeBenchmark(network);
      List<AgeReport.Stage> stages = new ArrayList<>();
      for (int transferCount : transferCounts) {
        stages.add(benchmark.measureStage(transferCount));
        System.err.println(stages.getLast());
      }
      return new AgeReport(AgeReport.VERSION, walletCount, stages, benchmark.measureReturn());
    } finally {
      FileTrees.deleteTree(directory);
    }
  }

  private AgeReport.Stage measureStage(int transferCount) throws IOException, InterruptedException {
    int stepCount = Math.min(TRANSFERS_BETWEEN_RESTARTS, transferCount / 12);
    List<Double> burstRestartS =
        measureRestarts(transferCount - RESTART_COUNT * stepCount, stepCount);
    // The unexpired ids are part of the state. Their number follows the rate, not the history.
    Thread.sleep(REPLAY_WINDOW);
    List<Double> restartS = measureRestarts(transferCount, stepCount);
    List<Double> p99Ms = measureP99Ms();
    SplittableRandom random = FilledNetwork.SEEDS.createRandom("reads", transferCount);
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
    double memoryMib = measureMemoryMib();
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
        p99Ms,
        memoryMib,
        measureFirstVote(),
        balanceMs,
        newestPageMs,
        oldestPageMs,
        (double) byteCount / transferCount);
  }

  private List<Double> measureP99Ms() throws InterruptedException {
    LatencyProbe probe = new LatencyProbe(filler, PAYMENTS_PER_SECOND);
    long startNs = System.nanoTime() + WARM_UP.toNanos();
    Thread.sleep(WARM_UP.plus(LATENCY_WINDOW.multipliedBy(LATENCY_WINDOW_COUNT)));
    probe.stopProbe();
    long windowNs = LATENCY_WINDOW.toNanos();
    return IntStream.range(0, LATENCY_WINDOW_COUNT)
        .mapToObj(index -> startNs + index * windowNs)
        .map(fromNs -> probe.computeQuantiles(fromNs, fromNs + windowNs).p99Ms())
        .toList();
  }

  /** Returns the mean resident memory of the ledger's participants. */
  private double measureMemoryMib() throws IOException {
    List<Integer> participants = queryEpoch().listParticipants();
    long totalKib = 0;
    for (int node : participants) {
      Path status = Path.of("/proc/" + cluster.getNode(node).findPid().orElseThrow() + "/status");
      for (String line : Files.readAllLines(status)) {
        totalKib += line.startsWith("VmRSS:") ? Long.parseLong(line.replaceAll("[^0-9]", "")) : 0;
      }
    }
    return totalKib / 1024.0 / participants.size();
  }

  /** Kills the operator for good, and lets the offline wallet return after the takeover. */
  private AgeReport.OfflineReturn measureReturn() throws IOException, InterruptedException {
    int operator = queryEpoch().operator();
    cluster.getNode(operator).killProcess();
    FilledNetwork.waitUntil(
        "a successor of operator=" + operator, () -> queryEpoch().operator() != operator);
    filler.fillTo(filler.getTransferCount() + TRANSFERS_BETWEEN_RESTARTS / 10);
    long startNs = System.nanoTime();
    int creditCount = filler.verifyOfflineWallet();
    return new AgeReport.OfflineReturn(creditCount, (System.nanoTime() - startNs) / 1e9);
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
    cluster.startAll(FilledNetwork.TIMEOUT);
    filler.getWallet(0).getBalance().join();
    return (System.nanoTime() - startNs) / 1e9;
  }

  /** Kills a member. Its successor's epoch saves nothing without the vote of all three members. */
  private AgeReport.FirstVote measureFirstVote() throws IOException, InterruptedException {
    EpochRecord previous = queryEpoch();
    int member = previous.members().getFirst().operator();
    cluster.getNode(member).killProcess();
    FilledNetwork.waitUntil(
        "a successor of member=" + member, () -> queryEpoch().findSeat(member) == null);
    EpochRecord epoch = queryEpoch();
    long startNs = System.nanoTime();
    FilledNetwork.waitUntil(
        "a certificate of epoch=" + epoch.epoch(),
        () -> client.getHead(0).join().header().epoch() >= epoch.epoch());
    double elapsedS = (System.nanoTime() - startNs) / 1e9;
    cluster.startAll(FilledNetwork.TIMEOUT);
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

  private EpochRecord queryEpoch() {
    return network.queryEpoch();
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
