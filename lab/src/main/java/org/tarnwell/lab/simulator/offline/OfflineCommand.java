package org.tarnwell.lab.simulator.offline;

import java.lang.management.ManagementFactory;
import java.lang.management.MemoryMXBean;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import org.tarnwell.lab.simulator.Simulation;
import org.tarnwell.lab.simulator.runtime.InvariantViolation;
import org.tarnwell.lab.simulator.runtime.SimulatedNode;
import org.tarnwell.lab.simulator.runtime.World;
import org.tarnwell.replication.host.NodeStatus;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code tarnwell-lab offline}. */
@Command(
    name = "offline",
    description =
        "Simulates a wallet that is offline for a month, and reports what grows with the history.")
public final class OfflineCommand implements Callable<Integer> {
  private static final int INTERVAL_COUNT = 30;
  private static final int MAX_BLOCKS = 1_000_000;

  @Option(
      names = "--blocks",
      paramLabel = "N",
      description = "Length of the absence. Default: ${DEFAULT-VALUE}, which is 30 days.")
  private int blockCount = 259_200;

  @Option(names = "--seed", paramLabel = "N", description = "Default: ${DEFAULT-VALUE}.")
  private long seed = 12;

  @Override
  public Integer call() {
    if (blockCount < INTERVAL_COUNT || blockCount > MAX_BLOCKS) {
      System.err.printf(
          Locale.ROOT,
          "error: --blocks %d is outside %d..%d%n",
          blockCount,
          INTERVAL_COUNT,
          MAX_BLOCKS);
      return CommandLine.ExitCode.USAGE;
    }
    try {
      runScenario();
    } catch (InvariantViolation violation) {
      System.err.println("seed " + seed + " failed: " + violation.getMessage());
      return 1;
    }
    return 0;
  }

  private void runScenario() {
    OfflineWalletScenario scenario = new OfflineWalletScenario(seed);
    World world = scenario.getSimulation().getWorld();
    scenario.replaceOriginalNodes();
    System.out.println("  height  cpu_us/block  events/block  chain_snapshot_bytes");
    for (int index = 0; index < INTERVAL_COUNT; index++) {
      int intervalBlocks = (blockCount + index) / INTERVAL_COUNT;
      long startNanos = getCpuNanos();
      long startEventCount = world.getLoop().getScheduledCount();
      scenario.runAbsence(intervalBlocks);
      System.out.printf(
          Locale.ROOT,
          "%8d %13d %13d %21d%n",
          world.getChain().getHeight(),
          (getCpuNanos() - startNanos) / 1000 / intervalBlocks,
          (world.getLoop().getScheduledCount() - startEventCount) / intervalBlocks,
          world.getChain().getState().createSnapshot().length);
    }
    OfflineWalletScenario.Recovery recovery = scenario.recoverWallet();
    System.out.printf(
        Locale.ROOT,
        "verified %d entries in %d ms of virtual time and %d ms of computation, then paid and withdrew%n",
        recovery.entryCount(),
        recovery.readMs(),
        recovery.readCpuMs());
    measureNodes(scenario.getSimulation());
  }

  /** A node's memory is what its crash frees; the disks and checkers stay. */
  private static void measureNodes(Simulation simulation) {
    List<SimulatedNode> nodes =
        simulation.getWorld().getNodes().stream().filter(OfflineCommand::hasReplicas).toList();
    long runningBytes = measureHeapBytes();
    nodes.forEach(node -> simulation.getFaults().crashNode(node.getId(), 2));
    simulation.runBlocks(1.5); // Pending timers keep a crashed process reachable.
    long nodeBytes = (runningBytes - measureHeapBytes()) / nodes.size();
    long startNanos = getCpuNanos();
    simulation.runBlocks(1);
    long restartMs = (getCpuNanos() - startNanos) / 1_000_000 / nodes.size();
    System.out.printf(
        Locale.ROOT,
        "per node: %d KiB of heap, %d ms of CPU to restart%n",
        nodeBytes / 1024,
        restartMs);
  }

  /** A node without replicas never syncs, so its crash would also free its disk's undo log. */
  private static boolean hasReplicas(SimulatedNode node) {
    NodeStatus status = node.findStatus();
    return status != null && !status.replicas().isEmpty();
  }

  private static long measureHeapBytes() {
    MemoryMXBean memory = ManagementFactory.getMemoryMXBean();
    memory.gc();
    return memory.getHeapMemoryUsage().getUsed();
  }

  private static long getCpuNanos() {
    return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
  }
}
