package org.tarnwell.settlement;

import java.util.List;
import org.tarnwell.protocol.crypto.Hash;

/**
 * The initial state of a network. An operator's or ledger's id is its index in the list.
 *
 * @param blockCapacity the maximum number of transactions in a block
 * @param stakeAmount the stake that an operator posts per ledger
 */
public record Genesis(
    int version,
    Hash networkId,
    int blockIntervalMs,
    int blockCapacity,
    long stakeAmount,
    List<GenesisOperator> operators,
    List<GenesisAccount> accounts,
    List<GenesisLedger> ledgers) {
  public static final int VERSION = 1;
}
