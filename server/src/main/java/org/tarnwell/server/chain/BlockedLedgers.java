package org.tarnwell.server.chain;

import java.util.List;

/**
 * The ledgers that are frozen or stalled, that lack their base, or that too few members answer for.
 */
public record BlockedLedgers(long chainHeight, List<Ledger> ledgers) {
  /**
   * One ledger in its current epoch. All lists hold operator ids.
   *
   * @param frozenAt the height of the freeze, or 0
   * @param unreachableMembers those whose nodes do not answer the chain
   * @param stalledMembers those that answer, but do not run the unfrozen ledger or see it stalled
   * @param missingMembers those whose reports the freeze awaits
   * @param recoveredMembers those that reported the loss of their state
   * @param lostMembers those that are declared lost
   * @param isEndorsed whether the base is fixed, so that only the next epoch's seats are awaited
   * @param unreachableWitnesses those whose nodes do not answer the chain
   * @param silentWitnesses those whose nodes answer the chain but not a member's read, as after the
   *     loss of a disk
   * @param witnessShortfall how many of these witnesses must answer before the members can read the
   *     witnesses
   * @param missingBaseHeight the height of the epoch's start if most members lack it, or else 0
   * @param isRecovering whether its next quorum is selecting the base
   * @param awaitedNodes those whose answers or updates that selection awaits
   * @param hasFork whether it awaits the administrator's choice between valid updates
   */
  public record Ledger(
      int id,
      int epoch,
      List<Integer> members,
      long frozenAt,
      List<Integer> unreachableMembers,
      List<Integer> stalledMembers,
      List<Integer> missingMembers,
      List<Integer> recoveredMembers,
      List<Integer> lostMembers,
      boolean isEndorsed,
      List<Integer> unreachableWitnesses,
      List<Integer> silentWitnesses,
      int witnessShortfall,
      long missingBaseHeight,
      boolean isRecovering,
      List<Integer> awaitedNodes,
      boolean hasFork) {}
}
