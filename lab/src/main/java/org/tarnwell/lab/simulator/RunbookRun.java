package org.tarnwell.lab.simulator;

import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.tarnwell.lab.simulator.invariant.DeclaredLosses;
import org.tarnwell.lab.simulator.runtime.Topology;
import org.tarnwell.lab.simulator.runtime.World;
import org.tarnwell.lab.simulator.traffic.PaymentRepeats;
import org.tarnwell.lab.simulator.traffic.RandomTraffic;

/** A seed of `simulate --runbook`: traffic, the loss of disks, and the recovery, once or twice. */
public final class RunbookRun {
  private static final double TRAFFIC_BLOCKS = 3;

  /** Longer than any recovery. */
  private static final double OUTAGE_BLOCKS = 1000;

  private RunbookRun() {}

  public static Simulation createSimulation(long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    int quorumSize = 3 + 2 * random.nextInt(3);
    Topology topology =
        Topology.createTopology(quorumSize + random.nextInt(3, 5), quorumSize)
            .withOtherQuorumSize(random.nextInt(4) == 0 ? Math.min(quorumSize, 5) : 3)
            .withEncoding(random.nextInt(16) == 0);
    Simulation simulation = new Simulation(topology, random);
    IntStream.range(0, topology.operatorCount()).forEach(simulation.getModel()::allowLostCommits);
    return simulation;
  }

  public static void runRecoveries(Simulation simulation) {
    World world = simulation.getWorld();
    SplittableRandom random = world.getRandom();
    RandomTraffic traffic = simulation.getTraffic();
    DeclaredLosses losses = new DeclaredLosses(world, simulation.getWallets()::abandonCalls);
    simulation.getInvariants().getDurability().addListener(losses);
    RandomDiskLosses diskLosses = new RandomDiskLosses(simulation, losses);
    RandomAdministrator administrator = new RandomAdministrator(simulation, losses);
    PaymentRepeats repeats =
        new PaymentRepeats(simulation.getWallets(), simulation.getInvariants());
    world.getObservers().add(losses);
    world.getObservers().add(administrator);
    simulation.getInvariants().getTransferDeadline().deferViolation();
    simulation.startSimulation();
    simulation.runBlocks(1.5);
    for (int count = random.nextInt(3) == 0 ? 2 : 1; count > 0; count--) {
      int ledger = random.nextInt(4) != 0 ? 0 : random.nextInt(world.getLedgerCount());
      diskLosses.scheduleBackups(TRAFFIC_BLOCKS);
      traffic.scheduleOperations(80, TRAFFIC_BLOCKS + 3);
      if (random.nextInt(3) != 0) {
        traffic.scheduleLongHistory(ledger, TRAFFIC_BLOCKS);
      }
      simulation.runBlocks(TRAFFIC_BLOCKS);
      simulation.getFaults().suspendDeadlines(OUTAGE_BLOCKS);
      administrator.recoverLedgers(diskLosses.injectFaults(ledger));
      simulation.getFaults().healAll();
      // Otherwise the next loss meets an unfinished repair.
      if (count == 1 || random.nextBoolean()) {
        simulation.drainPendingWork();
      }
    }
    repeats.repeatPayments();
    simulation.finishSimulation();
    repeats.checkOutcomes();
    losses.checkHistoryIsStored();
  }
}
