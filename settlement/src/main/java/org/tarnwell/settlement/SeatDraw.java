package org.tarnwell.settlement;

import java.util.Collection;
import java.util.List;
import org.tarnwell.protocol.chain.OperatorRecord;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.crypto.Signer;

/** Draws seats uniformly among their pool, from a signature that only the chain can compute. */
public final class SeatDraw {
  private final ChainState state;
  private final Signer chainSigner;

  SeatDraw(ChainState state, Signer chainSigner) {
    this.state = state;
    this.chainSigner = chainSigner;
  }

  public static boolean isValidQuorumSize(int memberCount) {
    return memberCount == 3 || memberCount == 5 || memberCount == 7;
  }

  /**
   * Returns up to count eligible operators that are not excluded. The registry counts stakes at the
   * end of each block, so each of them held a full stake before this draw's seed existed.
   */
  List<Integer> drawOperators(LedgerState ledger, Collection<Integer> excluded, int count) {
    return drawCandidates(
        ledger,
        state.operators.stream()
            .filter(OperatorRecord::isEligible)
            .map(OperatorRecord::id)
            .filter(id -> !excluded.contains(id))
            .toList(),
        count);
  }

  /** Returns up to count of candidates. */
  List<Integer> drawCandidates(LedgerState ledger, List<Integer> candidates, int count) {
    if (candidates.isEmpty()) {
      return candidates;
    }
    Hash seed =
        Lottery.drawRandomness(
            chainSigner, ledger.id, ledger.getNextEpoch(), state.getNextHeight());
    List<Integer> pool = new SeatPools(state).selectPool(ledger, candidates, count, seed);
    return Lottery.shuffleOperators(seed, pool).subList(0, Math.min(count, pool.size()));
  }
}
