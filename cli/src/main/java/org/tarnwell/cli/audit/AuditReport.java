package org.tarnwell.cli.audit;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.update.Totals;

/**
 * The outcome of an audit.
 *
 * @param replayed whether the histories were replayed; otherwise only certified totals were checked
 * @param chainHeight the block whose vaults were audited
 * @param ledgers the ledgers that were audited up to their heads
 * @param channelCount the channels whose amounts were compared between both ledgers
 * @param movingChannelCount the channels that advanced between the two ledgers' heads; only their
 *     proofs were compared with the source's history
 */
public record AuditReport(
    boolean passed,
    boolean replayed,
    long chainHeight,
    long totalSupply,
    int channelCount,
    int movingChannelCount,
    List<Finding> findings,
    List<LedgerSummary> ledgers,
    List<Exposure> exposures) {

  /** What failed. UNAVAILABLE means that the audit is incomplete, not that a rule was broken. */
  public enum Check {
    CHAIN,
    HISTORY,
    RESERVES,
    CHANNEL,
    CONSERVATION,
    UNAVAILABLE
  }

  /**
   * One failed check.
   *
   * @param ledger null if the check concerns the whole network
   * @param height of the ledger's update, or else of the block
   */
  public record Finding(Check check, @Nullable Integer ledger, long height, String detail) {}

  /** A ledger at its audited head. walletCount is null unless it was replayed. */
  public record LedgerSummary(
      int id,
      int epoch,
      long height,
      @Nullable Integer walletCount,
      long signatureCount,
      Totals totals) {}

  /**
   * The majority of a ledger's quorum that gains most by colluding.
   *
   * @param controlledReserves the vaults of all ledgers on whose quorums these members are a
   *     majority
   * @param stake the stake of all ledgers that these members operate
   */
  public record Exposure(int ledger, List<Integer> members, long controlledReserves, long stake) {}
}
