package org.tarnwell.lab.check;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What the chain's blocks show about a run.
 *
 * @param height the last block examined
 * @param handoversAtMs for each completed rotation, the time of the block that ended its old epoch
 */
public record ChainAudit(
    long height, List<TakeoverRecord> takeovers, List<Long> handoversAtMs, long honestStakeLost) {
  /**
   * One freeze whose report window closed, one vacancy, or both if they have one cause.
   *
   * @param epoch the frozen or vacated epoch
   * @param faultAtMs when the fault that explains it began; without one, when the chain acted
   * @param resumedAtMs when the chain activated the epoch after a freeze; null if it never did
   * @param reassignedAtMs when it activated the successor's epoch; null if it never did
   */
  public record TakeoverRecord(
      int ledger,
      int epoch,
      String verdict,
      boolean frozen,
      long faultAtMs,
      @Nullable Long resumedAtMs,
      @Nullable Long reassignedAtMs,
      @Nullable Integer successor,
      int chainTransactions) {
    /** Returns when the chain completed it, or null. */
    public @Nullable Long getEndMs() {
      return reassignedAtMs == null ? resumedAtMs : reassignedAtMs;
    }

    boolean isFreezeOf(TakeoverRecord vacancy) {
      return frozen
          && !vacancy.frozen
          && ledger == vacancy.ledger
          && epoch == vacancy.epoch
          && verdict.equals(vacancy.verdict);
    }

    TakeoverRecord addVacancy(TakeoverRecord vacancy) {
      return new TakeoverRecord(
          ledger,
          epoch,
          verdict,
          true,
          faultAtMs,
          resumedAtMs,
          vacancy.reassignedAtMs,
          vacancy.successor,
          Math.max(chainTransactions, vacancy.chainTransactions));
    }
  }
}
