package org.tarnwell.lab.simulator.invariant;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.tarnwell.lab.simulator.runtime.InvariantViolation;
import org.tarnwell.lab.simulator.runtime.SimulatedChain;
import org.tarnwell.lab.simulator.runtime.SimulationObserver;
import org.tarnwell.lab.simulator.runtime.World;
import org.tarnwell.protocol.chain.Block;
import org.tarnwell.protocol.chain.CapacityPolicy;
import org.tarnwell.protocol.chain.EpochRecord;
import org.tarnwell.protocol.chain.LedgerRecord;
import org.tarnwell.protocol.chain.OperatorRecord;

/**
 * While a ledger's class has enough operators, no smaller one gets a seat on it, and none keeps one
 * once the ledger is free of faults. It reads only the blocks.
 */
public final class SeatFit implements SimulationObserver {
  private static final String NAME = "SeatsFitTheirLedgers";

  /** The blocks for which a quiescent ledger may keep an undersized member. */
  private static final int MAX_UNDERSIZED_BLOCKS = 2;

  private static final class LedgerFit {
    private List<Integer> members = List.of();
    private int newestEpoch;

    /** The lowest class that any draw since newestEpoch had to respect. */
    private int guaranteedClass;

    /** By operator, its highest class since newestEpoch. */
    private final Map<Integer, Integer> highestClasses = new HashMap<>();

    private int undersizedBlockCount;
  }

  private record Candidate(int id, int capacityClass, boolean isEligible) {}

  private final World world;
  private final CapacityFollower capacity = new CapacityFollower();
  private final Map<Integer, LedgerFit> fits = new HashMap<>();
  private List<Candidate> previousCandidates = List.of();

  public SeatFit(World world) {
    this.world = world;
  }

  @Override
  public void onBlock(Block block) {
    capacity.applyBlock(block);
    CapacityPolicy policy = capacity.findPolicy();
    if (policy == null) {
      return;
    }
    SimulatedChain chain = world.getChain();
    List<Candidate> candidates = new ArrayList<>();
    for (OperatorRecord row = chain.findOperator(0);
        row != null;
        row = chain.findOperator(candidates.size())) {
      candidates.add(new Candidate(row.id(), capacity.getOperatorClass(row), row.isEligible()));
    }
    boolean isAnyRelocating =
        IntStream.range(0, world.getChainLedgerCount())
            .anyMatch(
                ledger ->
                    capacity.getLedger(ledger).relocating()
                        && chain.getLedger(ledger).pendingEpoch() != 0);
    for (int id = 0; id < world.getChainLedgerCount(); id++) {
      LedgerRecord ledger = chain.getLedger(id);
      LedgerFit fit = fits.computeIfAbsent(id, _ -> new LedgerFit());
      int availableClass = computeAvailableClass(ledger, policy, candidates);
      checkNewcomers(ledger, fit, availableClass, candidates);
      boolean isUndersized =
          !isAnyRelocating
              && isQuiescent(ledger)
              && fit.members.stream()
                  .anyMatch(member -> candidates.get(member).capacityClass() < availableClass)
              && availableClass == capacity.getRequiredClass(id);
      fit.undersizedBlockCount = isUndersized ? fit.undersizedBlockCount + 1 : 0;
      if (fit.undersizedBlockCount > MAX_UNDERSIZED_BLOCKS) {
        throw new InvariantViolation(
            NAME,
            "ledger=%d needs class=%d, and keeps members=%s",
            id,
            availableClass,
            fit.members);
      }
    }
    previousCandidates = candidates;
  }

  /** Counts only the operators that qualified both before and after the block. */
  private int computeAvailableClass(
      LedgerRecord ledger, CapacityPolicy policy, List<Candidate> candidates) {
    List<Integer> operators = new ArrayList<>();
    world.getChain().listOpenEpochs(ledger.id()).forEach(epoch -> operators.add(epoch.operator()));
    if (ledger.vacancy() != null) {
      operators.add(ledger.vacancy().successor());
    }
    return previousCandidates.stream()
        .filter(before -> before.isEligible() && candidates.get(before.id()).isEligible())
        .filter(before -> !operators.contains(before.id()))
        .map(
            before -> Math.min(before.capacityClass(), candidates.get(before.id()).capacityClass()))
        .sorted((first, second) -> second - first)
        .skip(ledger.quorumSize() + policy.minPoolSize() - 1)
        .findFirst()
        .map(lowest -> Math.min(lowest, capacity.getRequiredClass(ledger.id())))
        .orElse(0);
  }

  /** A frozen ledger registers no epoch, so a draw may be older than the block that shows it. */
  private void checkNewcomers(
      LedgerRecord ledger, LedgerFit fit, int availableClass, List<Candidate> candidates) {
    EpochRecord newest = world.getChain().listOpenEpochs(ledger.id()).getLast();
    fit.guaranteedClass = Math.min(fit.guaranteedClass, availableClass);
    candidates.forEach(
        each -> fit.highestClasses.merge(each.id(), each.capacityClass(), Math::max));
    for (int member : newest.listMembers()) {
      if (newest.epoch() > fit.newestEpoch
          && !fit.members.contains(member)
          && member != newest.operator()
          && fit.highestClasses.getOrDefault(member, 0) < fit.guaranteedClass) {
        throw new InvariantViolation(
            NAME,
            "epoch=%d of ledger=%d needs class=%d, and seats member=%d of class=%d",
            newest.epoch(),
            ledger.id(),
            fit.guaranteedClass,
            member,
            candidates.get(member).capacityClass());
      }
    }
    if (ledger.takeover() == null) {
      // A transaction can draw before a later one of its block raises the required class.
      fit.guaranteedClass = capacity.getRequiredClass(ledger.id());
      fit.highestClasses.clear();
      candidates.forEach(each -> fit.highestClasses.put(each.id(), each.capacityClass()));
    }
    fit.newestEpoch = newest.epoch();
    fit.members = newest.listMembers();
  }

  private boolean isQuiescent(LedgerRecord ledger) {
    EpochRecord epoch = world.getChain().getCurrentEpoch(ledger.id());
    return epoch.state() == EpochRecord.State.ACTIVE
        && ledger.pendingEpoch() == 0
        && ledger.vacancy() == null
        && ledger.heldStakes().isEmpty()
        && epoch.listMembers().stream()
            .allMatch(member -> world.getChain().getOperator(member).isEligible());
  }
}
