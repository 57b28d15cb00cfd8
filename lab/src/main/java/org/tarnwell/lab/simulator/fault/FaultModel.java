package org.tarnwell.lab.simulator.fault;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.tarnwell.lab.simulator.runtime.EventLoop;
import org.tarnwell.lab.simulator.runtime.SimulationObserver;
import org.tarnwell.lab.simulator.runtime.World;
import org.tarnwell.protocol.chain.Block;
import org.tarnwell.protocol.chain.EpochRecord;
import org.tarnwell.protocol.chain.Seat;
import org.tarnwell.protocol.chain.Takeover;

/**
 * Keeps a run within the fault model under which the promises hold. In each epoch, members that are
 * Byzantine, have lost their disk or are gone for good form a minority. Operators are unrestricted.
 * A node misbehaves only in the seats that it is granted, so a rotation cannot exceed the minority.
 */
public final class FaultModel implements SimulationObserver {
  /** How long after its restart a node with a lost disk may still be named by a new epoch. */
  private static final long CONFIGURATION_LIFETIME_MICROS = 3 * EventLoop.BLOCK_MICROS;

  private record EpochKey(int ledger, int epoch) {}

  private record Rollback(int node, long fromMicros, long toMicros) {}

  private static final class EpochFaults {
    private final BitSet faulty = new BitSet();
    private final BitSet corrupt = new BitSet();
    private final BitSet refused = new BitSet();

    /** Whether any faulty member is worse than absent. */
    private boolean untrusted;
  }

  private final World world;
  private final Map<EpochKey, EpochFaults> faultsByEpoch = new HashMap<>();
  private final BitSet byzantineNodes = new BitSet();
  private final BitSet terminatedNodes = new BitSet();
  private final BitSet rolledBackNodes = new BitSet();
  private final BitSet impairedNodes = new BitSet();
  private final List<Rollback> rollbacks = new ArrayList<>();
  private final long[] diskLostUntilMicros;

  public FaultModel(World world) {
    this.world = world;
    diskLostUntilMicros = new long[world.getNodes().size()];
  }

  public boolean isByzantine(int node) {
    return byzantineNodes.get(node);
  }

  public void markByzantine(int node) {
    byzantineNodes.set(node);
  }

  public boolean isTerminated(int node) {
    return terminatedNodes.get(node);
  }

  public boolean mayLoseStake(int node) {
    return isByzantine(node) || isTerminated(node);
  }

  /** Returns the number of operators that are Byzantine or gone for good. */
  public int countLostOperators() {
    return (int) IntStream.range(0, world.getNodes().size()).filter(this::mayLoseStake).count();
  }

  /** Returns whether a fault has ever touched the process, disk or links of node. */
  public boolean wasImpaired(int node) {
    return impairedNodes.get(node) || mayLoseStake(node);
  }

  public void markImpaired(int node) {
    impairedNodes.set(node);
  }

  public boolean hasLostDisk(int node) {
    return diskLostUntilMicros[node] > 0;
  }

  public boolean hasRollback(int node) {
    return rolledBackNodes.get(node);
  }

  /** Returns whether an unannounced rollback has discarded what node wrote at timeMicros. */
  public boolean isRolledBack(int node, long timeMicros) {
    return rollbacks.stream()
        .anyMatch(
            rollback ->
                rollback.node() == node
                    && rollback.fromMicros() <= timeMicros
                    && timeMicros <= rollback.toMicros());
  }

  void recordRollback(int node, long imageMicros) {
    rolledBackNodes.set(node);
    world
        .getObservers()
        .forEach(
            observer -> observer.onLog(node, "rollback_disk", -1, "imageMicros=" + imageMicros));
    rollbacks.add(new Rollback(node, imageMicros, world.getLoop().getTimeMicros()));
  }

  /** Decides, once per seat, whether a Byzantine node may misbehave in it. */
  boolean grantCorruptSeat(int node, EpochRecord epoch) {
    EpochFaults faults = getFaults(epoch);
    if (!faults.corrupt.get(node) && !faults.refused.get(node)) {
      if (hasRoom(node, epoch)) {
        faults.corrupt.set(node);
        chargeFault(node, epoch, true);
      } else {
        faults.refused.set(node);
      }
    }
    return faults.corrupt.get(node);
  }

