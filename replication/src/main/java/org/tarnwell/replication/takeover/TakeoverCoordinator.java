package org.tarnwell.replication.takeover;

import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.chain.Accusation;
import org.tarnwell.protocol.chain.EndorsedBase;
import org.tarnwell.protocol.chain.EpochRecord;
import org.tarnwell.protocol.chain.EpochRequest;
import org.tarnwell.protocol.chain.LedgerRecord;
import org.tarnwell.protocol.chain.Report;
import org.tarnwell.protocol.chain.SignedAccusation;
import org.tarnwell.protocol.chain.SignedReport;
import org.tarnwell.protocol.chain.Takeover;
import org.tarnwell.protocol.chain.Transaction;
import org.tarnwell.protocol.chain.Vacancy;
import org.tarnwell.protocol.chain.Verdict;
import org.tarnwell.protocol.update.Thresholds;
import org.tarnwell.protocol.update.UpdateId;
import org.tarnwell.replication.consensus.EpochState;
import org.tarnwell.replication.consensus.SigningRules;
import org.tarnwell.replication.context.Deadline;
import org.tarnwell.replication.context.NodeContext;
import org.tarnwell.replication.detection.PeerTable;
import org.tarnwell.replication.host.NodeStatus;
import org.tarnwell.replication.log.LedgerHead;
import org.tarnwell.replication.message.LockId;
import org.tarnwell.replication.message.PeerMessage;
import org.tarnwell.replication.sync.BranchFetcher;
import org.tarnwell.replication.sync.LogWriter;
import org.tarnwell.replication.witness.WitnessReader;
import org.tarnwell.replication.witness.WitnessWriter;
import org.tarnwell.settlement.ReportChecks;

/**
 * A participant's dealings with the chain about one epoch (docs/protocol-freeze.md): it accuses,
 * freezes, gathers the reports and the endorsed base and submits them, and asks for a new epoch.
 * The chain does the rest.
 */
public final class TakeoverCoordinator {

  private final NodeContext context;
  private final LedgerHead log;
  private final SigningRules rules;
  private final PeerTable peers;

  private final LogWriter writer;
  private final WitnessWriter witnessWriter;
  private final Thresholds thresholds;
  private final AccusationPool accusations;

  /** The reports that are durable at their signers, so this node's own only after its sync. */
  private final ReportPool reports = new ReportPool();

  private final BaseEndorser endorser;

  /** Expires when this node has been unable to do its part in the epoch for long. */
  private final Deadline renewal;

  // These cover the submissions since the last block.
  private int submittedReportCount;
  private boolean hasSubmittedBase;

  private long requestedAtHeight = -1;
  private int waitTickCount;
  private NodeStatus.@Nullable FreezeWait loggedWait;

  public TakeoverCoordinator(
      NodeContext context,
      LedgerHead log,
      SigningRules rules,
      PeerTable peers,
      LogWriter writer,
      WitnessWriter witnessWriter,
      WitnessReader witnesses,
      BranchFetcher fetcher) {
    this.context = context;
    this.log = log;
    this.rules = rules;
    this.peers = peers;

    this.writer = writer;
    this.witnessWriter = witnessWriter;
    renewal = new Deadline(peers.getClock(), context.getTimeouts().getAbsenceMicros());
    thresholds = rules.getRecord().getThresholds();
    accusations = new AccusationPool(context, log.getEpochs(), rules.getRecord());
    endorser = new BaseEndorser(context, log, rules, reports, witnesses, fetcher);
    SignedReport own = rules.getState().report();
    if (own != null) {
      reports.addReport(own);
    }
  }

  /** Accuses a participant, unless the chain has already acted on that. */
  public void accuseParticipant(int accused, Accusation.Kind kind) {
    LedgerRecord ledger = log.getEpochs().getRecord();
    boolean isRedundant =
        switch (kind) {
          case STALL, MISSING_VOTES -> rules.isFrozen();
          case ABSENCE -> ledger.isRemovalPending(accused);
          case SILENCE, CENSORSHIP ->
              ledger.vacancy() != null && ledger.vacancy().cause() != Vacancy.Cause.RESIGNATION;
        };
    if (rules.isMember()
        && !isRedundant
        && peers.countAnswers() >= thresholds.majority()
        && (kind == Accusation.Kind.STALL
            || rules.getRecord().state() == EpochRecord.State.ACTIVE)) {
      accusations.accuseParticipant(accused, kind);
      freezeIfAccused();
    }
  }

  /**
   * Returns whether the chain shows too few members to commit: the others are absent, or have left
   * a removal unanswered for a block.
   */
  public boolean doesChainLackVoteThreshold() {
    return rules.getRecord().listMembers().stream()
            .filter(member -> !hasUnansweredRemoval(member))
            .filter(
                member -> !Objects.requireNonNull(context.chain().findOperator(member)).absent())
            .count()
        < thresholds.voteThreshold();
  }

