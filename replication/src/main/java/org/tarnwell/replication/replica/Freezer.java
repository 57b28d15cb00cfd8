package org.tarnwell.replication.replica;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.Limits;
import org.tarnwell.protocol.chain.EpochRecord;
import org.tarnwell.protocol.chain.Report;
import org.tarnwell.protocol.chain.SignedReport;
import org.tarnwell.protocol.chain.Takeover;
import org.tarnwell.protocol.chain.TakeoverOutcome;
import org.tarnwell.protocol.chain.Transaction;
import org.tarnwell.protocol.chain.Verdict;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.crypto.Hashing;
import org.tarnwell.protocol.update.Header;
import org.tarnwell.protocol.update.QuorumProof;
import org.tarnwell.protocol.update.UpdateId;
import org.tarnwell.replication.context.NodeContext;
import org.tarnwell.replication.message.Accusation;
import org.tarnwell.replication.message.PeerMessage;
import org.tarnwell.settlement.Lottery;
import org.tarnwell.settlement.ReportChecks;
import org.tarnwell.settlement.TakeoverRules;

/** Turns accusations and evidence into a freeze, and brings the members' reports to the chain. */
final class Freezer {
  private static final int ACCUSATION_LIFETIME_BLOCKS = 2;

  /** How long reports are held back for a takeover in one transaction. */
  private static final int CLAIM_WAIT_TICKS = 3;

  private final EpochSession session;
  private final Replica replica;
  private final NodeContext context;
  private final Map<Integer, Accusation.Signed> accusations = new TreeMap<>();
  private final Map<Integer, SignedReport> reports = new TreeMap<>();
  private boolean isReportDue;
  private boolean isReportSyncing;
  private int reportedTickCount;
  private int submittedReportCount;
  private long claimedAtHeight = -1;

  Freezer(EpochSession session) {
    this.session = session;
    this.replica = session.replica;
    this.context = session.context;
    SignedReport own = session.getState().report();
    if (own != null) {
      reports.put(context.self(), own);
    }
    isReportDue = session.getState().freeze() != null;
  }

  void accuseOperator(Accusation.Kind kind) {
    if (session.roster.countAnswers() < session.thresholds.majority()) {
      return;
    }
    long expiry = context.chain().getHeight() + ACCUSATION_LIFETIME_BLOCKS;
    Accusation accusation = new Accusation(replica.id, session.epoch, context.self(), kind, expiry);
    Accusation.Signed signed = new Accusation.Signed(accusation, context.signRecord(accusation));
    if (accusations.put(context.self(), signed) == null) {
      context.host().logEvent("accusation", replica.id, "epoch=" + session.epoch + " kind=" + kind);
    }
    context.broadcastMessage(session.members, new PeerMessage.Accuse(replica.id, List.of(signed)));
    freezeIfAccused();
  }

  void onAccusations(List<Accusation.Signed> received) {
    if (received.size() > session.members.size() || session.isFrozen()) {
      return;
    }
    for (Accusation.Signed signed : received) {
      Accusation accusation = signed.accusation();
      Accusation.Signed held = accusations.get(accusation.member());
      if (accusation.ledger() == replica.id
          && accusation.epoch() == session.epoch
          && session.members.contains(accusation.member())
          && accusation.expiry() >= context.chain().getHeight()
          && !signed.equals(held)
          && (held == null || accusation.expiry() >= held.accusation().expiry())
          && context.verifySignature(accusation.member(), accusation, signed.signature())) {
        accusations.put(accusation.member(), signed);
      }
    }
    freezeIfAccused();
  }

  /** Returns how many members accuse or have reported. */
  int countAccusers() {
    Set<Integer> accusers = new HashSet<>(accusations.keySet());
    accusers.addAll(reports.keySet());
    return accusers.size();
  }

  private void freezeIfAccused() {
    if (countAccusers() >= session.thresholds.majority()) {
      freezeEpoch(Verdict.BLAMELESS, null);
    }
  }

