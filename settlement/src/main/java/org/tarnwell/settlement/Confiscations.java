package org.tarnwell.settlement;

import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/** Takes the stakes of the members whose missing reports keep a window open. It closes nothing. */
final class Confiscations {
  /**
   * @param blocked the operators to which no stake is returned
   * @param forfeiting those of them whose stakes are forfeited, even if redeemed
   */
  record NonReporters(Set<Integer> blocked, Set<Integer> forfeiting) {}

  private final ChainState state;
  private final Vacancies vacancies;

  Confiscations(ChainState state, Vacancies vacancies) {
    this.state = state;
    this.vacancies = vacancies;
  }

  /** Deposes the non-reporters of the windows older than silenceBlocks; runs at a block's end. */
  NonReporters seizeStakes(List<Integer> deferredLedgers) {
    NonReporters nonReporters = new NonReporters(new TreeSet<>(), new TreeSet<>());
    for (LedgerState ledger : state.ledgers) {
      long overdueBlocks =
          state.getNextHeight()
              - ledger.getCurrentEpoch().stoppedAt()
              - state.getNetworkParameters().silenceBlocks();
      if (!state.requiresEndorsements()
          || !ledger.isWindowOpen()
          || overdueBlocks < 0
          || Bases.findEndorsement(ledger) != null) {
        continue;
      }
      List<Integer> members =
          Bases.listAwaitedMembers(ledger).stream()
              .filter(member -> !ledger.hasReport(member))
              .toList();
      nonReporters.blocked().addAll(members);
      if (!deferredLedgers.contains(ledger.id)) {
        members.forEach(vacancies::deposeOperator);
        if (overdueBlocks >= Stakes.HOLD_BLOCKS) {
          nonReporters.forfeiting().addAll(members);
        }
      }
    }
    return nonReporters;
  }
}