  private boolean hasUnansweredRemoval(int member) {
    return log.getEpochs().getRecord().removals().stream()
        .anyMatch(
            removal ->
                removal.member() == member && removal.requestedAt() < context.chain().getHeight());
  }

  /** Returns whether a freeze would replace member in its first block. */
  private boolean isReplacedByFreeze(int member) {
    return hasUnansweredRemoval(member)
        || context.chain().listOpenEpochs(log.getLedgerId()).getLast().findSeat(member) == null;
  }

  /**
   * Without a write quorum of witnesses, a commit needs every member. The chain first asks the
   * missing one for its presence. A freeze follows as soon as it would replace that member.
   */
  public void accuseBlockingMembers(boolean isChainOnTime) {
    List<Integer> blockingMembers = witnessWriter.listBlockingMembers();
    if (!blockingMembers.isEmpty()) {
      accuseParticipant(
          rules.getRecord().operator(),
          isChainOnTime && blockingMembers.stream().anyMatch(this::isReplacedByFreeze)
              ? Accusation.Kind.STALL
              : Accusation.Kind.MISSING_VOTES);
    }
  }

  public void onAccusations(List<SignedAccusation> received) {
    accusations.offerAccusations(received);
    freezeIfAccused();
  }

  /** Returns how many members accuse the operator or the epoch, or have reported. */
  public int countAccusers() {
    return Math.max(accusations.countAccusers(), reports.listReporters().size());
  }

  private void freezeIfAccused() {
    Set<Integer> accusers = new HashSet<>(reports.listReporters());
    accusations
        .listStallAccusations()
        .forEach(signed -> accusers.add(signed.accusation().accuser()));
    if (accusers.size() >= thresholds.majority() && rules.getState().freeze() == null) {
      freezeEpoch(Verdict.BLAMELESS, null);
    }
  }

  public void freezeEpoch(Verdict verdict, @Nullable UpdateId invalidUpdate) {
    boolean wasFrozen = rules.getState().freeze() != null;
    rules.freezeEpoch(
        new EpochState.Freeze(verdict, invalidUpdate, witnessWriter.listBlockingMembers()));
    if (!wasFrozen) {
      context.host().logEvent("freeze", log.getLedgerId(), "epoch=" + rules.getRecord().epoch());
      renewal.restartTimeout(context.getTimeouts().getAbsenceMicros());
      repeatStallAccusations();
      // The evidence that caused the freeze may still be on its way, and raises the verdict.
      context.host().scheduleTask(context.getTickMicros() / 2, rules::markReportDue);
    }
  }

  private void repeatStallAccusations() {
    List<SignedAccusation> held = accusations.listStallAccusations();
    if (!held.isEmpty()) {
      context.broadcastMessage(
          rules.getRecord().listMembers(), new PeerMessage.Accuse(log.getLedgerId(), held));
    }
  }

  /** Publishes this member's report, which is now durable. */
  public void onOwnReport(SignedReport signed) {
    context.host().logEvent("report", log.getLedgerId(), "verdict=" + signed.report().verdict());
    context.broadcastMessage(
        rules.listParticipants(), new PeerMessage.Reports(log.getLedgerId(), List.of(signed)));
    addReport(signed);
  }

  public void onReports(List<SignedReport> received) {
    for (SignedReport signed :
        received.subList(0, Math.min(received.size(), 2 * thresholds.memberCount()))) {
      Report report = signed.report();
      if (report.ledger() != log.getLedgerId()
          || report.epoch() != rules.getRecord().epoch()
          || !reports.isNew(report)
          || !ReportChecks.isValid(signed, rules.getRecord(), context.settings().verifier())) {
        continue;
      }
      if (report.member() == context.self() && rules.getState().report() == null) {
        rules.restoreReport(signed);
      }
      if (report.proof() != null) {
        writer.offerProof(report.proof());
      }
      addReport(signed);
    }
  }

  private void addReport(SignedReport signed) {
    reports.addReport(signed);
    freezeIfAccused();
  }

  public void onEndorsement(int peer, PeerMessage.Endorse message) {
    endorser.onEndorsement(peer, message);
  }

  public void onRelayedLock(LockId lock) {
    endorser.onRelayedLock(lock);
  }

  /** Endorses and submits what the event has made due. */
  public void advanceFreeze() {
    if (!reports.listReporters().isEmpty()) {
      endorser.advanceEndorsement();
      submitFreeze();
    }
  }

  /** Returns whether the endorsement awaits the log's unchecked signatures. */
  public boolean needsChecks() {
    return endorser.needsChecks();
  }

  public NodeStatus.@Nullable FreezeWait findWait() {
    List<Integer> members = endorser.listAwaitedMembers();
    return members.isEmpty()
        ? null
        : new NodeStatus.FreezeWait(members, endorser.listAwaitedWitnesses());
  }