  /** Stops voting for good. A later call can only raise the verdict of a report not yet signed. */
  void freezeEpoch(Verdict verdict, @Nullable UpdateId invalidUpdate) {
    EpochState.Freeze earlier = session.getState().freeze();
    if (session.isClosed() || (earlier != null && earlier.verdict().compareTo(verdict) >= 0)) {
      return;
    }
    List<Integer> notVoting =
        session.detector == null ? List.of() : session.detector.listNotVoting();
    session.setState(
        session
            .getState()
            .withFreeze(
                new EpochState.Freeze(
                    verdict, invalidUpdate, earlier == null ? notVoting : earlier.notVoting())));
    if (earlier == null) {
      context.host().logEvent("freeze", replica.id, "epoch=" + session.epoch);
      repeatAccusations();
      replica.deferredChecks.checkAll();
      // The heartbeats make every member fetch the longest chain before it reports.
      session.roster.broadcastStatus();
      context
          .host()
          .scheduleTask(
              context.getTickMicros() / 2,
              () -> {
                isReportDue = true;
                signReport();
              });
    }
  }

  private void repeatAccusations() {
    if (!accusations.isEmpty() && session.isMember()) {
      context.broadcastMessage(
          session.members, new PeerMessage.Accuse(replica.id, List.copyOf(accusations.values())));
    }
  }

  /** Signs this member's one report, once it is frozen and able to. */
  void signReport() {
    EpochState state = session.getState();
    EpochState.Freeze freeze = state.freeze();
    if (freeze == null
        || !isReportDue
        || !session.isMember()
        || session.isClosed()
        || state.report() != null
        || listReporters().contains(context.self())
        || replica.findFinalUpdate(session.getRecord()) != null
        || session.roster.countAnswers() < session.thresholds.majority()
        || (state.amnesia() && !session.roster.hasRecovered())) {
      return;
    }
    if (replica.deferredChecks.getCheckedHeight() < replica.head.getHeight()) {
      replica.deferredChecks.checkAll();
      return;
    }
    List<Hash> hashes = new ArrayList<>();
    Header last = listHashesAfterProof(hashes);
    Report report =
        new Report(
            replica.id,
            session.epoch,
            context.self(),
            state.proof(),
            hashes,
            last != null && last.handoverEpoch() != 0 ? last : null,
            decideVerdict(freeze),
            freeze.invalidUpdate(),
            freeze.notVoting(),
            state.amnesia(),
            Lottery.deriveSecret(context.settings().signer(), replica.id, session.epoch));
    SignedReport signed = new SignedReport(report, context.signRecord(report));
    session.setState(state.withReport(signed));
    isReportSyncing = true;
    context
        .host()
        .syncStore(
            () -> {
              isReportSyncing = false;
              context.host().logEvent("report", replica.id, "verdict=" + report.verdict());
              context.broadcastMessage(
                  session.participants, new PeerMessage.Reports(replica.id, List.of(signed)));
              addReport(signed);
            });
  }

  /** Adds the hashes from the proof to the head, and returns the last header that they name. */
  private @Nullable Header listHashesAfterProof(List<Hash> hashes) {
    QuorumProof proof = session.findProof();
    Header last = proof == null ? null : proof.header();
    long proofHeight = session.getProofHeight();
    UpdateId start = session.getRecord().start();
    Hash parent = last != null ? Hashing.hashRecord(last) : start != null ? start.hash() : null;
    for (int offset = 1; offset <= Limits.MAX_UNCERTIFIED_UPDATES; offset++) {
      Header header = replica.head.findHeader(proofHeight + offset);
      if (header == null
          || header.epoch() != session.epoch
          || (parent != null && !header.parent().equals(parent))) {
        break;
      }
      last = header;
      parent = Hashing.hashRecord(header);
      hashes.add(parent);
    }
    return last;
  }

  /** Returns only what this member observed or verified. */
  private Verdict decideVerdict(EpochState.Freeze freeze) {
    if (freeze.verdict() == Verdict.FRAUD || context.duties().isConvicted(session.operator)) {
      return Verdict.FRAUD;
    }
    Set<Integer> blaming = new HashSet<>();
    accusations.forEach(
        (member, signed) -> {
          if (signed.accusation().kind() != Accusation.Kind.STALL) {
            blaming.add(member);
          }
        });
    reports.forEach(
        (member, signed) -> {
          if (signed.report().verdict() != Verdict.BLAMELESS) {
            blaming.add(member);
          }
        });
    boolean isObserved = session.detector != null && session.detector.isOperatorUnresponsive();
    return isObserved || blaming.size() >= session.thresholds.majority()
        ? Verdict.UNRESPONSIVE
        : Verdict.BLAMELESS;
  }

