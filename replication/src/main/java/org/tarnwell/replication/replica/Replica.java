package org.tarnwell.replication.replica;

import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.tarnwell.ledger.Execution;
import org.tarnwell.ledger.Ledger;
import org.tarnwell.protocol.api.Answer;
import org.tarnwell.protocol.api.LedgerCall;
import org.tarnwell.protocol.chain.Accusation;
import org.tarnwell.protocol.chain.EpochRecord;
import org.tarnwell.protocol.crypto.Hashing;
import org.tarnwell.protocol.crypto.SignatureCheck;
import org.tarnwell.protocol.update.Header;
import org.tarnwell.protocol.update.QuorumProof;
import org.tarnwell.protocol.update.QuorumProof.Certificate;
import org.tarnwell.protocol.update.SignedAttestation;
import org.tarnwell.protocol.update.Thresholds;
import org.tarnwell.protocol.update.Update;
import org.tarnwell.protocol.update.UpdateId;
import org.tarnwell.replication.call.CallHandler;
import org.tarnwell.replication.call.Escalations;
import org.tarnwell.replication.call.PendingCalls;
import org.tarnwell.replication.call.RequestQueue;
import org.tarnwell.replication.chain.LiquidityManager;
import org.tarnwell.replication.chain.PayoutSubmitter;
import org.tarnwell.replication.channel.DeliveryChecks;
import org.tarnwell.replication.channel.InboundChannels;
import org.tarnwell.replication.channel.InboundTags;
import org.tarnwell.replication.channel.OutboundChannels;
import org.tarnwell.replication.consensus.TimeBounds;
import org.tarnwell.replication.context.Leadership;
import org.tarnwell.replication.context.NodeContext;
import org.tarnwell.replication.context.RunClock;
import org.tarnwell.replication.context.Timeouts;
import org.tarnwell.replication.failover.CapacityMeter;
import org.tarnwell.replication.host.NodeStatus;
import org.tarnwell.replication.log.LedgerEpochs;
import org.tarnwell.replication.log.LedgerHead;
import org.tarnwell.replication.log.Snapshotter;
import org.tarnwell.replication.message.PeerMessage;
import org.tarnwell.replication.message.SnapshotManifest;
import org.tarnwell.replication.sync.Backfill;
import org.tarnwell.replication.sync.LogWriter;
import org.tarnwell.replication.sync.SnapshotDownload;
import org.tarnwell.replication.sync.Synchronizer;
import org.tarnwell.replication.sync.UpdateIngest;
import org.tarnwell.replication.sync.UpdateJudge;
import org.tarnwell.replication.takeover.CertificateSubmitter;

/**
 * A node's copy of one ledger. It is the only writer of the log, and routes events to its parts and
 * epochs.
 */
public final class Replica implements LogWriter, UpdateJudge, EpochSession.Owner {
  final LedgerHead log;
  final Snapshotter snapshotter;
  final OutboundChannels outbound;

  private final NodeContext context;
  private final int id;
  private final ReplicaParts parts;
  private final Synchronizer synchronizer;
  private final UpdateIngest ingest;
  private final SnapshotDownload download;
  private final Backfill backfill;
  private final InboundChannels inbound;
  private final DeliveryChecks deliveryChecks;
  private final PendingCalls pendingCalls;
  private final Escalations escalations;
  private final CallHandler calls;
  private final CertificateSubmitter certificateSubmitter;
  private final PayoutSubmitter payouts;
  private final LiquidityManager liquidity;
  private final EpochSessions sessions;
  private Lead knownLead = new Lead(0, 0, Leadership.NO_LEADER);
  private boolean isLeadCheckScheduled;
  private boolean isStopping;
  private int tickCount;
  private int stalledTickCount;

  private record Lead(int epoch, int view, int leader) {}

