package org.tarnwell.lab.simulator.invariant;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.tarnwell.lab.simulator.fault.FaultModel;
import org.tarnwell.lab.simulator.runtime.InvariantViolation;
import org.tarnwell.lab.simulator.runtime.SimulatedNode;
import org.tarnwell.lab.simulator.runtime.SimulationObserver;
import org.tarnwell.lab.simulator.runtime.World;
import org.tarnwell.protocol.chain.Block;
import org.tarnwell.protocol.chain.EpochRecord;
import org.tarnwell.protocol.chain.LedgerCapacity;
import org.tarnwell.protocol.chain.LedgerRecord;
import org.tarnwell.protocol.chain.OperatorRecord;
import org.tarnwell.protocol.chain.Report;
import org.tarnwell.protocol.chain.SignedReport;
import org.tarnwell.protocol.chain.StakeEvent;
import org.tarnwell.protocol.chain.Transaction;
import org.tarnwell.protocol.chain.Vacancy;
import org.tarnwell.protocol.chain.Verdict;
import org.tarnwell.protocol.update.UpdateId;

/**
 * No honest member that can write, sync and reach the chain loses its seat, except in a redraw of
 * the whole quorum. Each other removal would be a free draw, and so a step towards a Byzantine
 * majority.
 */
public final class SeatRetention implements SimulationObserver {
  private static final String NAME = "HonestMembersKeepTheirSeats";

  /** A removal waits 3 blocks for the member's presence. */
  private static final int PRESENCE_BLOCKS = 4;

  private static final int CONTESTED_PERIOD_BLOCKS = 100;

  private static final class LedgerSeats {
    private List<Integer> members = List.of();

    /**
     * The members that, while seated, were absent, unstaked, convicted, too small or the ledger's
     * operator.
     */
    private final Set<Integer> removableMembers = new HashSet<>();

    private final Set<Integer> seizedEpochs = new HashSet<>();

    /** The epochs whose verdict or certificate convicted a participant. */
    private final Set<Integer> convictionEpochs = new HashSet<>();

    /** By epoch and member, the verdict of the member's first report on the chain. */
    private final Map<Integer, Map<Integer, Verdict>> verdicts = new TreeMap<>();

    private int newestEpoch;
    private long stalledAt = -CONTESTED_PERIOD_BLOCKS - 1;
    private boolean isRedrawDue;

    /** The highest seat class since the administrator last lowered it. */
    private int seatClass;
  }

  private final World world;
  private final FaultModel model;
  private final Map<Integer, LedgerSeats> seatsByLedger = new TreeMap<>();
  private final long[] cutOffHeights;
  private final BitSet absentNodes = new BitSet();
  private final BitSet convictedNodes = new BitSet();
  private final CapacityFollower capacity = new CapacityFollower();
  private int redrawCount;

  public SeatRetention(World world, FaultModel model) {
    this.world = world;
    this.model = model;
    cutOffHeights = new long[world.getNodes().size()];
    Arrays.fill(cutOffHeights, -PRESENCE_BLOCKS - 1);
  }

  /** Returns how many whole quorums the chain has redrawn. */
  public int getRedrawCount() {
    return redrawCount;
  }

  @Override
  public void onBlock(Block block) {
    for (SimulatedNode node : world.getNodes()) {
      if (block.height() > 1
          && (!node.canReachChain()
              || node.isDiskStalled()
              || node.getDisk().getDiskLevel().pausesSeats())) {
        cutOffHeights[node.getId()] = block.height();
      }
    }
    for (Transaction transaction : block.transactions()) {
      if (transaction instanceof Transaction.DeclareLost declared) {
        declared.declaration().operators().forEach(node -> cutOffHeights[node] = block.height());
      }
    }
    block.operators().forEach(operator -> checkAbsence(operator, block.height()));
    recordConvictions(block);
    recordVerdicts(block);
    recordRelocations(block);
    block.outcomes().stream()
        .filter(outcome -> outcome.verdict() == Verdict.BLAMELESS)
        .forEach(outcome -> recordStall(getSeats(outcome.base().ledger()), block.height()));
    block.ledgers().forEach(ledger -> recordPendingRedraw(ledger, block.height()));
    for (StakeEvent event : block.stakeEvents()) {
      LedgerSeats seats = getSeats(event.ledger());
      if (event.kind() == StakeEvent.Kind.SEIZED) {
        seats.seizedEpochs.add(event.epoch());
      } else if (event.kind() == StakeEvent.Kind.RETURNED) {
        seats.isRedrawDue |= seats.seizedEpochs.remove(event.epoch());
      }
    }
    seatsByLedger.forEach(this::markRemovableMembers);
    block.epochs().stream()
        .sorted(Comparator.comparingInt(EpochRecord::epoch))
        .forEach(epoch -> checkEpoch(epoch, block));
    seatsByLedger.forEach(this::markRemovableMembers);
    block.outcomes().forEach(outcome -> markSubstitute(block, outcome.base().ledger()));
  }

