package org.tarnwell.settlement;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.chain.CapacitySettings;
import org.tarnwell.protocol.chain.NetworkParameters;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.encoding.Since;

/**
 * The initial state of a network. An operator's or ledger's id is its index in the list.
 *
 * @param blockCapacity the maximum number of transactions in a block
 * @param stakeAmount the stake that an operator posts per ledger
 * @param parameters null for the defaults; the chain publishes a change after its next start
 * @param capacity the classes of block 1, or null; a later edit has no effect
 */
public record Genesis(
    int version,
    Hash networkId,
    int blockIntervalMs,
    int blockCapacity,
    long stakeAmount,
    List<GenesisOperator> operators,
    List<GenesisAccount> accounts,
    List<GenesisLedger> ledgers,
    @Since(2) @Nullable NetworkParameters parameters,
    @Since(4) @Nullable CapacitySettings capacity) {
  public static final int VERSION = 1;

  public Genesis(
      int version,
      Hash networkId,
      int blockIntervalMs,
      int blockCapacity,
      long stakeAmount,
      List<GenesisOperator> operators,
      List<GenesisAccount> accounts,
      List<GenesisLedger> ledgers) {
    this(
        version,
        networkId,
        blockIntervalMs,
        blockCapacity,
        stakeAmount,
        operators,
        accounts,
        ledgers,
        null,
        null);
  }

  public NetworkParameters getEffectiveParameters() {
    return parameters == null ? NetworkParameters.createDefaults(stakeAmount) : parameters;
  }
}
