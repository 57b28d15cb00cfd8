package org.tarnwell.lab.simulator.fault;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.tarnwell.lab.simulator.runtime.EventLoop;
import org.tarnwell.lab.simulator.runtime.SimulationObserver;
import org.tarnwell.lab.simulator.runtime.World;
import org.tarnwell.protocol.chain.Block;
import org.tarnwell.protocol.chain.EpochRecord;
import org.tarnwell.protocol.chain.OperatorRecord;
import org.tarnwell.protocol.chain.Seat;
import org.tarnwell.protocol.update.UpdateId;

/**
 * Tracks which ledgers the promises cover. A ledger is covered until, in one of its epochs, the
 * Byzantine members form a majority. No fault is injected that would cause that at once, but
 * nothing keeps a draw from causing it. Members that block commits, lose their disk or are gone for
 * good void no safety promise.
 */
public final class FaultModel implements SimulationObserver {
  /** How long after its restart a node with a lost disk may still be named by a new epoch. */
  private static final long CONFIGURATION_LIFETIME_MICROS = 3 * EventLoop.BLOCK_MICROS;

  /** Below this, so few staked operators are honest that redraws end a stall only by luck. */
  private static final double MIN_LIVE_DRAW_PROBABILITY = 0.2;

  private record EpochKey(int ledger, int epoch) {}

  private record Rollback(
      int node, long fromMicros, long toMicros, Map<Integer, Long> headHeights) {
    boolean discardsWrite(int writer, long timeMicros) {
      return node == writer && fromMicros <= timeMicros && timeMicros <= toMicros;
    }
  }

  private static final class EpochFaults {
    private final BitSet faulty = new BitSet();
    private final BitSet corrupt = new BitSet();
  }

  private final World world;
  private final Map<EpochKey, EpochFaults> faultsByEpoch = new HashMap<>();
  private final BitSet byzantineNodes = new BitSet();
  private final Map<Integer, IntPredicate> targetsByNode = new HashMap<>();
  private final Map<Integer, Integer> blockedRedrawCounts = new HashMap<>();
  private final BitSet stalledLedgers = new BitSet();
  private final BitSet ledgersWithoutMajority = new BitSet();
  private final BitSet capturedLedgers = new BitSet();
  private final BitSet lossyLedgers = new BitSet();
  private final BitSet exposedNodes = new BitSet();
  private final BitSet terminatedNodes = new BitSet();
  private final BitSet rolledBackNodes = new BitSet();
  private final BitSet impairedNodes = new BitSet();
  private final List<Rollback> rollbacks = new ArrayList<>();
  private final Set<String> openBugs = new TreeSet<>();
  private final long[] diskLostUntilMicros;

  public FaultModel(World world) {
    this.world = world;
    diskLostUntilMicros = new long[world.getNodes().size()];
  }

  public boolean isByzantine(int node) {
    return byzantineNodes.get(node);
  }

  /** Makes node Byzantine, as a member on the ledgers that isTarget accepts. */
  public void markByzantine(int node, IntPredicate isTarget) {
    byzantineNodes.set(node);
    targetsByNode.merge(node, isTarget, IntPredicate::or);
    listSeats(node).stream()
        .filter(epoch -> isCorruptSeat(node, epoch))
        .forEach(epoch -> chargeFault(node, epoch));
  }

  /** Returns whether a quorum of ledger has lost its honest majority, which voids its promises. */
  public boolean isCaptured(int ledger) {
    return ledger >= 0 && capturedLedgers.get(ledger);
  }

  /**
   * Lets a declared base void committed updates of ledger. Every other promise still covers it.
   * Call it before the simulation starts.
   */
  public void allowLostCommits(int ledger) {
    lossyLedgers.set(ledger);
  }

  public boolean mayLoseCommits(int ledger) {
    return lossyLedgers.get(ledger);
  }

  /** Records that the open bug of docs/known-issues.md named bug has broken a promise. */
  public void recordOpenBug(String bug) {
    if (openBugs.add(bug)) {
      world.logEvent("promise_broken", "open_bug=" + bug);
    }
  }

  public Set<String> getOpenBugs() {
    return openBugs;
  }

  public int countCapturedLedgers() {
    return capturedLedgers.cardinality();
  }

  /** Returns whether a run waits for the calls, transfers and replicas of ledger. */
  public boolean mustProgress(int ledger) {
    return hasIntactMajority(ledger) && !stalledLedgers.get(ledger);
  }

  /**
   * Returns false once ledger is captured, or a terminated member and other faulty ones have formed
   * a majority. Its freeze may then wait for a declaration that risks commits.
   */
  public boolean hasIntactMajority(int ledger) {
    return !isCaptured(ledger) && !ledgersWithoutMajority.get(ledger);
  }