  /** Names the nodes that a freeze has awaited for a block, whenever they change. */
  private void logWait() {
    NodeStatus.FreezeWait wait = findWait();
    if (wait != null && !wait.equals(loggedWait) && ++waitTickCount > NodeContext.TICKS_PER_BLOCK) {
      loggedWait = wait;
      context
          .host()
          .logEvent(
              "freeze_waiting",
              log.getLedgerId(),
              "epoch=%d members=%s witnesses=%s"
                  .formatted(rules.getRecord().epoch(), wait.members(), wait.witnesses()));
    }
  }

  /** Returns the base that a majority has endorsed, once this node needs no report of its own. */
  public @Nullable UpdateId findEndorsedBase() {
    EndorsedBase endorsed = endorser.findEndorsedBase();
    return endorsed == null || (rules.isMember() && rules.getState().report() == null)
        ? null
        : endorsed.endorsement().base();
  }

  public @Nullable SignedReport findReport(int member) {
    return reports.findReport(member);
  }

  /** Applies the chain's newest record of the epoch. */
  public void onChainAdvanced(EpochRecord record) {
    rules.applyRecord(
        record,
        log.getEpochs().findFinalUpdate(record) != null
            || listReporters(record).contains(context.self()));
    accusations.onChainAdvanced();
    if (record.state() == EpochRecord.State.FROZEN && rules.getState().freeze() == null) {
      freezeEpoch(Verdict.BLAMELESS, null);
    }
    submittedReportCount = 0;
    hasSubmittedBase = false;
  }

  private List<Integer> listReporters(EpochRecord record) {
    Takeover takeover = log.getEpochs().getRecord().takeover();
    return takeover == null || record.state() != EpochRecord.State.FROZEN
        ? List.of()
        : takeover.reporters();
  }

  private boolean isDecided() {
    return log.getEpochs().findFinalUpdate(rules.getRecord()) != null;
  }

  /** Submits the reports and the base that the chain lacks. Its mempool merges the submissions. */
  private void submitFreeze() {
    EpochRecord record = rules.getRecord();
    List<Integer> reporters = listReporters(record);
    List<SignedReport> missing =
        reports.listReports().stream()
            .filter(signed -> !reporters.contains(signed.report().member()))
            .toList();
    EndorsedBase base = endorser.findEndorsedBase();
    if ((missing.size() > submittedReportCount || (base != null && !hasSubmittedBase))
        && !isDecided()
        && (record.state() == EpochRecord.State.FROZEN
            || (record.state() == EpochRecord.State.ACTIVE
                && missing.size() >= thresholds.majority()))) {
      submittedReportCount = missing.size();
      hasSubmittedBase = base != null;
      context.host().submitTransaction(new Transaction.Freeze(missing, base));
    }
  }

  /** isBlocked is whether others keep this node from voting or leading, which a new epoch ends. */
  public void onTick(boolean isHeartbeat, boolean isBlocked) {
    boolean needsRenewal =
        rules.isFrozen()
            ? reports.listReporters().size() < thresholds.majority()
            : isBlocked && rules.getRecord().state() == EpochRecord.State.ACTIVE;
    if (!needsRenewal) {
      renewal.restartTimeout(context.getTimeouts().getAbsenceMicros());
    }
    endorser.onTick(isHeartbeat);
    logWait();
    if (isHeartbeat && !reports.listReporters().isEmpty() && !isDecided()) {
      repeatStallAccusations();
      context.broadcastMessage(
          rules.listParticipants(),
          new PeerMessage.Reports(log.getLedgerId(), reports.listAllReports()));
    }
    EpochRequest.Kind kind = findDueRequest();
    if (kind != null && requestedAtHeight < context.chain().getHeight()) {
      requestedAtHeight = context.chain().getHeight();
      EpochRequest request =
          new EpochRequest(log.getLedgerId(), rules.getRecord().epoch(), context.self(), kind);
      context
          .host()
          .submitTransaction(new Transaction.RequestEpoch(request, context.signRecord(request)));
    }
  }

  private EpochRequest.@Nullable Kind findDueRequest() {
    LedgerRecord ledger = log.getEpochs().getRecord();
    EpochRecord record = rules.getRecord();
    if (rules.getState().isResigning()
        && record.state() == EpochRecord.State.ACTIVE
        && ledger.vacancy() == null
        && doesMajorityHoldHistory()) {
      return EpochRequest.Kind.RESIGN;
    }
    return (renewal.isExpired() || (rules.getState().hasLostState() && log.findLedger() != null))
            && record.state() != EpochRecord.State.FROZEN
            && record.epoch() == Math.max(ledger.currentEpoch(), ledger.pendingEpoch())
        ? EpochRequest.Kind.RENEW
        : null;
  }

  /** A resigning operator's copy of the history may be one of the last. */
  private boolean doesMajorityHoldHistory() {
    return rules.getRecord().listMembers().stream()
            .filter(
                member -> {
                  PeerMessage.Status status = peers.findRecentStatus(member);
                  return status != null && status.hasHistory();
                })
            .count()
        >= thresholds.majority();
  }
}
