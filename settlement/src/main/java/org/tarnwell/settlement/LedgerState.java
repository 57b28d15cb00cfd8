package org.tarnwell.settlement;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.chain.EpochRecord;
import org.tarnwell.protocol.chain.LedgerRecord;
import org.tarnwell.protocol.chain.Report;
import org.tarnwell.protocol.chain.StakeRecord;
import org.tarnwell.protocol.chain.Takeover;
import org.tarnwell.protocol.chain.TakeoverOutcome;
import org.tarnwell.protocol.chain.Vault;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.update.UpdateId;

/** All that the chain stores about one ledger. */
final class LedgerState {
  record Snapshot(
      LedgerRecord published,
      List<EpochRecord> epochs,
      long pendingStake,
      UpdateId certified,
      long timerStartedAt,
      List<Report> reports,
      List<HeldStake> heldStakes,
      List<UpdateId> invalidUpdates,
      List<Hash> paidWithdrawals) {}

  final int id;

  /** The record as of the last block; the source of the fields that never change. */
  LedgerRecord published;

  /** Epoch n is at index n - 1. */
  final List<EpochRecord> epochs = new ArrayList<>();

  int currentEpoch;
  int pendingEpoch;
  long stake;

  /** The stake that the operator of pendingEpoch posted, if it is not the current operator. */
  long pendingStake;

  Vault vault;

  /** The highest certificate of currentEpoch that any transaction carried, or the epoch's start. */
  UpdateId certified;

  /** The height at which the report window got a majority, or a FORMING quorum was last drawn. */
  long timerStartedAt;

  /** The reports of the frozen epoch, in ascending order of member. */
  List<Report> reports = List.of();

  @Nullable TakeoverOutcome outcome;
  final List<HeldStake> heldStakes = new ArrayList<>();
  final List<UpdateId> invalidUpdates = new ArrayList<>();
  final Set<Hash> paidWithdrawals = new TreeSet<>();

  LedgerState(LedgerRecord initial, UpdateId certified) {
    this.id = initial.id();
    this.published = initial;
    this.currentEpoch = initial.currentEpoch();
    this.pendingEpoch = initial.pendingEpoch();
    this.stake = initial.stake();
    this.vault = initial.vault();
    this.outcome = initial.takeover() == null ? null : initial.takeover().outcome();
    this.certified = certified;
  }

  static LedgerState restoreState(Snapshot snapshot) {
    LedgerState ledger = new LedgerState(snapshot.published(), snapshot.certified());
    ledger.epochs.addAll(snapshot.epochs());
    ledger.pendingStake = snapshot.pendingStake();
    ledger.timerStartedAt = snapshot.timerStartedAt();
    ledger.reports = snapshot.reports();
    ledger.heldStakes.addAll(snapshot.heldStakes());
    ledger.invalidUpdates.addAll(snapshot.invalidUpdates());
    ledger.paidWithdrawals.addAll(snapshot.paidWithdrawals());
    return ledger;
  }

  Snapshot createSnapshot() {
    return new Snapshot(
        toRecord(),
        epochs,
        pendingStake,
        certified,
        timerStartedAt,
        reports,
        heldStakes,
        invalidUpdates,
        List.copyOf(paidWithdrawals));
  }

  LedgerRecord toRecord() {
    return new LedgerRecord(
        id,
        published.fee(),
        published.minimumHeadroom(),
        published.quorumSize(),
        published.createdAt(),
        currentEpoch,
        pendingEpoch,
        getNextEpoch(),
        stake,
        vault,
        isFrozen() ? createTakeover() : null);
  }

  private Takeover createTakeover() {
    long highestHeight = certified.height();
    for (Report report : reports) {
      if (report.proof() != null) {
        highestHeight = Math.max(highestHeight, report.proof().header().height());
      }
    }
    return new Takeover(
        getCurrentEpoch().stoppedAt(),
        reports.stream().map(Report::member).toList(),
        highestHeight,
        outcome);
  }

  /** Returns the posted stakes, then the held ones. */
  List<StakeRecord> listStakes() {
    List<StakeRecord> stakes = new ArrayList<>();
    if (stake > 0) {
      stakes.add(
          new StakeRecord(
              id, currentEpoch, getCurrentEpoch().operator(), stake, StakeRecord.Status.POSTED, 0));
    }
    if (pendingStake > 0) {
      stakes.add(
          new StakeRecord(
              id,
              pendingEpoch,
              getEpoch(pendingEpoch).operator(),
              pendingStake,
              StakeRecord.Status.POSTED,
              0));
    }
    heldStakes.forEach(
        held ->
            stakes.add(
                new StakeRecord(
                    id,
                    held.epoch(),
                    held.operator(),
                    held.amount(),
                    StakeRecord.Status.valueOf(held.status().name()),
                    held.deadline())));
    return stakes;
  }

  int getNextEpoch() {
    return epochs.size() + 1;
  }

  EpochRecord getEpoch(int epoch) {
    return epochs.get(epoch - 1);
  }

  EpochRecord getCurrentEpoch() {
    return getEpoch(currentEpoch);
  }

  @Nullable EpochRecord findEpoch(int epoch) {
    return epoch >= 1 && epoch <= epochs.size() ? getEpoch(epoch) : null;
  }

  /** Returns the current epoch, then the pending one if any. */
  List<EpochRecord> listOpenEpochs() {
    return pendingEpoch == 0
        ? List.of(getCurrentEpoch())
        : List.of(getCurrentEpoch(), getEpoch(pendingEpoch));
  }

  boolean isFrozen() {
    return getCurrentEpoch().state() == EpochRecord.State.FROZEN;
  }

  boolean isWindowOpen() {
    return isFrozen() && outcome == null;
  }

  /** Returns whether a deadline of this ledger may expire at the end of a block. */
  boolean hasDeadline() {
    return isWindowOpen()
        || !heldStakes.isEmpty()
        || getCurrentEpoch().state() == EpochRecord.State.FORMING;
  }

  /** Adds to the vault's balance and to each cumulative counter. */
  void adjustVault(long deposited, long paid, long drawn, long withdrawn) {
    vault =
        new Vault(
            vault.balance() + deposited - paid + drawn - withdrawn,
            vault.paidToPool() + paid,
            vault.drawnFromPool() + drawn,
            vault.withdrawn() + withdrawn,
            vault.anchoredHeight());
  }
}
