package org.tarnwell.cli.cluster;

import java.util.List;
import java.util.stream.IntStream;
import org.tarnwell.protocol.chain.CapacityPolicy;
import org.tarnwell.protocol.chain.CapacitySettings;
import org.tarnwell.protocol.chain.LedgerLoad;
import org.tarnwell.protocol.chain.OperatorClass;
import org.tarnwell.settlement.GenesisOperator;

/**
 * The capacity classes of a new network.
 *
 * @param operatorClasses by operator id
 * @param ledgerLoads the loads that are expected from the start
 */
public record CapacitySpec(
    CapacityPolicy policy, List<Integer> operatorClasses, List<LedgerLoad> ledgerLoads) {

  CapacitySettings createSettings(List<GenesisOperator> operators) {
    return new CapacitySettings(
        policy,
        IntStream.range(0, operators.size())
            .filter(id -> operatorClasses.get(id) != 0)
            .mapToObj(id -> new OperatorClass(operators.get(id).key(), operatorClasses.get(id)))
            .toList(),
        ledgerLoads);
  }
}
