package org.tarnwell.lab.byzantine;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.chain.Accusation;
import org.tarnwell.protocol.chain.Endorsement;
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
 * first majority of reports that it sees, so that the window opens without the others. It shows
 * each member an endorsement of the epoch's start, and then of that member's own selection.
 */
final class ReportAttack implements Attack {
  private record EpochKey(int ledger, int epoch) {}

  private final AttackContext context;
  private final ReportSplicer splicer = new ReportSplicer();
  private final Map<EpochKey, SortedMap<Integer, SignedReport>> collectedReports = new HashMap<>();

  /** With their recipients. Two liars would otherwise answer each other without end. */
  private final Set<Map.Entry<Integer, Endorsement>> echoedEndorsements = new HashSet<>();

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
    if (context.isEnabled(Behavior.FALSE_REPORT)) {
      splicer.onMessage(peer, message);
    }
    if (message instanceof PeerMessage.Reports reports) {
      reports.reports().forEach(this::collectReport);
    } else if (message instanceof PeerMessage.Endorse endorse
        && isLiar(endorse.ledger(), endorse.endorsement().epoch())
        && echoedEndorsements.add(Map.entry(peer, endorse.endorsement()))) {
      context.sendMessage(peer, signEndorsement(endorse.endorsement()));
    }
    return message;
  }

  @Override
  public @Nullable PeerMessage filterOutbound(int peer, PeerMessage message) {
    boolean suppressed =
        switch (message) {
          case PeerMessage.Reports reports ->
              reports.reports().stream().anyMatch(this::isSuppressed);
          case PeerMessage.Endorse(int ledger, Endorsement endorsement, var _) ->
              isLiar(ledger, endorsement.epoch())
                  || context.findCorruptSeat(Behavior.WITHHOLD_REVEAL, ledger, endorsement.epoch())
                      != null;
          case PeerMessage.RelayLock relay -> isLiar(relay.ledger(), relay.lock().update().epoch());
          case PeerMessage.Branch branch ->
              branch.headers().stream().anyMatch(header -> isLiar(header.ledger(), header.epoch()));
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

  private boolean isLiar(int ledger, int epoch) {
    return context.findCorruptSeat(Behavior.FALSE_REPORT, ledger, epoch) != null;
  }

  private PeerMessage signEndorsement(Endorsement endorsement) {
    return new PeerMessage.Endorse(
        endorsement.ledger(), endorsement, context.signRecord(endorsement));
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
      reports.put(context.getOperatorId(), createFalseReport(epoch, report, 0));
      for (int member : epoch.listMembers()) {
        SignedReport lie = createFalseReport(epoch, report, member);
        context.sendMessage(member, new PeerMessage.Reports(epoch.ledger(), List.of(lie)));
      }
      if (epoch.start() != null) {
        context.sendToMembers(epoch, signEndorsement(Endorsement.createEndorsement(epoch, null)));
      }
    }
    if (reports.putIfAbsent(report.member(), signed) == null
        && reports.size() == epoch.getThresholds().majority()) {
      context.host.submitTransaction(new Transaction.Freeze(List.copyOf(reports.values())));
    }
  }

  private SignedReport createFalseReport(EpochRecord epoch, Report firstSeen, int recipient) {
    FalseHead head = context.collusion.chooseFalseHead(epoch);
    List<Hash> invented = List.of(Hashing.hashBytes(epoch.operatorKey().getArray()));
    List<Hash> hashes =
        switch (head) {
          case ECHOED -> firstSeen.hashes();
          case START -> List.of();
          case INVENTED -> invented;
          case TRUNCATED ->
              firstSeen.hashes().subList(0, Math.max(0, firstSeen.hashes().size() - 1));
          case SPLIT -> recipient % 2 == 0 ? firstSeen.hashes() : invented;
          case SPLICED -> splicer.listHashes(epoch, recipient);
        };
    boolean accusing = context.isEnabled(Behavior.FALSE_ACCUSATION);
    Report report =
        new Report(
            epoch.ledger(),
            epoch.epoch(),
            context.getOperatorId(),
            switch (head) {
              case START -> null;
              case SPLICED -> splicer.findProof(epoch);
              default -> firstSeen.proof();
            },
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
