package org.tarnwell.lab.fault;

import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.tarnwell.lab.record.ChainState;
import org.tarnwell.lab.workload.Fault;
import org.tarnwell.protocol.chain.EpochRecord;

/**
 * What a completed fault schedule entitles the network to: lost stake, outages and slow transfers.
 *
 * @param silenceS an operator that stays away this long may forfeit its stake
 */
public record FaultImpact(List<ResolvedFault> faults, double silenceS) {

  public Stream<Fault> listFaults(int process) {
    return faults.stream()
        .filter(fault -> fault.targets().contains(process))
        .map(ResolvedFault::fault);
  }

  /** Returns whether, up to timeS, the operator was never Byzantine and never gone for silenceS. */
  public boolean isHonest(int operator, double timeS) {
    if (listFaults(operator)
        .anyMatch(fault -> fault.action().isByzantine() && fault.atS() <= timeS)) {
      return false;
    }
    double absenceStartS = 0;
    double absenceEndS = Double.NEGATIVE_INFINITY;
    // A partitioned operator still reaches the chain, where it can answer for its stake.
    for (Fault fault :
        listFaults(operator)
            .filter(fault -> fault.action().isDisconnecting() && !fault.action().isPartition())
            .sorted(Comparator.comparingDouble(Fault::atS))
            .toList()) {
      if (fault.atS() > absenceEndS) {
        absenceStartS = fault.atS();
      }
      absenceEndS = Math.max(absenceEndS, Math.min(fault.getEndS(), timeS));
      if (absenceEndS - absenceStartS >= silenceS) {
        return false;
      }
    }
    return true;
  }

  /** Returns whether a process is still unreachable or Byzantine after the whole schedule. */
  public boolean hasLastingFault(int process) {
    return listFaults(process)
        .anyMatch(
            fault ->
                Double.isInfinite(fault.durationS())
                    && (fault.action().isDisconnecting() || fault.action().isByzantine()));
  }

  /**
   * Returns whether lasting faults leave a ledger outside the fault model, so that it need not
   * answer: it lacks an honest majority, or may need a takeover while the chain is gone.
   */
  public boolean isBeyondRecovery(EpochRecord epoch) {
    long faultyCount =
        epoch.members().stream().filter(seat -> hasLastingFault(seat.operator())).count();
    return faultyCount > epoch.members().size() / 2
        || (hasLastingFault(ResolvedFault.CHAIN)
            && (faultyCount > 0 || hasLastingFault(epoch.operator())));
  }

  /** Returns the ledgers that a fault's target operated in any epoch. */
  public BitSet listAffectedLedgers(ChainState state) {
    BitSet ledgers = new BitSet();
    state.listEpochs().stream()
        .filter(epoch -> listFaults(epoch.operator()).findAny().isPresent())
        .forEach(epoch -> ledgers.set(epoch.ledger()));
    return ledgers;
  }
}
