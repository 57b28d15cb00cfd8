package org.tarnwell.lab.simulator;

import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.tarnwell.lab.simulator.runtime.SimulatedNode;
import org.tarnwell.lab.simulator.runtime.SimulationObserver;
import org.tarnwell.lab.simulator.runtime.World;
import org.tarnwell.protocol.chain.Block;
import org.tarnwell.protocol.chain.EpochRecord;
import org.tarnwell.protocol.chain.LedgerRecord;
import org.tarnwell.protocol.chain.SignedReport;
import org.tarnwell.protocol.chain.Takeover;
import org.tarnwell.protocol.chain.TakeoverOutcome;
import org.tarnwell.protocol.chain.Transaction;
import org.tarnwell.protocol.update.Attestation;
import org.tarnwell.protocol.update.ChannelMessage;
import org.tarnwell.replication.message.PeerMessage;

/** Records which hard cases a run has reached, from what happened and not from what was drawn. */
final class CoverageRecorder implements SimulationObserver {
  private final World world;
  private final Set<HardCase> reachedCases = EnumSet.noneOf(HardCase.class);
  private final List<TakeoverOutcome> outcomes = new ArrayList<>();
  private final Map<Integer, LedgerRecord> previousLedgers = new HashMap<>();
  private final Map<Integer, Long> majorityHeights = new HashMap<>();
  private final Map<Integer, TakeoverOutcome> unclaimedOutcomes = new HashMap<>();
  private final Map<Integer, Set<Integer>> crashedCandidates = new HashMap<>();

  CoverageRecorder(World world) {
    this.world = world;
  }

  Set<HardCase> getReachedCases() {
    return reachedCases;
  }

  List<TakeoverOutcome> getOutcomes() {
    return outcomes;
  }

  @Override
  public void onSend(int sender, int recipient, PeerMessage message) {
    if (message instanceof PeerMessage.Status status && status.amnesia()) {
      EpochRecord epoch = world.getChain().getReader().findEpoch(status.ledger(), status.epoch());
      recordIf(
          epoch != null && epoch.state() == EpochRecord.State.FROZEN,
          HardCase.AMNESIA_DURING_TAKEOVER);
    } else if (message instanceof PeerMessage.FetchHistory fetch) {
      recordIf(fetch.throughHeight() > 1, HardCase.SNAPSHOT_AND_BACKFILL);
    } else if (message instanceof PeerMessage.Deliver deliver) {
      recordIf(
          deliver.delivery().messages().stream()
              .anyMatch(sent -> sent.payload() instanceof ChannelMessage.Refund),
          HardCase.REFUND);
    }
  }

  @Override
  public void onLog(int node, String event, int ledger, String detail) {
    recordIf(event.equals("invalid_delivery"), HardCase.INVALID_DELIVERY);
    recordIf(event.equals("invalid_signature_saved"), HardCase.INVALID_SIGNATURE_SAVED);
    recordIf(event.equals("request_expired"), HardCase.EXPIRED_REQUEST);
    recordIf(event.equals("most_disks_lost"), HardCase.MOST_DISKS_LOST);
    recordIf(
        event.equals("fault") && world.getNodes().stream().noneMatch(SimulatedNode::isRunning),
        HardCase.NETWORK_RESTART);
    recordIf(
        event.equals("heal") && world.getNodes().stream().noneMatch(SimulatedNode::isRunning),
        HardCase.NETWORK_RESTART);
    if (event.equals("crash_before_claim")) {
      crashedCandidates.computeIfAbsent(ledger, _ -> new HashSet<>()).add(node);
      TakeoverOutcome outcome = unclaimedOutcomes.get(ledger);
      recordIf(
          outcome != null && crashedCandidates.get(ledger).containsAll(outcome.ranking()),
          HardCase.EVERY_CANDIDATE_CRASHED);
    }
  }

  @Override
  public void onBlock(Block block) {
    recordIf(
        block.transactions().size() == world.getTopology().blockCapacity(), HardCase.FULL_BLOCK);
    for (Transaction transaction : block.transactions()) {
      List<SignedReport> reports =
          switch (transaction) {
            case Transaction.Freeze freeze -> freeze.reports();
            case Transaction.Claim claim -> claim.reports();
            default -> List.of();
          };
      recordIf(
          reports.stream().anyMatch(report -> report.report().recovered()),
          HardCase.RECOVERED_REPORT);
      if (transaction instanceof Transaction.Equivocation evidence) {
        recordIf(
            evidence.first().attestation().kind() != Attestation.Kind.PROPOSE,
            HardCase.MEMBER_CONVICTED);
      }
    }
    block.outcomes().forEach(this::recordOutcome);
    block.ledgers().forEach(this::recordLedger);
  }

  private void recordOutcome(TakeoverOutcome outcome) {
    int ledger = outcome.base().ledger();
    outcomes.add(outcome);
    unclaimedOutcomes.put(ledger, outcome);
    LedgerRecord previous = Objects.requireNonNull(previousLedgers.get(ledger));

    long height = world.getChain().getHeight();
    long windowBlocks = height - majorityHeights.getOrDefault(ledger, height);
    majorityHeights.remove(ledger);
    if (outcome.closedAt() == height) {
      reachedCases.add(HardCase.WINDOW_CLOSED_AT_ONCE);
    } else {
      recordIf(windowBlocks == 1, HardCase.WINDOW_CLOSED_ON_AGREEMENT);
      recordIf(windowBlocks == 3, HardCase.WINDOW_OF_3_BLOCKS);
      recordIf(windowBlocks >= 12, HardCase.WINDOW_OF_12_BLOCKS);
    }
    reachedCases.add(HardCase.valueOf("VERDICT_" + outcome.verdict()));
    if (previous.pendingEpoch() != 0) {
      boolean cancelled =
          world.getChain().getEpoch(ledger, previous.pendingEpoch()).state()
              == EpochRecord.State.CANCELLED;
      reachedCases.add(cancelled ? HardCase.FREEZE_WON_RACE : HardCase.HANDOVER_WON_RACE);
    }
  }

  private void recordLedger(LedgerRecord ledger) {
    Takeover takeover = ledger.takeover();
    if (takeover != null
        && takeover.outcome() == null
        && takeover.reporters().size()
            >= world.getChain().getCurrentEpoch(ledger.id()).getThresholds().majority()) {
      majorityHeights.putIfAbsent(ledger.id(), world.getChain().getHeight());
    }
    LedgerRecord previous = previousLedgers.put(ledger.id(), ledger);
    if (previous == null || previous.currentEpoch() == ledger.currentEpoch()) {
      return;
    }
    crashedCandidates.remove(ledger.id());
    TakeoverOutcome outcome = unclaimedOutcomes.remove(ledger.id());
    if (outcome == null) {
      reachedCases.add(HardCase.ROTATION_COMPLETED);
    } else {
      int operator = world.getChain().getCurrentEpoch(ledger.id()).operator();
      recordIf(
          previous.pendingEpoch() == 0 && outcome.ranking().indexOf(operator) > 0,
          HardCase.CLAIM_BY_LATER_RANK);
    }
  }

  private void recordIf(boolean reached, HardCase hardCase) {
    if (reached) {
      reachedCases.add(hardCase);
    }
  }
}
