package org.tarnwell.ledger;

import java.lang.management.ManagementFactory;
import java.util.SplittableRandom;
import java.util.UUID;

/**
 * Measures the replay window at a steady rate, and its snapshot (journal/replay-window.md).
 * Argument: requests per block.
 */
public final class ReplayWindowBenchmark {
  private static final int UPDATE_SIZE = 1000;
  private static final int BLOCKS_PER_LINE = 32;

  private ReplayWindowBenchmark() {}

  public static void main(String[] arguments) {
    int blockSize = Integer.parseInt(arguments[0]);
    LedgerState state = new LedgerState(0);
    state.upgradeFormat = LedgerState.NEWEST_FORMAT;
    ReplayWindow window = state.replayWindow;
    SplittableRandom random = new SplittableRandom(1);
    for (int line = 0; line < 3; line++) {
      long totalNanos = 0;
      long maxNanos = 0;
      for (int block = 0; block < BLOCKS_PER_LINE; block++) {
        state.chainHeight++;
        for (int count = 0; count < blockSize; count += UPDATE_SIZE) {
          long startNanos = readCpuNanos();
          window.removeExpired(state.chainHeight);
          for (int index = 0; index < UPDATE_SIZE; index++) {
            UUID fingerprint = new UUID(random.nextLong(), random.nextLong());
            if (!window.containsFingerprint(fingerprint)) {
              state.addFingerprint(fingerprint);
            }
          }
          window.computeDigest();
          long nanos = readCpuNanos() - startNanos;
          totalNanos += nanos;
          maxNanos = Math.max(maxNanos, nanos);
        }
      }
      System.gc();
      System.out.printf(
          "%d fingerprints, heap %d MB: %.3f us per request, slowest update %.1f ms%n",
          window.getFingerprintCount(),
          (Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory()) / 1_000_000,
          totalNanos / 1e3 / BLOCKS_PER_LINE / blockSize,
          maxNanos / 1e6);
    }
    measureSnapshot(state);
  }

  private static void measureSnapshot(LedgerState state) {
    long startNanos = readCpuNanos();
    SnapshotWriter writer = new SnapshotWriter(state);
    long previousNanos = startNanos;
    long maxNanos = 0;
    int chunkCount = 0;
    for (; writer.hasNextChunk(); chunkCount++) {
      writer.createNextChunk();
      long nowNanos = readCpuNanos();
      maxNanos = Math.max(maxNanos, nowNanos - previousNanos);
      previousNanos = nowNanos;
    }
    System.out.printf(
        "snapshot: %d chunks of %.2f ms, slowest %.1f ms%n",
        chunkCount, (previousNanos - startNanos) / 1e6 / chunkCount, maxNanos / 1e6);
  }

  private static long readCpuNanos() {
    return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
  }
}
