package org.tarnwell.settlement;

import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.tarnwell.protocol.chain.EpochRecord;
import org.tarnwell.protocol.chain.OperatorRecord;
import org.tarnwell.protocol.chain.Report;
import org.tarnwell.protocol.chain.WitnessSet;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.crypto.Signer;

/** Assigns witnesses to each epoch, and renews an epoch whose witnesses may no longer answer. */
final class Witnesses {
  /** The chain cannot see a witness lose its disk, so every witness set expires. */
  static final int MAX_AGE_BLOCKS = 8640;

  /**
   * The age before which unavailable witnesses cause no renewal, and at which a lack of any does.
   */
  static final int MIN_AGE_BLOCKS = 100;

  private final ChainState state;
  private final Signer chainSigner;
  private final EpochRequests requests;

  Witnesses(ChainState state, Signer chainSigner, EpochRequests requests) {
    this.state = state;
    this.chainSigner = chainSigner;
    this.requests = requests;
  }

  /** Publishes a witness set for each open epoch that lacks one; runs at a block's end. */
  void assignWitnesses(LedgerState ledger) {
    if (ledger.isForming()) {
      return;
    }
    for (EpochRecord epoch : ledger.listOpenEpochs()) {
      if (!ledger.witnessSets.containsKey(epoch.epoch())) {
        WitnessSet witnessSet =
            wouldStallAgain(ledger, epoch)
                ? WitnessSet.createUnwitnessed(epoch, state.getNextHeight())
                : selectWitnesses(epoch);
        ledger.witnessSets.put(epoch.epoch(), witnessSet);
        state.blockWitnessSets.add(witnessSet);
      }
    }
  }

  /**
   * Returns whether epoch follows a freeze that a silent member caused beside unwritable witnesses,
   * and seats that member again. All other members must report so: an unwitnessed epoch waits for a
   * declaration if a minority withholds its reports, so a minority must not be able to cause one.
   */
  private boolean wouldStallAgain(LedgerState ledger, EpochRecord epoch) {
    List<Report> reports = ledger.pastReports;
    if (reports.isEmpty()
        || epoch.epoch() != ledger.currentEpoch
        || !WitnessSelection.needsWitnesses(epoch)) {
      return false;
    }
    EpochRecord frozen = ledger.getEpoch(reports.getFirst().epoch());
    return frozen.endedAt() == state.getNextHeight()
        && epoch.listMembers().stream()
            .anyMatch(
                member ->
                    countNamingReports(reports, member) >= frozen.getThresholds().voteThreshold());
  }

  /** Returns how many of reports have member in {@link Report#notVoting}. */
  static long countNamingReports(List<Report> reports, int member) {
    return reports.stream().filter(report -> report.notVoting().contains(member)).count();
  }

  /** Marks the ledgers whose witness sets are outdated for renewal; runs at a block's end. */
  void requestRenewals() {
    Set<Integer> departing = listDepartingOperators();
    for (LedgerState ledger : state.ledgers) {
      if (isOutdated(ledger, departing) && requests.hasRenewalSlot()) {
        ledger.isRenewalDue = true;
      }
    }
  }

  private boolean isOutdated(LedgerState ledger, Set<Integer> departing) {
    WitnessSet current = ledger.witnessSets.get(ledger.currentEpoch);
    if (current == null
        || !WitnessSelection.needsWitnesses(ledger.getCurrentEpoch())
        || ledger.isFrozen()
        || ledger.pendingEpoch != 0) {
      return false;
    }
    if (!Collections.disjoint(current.witnesses(), departing)) {
      return true;
    }
    long ageBlocks = state.getNextHeight() - current.assignedAt();
    if (ageBlocks < MIN_AGE_BLOCKS) {
      return false;
    }
    if (ageBlocks >= MAX_AGE_BLOCKS || current.isUnwitnessed()) {
      return true;
    }
    long unavailableCount = countUnavailable(current);
    int toleratedCount =
        current.witnesses().size() - Math.max(current.readThreshold(), current.writeThreshold());
    // A small network may have no better witnesses, and must not renew its epochs in vain.
    return 2 * unavailableCount > toleratedCount
        && countUnavailable(selectWitnesses(ledger.getCurrentEpoch())) < unavailableCount;
  }

  private long countUnavailable(WitnessSet witnessSet) {
    return witnessSet.witnesses().stream()
        .filter(witness -> !state.operators.get(witness).isEligible())
        .count();
  }

  private WitnessSet selectWitnesses(EpochRecord epoch) {
    return WitnessSelection.selectWitnesses(
        epoch,
        state.getNextHeight(),
        WitnessSelection.needsWitnesses(epoch) ? rankQuorums(epoch) : List.of(),
        listDepartingOperators());
  }

  /**
   * Returns the operators that have neither a stake nor a seat in any next epoch, and so may stop
   * their nodes. An absent one is left to the slower renewal, so that a cascade causes no second
   * one.
   */
  private Set<Integer> listDepartingOperators() {
    Set<Integer> departing = new HashSet<>();
    for (OperatorRecord operator : state.operators) {
      if (state.hasFormatFiveRules()
          && operator.stakedLedgerCount() == 0
          && !operator.absent()
          && !operator.convicted()) {
        departing.add(operator.id());
      }
    }
    for (int index = 0; index < state.ledgers.size() && !departing.isEmpty(); index++) {
      LedgerState ledger = state.ledgers.get(index);
      ledger.seats.forEach(departing::remove);
      departing.remove(ledger.getNextOperator());
    }
    return departing;
  }

  /**
   * Returns the current quorums in the permanent order of epoch's ledger, the preferred ones first.
   * With a draw per epoch, a participant could repeat renewals until the witnesses suit it.
   */
  private List<List<Integer>> rankQuorums(EpochRecord epoch) {
    Hash seed = Lottery.drawRandomness(chainSigner, epoch.ledger(), 0, 0);
    List<Integer> members = epoch.listMembers();
    List<Integer> ledgerIds =
        state.ledgers.stream()
            .filter(ledger -> !ledger.isForming())
            .map(ledger -> ledger.id)
            .toList();
    return Lottery.shuffleOperators(seed, ledgerIds).stream()
        .map(id -> state.ledgers.get(id).getCurrentEpoch().listMembers())
        .sorted(
            Comparator.comparing(this::hasFailedSeat)
                .thenComparing(quorum -> !Collections.disjoint(quorum, members)))
        .toList();
  }

  private boolean hasFailedSeat(List<Integer> quorum) {
    for (int member : quorum) {
      OperatorRecord operator = state.operators.get(member);
      if (operator.absent() || operator.convicted()) {
        return true;
      }
    }
    return false;
  }
}
