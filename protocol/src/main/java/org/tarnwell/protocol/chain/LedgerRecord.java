package org.tarnwell.protocol.chain;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.encoding.Since;

/**
 * The chain's record of a ledger. The fields up to createdAt never change.
 *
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
    @Since(2) List<StakeRecord> heldStakes) {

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
        List.of());
  }

  public boolean isRemovalPending(int member) {
    return removals.stream().anyMatch(removal -> removal.member() == member);
  }
}
