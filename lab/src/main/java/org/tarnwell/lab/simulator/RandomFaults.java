package org.tarnwell.lab.simulator;

import java.util.List;
import java.util.SplittableRandom;
import java.util.function.IntConsumer;
import org.tarnwell.lab.simulator.fault.CapacityAdministrator;
import org.tarnwell.lab.simulator.fault.FaultInjector;
import org.tarnwell.lab.simulator.invariant.SeatFit;
import org.tarnwell.lab.simulator.runtime.Topology;
import org.tarnwell.lab.simulator.runtime.World;
import org.tarnwell.protocol.chain.EpochRecord;
import org.tarnwell.replication.message.PeerMessage;

/** Draws the faults of one seed: single faults, and attacks that combine several. */
final class RandomFaults {
  private static final double FIRST_FAULT_BLOCKS = 0.3;

  /** The fault-free time in which a quorum that lost most of its disks must be replaced. */
  private static final double RECOVERY_BLOCKS = 8;

  private final Simulation simulation;
  private final World world;
  private final SplittableRandom random;

  /** Separate, so that a seed without a change of a fee does not depend on these draws. */
  private final SplittableRandom feeRandom;

  private final FaultInjector faults;
  private final RandomAttacks attacks;
  private final RandomDiskFaults diskFaults;
  private int mainLedger;

  RandomFaults(Simulation simulation, SplittableRandom diskRandom) {
    this.simulation = simulation;
    world = simulation.getWorld();
    random = world.getRandom();
    feeRandom = new SplittableRandom(world.getVerifier().getNetworkId().hashCode());
    faults = simulation.getFaults();
    attacks = new RandomAttacks(simulation);
    diskFaults = new RandomDiskFaults(simulation, diskRandom);
  }

  /** Sets the ledger that most faults aim at. */
  void setMainLedger(int ledger) {
    mainLedger = ledger;
  }

  /** Runs one round of traffic and faults. Some faults are still in force afterwards. */
  void runRound(boolean isFirstRound) {
    if (isFirstRound) {
      world.getObservers().addAll(List.of(new CapacityAdministrator(world), new SeatFit(world)));
    }
    simulation.runBlocks(scheduleFaults(isFirstRound));
    world.getLoop().runFor(attacks.getRemainingMicros());
  }

  /** Returns the number of blocks that the traffic and faults span. */
  private double scheduleFaults(boolean isFirstRound) {
    double spanBlocks = random.nextDouble(2, 8);
    simulation.getTraffic().scheduleOperations(random.nextInt(10, 40), spanBlocks + 2);
    simulation.getTraffic().scheduleGrants(spanBlocks);
    if (feeRandom.nextInt(3) == 0) {
      simulation.getTraffic().scheduleFeeChanges(feeRandom, spanBlocks / 2);
    }
    if (random.nextInt(5) == 0) {
      simulation.getTraffic().scheduleLongHistory(0, spanBlocks / 3);
    }
    if (isFirstRound && random.nextInt(12) == 0) {
      world.getLoop().scheduleAfterBlocks(random.nextDouble(1, spanBlocks), this::wipeMostDisks);
      return spanBlocks + RECOVERY_BLOCKS;
    }
    diskFaults.scheduleFaults(mainLedger, spanBlocks);
    if (isFirstRound && random.nextBoolean()) {
      return scheduleCoalition();
    }
    int attackCount = random.nextInt(5) == 0 ? random.nextInt(3) : 1;
    for (int count = 0; count < attackCount; count++) {
      scheduleOnLedger(spanBlocks / 2, attacks::startAttack);
    }
    int maxFaultCount = random.nextInt(10) == 0 ? 25 : attackCount == 0 ? 10 : 4;
    for (int count = random.nextInt(maxFaultCount); count > 0; count--) {
      scheduleOnLedger(spanBlocks, this::startFault);
    }
    return spanBlocks + random.nextDouble(2, 6);
  }

  /** A coalition needs time to outlast the members' timers, and often meets no other fault. */
  private double scheduleCoalition() {
    double spanBlocks = random.nextDouble(6, 24);
    scheduleOnLedger(2, ledger -> attacks.startCoalition(ledger, spanBlocks / 2));
    if (random.nextInt(3) == 0) {
      scheduleOnLedger(spanBlocks / 2, attacks::changeLeaders);
    }
    simulation.getTraffic().scheduleOperations((int) (3 * spanBlocks), spanBlocks);
    for (int count = random.nextBoolean() ? 0 : random.nextInt(1, 5); count > 0; count--) {
      scheduleOnLedger(spanBlocks, this::startFault);
    }
    return spanBlocks;
  }

