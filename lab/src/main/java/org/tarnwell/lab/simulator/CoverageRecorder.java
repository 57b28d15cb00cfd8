package org.tarnwell.lab.simulator;

import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.tarnwell.lab.simulator.fault.FaultModel;
import org.tarnwell.lab.simulator.runtime.SimulatedNode;
import org.tarnwell.lab.simulator.runtime.SimulationObserver;
import org.tarnwell.lab.simulator.runtime.World;
import org.tarnwell.protocol.chain.Block;
import org.tarnwell.protocol.chain.EpochRecord;
import org.tarnwell.protocol.chain.LedgerCapacity;
import org.tarnwell.protocol.chain.LedgerRecord;
import org.tarnwell.protocol.chain.OperatorRecord;
import org.tarnwell.protocol.chain.SignedReport;
import org.tarnwell.protocol.chain.TakeoverOutcome;
import org.tarnwell.protocol.chain.Transaction;
import org.tarnwell.protocol.chain.Vacancy;
import org.tarnwell.protocol.chain.Verdict;
import org.tarnwell.protocol.update.Attestation;
import org.tarnwell.protocol.update.ChannelMessage;
import org.tarnwell.replication.message.PeerMessage;

/**
 * Records which coverage points a run has reached, from what happened and not from what was drawn.
 */
final class CoverageRecorder implements SimulationObserver {
  private final World world;
  private final FaultModel model;
  private final Set<CoveragePoint> reachedPoints = EnumSet.noneOf(CoveragePoint.class);
  private final List<TakeoverOutcome> outcomes = new ArrayList<>();
  private final Map<Integer, LedgerRecord> previousLedgers = new HashMap<>();

  private final Map<Integer, Set<Integer>> crashedCandidates = new HashMap<>();

  CoverageRecorder(World world, FaultModel model) {
    this.world = world;
    this.model = model;
  }

  Set<CoveragePoint> getReachedPoints() {
    return reachedPoints;
  }

  List<TakeoverOutcome> getOutcomes() {
    return outcomes;
  }

  @Override
  public void onSend(int sender, int recipient, PeerMessage message) {
    if (message instanceof PeerMessage.Status status && status.hasLostState()) {
      EpochRecord epoch = world.getChain().getReader().findEpoch(status.ledger(), status.epoch());
      recordIf(
          epoch != null && epoch.state() == EpochRecord.State.FROZEN,
          CoveragePoint.LOST_STATE_DURING_FREEZE);
    } else if (message instanceof PeerMessage.NewView view
        && world.getChain().findLedger(view.ledger()) != null) {
      reachedPoints.add(CoveragePoint.VIEW_CHANGE);
      EpochRecord epoch = world.getChain().getCurrentEpoch(view.ledger());
      recordIf(
          epoch.operator() != sender && model.isCorruptSeat(sender, epoch),
          CoveragePoint.BYZANTINE_MEMBER_LED);
    } else if (message instanceof PeerMessage.LockWritten) {
      recordIf(!model.isByzantine(sender), CoveragePoint.LOCK_WRITTEN);
    } else if (message instanceof PeerMessage.ReadLock) {
      recordIf(!model.isByzantine(sender), CoveragePoint.WITNESSES_READ);
    } else if (message instanceof PeerMessage.Reports(int _, List<SignedReport> reports)) {
      recordIf(
          !model.isByzantine(sender)
              && reports.stream().map(signed -> signed.report().member()).distinct().count()
                  < reports.size(),
          CoveragePoint.DOUBLE_REPORT);
    } else if (message instanceof PeerMessage.Branch branch) {
      recordIf(
          !model.isByzantine(recipient) && !branch.updates().isEmpty(),
          CoveragePoint.BRANCH_FETCHED);
    } else if (message instanceof PeerMessage.FetchHistory fetch) {
      recordIf(fetch.throughHeight() > 1, CoveragePoint.SNAPSHOT_AND_BACKFILL);
    } else if (message instanceof PeerMessage.Deliver deliver) {
      recordIf(
          deliver.delivery().messages().stream()
              .anyMatch(sent -> sent.payload() instanceof ChannelMessage.Refund),
          CoveragePoint.REFUND);
    }
  }

