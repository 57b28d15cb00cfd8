package org.tarnwell.protocol.chain;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The capacity records that one block changed, or all of them.
 *
 * @param policy null if it is unchanged, or the network has none
 */
public record CapacityRecords(
    @Nullable CapacityPolicy policy, List<OperatorClass> operators, List<LedgerCapacity> ledgers) {}
