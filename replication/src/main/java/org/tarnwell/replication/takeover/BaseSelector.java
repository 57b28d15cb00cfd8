package org.tarnwell.replication.takeover;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.update.Thresholds;
import org.tarnwell.protocol.update.UpdateId;
import org.tarnwell.settlement.ReportedChain;

/**
 * Selects the base that a member endorses (docs/protocol-freeze.md). The result contains every
 * committed update whichever reports are missing, so it depends on no timeout.
 */
final class BaseSelector {
  private BaseSelector() {}

  /** Returns whether the proofs that are known include every lock that may have committed. */
  static boolean hasEnoughReports(Thresholds thresholds, int reportCount, boolean hasReadQuorum) {
    return reportCount >= (hasReadQuorum ? thresholds.majority() : thresholds.agreementThreshold());
  }

  /**
   * Returns whether the newest commit may predate format 4, so that only one honest member holds
   * its lock. If every member must vote, every honest report lists that update.
   *
   * @param witnessesAssignedAt after registeredAt, the height of the first block of format 4
   * @param proofChainHeight the chain height of the highest proof's header, or 0
   */
  static boolean needsEveryReport(
      Thresholds thresholds, long registeredAt, long witnessesAssignedAt, long proofChainHeight) {
    return thresholds.voteThreshold() < thresholds.memberCount()
        && witnessesAssignedAt > Math.max(registeredAt, proofChainHeight);
  }

  /**
   * Follows the sole candidates from proof. Returns null while two candidates conflict. In the
   * result, an honest member has checked {@link ReportedChain#proven} and its ancestors, and the
   * endorser must check the later updates.
   *
   * @param proof the highest lock or certificate, or the epoch's start
   * @param reports one chain for each member with an intact report
   */
  static @Nullable ReportedChain selectBase(
      Thresholds thresholds, int epoch, UpdateId proof, List<ReportedChain> reports) {
    UpdateId checked = proof;
    List<Hash> unchecked = new ArrayList<>();
    // Hashes carry no parent link, so a report lists a child only if it also lists the parent.
    List<ReportedChain> supporters = listSupporters(reports, proof);
    for (long height = proof.height() + 1; ; height++) {
      List<UpdateId> candidates = new ArrayList<>();
      for (UpdateId child : listChildren(supporters, proof.ledger(), epoch, height)) {
        if (reports.size() - listSupporters(supporters, child).size() < thresholds.majority()) {
          candidates.add(child);
        }
      }
      if (candidates.size() != 1) {
        return candidates.isEmpty() ? new ReportedChain(checked, List.copyOf(unchecked)) : null;
      }
      supporters = listSupporters(supporters, candidates.getFirst());
      if (supporters.size() >= thresholds.majority()) {
        checked = candidates.getFirst();
      } else {
        unchecked.add(candidates.getFirst().hash());
      }
    }
  }

  private static List<ReportedChain> listSupporters(List<ReportedChain> reports, UpdateId update) {
    return reports.stream().filter(chain -> chain.containsUpdate(update)).toList();
  }

  private static List<UpdateId> listChildren(
      List<ReportedChain> reports, int ledger, int epoch, long height) {
    return reports.stream()
        .map(chain -> chain.findHash(height))
        .filter(Objects::nonNull)
        .distinct()
        .map(hash -> new UpdateId(ledger, epoch, height, hash))
        .toList();
  }
}
