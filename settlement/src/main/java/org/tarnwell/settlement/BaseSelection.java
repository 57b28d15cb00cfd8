package org.tarnwell.settlement;

import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.chain.EpochRecord;
import org.tarnwell.protocol.chain.Report;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.update.QuorumProof;
import org.tarnwell.protocol.update.UpdateId;

/** Selects the update from which a frozen ledger resumes, and the length of its report window. */
final class BaseSelection {
  static final int AGREEMENT_WINDOW_BLOCKS = 1;
  static final int UNANIMOUS_WINDOW_BLOCKS = 3;
  static final int DISAGREEMENT_WINDOW_BLOCKS = 12;

  /** The updates that one report names: its proof, then one hash per height. */
  private record ReportedChain(UpdateId proven, List<Hash> hashes) {
    static ReportedChain createChain(EpochRecord epoch, Report report) {
      QuorumProof proof = report.proof();
      return new ReportedChain(
          proof == null ? Objects.requireNonNull(epoch.start()) : proof.header().computeId(),
          report.hashes());
    }

    @Nullable Hash findHash(long height) {
      long offset = height - proven.height();
      if (offset < 0 || offset > hashes.size()) {
        return null;
      }
      return offset == 0 ? proven.hash() : hashes.get((int) offset - 1);
    }

    boolean containsUpdate(UpdateId update) {
      return update.hash().equals(findHash(update.height()));
    }

    boolean endsAt(UpdateId update) {
      return proven.height() + hashes.size() == update.height() && containsUpdate(update);
    }
  }

  private BaseSelection() {}

  /**
   * Returns the highest lock or certificate, extended by the longest chain that a majority reports.
   *
   * @param certified the highest certificate from outside the reports, or the epoch's start
   */
  static UpdateId selectBase(EpochRecord epoch, UpdateId certified, List<Report> reports) {
    List<ReportedChain> chains =
        reports.stream().map(report -> ReportedChain.createChain(epoch, report)).toList();
    UpdateId highestProof = certified;
    for (ReportedChain chain : chains) {
      if (chain.proven().height() > highestProof.height()) {
        highestProof = chain.proven();
      }
    }
    return extendByMajority(epoch, highestProof, chains);
  }

  private static UpdateId extendByMajority(
      EpochRecord epoch, UpdateId base, List<ReportedChain> chains) {
    // Hashes carry no parent link, so a report supports a child only if it also names the parent.
    List<ReportedChain> supporters =
        chains.stream().filter(chain -> chain.containsUpdate(base)).toList();
    for (ReportedChain candidate : supporters) {
      Hash hash = candidate.findHash(base.height() + 1);
      if (hash != null) {
        UpdateId child = new UpdateId(epoch.ledger(), epoch.epoch(), base.height() + 1, hash);
        long supportCount =
            supporters.stream().filter(chain -> chain.containsUpdate(child)).count();
        if (supportCount >= epoch.getThresholds().majority()) {
          return extendByMajority(epoch, child, supporters);
        }
      }
    }
    return base;
  }

  /** Returns whether every member reported from an intact disk and revealed its secret. */
  static boolean isComplete(EpochRecord epoch, List<Report> reports) {
    return reports.size() == epoch.members().size()
        && reports.stream().allMatch(report -> report.secret() != null && !report.recovered());
  }

  /** Returns how many blocks a window with at least a majority of reports stays open. */
  static int getWindowBlocks(EpochRecord epoch, UpdateId base, List<Report> reports) {
    List<Report> agreeing =
        reports.stream()
            .filter(report -> ReportedChain.createChain(epoch, report).endsAt(base))
            .toList();
    long intactCount = agreeing.stream().filter(report -> !report.recovered()).count();
    if (intactCount >= epoch.getThresholds().agreementThreshold()) {
      return AGREEMENT_WINDOW_BLOCKS;
    }
    return agreeing.size() == reports.size() ? UNANIMOUS_WINDOW_BLOCKS : DISAGREEMENT_WINDOW_BLOCKS;
  }

  /** Returns whether base is the handover to pendingEpoch, by a header in one of the reports. */
  static boolean isHandover(UpdateId base, int pendingEpoch, List<Report> reports) {
    return pendingEpoch != 0
        && reports.stream()
            .flatMap(
                report ->
                    Stream.of(
                        report.handover(), report.proof() == null ? null : report.proof().header()))
            .anyMatch(
                header ->
                    header != null
                        && header.handoverEpoch() == pendingEpoch
                        && header.computeId().equals(base));
  }
}
