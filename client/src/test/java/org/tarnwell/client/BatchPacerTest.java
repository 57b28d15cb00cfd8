package org.tarnwell.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class BatchPacerTest {
  private static final long MILLISECOND_NS = 1_000_000;
  private static final long SPACING_UNIT_NS = ClientOptions.DEFAULTS.batchSpacing().toNanos();
  private static final int EXCHANGE_TIMEOUT_MS = 15_000;

  private final AtomicInteger sharedCount = new AtomicInteger();
  private final BatchPacer pacer = new BatchPacer(SPACING_UNIT_NS, sharedCount);

  @Test
  void idleNodeGetsABatchAtOnceHoweverManyAreInFlightToOthers() {
    sharedCount.set(100_000);
    pacer.recordSend(0);
    pacer.recordEnd();
    assertThat(pacer.hasCapacity()).isTrue();
    assertThat(pacer.computeDueNs(false, 1)).isEqualTo(1);
  }

  @Test
  void shortageDelaysASilentNodeUntilItAnswersInTime() {
    sharedCount.set(2800);
    pacer.recordSend(0);
    long nowNs = 2000 * MILLISECOND_NS;
    pacer.recordSend(nowNs);
    assertThat(pacer.computeDueNs(true, nowNs) - nowNs).isGreaterThan(50 * MILLISECOND_NS);
    pacer.recordAnswer(0, nowNs);
    assertThat(pacer.computeDueNs(true, nowNs) - nowNs).isGreaterThan(50 * MILLISECOND_NS);
    pacer.recordAnswer(nowNs, nowNs);
    assertThat(pacer.computeDueNs(true, nowNs) - nowNs).isEqualTo(3 * MILLISECOND_NS);
  }

  @Test
  void unreachableNodesDoNotDelayTheSubmissionsToOthers() {
    assertThat(simulateClient(200, 35).meanDelayMs).isLessThan(3);
  }

  @Test
  void slowNodesTakeABoundedNumberOfConnections() {
    assertThat(simulateClient(5000, 0).maxInFlightCount).isBetween(2000, 4608 + 4 * 500);
  }

  private record Result(double meanDelayMs, int maxInFlightCount) {}

  private record Exchange(BatchPacer pacer, long sendMs, long endMs, boolean isAnswered) {}

  /** Sends 8 calls a millisecond to 500 nodes of Zipf-distributed popularity, for 16 s. */
  private Result simulateClient(int latencyMs, int unreachableCount) {
    int nodeCount = 500;
    Random random = new Random(1);
    List<BatchPacer> pacers = new ArrayList<>();
    for (int node = 0; node < nodeCount; node++) {
      pacers.add(new BatchPacer(SPACING_UNIT_NS, sharedCount));
    }
    int[] queuedCounts = new int[nodeCount];
    PriorityQueue<Exchange> exchanges =
        new PriorityQueue<>(Comparator.comparingLong(Exchange::endMs));
    long delaySumMs = 0;
    long sentCount = 0;
    int maxInFlightCount = 0;
    for (long nowMs = 0; nowMs < 16_000; nowMs++) {
      long nowNs = nowMs * MILLISECOND_NS;
      while (!exchanges.isEmpty() && exchanges.element().endMs <= nowMs) {
        Exchange exchange = exchanges.remove();
        if (exchange.isAnswered) {
          exchange.pacer.recordAnswer(exchange.sendMs * MILLISECOND_NS, nowNs);
        }
        exchange.pacer.recordEnd();
      }
      for (int call = 0; call < 8; call++) {
        queuedCounts[(int) Math.pow(nodeCount, random.nextDouble()) - 1]++;
      }
      for (int node = 0; node < nodeCount; node++) {
        BatchPacer nodePacer = pacers.get(node);
        boolean isReachable = node % 14 != 10 || node / 14 >= unreachableCount;
        if (queuedCounts[node] > 0
            && nodePacer.hasCapacity()
            && nodePacer.computeDueNs(true, nowNs) <= nowNs) {
          nodePacer.recordSend(nowNs);
          long endMs = nowMs + (isReachable ? latencyMs : EXCHANGE_TIMEOUT_MS);
          exchanges.add(new Exchange(nodePacer, nowMs, endMs, isReachable));
          sentCount += isReachable ? queuedCounts[node] : 0;
          queuedCounts[node] = 0;
        }
        delaySumMs += isReachable ? queuedCounts[node] : 0;
      }
      maxInFlightCount = Math.max(maxInFlightCount, sharedCount.get());
    }
    return new Result((double) delaySumMs / sentCount, maxInFlightCount);
  }
}
