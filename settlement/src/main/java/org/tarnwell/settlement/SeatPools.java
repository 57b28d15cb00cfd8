package org.tarnwell.settlement;

import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.tarnwell.protocol.chain.CapacityPolicy;
import org.tarnwell.protocol.chain.LedgerCapacity;
import org.tarnwell.protocol.chain.Load;
import org.tarnwell.protocol.chain.OperatorRecord;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.crypto.Hashing;

/** Narrows a ledger's draws and its lottery to the operators that can carry it. */
final class SeatPools {
  /**
   * A draw skips at most one in this many qualified operators as overloaded. Anyone can load the
   * ledgers of honest operators, and without a bound only its accomplices would remain.
   */
  static final int SKIP_RATIO = 8;

  private final ChainState state;

  SeatPools(ChainState state) {
    this.state = state;
  }

  int getOperatorClass(int operator) {
    return state.capacity.getOperatorClass(state.operators.get(operator));
  }

  /**
   * Returns the candidates among which drawSeed draws seatCount seats uniformly. The last seat
   * still has minPoolSize of them, as far as they exist.
   */
  List<Integer> selectPool(
      LedgerState ledger, List<Integer> candidates, int seatCount, Hash drawSeed) {
    int requiredClass = state.capacity.getRequiredClass(ledger.id);
    if (requiredClass == 0) {
      return candidates;
    }
    CapacityPolicy policy = Objects.requireNonNull(state.capacity.findPolicy());
    int minSize = policy.minPoolSize() + seatCount - 1;
    // With drawSeed itself, the operators that pad the pool would also win the draw.
    List<Integer> ranked =
        sortByFit(
            Lottery.shuffleOperators(Hashing.hashBytes(drawSeed.getArray()), candidates),
            requiredClass);
    int qualifiedCount = countQualified(ranked, requiredClass);
    if (qualifiedCount <= minSize) {
      return ranked.subList(0, Math.min(minSize, ranked.size()));
    }
    List<Integer> qualified = ranked.subList(0, qualifiedCount);
    Set<Integer> skipped =
        selectOverloaded(
            ledger,
            policy,
            qualified,
            Math.min(qualifiedCount / SKIP_RATIO, qualifiedCount - minSize));
    return qualified.stream().filter(operator -> !skipped.contains(operator)).toList();
  }

  /** Returns the most utilized of the operators whose other ledgers leave no room for ledger. */
  private Set<Integer> selectOverloaded(
      LedgerState ledger, CapacityPolicy policy, List<Integer> operators, int maxCount) {
    Load[] otherLoads = sumLoads(ledger.id);
    Load added = state.capacity.getLedger(ledger.id).peakLoad();
    double[] utilizations = new double[otherLoads.length];
    for (int operator : operators) {
      utilizations[operator] =
          otherLoads[operator]
              .addLoad(added)
              .computeUtilization(policy.classes().get(getOperatorClass(operator)));
    }
    return Set.copyOf(
        operators.stream()
            .filter(id -> utilizations[id] > 1 && !otherLoads[id].equals(Load.ZERO))
            .sorted(Comparator.comparingDouble(id -> -utilizations[id]))
            .limit(maxCount)
            .toList());
  }

  /** Returns, by operator id, the load of the ledgers that it operates or holds a next seat on. */
  Load[] sumLoads(int excludedLedger) {
    Load[] loads = new Load[state.operators.size()];
    Arrays.fill(loads, Load.ZERO);
    for (LedgerCapacity record : state.capacity.listLedgers()) {
      if (record.ledger() != excludedLedger) {
        LedgerState ledger = state.ledgers.get(record.ledger());
        Set<Integer> participants = new HashSet<>(ledger.seats);
        participants.add(ledger.getNextOperator());
        participants.forEach(id -> loads[id] = loads[id].addLoad(record.peakLoad()));
      }
    }
    return loads;
  }

  /**
   * Returns the highest class, up to the required one, that has enough operators for a quorum of
   * ledger and a whole pool beside it.
   */
  int findAvailableClass(LedgerState ledger, CapacityPolicy policy) {
    List<Integer> candidates =
        state.operators.stream()
            .filter(OperatorRecord::isEligible)
            .map(OperatorRecord::id)
            .filter(id -> id != ledger.getNextOperator())
            .toList();
    int available = state.capacity.getRequiredClass(ledger.id);
    while (available > 0
        && countQualified(candidates, available) - ledger.published.quorumSize()
            < policy.minPoolSize()) {
      available--;
    }
    return available;
  }

  /**
   * Moves the members that are too small for ledger to the end of a lottery's ranking, if a
   * majority of the quorum precedes them. Fewer could all be accomplices of whoever loaded it.
   */
  List<Integer> sortRanking(LedgerState ledger, List<Integer> ranking) {
    int majority = ledger.getCurrentEpoch().getThresholds().majority();
    int minClass = state.capacity.getRequiredClass(ledger.id);
    while (minClass > 0 && countQualified(ranking, minClass) < majority) {
      minClass--;
    }
    return sortByFit(ranking, minClass);
  }

  /** The sort is stable, and treats all classes from requiredClass up as equal. */
  private List<Integer> sortByFit(List<Integer> operators, int requiredClass) {
    return operators.stream()
        .sorted(Comparator.comparingInt(id -> -Math.min(getOperatorClass(id), requiredClass)))
        .toList();
  }

  private int countQualified(List<Integer> operators, int minClass) {
    return operators.size() - listUndersized(operators, minClass).size();
  }

  List<Integer> listUndersized(List<Integer> operators, int minClass) {
    return operators.stream().filter(id -> getOperatorClass(id) < minClass).toList();
  }
}