  @Override
  public void onLog(int node, String event, int ledger, String detail) {
    recordIf(event.equals("rollback"), CoveragePoint.LOG_TRUNCATED);
    recordIf(
        event.equals("invalid_signature_committed"), CoveragePoint.INVALID_SIGNATURE_COMMITTED);
    recordIf(event.equals("checkpoint_applied"), CoveragePoint.CHECKPOINT_APPLIED);
    recordIf(event.equals("extracts_fetched"), CoveragePoint.EXTRACTS_FETCHED);
    recordIf(event.equals("request_expired"), CoveragePoint.EXPIRED_REQUEST);
    recordIf(event.equals("loss_declared"), CoveragePoint.LOSS_DECLARED);
    recordIf(event.equals("payment_voided"), CoveragePoint.PAYMENT_VOIDED);
    recordIf(event.equals("state_rebuilding"), CoveragePoint.STATE_REBUILT);
    if (event.equals("runbook")) {
      recordIf(detail.startsWith("salvage"), CoveragePoint.STORE_SALVAGED);
      recordIf(detail.startsWith("declare-base"), CoveragePoint.BASE_LOWERED);
      recordIf(detail.contains("force=false"), CoveragePoint.DECLARED_WITHOUT_FORCE);
      recordIf(detail.contains("namesFork=true"), CoveragePoint.BRANCH_CHOSEN);
    }
    recordIf(event.equals("most_disks_lost"), CoveragePoint.MOST_DISKS_LOST);
    recordIf(
        event.equals("fault") && world.getNodes().stream().noneMatch(SimulatedNode::isRunning),
        CoveragePoint.NETWORK_RESTART);
    recordIf(
        event.equals("heal") && world.getNodes().stream().noneMatch(SimulatedNode::isRunning),
        CoveragePoint.NETWORK_RESTART);
    if (event.equals("crash_before_claim")) {
      crashedCandidates.computeIfAbsent(ledger, _ -> new HashSet<>()).add(node);
      Vacancy vacancy = world.getChain().getLedger(ledger).vacancy();
      recordIf(
          vacancy != null && crashedCandidates.get(ledger).containsAll(vacancy.ranking()),
          CoveragePoint.EVERY_CANDIDATE_CRASHED);
    }
  }

  @Override
  public void onBlock(Block block) {
    recordIf(
        block.transactions().size() == world.getTopology().blockCapacity(),
        CoveragePoint.FULL_BLOCK);
    for (Transaction transaction : block.transactions()) {
      recordIf(
          transaction instanceof Transaction.Freeze freeze
              && freeze.reports().stream().anyMatch(report -> report.report().recovered()),
          CoveragePoint.RECOVERED_REPORT);
      recordIf(
          transaction instanceof Transaction.ProvePresence presence
              && previousLedgers.values().stream()
                  .anyMatch(ledger -> ledger.isRemovalPending(presence.presence().operator())),
          CoveragePoint.REMOVAL_CANCELLED);
      if (transaction instanceof Transaction.Equivocation evidence) {
        recordIf(
            evidence.first().attestation().kind() != Attestation.Kind.PROPOSE,
            CoveragePoint.MEMBER_CONVICTED);
      }
    }
    recordIf(
        block.operators().stream().anyMatch(OperatorRecord::absent), CoveragePoint.MEMBER_REMOVED);
    recordIf(
        block.capacity() != null
            && block.capacity().ledgers().stream().anyMatch(LedgerCapacity::relocating),
        CoveragePoint.RELOCATION_STARTED);
    block.outcomes().forEach(this::recordOutcome);
    block.ledgers().forEach(this::recordLedger);
  }

  private void recordOutcome(TakeoverOutcome outcome) {
    int ledger = outcome.base().ledger();
    outcomes.add(outcome);
    LedgerRecord previous = Objects.requireNonNull(previousLedgers.get(ledger));
    long windowBlocks =
        previous.takeover() == null ? 0 : outcome.closedAt() - previous.takeover().frozenAt();
    recordIf(windowBlocks == 0, CoveragePoint.WINDOW_CLOSED_AT_ONCE);
    recordIf(windowBlocks >= 12, CoveragePoint.LONG_WINDOW);
    recordIf(
        outcome.baseSource() == TakeoverOutcome.BaseSource.DECLARATION,
        CoveragePoint.BASE_DECLARED);
    reachedPoints.add(
        outcome.verdict() == Verdict.BLAMELESS
            ? CoveragePoint.VERDICT_BLAMELESS
            : CoveragePoint.VERDICT_FRAUD);
    if (previous.pendingEpoch() != 0) {
      boolean isHandover =
          world.getChain().getLedger(ledger).currentEpoch() <= previous.pendingEpoch();
      reachedPoints.add(
          isHandover ? CoveragePoint.HANDOVER_WON_RACE : CoveragePoint.FREEZE_WON_RACE);
    }
  }

  private void recordLedger(LedgerRecord ledger) {
    Vacancy vacancy = ledger.vacancy();
    if (vacancy == null) {
      crashedCandidates.remove(ledger.id());
    } else {
      reachedPoints.add(CoveragePoint.valueOf("VACANCY_FOR_" + vacancy.cause()));
      recordIf(
          vacancy.ranking().indexOf(vacancy.successor()) > 0,
          CoveragePoint.SUCCESSOR_OF_LATER_RANK);
    }
    LedgerRecord previous = previousLedgers.put(ledger.id(), ledger);
    recordIf(
        previous != null
            && previous.currentEpoch() != ledger.currentEpoch()
            && previous.takeover() == null
            && ledger.currentEpoch() <= previous.pendingEpoch(),
        CoveragePoint.ROTATION_COMPLETED);
  }

  private void recordIf(boolean reached, CoveragePoint coveragePoint) {
    if (reached) {
      reachedPoints.add(coveragePoint);
    }
  }
}