  /** Traffic redraws a quorum once per class. Only the administrator can lower the class again. */
  private void recordRelocations(Block block) {
    capacity.applyBlock(block);
    boolean isAdministered =
        block.transactions().stream().anyMatch(Transaction.SetCapacity.class::isInstance);
    for (LedgerCapacity record :
        block.capacity() == null ? List.<LedgerCapacity>of() : block.capacity().ledgers()) {
      LedgerSeats seats = getSeats(record.ledger());
      seats.isRedrawDue |= record.relocating() && record.seatClass() > seats.seatClass;
      seats.seatClass =
          isAdministered ? record.seatClass() : Math.max(seats.seatClass, record.seatClass());
    }
  }

  private void checkAbsence(OperatorRecord operator, long height) {
    int node = operator.id();
    if (operator.absent()
        && !absentNodes.get(node)
        && !operator.convicted()
        && !model.isByzantine(node)
        && cutOffHeights[node] < height - PRESENCE_BLOCKS) {
      throw new InvariantViolation(
          NAME, "member=%d was removed as absent, but could reach the chain", node);
    }
    absentNodes.set(node, operator.absent());
  }

  /** A conviction by a second epoch of one ledger redraws its quorum. Equivocation does not. */
  private void recordConvictions(Block block) {
    List<Integer> convicted =
        block.operators().stream()
            .filter(operator -> operator.convicted() && !convictedNodes.get(operator.id()))
            .map(OperatorRecord::id)
            .collect(Collectors.toCollection(ArrayList::new));
    convicted.forEach(convictedNodes::set);
    for (Transaction transaction : block.transactions()) {
      if (transaction instanceof Transaction.Equivocation evidence) {
        convicted.removeIf(operator -> operator == evidence.first().signer());
      }
    }
    for (Transaction transaction : block.transactions()) {
      EpochRecord epoch = findAccusingEpoch(transaction);
      if (epoch != null && !Collections.disjoint(epoch.listParticipants(), convicted)) {
        LedgerSeats seats = getSeats(epoch.ledger());
        seats.convictionEpochs.add(epoch.epoch());
        seats.isRedrawDue |= seats.convictionEpochs.size() > 1;
      }
    }
  }

  private @Nullable EpochRecord findAccusingEpoch(Transaction transaction) {
    return switch (transaction) {
      case Transaction.InvalidUpdate evidence -> findEpoch(evidence.verdict().invalidUpdate());
      case Transaction.AddCertificate addition ->
          findEpoch(addition.certificate().header().computeId());
      case Transaction.Anchor anchor -> findEpoch(anchor.certificate().header().computeId());
      case Transaction.Withdrawal withdrawal ->
          findEpoch(withdrawal.proof().header().certificate().header().computeId());
      case Transaction.Freeze freeze ->
          world.getChain().findEpoch(freeze.getLedger(), freeze.getEpoch());
      default -> null;
    };
  }

  private @Nullable EpochRecord findEpoch(UpdateId update) {
    return world.getChain().findEpoch(update.ledger(), update.epoch());
  }