  public Replica(NodeContext context, int id) {
    this.context = context;
    this.id = id;
    log = new LedgerHead(context, id);
    sessions = new EpochSessions(context, id);
    snapshotter = new Snapshotter(context, log);
    outbound = new OutboundChannels(context, log, sessions);
    inbound = new InboundChannels(context, log, sessions);
    deliveryChecks = new DeliveryChecks(context, log, inbound);
    pendingCalls = new PendingCalls(context, log);
    escalations = new Escalations(context, log, sessions, inbound);
    RequestQueue queue = new RequestQueue(context, log, sessions, pendingCalls);
    calls = new CallHandler(context, log, sessions, inbound, pendingCalls, escalations, queue);
    InboundTags inboundTags = new InboundTags(context);
    download = new SnapshotDownload(context, log, this);
    backfill = new Backfill(context, log, this);
    synchronizer = new Synchronizer(context, log, this, download, inboundTags, this);
    ingest = synchronizer.getIngest();
    certificateSubmitter = new CertificateSubmitter(context, log, sessions);
    payouts =
        new PayoutSubmitter(
            context.settings(),
            context.host(),
            context.chain(),
            log.getStorage(),
            id,
            context.self());
    liquidity =
        new LiquidityManager(
            context.settings(), context.host(), context.chain(), id, context.self());
    Timeouts timeouts = context.getTimeouts();
    RunClock clock =
        new RunClock(
            context::getTimeMicros, Math.min(timeouts.getPollMicros(), timeouts.getTickMicros()));
    HandoverPolicy handoverPolicy = new HandoverPolicy(context, log, clock);
    parts =
        new ReplicaParts(
            context,
            log,
            synchronizer,
            inbound,
            inboundTags,
            outbound,
            queue,
            clock,
            new ReplicaTimers(context, log, clock, escalations, handoverPolicy),
            new CapacityMeter(context.getTimeMicros()),
            handoverPolicy,
            new TimeBounds(timeouts.convertToTicks(timeouts.getQueueingMicros())),
            this);
    reloadState();
    log.resetChecks();
  }

  /** Applies the chain's current records of this ledger. Called at start and after blocks. */
  public void onChainAdvanced() {
    List<EpochRecord> open = context.chain().listOpenEpochs(id);
    boolean isResigning =
        sessions.listSessions().stream()
            .anyMatch(session -> session.rules.getState().isResigning());
    for (EpochSession session : sessions.listSessions()) {
      if (open.stream().noneMatch(epoch -> epoch.epoch() == session.rules.getRecord().epoch())) {
        sessions.closeSession(session);
      }
    }
    log.getCertificatesAhead().discardVoid(log.getEpochs());
    discardVoidUpdates();
    snapshotter.commitIfCertified();
    UpdateId start = open.getFirst().start();
    if (start != null && log.containsUpdate(start)) {
      log.getUncheckedSignatures().discardThrough(start.height());
    }
    parts.handoverPolicy().onChainAdvanced();
    for (EpochRecord epoch : open) {
      if (LedgerEpochs.isParticipant(epoch, context.self())) {
        EpochSession existing = sessions.findSession(epoch.epoch());
        EpochSession session =
            existing != null ? existing : sessions.addSession(new EpochSession(parts, epoch, this));
        if (isResigning && epoch.operator() == context.self()) {
          session.rules.markResigning();
        }
        if (existing == null) {
          session.broadcastStatus();
        }
        session.onChainAdvanced(epoch);
      }
    }
    ingest.drainCandidates();
    synchronizer.fetchIfBehindChain();
    download.onChainAdvanced();
    EpochSession current = sessions.findSession(open.getFirst().epoch());
    certificateSubmitter.onChainAdvanced(current == null ? null : current.rules.getState().proof());
    inbound.onChainAdvanced();
  }

  /** Rolls back the updates that lie beyond, or on a fork of, their epoch's final update. */
  private void discardVoidUpdates() {
    while (log.getId().epoch() > 0 && log.getEpochs().isVoid(log.getId())) {
      EpochRecord epoch = Objects.requireNonNull(log.getEpochs().findEpoch(log.getId().epoch()));
      UpdateId end =
          epoch.state() == EpochRecord.State.CANCELLED
              ? null
              : log.getEpochs().findFinalUpdate(epoch);
      rollBack(
          end != null && log.containsUpdate(end)
              ? end.height()
              : Math.min((end == null ? log.getHeight() : end.height()) - 1, log.getFinalHeight()));
    }
  }

  @Override
  public void abandonFork(long conflictHeight) {
    EpochRecord epoch = log.getEpochs().findEpoch(log.getId().epoch());
    EpochSession session = sessions.findSession(log.getId().epoch());
    // Without a session, or after the chain has decided the epoch, no report depends on the fork.
    if (epoch != null
        && log.getFinalHeight() < log.getHeight()
        && (session == null
            || log.getEpochs().findFinalUpdate(epoch) != null
            || session.rules.abandonFork(conflictHeight))) {
      if (session != null) {
        session.fraud.retainProposal(Math.min(conflictHeight, log.getHeight()));
      }
      UpdateId start = epoch.start();
      boolean keepsStart =
          start != null && start.height() < log.getHeight() && log.containsUpdate(start);
      rollBack(Math.max(log.getFinalHeight(), start != null && keepsStart ? start.height() : 0));
    }
  }

