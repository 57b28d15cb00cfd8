package org.tarnwell.settlement;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.Limits;
import org.tarnwell.protocol.chain.EpochRecord;
import org.tarnwell.protocol.chain.Report;
import org.tarnwell.protocol.chain.Seat;
import org.tarnwell.protocol.chain.SignedReport;
import org.tarnwell.protocol.crypto.Hashing;
import org.tarnwell.protocol.crypto.SignatureCheck;
import org.tarnwell.protocol.crypto.Verifier;
import org.tarnwell.protocol.update.Header;
import org.tarnwell.protocol.update.UpdateId;
import org.tarnwell.protocol.verification.QuorumChecks;

/**
 * The one rule for whether a report is valid for an epoch. It ignores the secret, because a member
 * could invalidate a report that its peers hold by committing to another secret later.
 */
public final class ReportChecks {
  private ReportChecks() {}

  public static boolean isValid(SignedReport report, EpochRecord epoch, Verifier verifier) {
    List<SignatureCheck> checks = listChecks(report, epoch);
    return checks != null && checks.stream().allMatch(verifier::verifySignature);
  }

  /** Returns the signature checks that decide signed, or null if it is invalid without them. */
  public static @Nullable List<SignatureCheck> listChecks(SignedReport signed, EpochRecord epoch) {
    Report report = signed.report();
    Seat seat = epoch.findSeat(report.member());
    if (seat == null || !isWellFormed(report, epoch)) {
      return null;
    }
    List<SignatureCheck> checks = new ArrayList<>();
    checks.add(new SignatureCheck(seat.key(), Hashing.hashRecord(report), signed.signature()));
    if (report.proof() != null) {
      List<SignatureCheck> proofChecks = QuorumChecks.listChecksIgnoringEnd(report.proof(), epoch);
      if (proofChecks == null) {
        return null;
      }
      checks.addAll(proofChecks);
    }
    return checks;
  }

  private static boolean isWellFormed(Report report, EpochRecord epoch) {

    UpdateId invalid = report.invalidUpdate();
    Header handover = report.handover();
    return report.ledger() == epoch.ledger()
        && report.epoch() == epoch.epoch()
        && report.hashes().size() <= Limits.MAX_UNCERTIFIED_UPDATES
        && report.notVoting().size() <= epoch.members().size()
        && (invalid == null
            || (invalid.ledger() == epoch.ledger() && invalid.epoch() == epoch.epoch()))
        && (handover == null || (handover.handoverEpoch() != 0 && isHead(handover, report)));
  }

  private static boolean isHead(Header header, Report report) {
    return report.hashes().isEmpty()
        ? report.proof() != null && report.proof().header().equals(header)
        : report.hashes().getLast().equals(Hashing.hashRecord(header));
  }
}
