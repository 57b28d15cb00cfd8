package org.tarnwell.cli.operator;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.tarnwell.cli.common.ChainQueries;
import org.tarnwell.client.ChainClient;
import org.tarnwell.protocol.api.ChainFact;
import org.tarnwell.protocol.chain.EpochRecord;
import org.tarnwell.protocol.chain.OperatorRecord;

/** The seats that stay with an operator without a stake, because the chain has no candidate. */
final class RetainedSeats {
  private RetainedSeats() {}

  /** Returns one sentence that names the ledgers of those seats, or none. */
  static List<String> listProblems(ChainClient chain, @Nullable OperatorRecord operator) {
    if (operator == null || operator.stakedLedgerCount() > 0 || operator.seatCount() == 0) {
      return List.of();
    }
    List<ChainFact.Route> routes = ChainQueries.listRoutes(chain);
    List<Integer> candidates =
        routes.stream()
            .flatMap(route -> route.operators().stream())
            .filter(OperatorRecord::isEligible)
            .map(OperatorRecord::id)
            .distinct()
            .toList();
    List<Integer> ledgers =
        routes.stream()
            .map(route -> route.epochs().getLast())
            .filter(
                epoch ->
                    epoch.findSeat(operator.id()) != null
                        && epoch.listParticipants().containsAll(candidates))
            .map(EpochRecord::ledger)
            .toList();
    return ledgers.isEmpty()
        ? List.of()
        : List.of(
            "this operator has no stake, and no staked operator can replace it in the quorums of ledgers=%s; to stay, run `tarnwell operator join`; the node can leave only after another operator joins"
                .formatted(ledgers));
  }
}
