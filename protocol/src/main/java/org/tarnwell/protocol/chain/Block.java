package org.tarnwell.protocol.chain;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.crypto.Domain;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.encoding.Since;

/**
 * A block, with every record that it changed, so that followers need not execute transactions.
 * Block 1 has no transactions and lists all genesis records.
 *
 * @param timestampMs the time that ledgers follow
 * @param outcomes the report windows that closed in this block
 * @param deferredLedgers the ledgers whose deadlines this block did not enforce, because a
 *     transaction for them was still queued, their report window awaited a member, or the chain had
 *     just restarted
 * @param parameters non-null if they change with this block
 * @param version the format whose rules executed the block; 0 in formats 1 and 2
 * @param witnessSets those of the epochs that this block registered or formed; in the first block
 *     of format 4, of all open epochs
 * @param lostMembers of the frozen epochs whose declared members or recovery changed in this block
 * @param capacity non-null if a capacity record changes with this block
 */
@Domain(18)
public record Block(
    long height,
    Hash parent,
    long timestampMs,
    List<Transaction> transactions,
    List<OperatorRecord> operators,
    List<LedgerRecord> ledgers,
    List<EpochRecord> epochs,
    List<TakeoverOutcome> outcomes,
    List<VaultEvent> vaultEvents,
    List<StakeEvent> stakeEvents,
    long poolBalance,
    List<Integer> deferredLedgers,
    @Since(2) @Nullable NetworkParameters parameters,
    @Since(3) int version,
    @Since(4) List<WitnessSet> witnessSets,
    @Since(4) List<LostMembers> lostMembers,
    @Since(4) @Nullable CapacityRecords capacity) {
  public static final int VERSION = 5;

  public Block(
      long height,
      Hash parent,
      long timestampMs,
      List<Transaction> transactions,
      List<OperatorRecord> operators,
      List<LedgerRecord> ledgers,
      List<EpochRecord> epochs,
      List<TakeoverOutcome> outcomes,
      List<VaultEvent> vaultEvents,
      List<StakeEvent> stakeEvents,
      long poolBalance,
      List<Integer> deferredLedgers) {
    this(
        height,
        parent,
        timestampMs,
        transactions,
        operators,
        ledgers,
        epochs,
        outcomes,
        vaultEvents,
        stakeEvents,
        poolBalance,
        deferredLedgers,
        null,
        0,
        List.of(),
        List.of(),
        null);
  }
}
