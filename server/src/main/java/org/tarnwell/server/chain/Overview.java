package org.tarnwell.server.chain;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.api.ChainFact;
import org.tarnwell.protocol.api.Health;
import org.tarnwell.protocol.chain.EpochRecord;
import org.tarnwell.protocol.chain.FeeChange;
import org.tarnwell.protocol.chain.Verdict;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.crypto.PublicKey;

/**
 * The explorer's view of the chain (docs/web.md). It is not signed. Its size grows with the number
 * of ledgers, and not with the chain's length.
 */
public record Overview(
    Hash networkId,
    PublicKey chainKey,
    int blockIntervalMs,
    ChainFact.Summary summary,
    List<Operator> operators,
    List<Ledger> ledgers,
    History history) {

  /** A registered node. */
  public record Operator(int id, String apiUrl, boolean convicted) {}

  /** A ledger in its current epoch. The last four values are those that its members report. */
  public record Ledger(
      int id,
      int epoch,
      EpochRecord.State state,
      boolean rotating,
      int operator,
      List<Integer> members,
      long fee,
      long stake,
      long vaultBalance,
      Health health,
      int leader,
      int votingMemberCount,
      long headroom,
      @Nullable FeeChange nextFee) {}

  /** The recent past, oldest first. */
  public record History(
      int version, List<BlockUsage> blocks, List<Timeline> takeovers, List<Event> evidence) {}

  /** A block's transaction counts by purpose. */
  public record BlockUsage(
      long height, long timestampMs, int takeovers, int rotations, int anchors, int others) {}

  /**
   * A freeze or change of operator that began in epoch. It is in progress until it has a WINNER
   * event.
   */
  public record Timeline(int ledger, int epoch, int operator, List<Event> events) {}

  /**
   * One step of a takeover.
   *
   * @param operators the cheater, the reporters, the ranking, the winner or the stake's holders
   * @param amount the stake moved, or 0
   */
  public record Event(
      Kind kind,
      long height,
      long timestampMs,
      List<Integer> operators,
      @Nullable Verdict verdict,
      long amount) {
    /** The order is part of the stored format. */
    public enum Kind {
      EQUIVOCATION,
      INVALID_UPDATE,
      REPORTS,
      LOTTERY,
      WINNER,
      STAKE_SEIZED,
      STAKE_FORFEITED,
      STAKE_AWARDED,
      STAKE_RETURNED
    }
  }
}
