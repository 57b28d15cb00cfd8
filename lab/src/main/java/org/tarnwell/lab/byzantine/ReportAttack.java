package org.tarnwell.lab.byzantine;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.chain.Accusation;
import org.tarnwell.protocol.chain.EpochRecord;
import org.tarnwell.protocol.chain.Report;
import org.tarnwell.protocol.chain.SignedAccusation;
import org.tarnwell.protocol.chain.SignedReport;
import org.tarnwell.protocol.chain.Transaction;
import org.tarnwell.protocol.chain.Verdict;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.crypto.Hashing;
import org.tarnwell.replication.message.PeerMessage;
import org.tarnwell.settlement.Lottery;

/**
 * A member that accuses without cause, withholds its report, or lies in it. A liar submits the
 * first majority of reports that it sees, so that the window opens without the others.
 */
final class ReportAttack implements Attack {
  private record EpochKey(int ledger, int epoch) {}

  private final AttackContext context;
  private final Map<EpochKey, SortedMap<Integer, SignedReport>> collectedReports = new HashMap<>();

  ReportAttack(AttackContext context) {
    this.context = context;
  }

  @Override
  public void advanceAttack() {
    for (EpochRecord epoch : context.listHostedEpochs()) {
      if (epoch.state() == EpochRecord.State.ACTIVE
          && context.findCorruptSeat(Behavior.FALSE_ACCUSATION, epoch.ledger(), epoch.epoch())
              != null) {
        accuseParticipant(epoch, epoch.operator(), Accusation.Kind.SILENCE);
        accuseParticipant(epoch, epoch.operator(), Accusation.Kind.STALL);
        epoch.listMembers().stream()
            .filter(
                member ->
                    member != context.getOperatorId()
                        && !context.collusion.isAccomplice(epoch, member))
            .forEach(member -> accuseParticipant(epoch, member, Accusation.Kind.ABSENCE));
      }
      SortedMap<Integer, SignedReport> reports =
          collectedReports.get(new EpochKey(epoch.ledger(), epoch.epoch()));
      if (reports != null && epoch.state() == EpochRecord.State.FROZEN) {
        context.host.submitTransaction(
            new Transaction.Freeze(
                List.of(Objects.requireNonNull(reports.get(context.getOperatorId())))));
      }
    }
  }

  @Override
  public @Nullable PeerMessage filterInbound(int peer, PeerMessage message) {
    if (message instanceof PeerMessage.Reports reports) {
      reports.reports().forEach(this::collectReport);
    }
    return message;
  }

  @Override
  public @Nullable PeerMessage filterOutbound(int peer, PeerMessage message) {
    boolean suppressed =
        switch (message) {
          case PeerMessage.Reports reports ->
              reports.reports().stream().anyMatch(this::isSuppressed);
          case PeerMessage.Accuse accuse ->
              accuse.accusations().stream()
                  .map(SignedAccusation::accusation)
                  .anyMatch(
                      accusation ->
                          context.findCorruptSeat(
                                  Behavior.FALSE_REPORT, accusation.ledger(), accusation.epoch())
                              != null);
          default -> false;
        };
    return suppressed ? null : message;
  }

  @Override
  public @Nullable Transaction filterTransaction(Transaction transaction) {
    boolean suppressed =
        switch (transaction) {
          case Transaction.Freeze freeze -> freeze.reports().stream().anyMatch(this::isSuppressed);
          case Transaction.Reveal reveal ->
              context.findCorruptSeat(Behavior.WITHHOLD_REVEAL, reveal.ledger(), reveal.epoch())
                  != null;
          case Transaction.AddCertificate added ->
              context.findCorruptSeat(
                      Behavior.FALSE_REPORT,
                      added.certificate().header().ledger(),
                      added.certificate().header().epoch())
                  != null;
          default -> false;
        };
    return suppressed ? null : transaction;
  }

  private void accuseParticipant(EpochRecord epoch, int accused, Accusation.Kind kind) {
    Accusation accusation =
        new Accusation(
            epoch.ledger(),
            epoch.epoch(),
            context.getOperatorId(),
            accused,
            kind,
            context.getChain().getHeight() + 2);
    context.sendToMembers(
        epoch,
        new PeerMessage.Accuse(
            epoch.ledger(),
            List.of(new SignedAccusation(accusation, context.signRecord(accusation)))));
  }

  /** A liar relays no honest report; a withholder hides only its own. */
  private boolean isSuppressed(SignedReport signed) {
    Report report = signed.report();
    return context.findCorruptSeat(Behavior.FALSE_REPORT, report.ledger(), report.epoch()) != null
        || (report.member() == context.getOperatorId()
            && context.findCorruptSeat(Behavior.WITHHOLD_REVEAL, report.ledger(), report.epoch())
                != null);
  }

  private void collectReport(SignedReport signed) {
    Report report = signed.report();
    EpochRecord epoch =
        context.findCorruptSeat(Behavior.FALSE_REPORT, report.ledger(), report.epoch());
    if (epoch == null || report.member() == context.getOperatorId()) {
      return;
    }
    SortedMap<Integer, SignedReport> reports =
        collectedReports.computeIfAbsent(
            new EpochKey(epoch.ledger(), epoch.epoch()), _ -> new TreeMap<>());
    if (reports.isEmpty()) {
      SignedReport lie = createFalseReport(epoch, report);
      reports.put(context.getOperatorId(), lie);
      context.sendToMembers(epoch, new PeerMessage.Reports(epoch.ledger(), List.of(lie)));
    }
    if (reports.putIfAbsent(report.member(), signed) == null
        && reports.size() == epoch.getThresholds().majority()) {
      context.host.submitTransaction(new Transaction.Freeze(List.copyOf(reports.values())));
    }
  }

  private SignedReport createFalseReport(EpochRecord epoch, Report firstSeen) {
    FalseHead head = context.collusion.chooseFalseHead(epoch);
    List<Hash> hashes =
        switch (head) {
          case ECHOED -> firstSeen.hashes();
          case START -> List.of();
          case INVENTED -> List.of(Hashing.hashBytes(epoch.operatorKey().getArray()));
        };
    boolean accusing = context.isEnabled(Behavior.FALSE_ACCUSATION);
    Report report =
        new Report(
            epoch.ledger(),
            epoch.epoch(),
            context.getOperatorId(),
            head == FalseHead.START ? null : firstSeen.proof(),
            hashes,
            head == FalseHead.ECHOED ? firstSeen.handover() : null,
            accusing ? Verdict.UNRESPONSIVE : Verdict.BLAMELESS,
            null,
            epoch.listMembers().stream()
                .filter(member -> accusing && member != context.getOperatorId())
                .toList(),
            false,
            context.isEnabled(Behavior.WITHHOLD_REVEAL)
                ? null
                : Lottery.deriveSecret(context.settings.signer(), epoch.ledger(), epoch.epoch()));
    return new SignedReport(report, context.signRecord(report));
  }
}
