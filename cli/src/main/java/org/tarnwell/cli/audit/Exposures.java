package org.tarnwell.cli.audit;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.tarnwell.cli.audit.AuditReport.Exposure;
import org.tarnwell.protocol.chain.EpochRecord;
import org.tarnwell.protocol.chain.LedgerRecord;
import org.tarnwell.protocol.update.Thresholds;

/** Compares what each quorum's majority could steal with the stake that its members hold. */
final class Exposures {
  private final List<LedgerRecord> ledgers;
  private final List<List<Integer>> quorums = new ArrayList<>();
  private final Map<Integer, Long> stakes = new HashMap<>();

  private Exposures(ChainHistory chain) {
    ledgers = chain.listLedgers();
    for (LedgerRecord ledger : ledgers) {
      EpochRecord epoch = chain.getCurrentEpoch(ledger.id());
      quorums.add(epoch.listMembers());
      stakes.merge(epoch.operator(), ledger.stake(), Long::sum);
    }
  }

  static List<Exposure> listExposures(ChainHistory chain) {
    Exposures exposures = new Exposures(chain);
    return IntStream.range(0, exposures.ledgers.size())
        .parallel()
        .mapToObj(exposures::findWorstMajority)
        .flatMap(Optional::stream)
        .toList();
  }

  private Optional<Exposure> findWorstMajority(int ledgerIndex) {
    List<Integer> quorum = quorums.get(ledgerIndex);
    return IntStream.range(0, 1 << quorum.size())
        .filter(mask -> Integer.bitCount(mask) == getMajority(quorum))
        .mapToObj(mask -> BitSet.valueOf(new long[] {mask}).stream().mapToObj(quorum::get).toList())
        .map(members -> computeExposure(ledgers.get(ledgerIndex).id(), members))
        .max(
            Comparator.comparingLong(exposure -> exposure.controlledReserves() - exposure.stake()));
  }

  private Exposure computeExposure(int ledger, List<Integer> members) {
    long reserves = 0;
    for (int index = 0; index < ledgers.size(); index++) {
      List<Integer> quorum = quorums.get(index);
      if (quorum.stream().filter(members::contains).count() >= getMajority(quorum)) {
        reserves += ledgers.get(index).vault().balance();
      }
    }
    long stake = members.stream().mapToLong(member -> stakes.getOrDefault(member, 0L)).sum();
    return new Exposure(ledger, members, reserves, stake);
  }

  private static int getMajority(List<Integer> quorum) {
    return Thresholds.forMemberCount(quorum.size()).majority();
  }
}