  private void rollBack(long height) {
    context.host().logEvent("rollback", id, "from=" + log.getHeight() + " to=" + height);
    log.truncateLog(height);
    pendingCalls.failAll("the node rolled back uncommitted updates");
    reloadState();
    sessions.listSessions().forEach(EpochSession::advanceRules);
  }

  @Override
  public void reloadState() {
    snapshotter.resetSnapshot();
    outbound.resetChannels();
    log.loadState(
        execution -> {
          snapshotter.countUpdate(execution);
          outbound.onExecuted(execution);
          inbound.onExecuted(execution);
        });
    outbound.onCertified();
  }

  @Override
  public void onSnapshotInstalled(int peer, SnapshotManifest manifest) {
    pendingCalls.failAll("the node replaced its state by a snapshot");
    parts.timers().silence.resetTimer();
    snapshotter.resetSnapshot();
    outbound.resetChannels();
    if (manifest.proof() != null) {
      addCertificate(manifest.proof().certificate());
    }
    synchronizer.fetchNow(peer, Long.MAX_VALUE);
    onChainAdvanced();
  }

  @Override
  public void appendUpdate(Execution execution, SignedAttestation proposal, long executionMicros) {
    parts.meter().recordExecution(executionMicros, execution.results().size());
    parts.timers().progress.onAppended();
    parts.timers().silence.onAppended(proposal.signer());
    log.appendUpdate(execution, proposal.signature());
    snapshotter.onAppended(execution);
    download.onAppended(execution);
    outbound.onExecuted(execution);
    inbound.onExecuted(execution);
    escalations.onExecuted(execution);
    pendingCalls.onExecuted(execution);
    EpochSession session = sessions.findSession(execution.header().epoch());
    if (session != null) {
      session.onAppended(execution, proposal);
    }
    Certificate certificate = log.getCertificatesAhead().findCertificate(execution.id().height());
    if (certificate != null) {
      addCertificate(certificate);
    }
  }

  @Override
  public void offerProof(QuorumProof proof) {
    Header header = proof.header();
    EpochSession session = sessions.findSession(header.epoch());
    boolean isNew =
        proof instanceof Certificate
            ? header.height() > log.getCertifiedHeight()
                && log.getCertificatesAhead().findCertificate(header.height()) == null
            : session != null && header.height() > session.rules.getProofHeight();
    if (header.ledger() != id
        || !isNew
        || log.getEpochs().isVoid(header.computeId())
        || !context.verifyProof(proof)) {
      return;
    }
    if (proof instanceof Certificate certificate) {
      addCertificate(certificate);
      ingest.drainCandidates();
    } else if (session != null) {
      session.onProof(proof);
    }
  }

  @Override
  public void addCertificate(Certificate certificate) {
    Header header = certificate.header();
    boolean isNew = header.height() > log.getCertifiedHeight();
    Header own = log.findHeader(header.height());
    boolean isHeld = header.equals(own);
    // A header below a snapshot is missing, which shows no fork.
    boolean showsFork = isNew && own != null && !isHeld && header.epoch() >= log.getId().epoch();
    if (isNew && isHeld) {
      List<Execution> committed = log.applyCertificate(certificate, sessions.isLeading());
      outbound.onCertified();
      pendingCalls.onCertified(committed);
      snapshotter.commitIfCertified();
    } else if (header.height() > log.getHeight() || showsFork) {
      log.getCertificatesAhead().addCertificate(certificate);
      ingest.markCommitted(Hashing.hashRecord(header));
    }
    EpochSession session = sessions.findSession(header.epoch());
    if (session != null) {
      session.onProof(certificate);
    }
    if (showsFork) {
      abandonFork(header.height());
      context.host().scheduleTask(0, synchronizer::fetchIfBehindChain);
    }
    if (header.handoverEpoch() != 0) {
      certificateSubmitter.onHandover(certificate);
      sessions.listSessions().forEach(EpochSession::advanceRules);
    }
  }

  @Override
  public Permission getPermission(Update update, SignedAttestation proposal) {
    EpochSession session = sessions.findSession(update.header().epoch());
    return session == null ? Permission.HOLD : session.appendPolicy.getPermission(update, proposal);
  }

  @Override
  public List<SignatureCheck> takeDeferrable(Header header, List<SignatureCheck> checks) {
    EpochSession session = sessions.findSession(header.epoch());
    return session == null ? List.of() : session.appendPolicy.takeDeferrable(header, checks);
  }

