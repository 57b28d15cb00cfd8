package org.tarnwell.lab.check;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.chain.Verdict;

/**
 * What the chain's blocks show about a run.
 *
 * @param height the last block examined
 * @param handoversAtMs for each completed rotation, the time of the block that ended its old epoch
 */
public record ChainAudit(
    long height,
    List<TakeoverRecord> takeovers,
    int rotationCount,
    List<Long> handoversAtMs,
    long honestStakeLost) {
  /**
   * One freeze whose report window closed.
   *
   * @param epoch the frozen epoch
   * @param faultAtMs when the fault that explains it began; without one, when the chain froze it
   * @param claimedAtMs when the next epoch was on the chain; null if it never was
   */
  public record TakeoverRecord(
      int ledger,
      int epoch,
      Verdict verdict,
      long faultAtMs,
      @Nullable Long claimedAtMs,
      int chainTransactions) {}
}