  /** Starts fault in the middle of a burst of traffic, so that it meets updates in flight. */
  private void scheduleOnLedger(double spanBlocks, IntConsumer fault) {
    int ledger = random.nextInt(4) == 0 ? random.nextInt(world.getLedgerCount()) : mainLedger;
    Topology topology = world.getTopology();
    world
        .getLoop()
        .scheduleAfterBlocks(
            random.nextDouble(FIRST_FAULT_BLOCKS, spanBlocks),
            () -> {
              simulation.getTraffic().scheduleBurst(ledger);
              long delayMicros =
                  random.nextLong(
                      8 * (topology.linkLatencyMicros() + topology.syncLatencyMicros()));
              world.getLoop().scheduleTask(delayMicros, () -> fault.accept(ledger));
            });
  }

  private void startFault(int ledger) {
    EpochRecord epoch = world.getChain().getCurrentEpoch(ledger);
    int node =
        random.nextInt(3) == 0
            ? simulation.findLeader(ledger)
            : world.drawElement(epoch.members()).operator();
    List<Integer> everyone = faults.listEndpointsExcept(List.of());
    double blocks = random.nextBoolean() ? random.nextDouble(1) : random.nextDouble(1, 7);
    switch (random.nextInt(21)) {
      case 0 -> faults.crashNode(node, blocks);
      case 1, 17 -> faults.killNode(node, blocks);
      case 18 -> faults.stopNode(node, blocks);
      case 2 -> faults.pauseNode(node, blocks);
      case 3 -> faults.isolateNodes(List.of(node), blocks);
      case 4 -> {
        List<Integer> side = drawSubset(everyone);
        faults.partitionNetwork(side, faults.listEndpointsExcept(side), blocks);
      }
      case 5 -> faults.blockLinks(drawSubset(everyone), drawSubset(everyone), blocks);
      case 19, 20 -> faults.partitionOneWay(node, random.nextBoolean(), blocks);
      case 6 -> faults.delayLinks(drawSubset(everyone), everyone, drawDelayMicros(), blocks);
      case 7 ->
          faults.losePackets(
              random.nextBoolean() ? everyone : List.of(node),
              everyone,
              random.nextInt(1, 40),
              blocks);
      case 8 -> faults.slowDisk(node, drawDelayMicros(), blocks);
      case 9 -> faults.crashChain(blocks);
      case 10 -> simulation.getAccounts().congestChain(random.nextInt(2, 10));
      case 11 -> faults.resignLedger(ledger);
      case 12 -> attacks.loseDisk(node);
      case 13 -> restartNetwork();
      case 14 -> {
        if (attacks.canLoseOperator()) {
          faults.terminateNode(node);
        }
      }
      default -> crashAfterMessage(ledger);
    }
  }

  private void restartNetwork() {
    if (random.nextBoolean()) {
      faults.crashChain(random.nextDouble(2));
    }
    double downtimeBlocks = random.nextBoolean() ? random.nextDouble(0.2) : random.nextDouble(4);
    world
        .getNodes()
        .forEach(node -> faults.crashNode(node.getId(), downtimeBlocks + random.nextDouble(0.5)));
  }

  /** Crashes the next node that sends a message of a random type, which is a step boundary. */
  private void crashAfterMessage(int ledger) {
    Class<?> type =
        world.drawElement(
            List.of(
                PeerMessage.Propose.class,
                PeerMessage.Attest.class,
                PeerMessage.Certified.class,
                PeerMessage.Deliver.class,
                PeerMessage.DirectPrevote.class,
                PeerMessage.Reports.class,
                PeerMessage.Endorse.class,
                PeerMessage.Suspect.class,
                PeerMessage.ViewChange.class,
                PeerMessage.NewView.class,
                PeerMessage.FetchSnapshot.class,
                PeerMessage.FetchHistory.class,
                PeerMessage.Accuse.class));
    simulation
        .getTriggers()
        .runAfterMessage(
            (_, _, message) -> message.ledger() == ledger && type.isInstance(message),
            sender ->
                faults.crashNode(
                    sender, random.nextBoolean() ? random.nextDouble(0.1) : random.nextDouble(5)));
  }

  private void wipeMostDisks() {
    EpochRecord epoch = world.getChain().getCurrentEpoch(0);
    faults.wipeDisks(
        attacks.shuffleMembers(epoch).subList(0, epoch.getThresholds().majority()).stream()
            .limit(countWipeLimit())
            .toList(),
        random.nextDouble(1));
  }

  /** Every other quorum must keep one intact member. */
  private int countWipeLimit() {
    int limit = world.getTopology().otherQuorumSize() - 1;
    if (limit > world.getTopology().quorumSize() / 2) {
      world.logEvent("most_disks_lost", "");
    }
    return limit;
  }

  private long drawDelayMicros() {
    return 10_000L << random.nextInt(12);
  }

  private List<Integer> drawSubset(List<Integer> endpoints) {
    return endpoints.stream().filter(_ -> random.nextInt(5) < 2).toList();
  }
}