  void onReports(List<SignedReport> received) {
    if (received.size() > session.members.size()) {
      return;
    }
    for (SignedReport signed : received) {
      Report report = signed.report();
      if (report.ledger() != replica.id
          || report.epoch() != session.epoch
          || reports.containsKey(report.member())
          || !ReportChecks.isValid(signed, session.getRecord(), context.settings().verifier())) {
        continue;
      }
      if (report.member() == context.self()) {
        // Only a rolled-back disk lacks its own report.
        session.setState(session.getState().withReport(signed));
        freezeEpoch(Verdict.BLAMELESS, null);
      }
      if (report.proof() != null) {
        replica.offerProof(report.proof());
      }
      addReport(signed);
    }
  }

  private void addReport(SignedReport signed) {
    reports.put(signed.report().member(), signed);
    freezeIfAccused();
    submitReports();
    session.reconfigurer.endorsePlans();
  }

  void onClaimed(int peer) {
    TakeoverOutcome outcome = findOutcome();
    if (outcome != null && outcome.ranking().indexOf(peer) == 0 && claimedAtHeight < 0) {
      claimedAtHeight = context.chain().getHeight();
    }
  }

  void onChainAdvanced() {
    long height = context.chain().getHeight();
    if (!session.isFrozen()) {
      accusations.values().removeIf(signed -> signed.accusation().expiry() < height);
    }
    if (context.duties().isConvicted(session.operator) && session.hasStarted()) {
      freezeEpoch(Verdict.FRAUD, null);
    } else if (session.getRecord().state() == EpochRecord.State.FROZEN) {
      freezeEpoch(Verdict.BLAMELESS, null);
    }
    submittedReportCount = 0;
    submitReports();
  }

  void onTick(boolean isHeartbeat) {
    signReport();
    if (reports.isEmpty() || session.isClosed()) {
      return;
    }
    if (reports.size() >= session.thresholds.majority()) {
      reportedTickCount++;
    }
    if (isHeartbeat && !isReportSyncing && replica.findFinalUpdate(session.getRecord()) == null) {
      repeatAccusations();
      context.broadcastMessage(
          session.participants, new PeerMessage.Reports(replica.id, listReports()));
    }
    submitReports();
  }

  /** Submits the reports that the chain lacks, unless a claim is expected to carry them. */
  private void submitReports() {
    EpochRecord.State epochState = session.getRecord().state();
    List<Integer> reporters = listReporters();
    List<SignedReport> missing =
        reports.values().stream()
            .filter(signed -> !reporters.contains(signed.report().member()))
            .toList();
    if (missing.size() <= submittedReportCount
        || session.isClosed()
        || replica.findFinalUpdate(session.getRecord()) != null) {
      return;
    }
    if (epochState == EpochRecord.State.FROZEN
        || (epochState == EpochRecord.State.ACTIVE
            && missing.size() >= session.thresholds.majority()
            && !isClaimExpected())) {
      submittedReportCount = missing.size();
      context.host().submitTransaction(new Transaction.Freeze(missing));
    }
  }

  private boolean isClaimExpected() {
    if (claimedAtHeight >= 0) {
      return claimedAtHeight == context.chain().getHeight();
    }
    if (reportedTickCount >= CLAIM_WAIT_TICKS) {
      return false;
    }
    return session.members.stream()
            .anyMatch(member -> !reports.containsKey(member) && session.roster.isAlive(member))
        || findOutcome() != null;
  }

  private List<Integer> listReporters() {
    Takeover takeover = findTakeover();
    return takeover == null ? List.of() : takeover.reporters();
  }

  private @Nullable Takeover findTakeover() {
    return session.getRecord().state() == EpochRecord.State.FROZEN
        ? replica.getRecord().takeover()
        : null;
  }

  /** Returns the chain's outcome, or the one that it would reach at once from the held reports. */
  @Nullable TakeoverOutcome findOutcome() {
    Takeover takeover = findTakeover();
    if (takeover != null) {
      return takeover.outcome();
    }
    if (reports.size() < session.members.size()
        || session.getRecord().state() != EpochRecord.State.ACTIVE) {
      return null;
    }
    return TakeoverRules.predictOutcome(
        context.chain(),
        session.getRecord(),
        reports.values().stream().map(SignedReport::report).toList());
  }

  /** Returns whether the rank may claim in the next block. */
  boolean isTurnOpen(TakeoverOutcome outcome, int rank) {
    return findTakeover() == null
        ? rank == 0
        : TakeoverRules.isTurnOpen(outcome, rank, context.chain().getHeight());
  }

  @Nullable SignedReport findReport(int member) {
    return reports.get(member);
  }

  List<SignedReport> listReports() {
    return List.copyOf(reports.values());
  }
}
