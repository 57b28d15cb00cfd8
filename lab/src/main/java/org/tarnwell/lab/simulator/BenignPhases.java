package org.tarnwell.lab.simulator;

import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.tarnwell.lab.simulator.invariant.LoadTolerance;
import org.tarnwell.lab.simulator.runtime.CpuCosts;
import org.tarnwell.lab.simulator.runtime.InvariantViolation;
import org.tarnwell.lab.simulator.runtime.SimulatedNode;
import org.tarnwell.lab.simulator.runtime.Topology;
import org.tarnwell.lab.simulator.runtime.World;
import org.tarnwell.lab.simulator.traffic.SimulatedRequest;
import org.tarnwell.lab.simulator.traffic.SimulatedWallets;
import org.tarnwell.protocol.chain.StakeEvent;

/** Runs that have one disturbance and no other fault, so that nobody may be blamed for it. */
final class BenignPhases {
  /** One seed in this many draws each kind of phase. */
  private static final int PHASE_RATIO = Integer.getInteger("simulator.phaseRatio", 32);

  private static final double LOAD_FACTOR = 3;

  /**
   * How many times as expensive entries are, which makes a ledger's capacity about 100 a second.
   */
  private static final int ENTRY_COST_FACTOR = 100;

  /** The time from the end of the load until payments complete as usual. */
  private static final double DRAIN_BLOCKS = 1;

  private static final double PAYMENT_BLOCKS = 0.5;

  /** Less than the smallest silence_blocks of a topology. */
  private static final double MAX_PARTITION_BLOCKS = 2;

  /** A payment may wait this many failover timeouts, and this many latencies of each kind. */
  private static final int FAILOVER_TIMEOUTS = 3;

  private static final int FAILOVER_LATENCIES = 20;

  private final Simulation simulation;
  private final World world;
  private final SplittableRandom random;

  BenignPhases(Simulation simulation) {
    this.simulation = simulation;
    world = simulation.getWorld();
    random = world.getRandom();
  }

  /** Returns whether the seed has drawn a phase, and has finished the simulation with it. */
  boolean runDrawnPhase() {
    int kind = random.nextInt(PHASE_RATIO);
    // With less liquidity, the payments would wait for top-ups.
    if (kind > 1 || world.getTopology().liquidity() != Topology.AMPLE_LIQUIDITY) {
      return false;
    }
    if (kind == 0) {
      for (SimulatedNode node : world.getNodes()) {
        CpuCosts costs = node.getCpuCosts();
        node.setCpuCosts(costs.withEntryMicros(ENTRY_COST_FACTOR * costs.entryMicros()));
      }
    }
    simulation.getTraffic().scheduleOperations(40, 6);
    simulation.runBlocks(random.nextDouble(0.5, 3));
    if (kind == 0) {
      runOverload();
    } else {
      runOneWayPartition();
    }
    simulation.finishSimulation();
    return true;
  }

  private void runOverload() {

    world.getObservers().add(new LoadTolerance());
    List<Integer> sources =
        IntStream.range(0, random.nextBoolean() ? 1 : world.getLedgerCount()).boxed().toList();
    double loadBlocks = random.nextDouble(1, 4);
    simulation.startLoad(sources, LOAD_FACTOR, loadBlocks);
    simulation.runBlocks(loadBlocks + DRAIN_BLOCKS);
    checkDrained(sources);
  }

  private void runOneWayPartition() {
    simulation
        .getTriggers()
        .runAfterBlock(
            block ->
                block.stakeEvents().stream()
                    .anyMatch(event -> event.kind() == StakeEvent.Kind.SEIZED),
            () -> {
              throw new InvariantViolation("ShortPartitionsCostNoStake", "a stake was seized");
            });
    double blocks = random.nextDouble(0.5, MAX_PARTITION_BLOCKS);
    simulation.getTraffic().scheduleOperations(20, blocks);
    simulation.getFaults().partitionOneWay(0, random.nextBoolean(), blocks);
    SimulatedWallets wallets = simulation.getWallets();
    SimulatedRequest payment =
        wallets.sendPayment(wallets.getAddress(0, 0), wallets.getAddress(0, 1), 1);
    simulation.runBlocks(blocks + 4);
    Topology topology = world.getTopology();
    long maxWaitMicros =
        FAILOVER_TIMEOUTS * topology.failoverTimeoutMicros()
            + FAILOVER_LATENCIES
                * (topology.linkLatencyMicros()
                    + topology.syncLatencyMicros()
                    + topology.verifyLatencyMicros());
    if (payment.getWaitMicros() > maxWaitMicros) {
      throw new InvariantViolation(
          "OneWayPartitionsMoveTheLead",
          "a payment waited %d microseconds, expected at most %d",
          payment.getWaitMicros(),
          maxWaitMicros);
    }
  }

  private void checkDrained(List<Integer> sources) {
    SimulatedWallets wallets = simulation.getWallets();
    List<SimulatedRequest> payments =
        sources.stream()
            .map(
                source ->
                    wallets.sendPayment(
                        wallets.getAddress(source, 0),
                        wallets.getAddress((source + 1) % world.getLedgerCount(), 0),
                        1))
            .toList();
    simulation.runBlocks(PAYMENT_BLOCKS);
    for (SimulatedRequest payment : payments) {
      if (!payment.isFinal()) {
        throw new InvariantViolation(
            "BacklogsDrain",
            "after %.1f blocks request=%s is pending",
            PAYMENT_BLOCKS,
            payment.getRequest());
      }
    }
  }
}