  /**
   * A second stall redraws the quorum in the block that challenges the newcomers. The outcome comes
   * later, and a conviction in between changes its verdict.
   */
  private void recordPendingRedraw(LedgerRecord ledger, long height) {
    LedgerSeats seats = getSeats(ledger.id());
    seats.isRedrawDue |=
        ledger.takeover() != null
            && height <= seats.stalledAt + CONTESTED_PERIOD_BLOCKS
            && isBlameless(world.getChain().getCurrentEpoch(ledger.id()))
            && ledger.removals().stream()
                .anyMatch(
                    removal ->
                        removal.requestedAt() == height
                            && !seats.members.contains(removal.member()));
  }

  private void recordVerdicts(Block block) {
    for (Transaction transaction : block.transactions()) {
      if (transaction instanceof Transaction.Freeze freeze) {
        for (SignedReport signed : freeze.reports()) {
          Report report = signed.report();
          getSeats(report.ledger())
              .verdicts
              .computeIfAbsent(report.epoch(), _ -> new TreeMap<>())
              .putIfAbsent(report.member(), report.verdict());
        }
      }
    }
  }

  /** Returns whether an outcome of the frozen epoch in this block would be blameless. */
  private boolean isBlameless(EpochRecord epoch) {
    long blamingCount =
        getSeats(epoch.ledger()).verdicts.getOrDefault(epoch.epoch(), Map.of()).values().stream()
            .filter(verdict -> verdict != Verdict.BLAMELESS)
            .count();
    return blamingCount < epoch.getThresholds().majority()
        && !world.getChain().getOperator(epoch.operator()).convicted();
  }

  private static void recordStall(LedgerSeats seats, long height) {
    seats.isRedrawDue |= height <= seats.stalledAt + CONTESTED_PERIOD_BLOCKS;
    seats.stalledAt = height;
  }

  private void markRemovableMembers(int ledger, LedgerSeats seats) {
    Vacancy vacancy = world.getChain().getLedger(ledger).vacancy();
    for (int member : seats.members) {
      if (!world.getChain().getOperator(member).isEligible()
          || capacity.getOperatorClass(world.getChain().getOperator(member)) < seats.seatClass
          || member == world.getChain().getCurrentEpoch(ledger).operator()
          || (vacancy != null && member == vacancy.successor())) {
        seats.removableMembers.add(member);
      }
    }
  }

  /**
   * Handles the end of a freeze. No draw picks the frozen epoch's operator, so it got any seat as
   * the ledger's operator, although a frozen ledger registers no epoch that shows it.
   */
  private void markSubstitute(Block block, int ledger) {
    LedgerSeats seats = getSeats(ledger);
    block.epochs().stream()
        .filter(epoch -> epoch.ledger() == ledger && epoch.state() == EpochRecord.State.ENDED)
        .map(EpochRecord::operator)
        .filter(seats.members::contains)
        .forEach(seats.removableMembers::add);
  }

  private void checkEpoch(EpochRecord epoch, Block block) {
    LedgerSeats seats = getSeats(epoch.ledger());
    boolean isNew = epoch.epoch() > seats.newestEpoch;
    if (epoch.epoch() < seats.newestEpoch
        || (!isNew && epoch.listMembers().equals(seats.members))) {
      return;
    }
    // An earlier epoch of this block may have seated the members.
    markRemovableMembers(epoch.ledger(), seats);
    for (int member : seats.members) {
      if (isNew
          && epoch.findSeat(member) == null
          && !seats.removableMembers.contains(member)
          && !seats.isRedrawDue
          && !model.isByzantine(member)) {
        throw new InvariantViolation(
            NAME,
            "member=%d has no seat in epoch=%d of ledger=%d",
            member,
            epoch.epoch(),
            epoch.ledger());
      }
    }
    redrawCount += seats.isRedrawDue && !epoch.listMembers().equals(seats.members) ? 1 : 0;
    // A lowered base starts an epoch of the same members, before a redraw in the same block.
    seats.isRedrawDue &=
        epoch.listMembers().equals(seats.members)
            && block.epochs().stream()
                .anyMatch(
                    later -> later.ledger() == epoch.ledger() && later.epoch() > epoch.epoch());
    seats.newestEpoch = epoch.epoch();
    seats.members = epoch.listMembers();
    seats.removableMembers.retainAll(seats.members);
  }

  private LedgerSeats getSeats(int ledger) {
    return seatsByLedger.computeIfAbsent(ledger, _ -> new LedgerSeats());
  }
}
