package org.tarnwell.settlement;

import java.util.List;
import org.tarnwell.protocol.api.CapacityStatus;
import org.tarnwell.protocol.chain.CapacityPolicy;
import org.tarnwell.protocol.chain.EpochRecord;
import org.tarnwell.protocol.chain.LedgerCapacity;
import org.tarnwell.protocol.chain.Load;

/** Derives a {@link CapacityStatus} from the chain's state. */
final class CapacityStatusReader {
  private CapacityStatusReader() {}

  static CapacityStatus createStatus(ChainState state) {
    CapacityPolicy policy = state.capacity.findPolicy();
    if (policy == null) {
      return new CapacityStatus(state.getHeight(), null, List.of(), List.of());
    }
    SeatPools pools = new SeatPools(state);
    Load[] loads = pools.sumLoads(-1);
    return new CapacityStatus(
        state.getHeight(),
        policy,
        state.operators.stream()
            .map(
                operator ->
                    new CapacityStatus.OperatorUsage(
                        operator.id(),
                        operator.key(),
                        pools.getOperatorClass(operator.id()),
                        operator.isEligible(),
                        loads[operator.id()]))
            .toList(),
        state.capacity.listLedgers().stream()
            .map(record -> createDemand(state.ledgers.get(record.ledger()), record, pools, policy))
            .toList());
  }

  private static CapacityStatus.LedgerDemand createDemand(
      LedgerState ledger, LedgerCapacity record, SeatPools pools, CapacityPolicy policy) {
    EpochRecord epoch = ledger.getCurrentEpoch();
    int requiredClass = policy.computeRequiredClass(record.peakLoad());
    return new CapacityStatus.LedgerDemand(
        ledger.id,
        record.peakLoad(),
        requiredClass,
        pools.findAvailableClass(ledger, policy),
        record.relocating(),
        epoch.operator(),
        pools.listUndersized(epoch.listParticipants(), requiredClass));
  }
}
