package org.tarnwell.lab.simulator;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.tarnwell.lab.simulator.invariant.DeclaredLosses;
import org.tarnwell.lab.simulator.runtime.SimulatedDisk;
import org.tarnwell.lab.simulator.runtime.SimulatedNode;
import org.tarnwell.lab.simulator.runtime.World;
import org.tarnwell.replication.storage.Table;

/** Ends all processes of one ledger at once, and leaves them with stores of different ages. */
final class RandomDiskLosses {
  private static final int MAX_DRAW_COUNT = 50;

  /**
   * What becomes of a node's disk.
   *
   * @param backup what the node restores, or null for an empty store
   * @param keepsStore whether the present store survives, as a replaced one if isReplaced
   */
  private record DiskFault(
      boolean isReplaced, @Nullable SimulatedDisk backup, boolean keepsStore, boolean isAbsent) {}

  private final Simulation simulation;
  private final World world;
  private final SplittableRandom random;
  private final DeclaredLosses losses;
  private final Map<Integer, List<SimulatedDisk>> backups = new HashMap<>();

  RandomDiskLosses(Simulation simulation, DeclaredLosses losses) {
    this.simulation = simulation;
    this.losses = losses;
    world = simulation.getWorld();
    random = world.getRandom();
  }

  /** Backs up each node once within the next blocks block intervals. */
  void scheduleBackups(double blocks) {
    for (SimulatedNode node : world.getNodes()) {
      world
          .getLoop()
          .scheduleAfterBlocks(
              random.nextDouble(blocks),
              () ->
                  backups
                      .computeIfAbsent(node.getId(), _ -> new ArrayList<>())
                      .add(node.getDisk().createCopy()));
    }
  }

  /** Returns the nodes that stay down until the administrator starts them. */
  List<Integer> injectFaults(int ledger) {
    List<Integer> participants = world.getChain().listParticipants(ledger);
    if (random.nextBoolean()) {
      // This node keeps an older store, and perhaps a branch that the others abandon.
      int node = random.nextBoolean() ? participants.getFirst() : world.drawElement(participants);
      double blocks = random.nextDouble(0.05, 1.5);
      simulation.getFaults().partitionOneWay(node, true, blocks);
      simulation.getFaults().partitionOneWay(node, false, blocks);
      simulation.getTraffic().scheduleBurst(ledger);
      simulation.runBlocks(blocks * 0.99);
    }
    simulation.getTraffic().scheduleBurst(ledger);
    world.getLoop().runFor(random.nextLong(30 * world.getTopology().syncLatencyMicros()));
    Map<Integer, DiskFault> faults = drawFaults(ledger);
    faults.forEach(this::applyFault);
    simulation.getInvariants().getDurability().recordStoredCertificates();
    losses.recordStores();
    return faults.entrySet().stream()
        .filter(entry -> entry.getValue().isAbsent())
        .map(Map.Entry::getKey)
        .toList();
  }

  /** Keeps a running copy of each ledger's genesis, without which its wallets would not exist. */
  private Map<Integer, DiskFault> drawFaults(int ledger) {
    for (int count = 0; count < MAX_DRAW_COUNT; count++) {
      Map<Integer, DiskFault> faults = new TreeMap<>();
      double lossProbability = random.nextDouble(0.5, 1.2);
      double keepProbability = random.nextDouble(-0.3, 0.7);
      for (int node : world.getChain().listParticipants(ledger)) {
        boolean isReplaced = random.nextDouble() < lossProbability;
        List<SimulatedDisk> own = backups.getOrDefault(node, List.of());
        faults.put(
            node,
            new DiskFault(
                isReplaced,
                isReplaced && !own.isEmpty() && random.nextBoolean()
                    ? world.drawElement(own)
                    : null,
                !isReplaced || random.nextDouble() < keepProbability,
                random.nextInt(isReplaced ? 8 : 2) == 0));
      }
      if (random.nextInt(3) == 0) {
        // Only one node keeps the newest updates, and perhaps a snapshot above the others' base.
        faults.replaceAll((_, fault) -> new DiskFault(true, fault.backup(), false, false));
        faults.put(
            world.drawElement(List.copyOf(faults.keySet())),
            new DiskFault(false, null, true, true));
      }
      if (IntStream.range(0, world.getChainLedgerCount())
          .allMatch(other -> keepsGenesis(other, faults))) {
        return faults;
      }
    }
    return Map.of();
  }

  private boolean keepsGenesis(int ledger, Map<Integer, DiskFault> faults) {
    byte[] key = Table.BODY.createKey(ledger, 1);
    for (int node : world.getChain().listParticipants(ledger)) {
      DiskFault fault = faults.getOrDefault(node, new DiskFault(false, null, true, false));
      if (!fault.isAbsent()
          && ((fault.keepsStore() && world.getNode(node).getDisk().getValue(key) != null)
              || (fault.backup() != null && fault.backup().getValue(key) != null))) {
        return true;
      }
    }
    return false;
  }

  private void applyFault(int id, DiskFault fault) {
    world.logEvent(
        "fault",
        "disk node=%d isReplaced=%b isRestored=%b keepsStore=%b isAbsent=%b"
            .formatted(
                id,
                fault.isReplaced(),
                fault.backup() != null,
                fault.keepsStore(),
                fault.isAbsent()));
    SimulatedNode node = world.getNode(id);
    simulation.getModel().markImpaired(id);
    node.crashNode();
    double downBlocks = random.nextDouble(0.05, 1);
    if (fault.isReplaced()) {
      SimulatedDisk disk =
          fault.backup() == null ? new SimulatedDisk() : fault.backup().createCopy();
      if (fault.keepsStore()) {
        disk.addQuarantinedStore(node.getDisk());
      }
      simulation.getFaults().installDisk(id, disk, fault.backup() != null, downBlocks);
    }
    if (!fault.isAbsent()) {
      world.getLoop().scheduleAfterBlocks(downBlocks, node::startNode);
    }
  }
}