  @Override
  public void onProposal(SignedAttestation proposal, @Nullable SignedAttestation rival) {
    EpochSession session = sessions.findSession(proposal.attestation().update().epoch());
    if (session != null) {
      session.onProposal(proposal, rival);
    }
  }

  @Override
  public void onInvalidUpdate(Update update, SignedAttestation proposal, boolean isProposerOnly) {
    EpochSession session = sessions.findSession(update.header().epoch());
    if (session != null && session.appendPolicy.concernsEpoch(proposal)) {
      session.fraud.onInvalidUpdate(update, proposal, isProposerOnly);
    }
  }

  @Override
  public void onChecked(Update update, boolean isValid) {
    if (!isValid) {
      long height = update.header().height();
      SignedAttestation proposal = Objects.requireNonNull(log.findProposal(height));
      EpochSession session = sessions.findSession(update.header().epoch());
      if (session != null) {
        session.rules.recordTruncation();
      }
      rollBack(height - 1);
      ingest.rejectUpdate(update, proposal, false, "an entry's signature is invalid");
    }
    sessions.listSessions().forEach(EpochSession::advanceRules);
  }

  public void onMessage(int peer, PeerMessage message) {
    boolean isParticipant = log.getEpochs().listParticipants().contains(peer);
    switch (message) {
      case PeerMessage.Propose propose when isParticipant -> {
        if (propose.certificate() != null) {
          offerProof(propose.certificate());
        }
        synchronizer.offerPushedUpdate(
            peer, propose.update(), peer, parts.inboundTags().takeProposalTags(peer));
      }
      case PeerMessage.ProposalTags tags when isParticipant ->
          parts.inboundTags().onProposalTags(peer, tags.tags());
      case PeerMessage.Forward forward when isParticipant && sessions.isLeading() ->
          parts.queue().onForward(peer, forward);
      case PeerMessage.Status status -> parts.handoverPolicy().onStatus(peer, status);
      case PeerMessage.Announce announce ->
          sessions.listSessions().forEach(session -> session.offerView(announce.justification()));
      case PeerMessage.Certified certified -> offerProof(certified.proof());
      case PeerMessage.Updates updates -> synchronizer.onUpdates(peer, updates);
      case PeerMessage.SnapshotChunk chunk -> download.onChunk(peer, chunk);
      case PeerMessage.History history -> backfill.onHistory(peer, history);
      case PeerMessage.Deliver deliver -> {
        parts.inboundTags().onDeliver(peer, deliver);
        deliveryChecks.addDelivery(peer, deliver.delivery());
      }
      case PeerMessage.ChannelNotice notice ->
          inbound.expectMessages(notice.source(), notice.sequence(), peer);
      default -> {}
    }
    if (isParticipant) {
      sessions.listSessions().forEach(session -> session.onMessage(peer, message));
    }
  }

  public void onCall(LedgerCall call, Consumer<Answer> reply) {
    calls.handleCall(call, reply);
  }

  public void onPeerReset(int peer) {
    outbound.onPeerReset(peer);
    sessions.listSessions().forEach(session -> session.onPeerReset(peer));
  }

  /** Reacts to a change of any ledger's epoch. */
  public void onEpochChanged(EpochRecord epoch) {
    outbound.onEpochChanged(epoch);
  }

  /** Reacts to a new leader of any ledger. */
  public void onLeaderAnnounced(int ledger) {
    outbound.repeatPush(ledger);
  }

  /** Runs the failover timers. hostDelayMicros is the wait in the host's queues. */
  public void onPoll(long hostDelayMicros) {
    parts.clock().onTimer();
    parts.meter().onPoll(context.getTimeMicros(), hostDelayMicros);
    sessions.listSessions().forEach(EpochSession::onPoll);
    inbound.onPoll();
    calls.expireHeldCalls(context.getTimeMicros());
    onLeadershipChanged();
  }

