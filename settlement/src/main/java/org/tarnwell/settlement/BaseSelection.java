package org.tarnwell.settlement;

import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.chain.EpochRecord;
import org.tarnwell.protocol.chain.Report;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.update.Header;
import org.tarnwell.protocol.update.Thresholds;
import org.tarnwell.protocol.update.UpdateId;

/** Selects a base from the intact reports of all members, and for the blocks of formats 2 to 4. */
final class BaseSelection {
  /** How certain formats 2 and 3 were that the base contains every saved update. */
  enum Certainty {
    /** Certain, with no timing assumption. */
    DECIDED,
    /** No report suggests a saved update beyond the base, or no report is missing. */
    CONSISTENT,
    DISPUTED
  }

  private final EpochRecord epoch;
  private final List<Report> reports;
  private final int minSupporterCount;

  /** The highest lock or certificate, then the longest chain that enough reports list after it. */
  private final List<UpdateId> path = new ArrayList<>();

  /** certified is the highest certificate from outside the reports, or the epoch's start. */
  BaseSelection(EpochRecord epoch, UpdateId certified, List<Report> reports) {
    this(epoch, certified, reports, reports, epoch.getThresholds().majority());
  }

  /**
   * Extends the highest proof by what a majority of the quorum, or every intact report, lists. A
   * majority of only the reports would let a minority of the quorum forge the base.
   *
   * @param isExcluded accepts the members of whose reports only the proof counts
   */
  static BaseSelection selectFromIntactReports(
      EpochRecord epoch, UpdateId certified, List<Report> reports, IntPredicate isExcluded) {
    List<Report> intact = reports.stream().filter(report -> !report.recovered()).toList();
    List<Report> counted =
        intact.stream().filter(report -> !isExcluded.test(report.member())).toList();
    return new BaseSelection(
        epoch,
        certified,
        intact,
        counted,
        Math.min(counted.size(), epoch.getThresholds().majority()));
  }

  private BaseSelection(
      EpochRecord epoch,
      UpdateId certified,
      List<Report> reports,
      List<Report> countedReports,
      int minSupporterCount) {
    this.minSupporterCount = minSupporterCount;
    this.epoch = epoch;
    this.reports = reports;
    UpdateId highestProof = certified;
    for (ReportedChain chain : listChains(reports)) {
      if (chain.proven().height() > highestProof.height()) {
        highestProof = chain.proven();
      }
    }
    extendPath(highestProof, listChains(countedReports));
  }

  private List<ReportedChain> listChains(List<Report> source) {
    return source.stream().map(report -> ReportedChain.createChain(epoch, report)).toList();
  }

  private void extendPath(UpdateId update, List<ReportedChain> chains) {
    path.add(update);
    // Hashes carry no parent link, so a report supports a child only if it also names the parent.
    List<ReportedChain> supporters =
        chains.stream().filter(chain -> chain.containsUpdate(update)).toList();
    for (ReportedChain candidate : supporters) {
      Hash hash = candidate.findHash(update.height() + 1);
      if (hash != null) {
        UpdateId child = new UpdateId(epoch.ledger(), epoch.epoch(), update.height() + 1, hash);
        if (supporters.stream().filter(chain -> chain.containsUpdate(child)).count()
            >= minSupporterCount) {
          extendPath(child, supporters);
          return;
        }
      }
    }
  }

  UpdateId getBase() {
    return path.getLast();
  }

  /** Returns the base's header if a report carries it. */
  @Nullable Header findBaseHeader() {
    return reports.stream()
        .flatMap(
            report ->
                Stream.of(
                    report.handover(), report.proof() == null ? null : report.proof().header()))
        .filter(header -> header != null && header.computeId().equals(getBase()))
        .findFirst()
        .orElse(null);
  }

  /** Classifies a majority of reports. A convicted member is no honest holder of a saved update. */
  Certainty computeCertainty(IntPredicate isConvicted) {
    long convictedCount = epoch.listMembers().stream().filter(isConvicted::test).count();
    List<Report> unconvicted =
        reports.stream().filter(report -> !isConvicted.test(report.member())).toList();
    List<Report> intact = unconvicted.stream().filter(report -> !report.recovered()).toList();
    Thresholds thresholds = epoch.getThresholds();
    if (convictedCount + intact.size() == thresholds.memberCount()
        || convictedCount + intact.stream().filter(this::isConsistent).count()
            >= thresholds.agreementThreshold()) {
      return Certainty.DECIDED;
    }
    // Once everyone has reported, no honest member can be missing the window.
    return convictedCount + unconvicted.size() == thresholds.memberCount()
            || unconvicted.stream().allMatch(this::isConsistent)
        ? Certainty.CONSISTENT
        : Certainty.DISPUTED;
  }

  /** Returns whether report omits the highest proof, or ends between it and the base. */
  private boolean isConsistent(Report report) {
    ReportedChain chain = ReportedChain.createChain(epoch, report);
    return !chain.containsUpdate(path.getFirst())
        || path.stream()
            .anyMatch(
                update -> update.height() == chain.getHeadHeight() && chain.containsUpdate(update));
  }
}
