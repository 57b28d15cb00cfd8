package org.tarnwell.settlement;

import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.chain.EndorsedBase;
import org.tarnwell.protocol.chain.Endorsement;
import org.tarnwell.protocol.chain.EpochRecord;
import org.tarnwell.protocol.chain.Report;
import org.tarnwell.protocol.chain.TakeoverOutcome.BaseSource;
import org.tarnwell.protocol.crypto.Hashing;
import org.tarnwell.protocol.update.Header;
import org.tarnwell.protocol.update.QuorumProof;
import org.tarnwell.protocol.update.UpdateId;
import org.tarnwell.protocol.verification.QuorumChecks;

/** Decides at which update a frozen epoch ends. No timeout replaces a member's missing report. */
final class Bases {
  /** How long anyone may add certificates before the chain itself selects the base. */
  static final int CERTIFICATE_BLOCKS = 3;

  /** The window of agreeing reports in formats 2 and 3. */
  private static final int CONSISTENT_WINDOW_BLOCKS = 3;

  /** handoverEpoch is that of base's header, or 0 if base is of an earlier epoch. */
  record Decision(UpdateId base, int handoverEpoch, BaseSource source) {}

  private final ChainState state;
  private final SignatureCache signatures;

  Bases(ChainState state, SignatureCache signatures) {
    this.state = state;
    this.signatures = signatures;
  }

  /** Refuses endorsed unless a majority of epoch signed it, and its base can be epoch's end. */
  void requireValid(EndorsedBase endorsed, EpochRecord epoch) {
    Endorsement endorsement = endorsed.endorsement();
    UpdateId base = endorsement.base();
    UpdateId start = Objects.requireNonNull(epoch.start());
    boolean isOwnUpdate =
        base.ledger() == epoch.ledger()
            && base.epoch() == epoch.epoch()
            && base.height() > start.height();
    if (!isOwnUpdate && !(base.equals(start) && endorsement.handoverEpoch() == 0)) {
      throw new RefusedException(
          "expected start=%s without a handover, or a later update of epoch=%d: %s"
              .formatted(start, epoch.epoch(), endorsement));
    }
    int majority = epoch.getThresholds().majority();
    if (endorsed.signatures().size() < majority) {
      throw new RefusedException(
          "endorsementCount=" + endorsed.signatures().size() + " is below majority=" + majority);
    }
    signatures.requireValid(
        QuorumChecks.listMemberChecks(
            Hashing.hashRecord(endorsement), endorsed.signatures(), epoch),
        "endorsement");
  }

  /**
   * Returns whether base would void a certificate of the ledger or of reports, which only a
   * dishonest majority endorses. A higher lock is no obstacle: it may have been hidden.
   */
  static boolean voidsCertificate(UpdateId base, LedgerState ledger, List<Report> reports) {
    return streamCertifiedUpdates(ledger, reports)
        .anyMatch(certified -> certified.height() > base.height() || certified.conflictsWith(base));
  }

  /** Returns whether a report's lock is above every certificate that the chain holds. */
  static boolean hasUncertifiedLock(LedgerState ledger) {
    long provenHeight = ledger.getHighestProvenHeight();
    return streamCertifiedUpdates(ledger, ledger.reports)
        .allMatch(certified -> certified.height() < provenHeight);
  }

  private static Stream<UpdateId> streamCertifiedUpdates(LedgerState ledger, List<Report> reports) {
    return Stream.concat(
        Stream.of(ledger.certified),
        reports.stream()
            .map(Report::proof)
            .filter(QuorumProof.Certificate.class::isInstance)
            .map(certificate -> Objects.requireNonNull(certificate).header().computeId()));
  }

  /** Returns the endorsement that the chain took, unless a later certificate has overruled it. */
  static @Nullable Endorsement findEndorsement(LedgerState ledger) {
    Endorsement endorsement = ledger.endorsement;
    return endorsement == null || voidsCertificate(endorsement.base(), ledger, ledger.reports)
        ? null
        : endorsement;
  }

  /** Returns the members that have neither an intact report on the chain nor been declared lost. */
  static List<Integer> listAwaitedMembers(LedgerState ledger) {
    return ledger.getCurrentEpoch().listMembers().stream()
        .filter(member -> !ledger.hasIntactReport(member) && !ledger.lostMembers.contains(member))
        .toList();
  }

  /** Returns the base of the frozen ledger in the block in progress, or null if it must wait. */
  @Nullable Decision findDecision(LedgerState ledger) {
    if (ledger.outcome != null) {
      return new Decision(ledger.outcome.base(), 0, BaseSource.TIMEOUT);
    }
    if (!state.requiresEndorsements()) {
      return findTimedDecision(ledger);
    }
    Endorsement endorsement = findEndorsement(ledger);
    if (endorsement != null) {
      return new Decision(endorsement.base(), endorsement.handoverEpoch(), BaseSource.ENDORSEMENTS);
    }
    if (ledger.completedAt == 0
        || state.getNextHeight() < ledger.completedAt + CERTIFICATE_BLOCKS) {
      return null;
    }
    boolean hasAllReports = hasAllReports(state, ledger);
    if (state.hasFormatFiveRules() && !hasAllReports) {
      // A handover starts a new epoch too, because only that holds the channels.
      UpdateId selected = Recoveries.findSelectedBase(ledger);
      return selected == null ? null : new Decision(selected, 0, BaseSource.DECLARATION);
    }
    EpochRecord epoch = ledger.getCurrentEpoch();
    return createDecision(
        epoch,
        BaseSelection.selectFromIntactReports(
            epoch, ledger.certified, ledger.reports, member -> isExcluded(state, ledger, member)),
        hasAllReports ? BaseSource.ALL_REPORTS : BaseSource.DECLARATION);
  }

  static boolean hasAllReports(ChainState state, LedgerState ledger) {
    return ledger.getCurrentEpoch().listMembers().stream()
        .allMatch(member -> ledger.hasIntactReport(member) && !isExcluded(state, ledger, member));
  }

  /** Otherwise a withholder could answer its declaration with a report that omits a commit. */
  private static boolean isExcluded(ChainState state, LedgerState ledger, int member) {
    return ledger.lostMembers.contains(member) && state.isConvicted(member);
  }

  /** The rule of formats 2 and 3, under which their blocks replay. */
  private @Nullable Decision findTimedDecision(LedgerState ledger) {
    EpochRecord epoch = ledger.getCurrentEpoch();
    BaseSelection selection = new BaseSelection(epoch, ledger.certified, ledger.reports);
    int windowBlocks =
        switch (selection.computeCertainty(state::isConvicted)) {
          case DECIDED -> 0;
          case CONSISTENT -> CONSISTENT_WINDOW_BLOCKS;
          case DISPUTED -> state.getNetworkParameters().disputeBlocks();
        };
    return state.getNextHeight() < ledger.timerStartedAt + windowBlocks
        ? null
        : createDecision(epoch, selection, BaseSource.TIMEOUT);
  }

  private static Decision createDecision(
      EpochRecord epoch, BaseSelection selection, BaseSource source) {
    Header header = selection.findBaseHeader();
    return new Decision(
        selection.getBase(),
        header == null || header.epoch() != epoch.epoch() ? 0 : header.handoverEpoch(),
        source);
  }
}
