package org.tarnwell.lab.age;

import java.io.IOException;
import java.io.InputStream;
import java.io.RandomAccessFile;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import org.tarnwell.cli.cluster.FileTrees;
import org.tarnwell.cli.cluster.LocalCluster;
import org.tarnwell.cli.cluster.ManagedProcess;
import org.tarnwell.cli.common.AdminClient;
import org.tarnwell.protocol.chain.EpochRecord;
import org.tarnwell.replication.host.NodeStatus;
import org.tarnwell.server.storage.DirectoryLock;
import org.tarnwell.server.storage.DiskUsage;
import org.tarnwell.server.storage.QuarantinedStores;

/**
 * Measures how fast a wiped member copies a ledger's history, and the latency of payments
 * meanwhile. The member first follows the ledger with its backfill paused, so that the baseline
 * covers the same processes.
 */
public final class BackfillBenchmark {
  private static final int OPERATOR_COUNT = 4;
  private static final int WALLET_COUNT = 20_000;
  private static final Duration WARM_UP = Duration.ofSeconds(20);
  private static final Duration BASELINE = Duration.ofSeconds(10);
  private static final String COUNT_FILE = "transfer-count";

  /**
   * The result of one run.
   *
   * @param copiedFraction below 1 if the run ended first; then estimated from the stored bytes
   */
  public record Report(
      int transferCount,
      double copiedFraction,
      double durationS,
      double transfersPerS,
      double baselineP50Ms,
      double baselineP99Ms,
      double backfillP50Ms,
      double backfillP99Ms) {
    public String formatText() {
      return "copied %.0f%% of %d transfers in %.1f s: %.0f/s; p50 %.1f ms, then %.1f; p99 %.1f ms, then %.1f (%.2f times)%n"
          .formatted(
              100 * copiedFraction,
              transferCount,
              durationS,
              transfersPerS,
              baselineP50Ms,
              backfillP50Ms,
              baselineP99Ms,
              backfillP99Ms,
              backfillP99Ms / baselineP99Ms);
    }
  }

  private BackfillBenchmark() {}

  /** Keeps the network in directory, and continues one that an earlier run has left there. */
  public static Report runBenchmark(
      Path directory, int minTransferCount, int transfersPerSecond, Duration maxDuration)
      throws IOException, InterruptedException {
    Path countFile = directory.resolve(COUNT_FILE);
    int earlierCount = Files.exists(countFile) ? Integer.parseInt(Files.readString(countFile)) : 0;
    try (FilledNetwork network = new FilledNetwork(directory, OPERATOR_COUNT, WALLET_COUNT)) {
      network.filler.fillTo(minTransferCount - earlierCount);
      int transferCount = earlierCount + network.filler.getTransferCount();
      Report report = measureBackfill(network, transferCount, transfersPerSecond, maxDuration);
      Files.writeString(
          countFile, Integer.toString(earlierCount + network.filler.getTransferCount()));
      return report;
    }
  }

  private static Report measureBackfill(
      FilledNetwork network, int transferCount, int transfersPerSecond, Duration maxDuration)
      throws IOException, InterruptedException {
    EpochRecord epoch = network.queryEpoch();
    int member = epoch.listMembers().getLast();
    ManagedProcess process = network.cluster.getNode(member);
    Path dataDirectory = process.getFiles().getDataDirectory();
    process.killProcess();
    FileTrees.deleteTree(dataDirectory);
    Path ballast = pauseBackfill(dataDirectory);
    process.startProcess();
    LocalCluster.waitUntilReady(List.of(process), FilledNetwork.TIMEOUT);
    LatencyProbe probe = new LatencyProbe(network.filler, transfersPerSecond);
    Thread.sleep(WARM_UP);
    long baselineStartNs = System.nanoTime();
    Thread.sleep(BASELINE);
    long baselineEndNs = System.nanoTime();
    NodeStatus.ReplicaStatus paused = network.findReplica(member);
    if (paused == null || paused.backfillHeight() == 0) {
      throw new IOException("expected member=" + member + " to lack history, actual " + paused);
    }
    long pausedBytes = measureLedgerBytes(network, member);
    long missingBytes = measureLedgerBytes(network, epoch.operator()) - pausedBytes;
    // A status call takes the member's core thread for 1 to 6 ms, so polls would raise the p99.
    Path logFile = process.getFiles().getLogFile();
    long logOffset = Files.size(logFile);
    FileTrees.deleteTree(ballast);
    FilledNetwork.waitUntil(
        "the backfill's start", () -> hasLogged(logFile, logOffset, "level=normal"));
    long startNs = System.nanoTime();
    FilledNetwork.waitUntil(
        "the backfill's end",
        () ->
            hasLogged(logFile, logOffset, "\"backfill_finished\",\"ledger\":0,")
                || System.nanoTime() - startNs > maxDuration.toNanos());
    long endNs = System.nanoTime();
    double copiedFraction =
        network.hasHistory(member)
            ? 1
            : (double) (measureLedgerBytes(network, member) - pausedBytes) / missingBytes;
    probe.stopProbe();
    LatencyProbe.Quantiles baseline = probe.computeQuantiles(baselineStartNs, baselineEndNs);
    LatencyProbe.Quantiles during = probe.computeQuantiles(startNs, endNs);
    double durationS = (endNs - startNs) / 1e9;
    return new Report(
        transferCount,
        copiedFraction,
        durationS,
        copiedFraction * transferCount / durationS,
        baseline.p50Ms(),
        baseline.p99Ms(),
        during.p50Ms(),
        during.p99Ms());
  }

  private static boolean hasLogged(Path logFile, long offset, String text) throws IOException {
    try (InputStream input = Files.newInputStream(logFile)) {
      input.skipNBytes(offset);
      return new String(input.readAllBytes(), StandardCharsets.UTF_8).contains(text);
    }
  }

  /** Returns a replaced store of sparse files, whose reserve exceeds the disk. */
  private static Path pauseBackfill(Path dataDirectory) throws IOException {
    Path directory =
        Files.createDirectories(
            dataDirectory.resolve(
                DirectoryLock.STORE_DIRECTORY + QuarantinedStores.NAME_INFIX + "ballast"));
    long fileBytes = 1L << 40;
    for (int index = 0; index * fileBytes < 10 * directory.toFile().getTotalSpace(); index++) {
      try (RandomAccessFile file =
          new RandomAccessFile(directory.resolve(index + ".sparse").toFile(), "rw")) {
        file.setLength(fileBytes);
      }
    }
    return directory;
  }

  private static long measureLedgerBytes(FilledNetwork network, int node)
      throws IOException, InterruptedException {
    Path dataDirectory = network.cluster.getNode(node).getFiles().getDataDirectory();
    DiskUsage usage =
        Objects.requireNonNull(AdminClient.findClient(dataDirectory)).getStatus().disk();
    return usage.ledgers().getFirst().bytes();
  }
}