  /** Returns the number of ledgers that are not captured, and have lost their intact majority. */
  public int countLedgersWithoutMajority() {
    return (int) ledgersWithoutMajority.stream().filter(ledger -> !isCaptured(ledger)).count();
  }

  public int countStalledLedgers() {
    return stalledLedgers.cardinality();
  }

  /** Returns how many epochs of ledger have frozen with too few honest members to commit. */
  public int countBlockedRedraws(int ledger) {
    return blockedRedrawCounts.getOrDefault(ledger, 0);
  }

  /** Stops waiting for each blocked ledger that redraws are unlikely to help. */
  public void exemptStalledLedgers() {
    for (int ledger : blockedRedrawCounts.keySet()) {
      EpochRecord epoch = world.getChain().getCurrentEpoch(ledger);
      if (mustProgress(ledger)
          && canBlockCommits(epoch)
          && computeLiveDrawProbability(epoch) < MIN_LIVE_DRAW_PROBABILITY) {
        stalledLedgers.set(ledger);
        recordOpenBug("minority-stalls-every-redraw");
        world.logEvent("ledger_stalled", "ledger=" + ledger);
      }
    }
  }

  /** Returns whether node has taken part in a captured ledger, whose majority can frame it. */
  public boolean isExposed(int node) {
    return exposedNodes.get(node);
  }

  public boolean isTerminated(int node) {
    return terminatedNodes.get(node);
  }

  /** A convicted node loses every stake; {@code HonestNodeSafety} checks the conviction itself. */
  public boolean mayLoseStake(int node, int ledger) {
    return isByzantine(node)
        || isTerminated(node)
        || isCaptured(ledger)
        || world.getChain().getOperator(node).convicted();
  }

  /** Returns the number of operators that are Byzantine or gone for good. */
  public int countLostOperators() {
    return (int)
        IntStream.range(0, world.getNodes().size())
            .filter(node -> isByzantine(node) || isTerminated(node))
            .count();
  }

  /** Returns whether a fault has ever touched the process, disk or links of node. */
  public boolean wasImpaired(int node) {
    return impairedNodes.get(node);
  }

  public void markImpaired(int node) {
    impairedNodes.set(node);
  }

  public boolean hasLostDisk(int node) {
    return diskLostUntilMicros[node] > 0;
  }

  /** Returns a time that identifies the last disk loss of node. */
  long getDiskLostUntilMicros(int node) {
    return diskLostUntilMicros[node];
  }

  /**
   * Stops waiting for a frozen ledger without an intact majority, whose declaration risks commits.
   */
  void recordUnsafeDeclaration(int ledger) {
    ledgersWithoutMajority.set(ledger);
    world.logEvent("ledger_stalled", "ledger=" + ledger);
  }

  public boolean hasRollback(int node) {
    return rolledBackNodes.get(node);
  }

  /** Returns whether an unannounced rollback has discarded what node wrote at timeMicros. */
  public boolean isRolledBack(int node, long timeMicros) {
    return rollbacks.stream().anyMatch(rollback -> rollback.discardsWrite(node, timeMicros));
  }

  /**
   * Returns whether node has lost the update id, whose signature it sent at sentMicros. A signature
   * leaves after its sync, so an earlier disk image may already hold it.
   */
  public boolean hasLostUpdate(int node, UpdateId id, long sentMicros) {
    return rollbacks.stream()
        .anyMatch(
            rollback ->
                rollback.discardsWrite(node, sentMicros)
                    && id.height() > rollback.headHeights().getOrDefault(id.ledger(), 0L));
  }

  void recordRollback(FaultInjector.DiskImage image) {
    int node = image.node();
    rolledBackNodes.set(node);
    world
        .getObservers()
        .forEach(
            observer ->
                observer.onLog(node, "rollback_disk", -1, "imageMicros=" + image.timeMicros()));
    rollbacks.add(
        new Rollback(
            node, image.timeMicros(), world.getLoop().getTimeMicros(), image.headHeights()));
  }

  /** Returns whether node may misbehave as a member of epoch. */
  public boolean isCorruptSeat(int node, EpochRecord epoch) {
    return isByzantine(node)
        && (epoch.operator() == node
            || Objects.requireNonNull(targetsByNode.get(node)).test(epoch.ledger()));
  }

  /** Returns whether node was a corrupt member of epoch while that was open. */
  public boolean wasCorruptSeat(int node, EpochRecord epoch) {
    return getFaults(epoch).corrupt.get(node);
  }

  /** Returns whether the open epochs of ledger keep an honest majority if node turns Byzantine. */
  public boolean canCorrupt(int node, int ledger) {
    return listSeats(node).stream()
        .allMatch(epoch -> epoch.ledger() != ledger || hasRoom(node, epoch));
  }

  /** Returns whether every quorum of node can tolerate one more faulty member. */
  boolean canFail(int node) {
    return listSeats(node).stream().allMatch(epoch -> hasRoom(node, epoch));
  }

