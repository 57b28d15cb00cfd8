package org.tarnwell.protocol.chain;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.crypto.Domain;

/**
 * The newest version of every record that the blocks from fromHeight through lastBlock changed. It
 * replaces those blocks for a follower that holds every earlier one. It omits what {@link
 * BlockExtract} holds.
 *
 * @param resignedOperators the operators whose resignation any of those blocks shows
 * @param parameters non-null if any of those blocks changed them
 * @param capacity non-null if any of those blocks changed a capacity record
 */
@Domain(130)
public record Checkpoint(
    long fromHeight,
    SignedBlock lastBlock,
    List<OperatorRecord> operators,
    List<LedgerRecord> ledgers,
    List<EpochRecord> epochs,
    List<WitnessSet> witnessSets,
    List<LostMembers> lostMembers,
    List<DeclaredBase> declaredBases,
    List<Integer> resignedOperators,
    @Nullable NetworkParameters parameters,
    @Nullable CapacityRecords capacity) {
  public long getHeight() {
    return lastBlock.block().height();
  }
}
