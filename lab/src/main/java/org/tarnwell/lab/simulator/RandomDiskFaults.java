package org.tarnwell.lab.simulator;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.tarnwell.lab.simulator.fault.FaultInjector;
import org.tarnwell.lab.simulator.runtime.World;
import org.tarnwell.replication.host.DiskLevel;
import org.tarnwell.replication.host.Store;
import org.tarnwell.replication.storage.Table;

/** Draws disks that fill, and damage to stored updates. */
final class RandomDiskFaults {
  private static final List<Table> UPDATE_TABLES =
      List.of(Table.HEADER, Table.BODY, Table.RESULT_BLOCK, Table.CERTIFICATE);

  private final World world;
  private final FaultInjector faults;
  private final SplittableRandom random;

  /** One node per ledger at most, so that the others hold an intact copy of each update. */
  private final Map<Integer, Integer> damagedNodesByLedger = new HashMap<>();

  RandomDiskFaults(Simulation simulation, SplittableRandom random) {
    world = simulation.getWorld();
    faults = simulation.getFaults();
    this.random = random;
  }

  /** Schedules none in two rounds of three. */
  void scheduleFaults(int ledger, double spanBlocks) {
    for (int count = random.nextInt(3) == 0 ? random.nextInt(1, 4) : 0; count > 0; count--) {
      world.getLoop().scheduleAfterBlocks(random.nextDouble(spanBlocks), () -> startFault(ledger));
    }
  }

  private void startFault(int ledger) {
    int node = drawElement(world.getChain().getCurrentEpoch(ledger).listParticipants());
    if (random.nextBoolean()) {
      faults.fillDisk(
          node,
          drawElement(List.of(DiskLevel.BACKFILL_PAUSED, DiskLevel.SEATS_PAUSED, DiskLevel.FULL)),
          random.nextBoolean() ? random.nextDouble(1) : random.nextDouble(1, 7));
    } else {
      damageUpdate(damagedNodesByLedger.computeIfAbsent(ledger, _ -> node), ledger);
    }
  }

  private void damageUpdate(int node, int ledger) {
    Table table = drawElement(UPDATE_TABLES);
    List<Store.Row> rows =
        world
            .getNode(node)
            .getDisk()
            .listRows(table.createKey(ledger), table.createKey(ledger + 1));
    if (!rows.isEmpty()) {
      faults.damageRow(node, drawElement(rows).key());
    }
  }

  private <T> T drawElement(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }
}
