package org.tarnwell.protocol.chain;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.Limits;
import org.tarnwell.protocol.encoding.Since;

/**
 * The chain's record of a ledger. The fields up to createdAt never change.
 *
 * @param fee the opening fee; see {@link #getFees}. A route has the fee to sign now instead
 * @param quorumSize the size to restore when candidates exist
 * @param pendingEpoch the newest REGISTERED epoch, or 0
 * @param nextEpoch the number of the next epoch that the chain registers
 * @param takeover non-null while currentEpoch is FROZEN
 * @param heldStakes the stakes of former operators that are not yet paid out
 */
public record LedgerRecord(
    int id,
    long fee,
    long minimumHeadroom,
    int quorumSize,
    long createdAt,
    int currentEpoch,
    int pendingEpoch,
    int nextEpoch,
    long stake,
    Vault vault,
    @Nullable Takeover takeover,
    @Since(2) @Nullable Vacancy vacancy,
    @Since(2) List<Removal> removals,
    @Since(2) List<StakeRecord> heldStakes,
    @Since(4) List<FeeChange> feeChanges) {
  /** How far a ledger's chain height usually lags behind the chain at most. */
  private static final int LAG_BLOCKS = 3;

  public LedgerRecord(
      int id,
      long fee,
      long minimumHeadroom,
      int quorumSize,
      long createdAt,
      int currentEpoch,
      int pendingEpoch,
      int nextEpoch,
      long stake,
      Vault vault,
      @Nullable Takeover takeover) {
    this(
        id,
        fee,
        minimumHeadroom,
        quorumSize,
        createdAt,
        currentEpoch,
        pendingEpoch,
        nextEpoch,
        stake,
        vault,
        takeover,
        null,
        List.of(),
        List.of(),
        List.of());
  }

  public FeeSchedule getFees() {
    return new FeeSchedule(fee, feeChanges);
  }

  /**
   * Returns the record of a route. Released clients cannot decode changes, and sign its fee as
   * their maximum, so that is the highest fee that a request from chainHeight can meet.
   */
  public LedgerRecord toRouteRecord(long chainHeight) {
    long maxFee =
        getFees().getMaxFee(chainHeight - LAG_BLOCKS, chainHeight + 2 * Limits.MAX_EXPIRY_BLOCKS);
    return new LedgerRecord(
        id,
        maxFee,
        minimumHeadroom,
        quorumSize,
        createdAt,
        currentEpoch,
        pendingEpoch,
        nextEpoch,
        stake,
        vault,
        takeover,
        vacancy,
        removals,
        heldStakes,
        List.of());
  }

  public boolean isRemovalPending(int member) {
    return removals.stream().anyMatch(removal -> removal.member() == member);
  }
}
