package org.tarnwell.protocol.chain;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What the genesis or the chain's administrator sets. Whatever it omits stays as it is.
 *
 * @param ledgers the loads that replace the recorded ones
 */
public record CapacitySettings(
    @Nullable CapacityPolicy policy, List<OperatorClass> operators, List<LedgerLoad> ledgers) {}
