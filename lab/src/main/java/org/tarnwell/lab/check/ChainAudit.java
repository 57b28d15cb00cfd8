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
   * One freeze whose report window closed, or one vacancy without a freeze.
   *
   * @param epoch the frozen or vacated epoch
   * @param faultAtMs when the fault that explains it began; without one, when the chain acted
   * @param endedAtMs when the chain activated the epoch after the freeze, or the successor's; null
   *     if it never did
   * @param successor the operator of that epoch
   */
  public record TakeoverRecord(
      int ledger,
      int epoch,
      String verdict,
      boolean frozen,
      long faultAtMs,
      @Nullable Long endedAtMs,
      @Nullable Integer successor,
      int chainTransactions) {}
}
