package org.tarnwell.settlement;

import java.util.List;

/**
 * What a frozen epoch waits for.
 *
 * @param missingMembers those without a report on the chain, and not declared lost
 * @param recoveredMembers those that reported the loss of their state, and are not declared lost
 * @param lostMembers those that are declared lost
 * @param isEndorsed whether the base is fixed, so that only the next epoch's seats are awaited
 * @param isRecovering whether the next quorum is selecting the base
 */
public record FreezeStatus(
    long frozenAt,
    List<Integer> missingMembers,
    List<Integer> recoveredMembers,
    List<Integer> lostMembers,
    boolean isEndorsed,
    boolean isRecovering) {
  static FreezeStatus createStatus(LedgerState ledger) {
    List<Integer> awaited = Bases.listAwaitedMembers(ledger);
    boolean isEndorsed =
        Bases.findEndorsement(ledger) != null || Recoveries.findSelectedBase(ledger) != null;
    return new FreezeStatus(
        ledger.getCurrentEpoch().stoppedAt(),
        awaited.stream().filter(member -> !ledger.hasReport(member)).toList(),
        awaited.stream().filter(ledger::hasReport).toList(),
        ledger.lostMembers,
        isEndorsed,
        ledger.recovery != null && !isEndorsed);
  }
}