  /** Runs the timers that count in blocks. */
  public void onTick() {
    boolean isHeartbeat = ++tickCount % 2 == 0;
    parts.clock().onTimer();
    parts.timeBounds().onTick();
    EpochSession live = Objects.requireNonNull(sessions.findLiveSession());
    parts.timers().onTick(live);
    sessions.listSessions().forEach(EpochSession::onTick);
    if (isHeartbeat) {
      escalations.forwardAll();
      submitAccusations();
    }
    // The next epoch certifies nothing without its newcomer's vote, so until then the base is the
    // only new state whose snapshot can be proven.
    Thresholds thresholds = live.rules.getRecord().getThresholds();
    if (live.rules.isMember()
        && live.rules.isFrozen()
        && thresholds.voteThreshold() == thresholds.memberCount()) {
      snapshotter.snapshotHead();
    }
    stalledTickCount = live.isReady() && live.detector.isCommitOverdue() ? stalledTickCount + 1 : 0;
    if (stalledTickCount % NodeContext.TICKS_PER_BLOCK == 1) {
      context.leaders().announceStall(context, id);
    }
    synchronizer.onTick();
    download.onTick();
    backfill.onTick();
    inbound.onTick();
    outbound.onTick();
    parts.queue().onTick();
    pendingCalls.expireWaiters();
    escalations.onTick();
    certificateSubmitter.onTick();
    Ledger ledger = log.findLedger();
    Certificate certificate = log.findCertificate();
    if (ledger != null && certificate != null) {
      payouts.submitPayouts(certificate.header(), sessions.isLeading());
      liquidity.topUpLiquidity(ledger);
    }
  }

  /** Only the current epoch's members can accuse, also a newcomer of a pending one. */
  private void submitAccusations() {
    EpochSession current = sessions.findSession(log.getEpochs().getRecord().currentEpoch());
    if (current == null || current.rules.hasHandedOver()) {
      return;
    }
    Accusation.Kind fault = parts.timers().findOperatorFault();
    if (fault != null) {
      current.takeover.accuseParticipant(current.rules.getRecord().operator(), fault);
    }
    Set<Integer> absent = new TreeSet<>(current.detector.listAbsentMembers());
    if (current.peers.isConnected()) {
      absent.addAll(parts.handoverPolicy().listAbsentMembers());
    }
    for (int member : absent) {
      current.takeover.accuseParticipant(member, Accusation.Kind.ABSENCE);
    }
  }

  /**
   * Defers the reaction to an event of its own, because a session may call it in the middle of an
   * update.
   */
  @Override
  public void onLeadershipChanged() {
    if (!isLeadCheckScheduled && !getLead().equals(knownLead)) {
      isLeadCheckScheduled = true;
      context.host().scheduleTask(0, this::applyLead);
    }
  }

  private Lead getLead() {
    EpochSession session = sessions.findLiveSession();
    return session == null
        ? new Lead(0, 0, Leadership.NO_LEADER)
        : new Lead(
            session.rules.getRecord().epoch(), session.rules.getView().view(), session.getLeader());
  }

  private void applyLead() {
    isLeadCheckScheduled = false;
    EpochSession session = sessions.findLiveSession();
    int previousLeader = knownLead.leader();
    knownLead = getLead();
    if (session != null && sessions.isLeading() && session.hasBegun()) {
      context
          .leaders()
          .announceLead(
              context,
              new PeerMessage.Announce(id, session.rules.getView(), log.findCertificate()));
    }
    parts.timers().censorship.restartCheck();
    calls.onLeaderChanged();
    if (knownLead.leader() != previousLeader) {
      inbound.onLeaderChanged();
      outbound.onLeaderChanged();
    }
  }

  /**
   * Yields the lead. Returns whether this node has nothing left to yield, or nobody to yield to.
   */
  public boolean prepareStop() {
    boolean isDone = true;
    for (EpochSession session : sessions.listSessions()) {
      isDone &= !session.failover.prepareStop();
      if (!isStopping) {
        session.broadcastStatus();
      }
    }
    isStopping = true;
    return isDone;
  }

  public boolean resignLedger() {
    EpochSession session = sessions.findSession(log.getEpochs().getRecord().currentEpoch());
    if (session == null || session.rules.getRecord().operator() != context.self()) {
      return false;
    }
    session.rules.markResigning();
    session.advanceRules();
    return true;
  }

  public void closeReplica() {
    log.closeLog();
    parts.timers().closeTimers();
    sessions.listSessions().forEach(sessions::closeSession);
    download.stopDownload();
    snapshotter.resetSnapshot();
    calls.expireHeldCalls(Long.MAX_VALUE);
    pendingCalls.failAll("the node left the ledger");
  }

  public boolean hasSession(int epoch) {
    return sessions.findSession(epoch) != null;
  }

  /** Returns the state at the head, which the caller must not modify. */
  public @Nullable Ledger findLedger() {
    return log.findLedger();
  }

  public NodeStatus.ReplicaStatus getStatus() {
    return StatusReader.createStatus(
        context,
        log,
        Objects.requireNonNull(sessions.findLiveSession()),
        sessions.getLeader(),
        liquidity.getMissingLiquidity());
  }
}
