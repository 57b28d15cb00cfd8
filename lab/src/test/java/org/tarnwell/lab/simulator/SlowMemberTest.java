package org.tarnwell.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.LongConsumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.tarnwell.lab.simulator.runtime.CpuCosts;
import org.tarnwell.lab.simulator.runtime.EventLoop;
import org.tarnwell.lab.simulator.runtime.MachineCosts;
import org.tarnwell.lab.simulator.runtime.SimulatedNode;
import org.tarnwell.lab.simulator.runtime.SimulationObserver;
import org.tarnwell.replication.message.PeerMessage;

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

  /** A member whose messages are late also delays the prevotes that wait for its echoes. */
  @ParameterizedTest
  @CsvSource({"5, true", "5, false", "7, true", "7, false"})
  void steadilySlowMemberCostsOnlyTheLockedPathUntilItIsPrompt(int quorumSize, boolean isDisk) {
    LatencyNetwork network = createNetwork(quorumSize);
    long usualMillis = measureMaxWait(network, 1_000_000);
    LongConsumer addDelay =
        isDisk
            ? network.scenario.world.getNode(1)::addSyncDelayMicros
            : network.scenario.world.getNetwork().getLink(0, 1)::addDelayMicros;
    // Each step is shorter than a timeout that follows the average latency.
    for (int step = 0; step < 3; step++) {
      addDelay.accept(100_000);
      network.measureWaits(RATE, 1_500_000);
    }
    // Two more trips, three more syncs, and the trip that direct prevotes save.
    assertThat(measureMaxWait(network, 2_000_000)).isLessThan(usualMillis + 100);

    addDelay.accept(-300_000);
    network.measureWaits(RATE, 1_000_000);
    assertSourceIsUnanimous(network);
    assertThat(measureMaxWait(network, 1_000_000)).isLessThan(usualMillis + 10);
  }

  /** A witnessed lock costs busy machines more than a few entries gain. */
  @Test
  void smallLedgerOnBusyMachinesWaitsOutBurstsOfSteal() {
    LatencyNetwork network = createNetwork(5);
    for (SimulatedNode node : network.scenario.world.getNodes()) {
      node.setCpuCosts(new CpuCosts(1200, 60, 120));
      node.setMachineCosts(new MachineCosts(150, 300, node.getId() == 1 ? 1 : 0, 30_000));
    }
    network.measureWaits(RATE, 4_000_000);
    assertThat(network.scenario.world.getNode(0).getLoadPercent()).isGreaterThan(15);
    for (int second = 0; second < 6; second++) {
      assertSourceIsUnanimous(network);
    }
  }

  @Test
  void raceEndsWhenItsMachinesBecomeBusy() {
    LatencyNetwork network = createNetwork(5);
    network.scenario.world.getNode(1).addSyncDelayMicros(150_000);
    network.measureWaits(RATE, 1_000_000);
    assertThat(network.messageCounts).containsKey("WriteLock");

    network.scenario.world.getNodes().forEach(node -> node.setCpuCosts(new CpuCosts(1200, 0, 0)));
    network.scenario.simulation.runBlocks(0.04);
    assertSourceIsUnanimous(network);
  }

  @Test
  void saturatedMemberFallsBehindByLessThanTwoSeconds() {
    LatencyNetwork network = createNetwork(5);
    EventLoop loop = network.scenario.world.getLoop();
    Map<Long, Long> proposedAtMicros = new HashMap<>();
    List<Long> lagsMicros = new ArrayList<>();
    network
        .scenario
        .world
        .getObservers()
        .add(
            new SimulationObserver() {
              @Override
              public void onReceive(int sender, int recipient, PeerMessage message) {
                if (message instanceof PeerMessage.Propose propose && propose.ledger() == 0) {
                  long height = propose.update().header().height();
                  proposedAtMicros.putIfAbsent(height, loop.getTimeMicros());
                  if (recipient == 1) {
                    lagsMicros.add(loop.getTimeMicros() - proposedAtMicros.get(height));
                  }
                }
              }
            });
    network.scenario.world.getNode(1).setCpuCosts(new CpuCosts(2500, 0, 0));
    long[] waits = network.measureWaits(RATE, 12_000_000);

    assertThat(Collections.max(lagsMicros)).isBetween(500_000L, 2_000_000L);
    assertThat(waits[waits.length - 1]).isLessThan(1000);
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

  private static void assertSourceIsUnanimous(LatencyNetwork network) {
    List<PeerMessage.RequestLock> requests =
        network.scenario.recordMessages(PeerMessage.RequestLock.class);
    network.measureWaits(RATE, 1_000_000);
    assertThat(requests).isEmpty();
  }
}
