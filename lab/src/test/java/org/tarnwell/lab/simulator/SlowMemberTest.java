package org.tarnwell.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tarnwell.lab.simulator.runtime.CpuCosts;

/** What one slow member of the source adds to a transfer, in simulated time. */
class SlowMemberTest {
  private static final int RATE = 50;

  /** Creates a network whose members are past their start-up period. */
  private static LatencyNetwork createNetwork(int quorumSize) {
    LatencyNetwork network = new LatencyNetwork(quorumSize);
    network.scenario.simulation.runBlocks(0.6);
    network.measureWaits(RATE, 1_500_000);
    network.messageCounts.clear();
    return network;
  }

  private static long measureMaxWait(LatencyNetwork network, long durationMicros) {
    return Arrays.stream(network.measureWaits(RATE, durationMicros)).max().orElseThrow();
  }

  @ParameterizedTest
  @ValueSource(ints = {5, 7})
  void longPauseCostsLessThanTheLongTimeout(int quorumSize) {
    LatencyNetwork network = createNetwork(quorumSize);
    long usualMillis = measureMaxWait(network, 1_000_000);
    network.pauseNode(1, 200_000, 500_000);
    // The long timeout and the locked path's 5 trips would add over 250 ms.
    assertThat(measureMaxWait(network, 1_500_000)).isLessThan(usualMillis + 180);

    network.messageCounts.clear();
    assertThat(measureMaxWait(network, 1_000_000)).isLessThan(usualMillis + 10);
    assertThat(network.messageCounts).doesNotContainKey("RequestLock");
  }

  @Test
  void shortPauseCostsOnlyItsDuration() {
    LatencyNetwork network = createNetwork(5);
    long usualMillis = measureMaxWait(network, 1_000_000);
    network.pauseNode(1, 200_000, 70_000);
    assertThat(measureMaxWait(network, 1_000_000)).isLessThan(usualMillis + 75);
    assertThat(network.messageCounts).containsKey("RequestLock");
  }

  @Test
  void frequentPausesCauseABurstOfFallbacksAndThenOneInFourSeconds() {
    LatencyNetwork network = createNetwork(5);
    long startMicros = network.scenario.world.getLoop().getTimeMicros();
    int fallbackCount = 0;
    for (int index = 0; index < 7; index++) {
      network.messageCounts.clear();
      network.pauseNode(1, 100_000, 120_000);
      network.measureWaits(RATE, 700_000);
      fallbackCount += network.messageCounts.containsKey("RequestLock") ? 1 : 0;
    }
    long elapsedMicros = network.scenario.world.getLoop().getTimeMicros() - startMicros;
    assertThat(fallbackCount).isBetween(4, 3 + (int) (elapsedMicros / 4_000_000)).isLessThan(7);
  }

  /**
   * The locked path then takes over 150 ms longer than the unanimous one, at a fifth of the CPU.
   */
  @Test
  void deadMemberDoesNotShrinkTheCommitWindow() {
    LatencyNetwork network = new LatencyNetwork(5);
    network.scenario.world.removeWorkLimits();
    network
        .scenario
        .world
        .getNodes()
        .forEach(node -> node.setCpuCosts(CpuCosts.TYPICAL.withEntryMicros(400)));
    network.measureWaits(100, 1_000_000);
    network.scenario.world.getNodes().forEach(node -> node.addSyncDelayMicros(30_000));
    network.scenario.faults.killNode(1, 2);
    long[] waits = network.measureWaits(500, 3_000_000);
    assertThat(waits[waits.length - 1]).isLessThan(750);
  }

  @Test
  void restartedMemberIsBypassedUntilItIsPrompt() {
    LatencyNetwork network = createNetwork(5);
    network.scenario.faults.killNode(1, 0.2);
    long deadMillis = measureMaxWait(network, 2_000_000);
    SplittableRandom random = new SplittableRandom(1);
    for (long micros = 100_000; micros < 4_000_000; ) {
      long pauseMicros = random.nextLong(20_000, 300_000);
      network.pauseNode(1, micros, pauseMicros);
      micros += pauseMicros + random.nextLong(10_000, 60_000);
    }
    long[] waits = network.measureWaits(RATE, 4_000_000);
    assertThat(waits[waits.length * 9 / 10]).isLessThan(deadMillis + 20);

    network.measureWaits(RATE, 3_000_000);
    network.messageCounts.clear();
    network.measureWaits(RATE, 1_000_000);
    assertThat(network.messageCounts).doesNotContainKey("RequestLock");
  }
}