  /** A second terminated node could share a quorum of 3 that is not yet on the chain. */
  boolean canTerminate(int node) {
    return canFail(node)
        && terminatedNodes.cardinality() < world.getTopology().otherQuorumSize() / 2;
  }

  void recordTermination(int node) {
    terminatedNodes.set(node);
    listSeats(node).forEach(epoch -> chargeFault(node, epoch));
  }

  void recordDiskLoss(int node, long downtimeMicros) {
    diskLostUntilMicros[node] =
        world.getLoop().getTimeMicros() + downtimeMicros + CONFIGURATION_LIFETIME_MICROS;
    listSeats(node).forEach(epoch -> chargeFault(node, epoch));
  }

  @Override
  public void onBlock(Block block) {
    for (EpochRecord epoch : block.epochs()) {
      for (Seat seat : epoch.members()) {
        boolean diskLost = world.getLoop().getTimeMicros() < diskLostUntilMicros[seat.operator()];
        if (epoch.stoppedAt() == 0
            && (diskLost
                || isCorruptSeat(seat.operator(), epoch)
                || isTerminated(seat.operator()))) {
          chargeFault(seat.operator(), epoch);
        }
      }
      if (isCaptured(epoch.ledger())) {
        epoch.listParticipants().forEach(exposedNodes::set);
      }
    }
    for (EpochRecord epoch : block.epochs()) {
      if (epoch.end() != null
          && block.outcomes().stream()
              .anyMatch(outcome -> outcome.base().ledger() == epoch.ledger())
          && canBlockCommits(epoch)) {
        blockedRedrawCounts.merge(epoch.ledger(), 1, Integer::sum);
      }
    }
    // The report windows count a convicted member as one of the Byzantine minority.
    for (OperatorRecord operator : block.operators()) {
      if (operator.convicted()) {
        listSeats(operator.id()).forEach(epoch -> chargeFault(operator.id(), epoch));
        block.epochs().stream()
            .filter(epoch -> epoch.end() != null && epoch.findSeat(operator.id()) != null)
            .forEach(epoch -> chargeFault(operator.id(), epoch));
      }
    }
  }

  private boolean canBlockCommits(EpochRecord epoch) {
    return epoch.listMembers().stream()
            .filter(member -> !isCorruptSeat(member, epoch) && !isTerminated(member))
            .count()
        < epoch.getThresholds().voteThreshold();
  }

  /** Returns the probability that a redraw for epoch seats a vote threshold of honest members. */
  private double computeLiveDrawProbability(EpochRecord epoch) {
    List<Integer> candidates =
        IntStream.range(0, world.getLedgerCount())
            .filter(
                node -> node != epoch.operator() && world.getChain().getOperator(node).isEligible())
            .boxed()
            .toList();
    int honestCount =
        (int)
            candidates.stream()
                .filter(node -> !isCorruptSeat(node, epoch) && !isTerminated(node))
                .count();
    int size = Math.min(epoch.members().size(), candidates.size());
    return IntStream.rangeClosed(epoch.getThresholds().voteThreshold(), size)
            .mapToDouble(
                count ->
                    countSubsets(honestCount, count)
                        * countSubsets(candidates.size() - honestCount, size - count))
            .sum()
        / countSubsets(candidates.size(), size);
  }

  private static double countSubsets(int itemCount, int size) {
    return size == 0 ? 1 : Math.max(0, itemCount) * countSubsets(itemCount - 1, size - 1) / size;
  }

  private boolean hasRoom(int node, EpochRecord epoch) {
    BitSet faulty = getFaults(epoch).faulty;
    return faulty.get(node) || faulty.cardinality() + 1 < epoch.getThresholds().majority();
  }

  private void chargeFault(int node, EpochRecord epoch) {
    EpochFaults faults = getFaults(epoch);
    faults.faulty.set(node);
    faults.corrupt.set(node, isCorruptSeat(node, epoch));
    int majority = epoch.getThresholds().majority();
    if (faults.faulty.stream().filter(this::isByzantine).count() >= majority) {
      recordCapture(epoch);
    } else if (faults.faulty.cardinality() >= majority
        && faults.faulty.stream().anyMatch(this::isTerminated)) {
      ledgersWithoutMajority.set(epoch.ledger());
    }
  }

  /**
   * Ends the promises for the ledger of an epoch whose majority is dishonest, now or after its end.
   */
  public void recordCapture(EpochRecord epoch) {
    if (!isCaptured(epoch.ledger())) {
      capturedLedgers.set(epoch.ledger());
      world.getChain().listParticipants(epoch.ledger()).forEach(exposedNodes::set);
      world.logEvent(
          "ledger_captured",
          "ledger=%d epoch=%d faulty=%s"
              .formatted(epoch.ledger(), epoch.epoch(), getFaults(epoch).faulty));
    }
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