  /** Returns whether node has been granted its seat in epoch. */
  public boolean isCorruptSeat(int node, EpochRecord epoch) {
    return getFaults(epoch).corrupt.get(node);
  }

  /** Returns whether every quorum of node can tolerate one more faulty member. */
  boolean canFail(int node) {
    return listSeats(node).stream().allMatch(epoch -> hasRoom(node, epoch));
  }

  /**
   * Returns whether each quorum of node has another member that is honest and not gone for good.
   */
  public boolean hasHonestPeerInEveryQuorum(int node) {
    return listSeats(node).stream()
        .allMatch(
            epoch ->
                epoch.members().stream()
                    .anyMatch(seat -> seat.operator() != node && !mayLoseStake(seat.operator())));
  }

  /** A second terminated node could share a quorum of 3 that is not yet on the chain. */
  boolean canTerminate(int node) {
    return canFail(node)
        && hasHonestPeerInEveryQuorum(node)
        && terminatedNodes.cardinality() < world.getTopology().otherQuorumSize() / 2;
  }

  void recordTermination(int node) {
    terminatedNodes.set(node);
    listSeats(node).forEach(epoch -> chargeFault(node, epoch, false));
  }

  void recordDiskLoss(int node, long downtimeMicros) {
    diskLostUntilMicros[node] =
        world.getLoop().getTimeMicros() + downtimeMicros + CONFIGURATION_LIFETIME_MICROS;
    listSeats(node).forEach(epoch -> chargeFault(node, epoch, true));
  }

  /**
   * Returns whether a report window has been open for a block while its faulty members and the
   * honest ones yet to report form a majority. The honest ones must then be able to report.
   */
  boolean isReportWindowAtRisk() {
    for (int ledger = 0; ledger < world.getChainLedgerCount(); ledger++) {
      Takeover takeover = world.getChain().getLedger(ledger).takeover();
      if (takeover != null && isPastFirstBlock(takeover)) {
        EpochRecord epoch = world.getChain().getCurrentEpoch(ledger);
        EpochFaults faults = getFaults(epoch);
        long unreliableCount =
            epoch.members().stream()
                .filter(
                    seat ->
                        faults.faulty.get(seat.operator())
                            || !takeover.reporters().contains(seat.operator()))
                .count();
        if (faults.untrusted && unreliableCount >= epoch.getThresholds().majority()) {
          return true;
        }
      }
    }
    return false;
  }

  @Override
  public void onBlock(Block block) {
    for (EpochRecord epoch : block.epochs()) {
      for (Seat seat : epoch.members()) {
        boolean diskLost = world.getLoop().getTimeMicros() < diskLostUntilMicros[seat.operator()];
        if (epoch.stoppedAt() == 0 && (diskLost || isTerminated(seat.operator()))) {
          chargeFault(seat.operator(), epoch, diskLost);
        }
      }
    }
  }

  private boolean isPastFirstBlock(Takeover takeover) {
    return takeover.outcome() == null && world.getChain().getHeight() > takeover.frozenAt();
  }

  private boolean hasRoom(int node, EpochRecord epoch) {
    Takeover takeover = world.getChain().getLedger(epoch.ledger()).takeover();
    if (takeover != null && isPastFirstBlock(takeover)) {
      return false; // Absent honest members could no longer report in time.
    }
    BitSet faulty = getFaults(epoch).faulty;
    return faulty.get(node) || faulty.cardinality() + 1 < epoch.getThresholds().majority();
  }

  private void chargeFault(int node, EpochRecord epoch, boolean untrusted) {
    EpochFaults faults = getFaults(epoch);
    faults.faulty.set(node);
    faults.untrusted |= untrusted;
  }

  private EpochFaults getFaults(EpochRecord epoch) {
    return faultsByEpoch.computeIfAbsent(
        new EpochKey(epoch.ledger(), epoch.epoch()), _ -> new EpochFaults());
  }

  private List<EpochRecord> listSeats(int node) {
    return IntStream.range(0, world.getChainLedgerCount())
        .boxed()
        .flatMap(ledger -> world.getChain().listOpenEpochs(ledger).stream())
        .filter(epoch -> epoch.findSeat(node) != null)
        .toList();
  }
}
