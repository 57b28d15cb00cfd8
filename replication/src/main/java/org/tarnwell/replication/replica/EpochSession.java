package org.tarnwell.replication.replica;

import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.tarnwell.ledger.Execution;
import org.tarnwell.protocol.chain.Accusation;
import org.tarnwell.protocol.chain.EpochRecord;
import org.tarnwell.protocol.chain.Verdict;
import org.tarnwell.protocol.encoding.Bytes;
import org.tarnwell.protocol.update.Attestation;
import org.tarnwell.protocol.update.Header;
import org.tarnwell.protocol.update.QuorumProof;
import org.tarnwell.protocol.update.QuorumProof.Certificate;
import org.tarnwell.protocol.update.SignedAttestation;
import org.tarnwell.protocol.update.UpdateId;
import org.tarnwell.replication.consensus.EpochState;
import org.tarnwell.replication.consensus.Handshake;
import org.tarnwell.replication.consensus.Ready;
import org.tarnwell.replication.consensus.SignatureCollector;
import org.tarnwell.replication.consensus.SigningRules;
import org.tarnwell.replication.context.Deadline;
import org.tarnwell.replication.context.Leadership;
import org.tarnwell.replication.context.NodeContext;
import org.tarnwell.replication.detection.FailureDetector;
import org.tarnwell.replication.detection.FraudMonitor;
import org.tarnwell.replication.detection.PeerTable;
import org.tarnwell.replication.failover.Failover;
import org.tarnwell.replication.failover.LeadPolicy;
import org.tarnwell.replication.failover.ViewChanger;
import org.tarnwell.replication.log.LedgerHead;
import org.tarnwell.replication.log.UncheckedSignatures;
import org.tarnwell.replication.message.PeerMessage;
import org.tarnwell.replication.message.ViewCertificate;
import org.tarnwell.replication.storage.Rows;
import org.tarnwell.replication.storage.Table;
import org.tarnwell.replication.takeover.TakeoverCoordinator;

/**
 * A node's part in one epoch. It routes events to the signing rules and the monitors, and it is the
 * driver: {@link #advanceRules} alone persists what the rules return, syncs, and then sends.
 */
final class EpochSession
    implements ViewChanger.Listener, TakeoverCoordinator.Listener, FraudMonitor.Listener {
  /** What a session asks of its replica. */
  interface Owner extends UncheckedSignatures.Listener {
    void onLeadershipChanged();
  }

  final SigningRules rules;
  final PeerTable peers;
  final FailureDetector detector;
  final FraudMonitor fraud;
  final TakeoverCoordinator takeover;
  final Failover failover;
  final AppendPolicy appendPolicy;

  private final ReplicaParts parts;
  private final NodeContext context;
  private final LedgerHead log;
  private final Owner owner;
  private final Rows rows;
  private final int epoch;
  private final SignatureCollector collector;

  private final LeadPolicy leadPolicy;
  private final ViewChanger viewChanger;
  private final MemberSession member;

  /** Non-null while this node leads a view that has started. */
  private @Nullable LeaderSession leader;

  /**
   * The highest certificate handled. While the epoch is only registered, the rules follow the
   * log's.
   */
  private long handledHeight;

  private boolean wasReady;

  private boolean isClosed;
  private int tickCount;

  EpochSession(ReplicaParts parts, EpochRecord record, Owner owner) {
    this.parts = parts;
    this.context = parts.context();
    this.log = parts.log();
    this.owner = owner;
    epoch = record.epoch();
    handledHeight = log.getCertifiedHeight();
    rows = new Rows(context.store());
    EpochState stored =
        Objects.requireNonNullElse(rows.findRow(EpochState.class, createKey()), EpochState.INITIAL);
    rules = new SigningRules(record, context.self(), context.settings().signer(), log, stored);
    if (record.registeredAt() <= context.lostStateHeight()) {
      rules.markStateLost();
    }
    peers = PeerTable.createTable(context, record, parts.clock());
    recordStoredProposals(stored.proof());
    collector = new SignatureCollector(record.getThresholds(), context::verifyAttestation);
    // An epoch that began well after this node's start is no part of a whole-network restart.
    long startupMicros =
        record.registeredAt() > context.startChainHeight() + 1
            ? 0
            : context.startedAtMicros()
                + context.getTimeouts().getStartupMicros()
                - context.getTimeMicros();
    detector =
        new FailureDetector(
            record,
            rules.getView().view(),
            context.self(),
            context.getTimeouts(),
            peers,
            parts.timers().progress,
            new Deadline(parts.clock(), startupMicros));
    fraud = new FraudMonitor(context, log, record, collector, parts.inboundTags(), this);
    takeover = new TakeoverCoordinator(context, log, rules, peers, this);

    leadPolicy = new LeadPolicy(context, log, rules, peers, parts.meter());
    viewChanger =
        new ViewChanger(
            context, log, rules, peers, parts.synchronizer(), parts.writer()::offerProof, this);
    failover =
        new Failover(
            context, rules, peers, detector, parts.timers().progress, leadPolicy, viewChanger);
    member = new MemberSession(parts, rules);
    appendPolicy = new AppendPolicy(context, log, rules, parts.timeBounds());
    leader = rules.isChangingView() ? null : createLeaderSession();
  }

  /** The head may be in the next epoch, and proof is then this one's handover. */
  private void recordStoredProposals(@Nullable QuorumProof proof) {
    for (long height : List.of(proof == null ? 0 : proof.header().height(), log.getHeight())) {
      UpdateId id = log.findId(height);
      SignedAttestation proposal =
          id == null || id.epoch() != epoch ? null : log.findProposal(height);
      if (proposal != null) {
        peers.recordSignature(proposal);
      }
    }
  }

  private byte[] createKey() {
    return Table.EPOCH_STATE.createKey(log.getLedgerId(), epoch);
  }

  private @Nullable LeaderSession createLeaderSession() {
    return rules.getLeader() == context.self()
        ? new LeaderSession(parts, rules, peers, failover::isYielding, this::advanceRules)
        : null;
  }

  /**
   * Carries out whatever the rules call for now. It must end every event that changed them or the
   * log.
   */
  void advanceRules() {
    if (isClosed) {
      return;
    }
    Ready ready = rules.takeReady();
    if (ready.state() != null) {
      rows.putRow(EpochState.class, createKey(), ready.state());
    }
    if (ready.hasSignatures()) {
      context.host().syncStore(() -> sendSignatures(ready));
    }
    if (ready.needsChecks()) {
      log.getUncheckedSignatures().startChecks(owner);
    }
    if (isReady() != wasReady) {
      wasReady = !wasReady;
      failover.setReady(wasReady);
      broadcastStatus();
    }
    scheduleProposal();
    owner.onLeadershipChanged();
  }

  private void sendSignatures(Ready ready) {
    if (isClosed) {
      return;
    }
    if (leader != null) {
      ready.proposals().forEach(leader::sendProposal);
    }
    for (SignedAttestation signed : ready.attestations()) {
      member.sendAttestation(signed);
      collectAttestation(signed, true);
    }
    if (ready.report() != null) {
      takeover.onOwnReport(ready.report());
    }
  }

  void scheduleProposal() {
    if (leader != null) {
      leader.scheduleProposal();
    }
  }

  /** Returns whether this node may sign, and holds the state that the epoch needs. */
  boolean isReady() {
    UpdateId start = rules.getRecord().start();
    return rules.canAttest()
        && (start == null
            ? log.findLedger() != null
            : log.getId().epoch() == epoch || log.containsUpdate(start));
  }

  /**
   * Returns whether the epoch has begun, which a pending one does with its predecessor's handover.
   */
  boolean hasBegun() {
    return rules.getRecord().state() != EpochRecord.State.REGISTERED
        || log.getId().epoch() == epoch
        || log.isNextIn(rules.getRecord());
  }

  /** See {@link Leadership#getLeader}. */
  int getLeader() {
    boolean isServing =
        rules.getLeader() == context.self()
            ? wasReady && rules.canPropose() && !detector.isIsolated()
            : !detector.isLeaderUnreachable();
    return isServing && !rules.isFrozen() ? rules.getLeader() : Leadership.NO_LEADER;
  }

  void offerView(ViewCertificate view) {
    viewChanger.offerView(view);
  }

  /** Handles a verified proposal that the log lacks. */
  void onProposal(SignedAttestation proposal, @Nullable SignedAttestation rival) {
    inspectOwnSignature(proposal);
    peers.recordSignature(proposal);
    fraud.inspectProposal(proposal);
    if (rival != null) {
      fraud.inspectPair(rival, proposal);
    }
  }

  void onAppended(Execution execution, SignedAttestation proposal) {

    advanceRules();
    assembleProof(execution.id().height());
    if (rules.isChangingView()) {
      context.host().scheduleTask(0, viewChanger::tryStartView);
    }
  }

  /** Applies a verified lock or certificate of this epoch. */
  void onProof(QuorumProof proof) {
    rules.applyProof(proof);
    if (proof instanceof Certificate certificate && proof.header().height() > handledHeight) {
      handledHeight = proof.header().height();
      collector.discardThrough(proof.header().height());
      parts.timers().progress.onCommitted(epoch);
      parts.timeBounds().onCommitted(context.chain().getHeight(), context.clock().getEpochMillis());
      if (leader != null) {
        leader.onCertified(certificate);
        leadPolicy.onLed();
      }
    }
    advanceRules();
  }

  private void collectAttestation(SignedAttestation signed, boolean isVerified) {
    peers.recordVote(signed, log);
    long height = signed.attestation().update().height();
    if (height > rules.getCertifiedHeight() && height <= log.getHeight() + LedgerHead.WINDOW) {
      SignedAttestation conflicting = collector.addAttestation(signed, isVerified);
      if (conflicting != null) {
        fraud.inspectPair(conflicting, signed);
      }
      assembleProof(height);
    }
  }

  private void assembleProof(long height) {
    UpdateId id = height <= rules.getCertifiedHeight() ? null : log.findId(height);
    if (id == null || id.epoch() != epoch) {
      return;
    }
    Header header = Objects.requireNonNull(log.findHeader(height));
    Certificate certificate = collector.assembleCertificate(header, id, leader != null);
    QuorumProof.Lock lock =
        certificate == null && rules.isMember() && height > rules.getProofHeight()
            ? collector.assembleLock(header, id)
            : null;
    if (certificate != null) {
      parts.writer().addCertificate(certificate);
    } else if (lock != null) {
      onProof(lock);
    }
  }

  void onMessage(int peer, PeerMessage message) {
    if (isClosed || !peers.recordMessage(peer)) {
      return;
    }
    switch (message) {
      case PeerMessage.Status status when status.epoch() == epoch -> onStatus(peer, status);
      case PeerMessage.Attest attest -> onAttestation(peer, attest);
      case PeerMessage.Propose propose when propose.update().header().epoch() == epoch ->
          onLeaderMessage(peer);
      case PeerMessage.Beacon beacon
          when beacon.epoch() == epoch && beacon.view() == rules.getView().view() -> {
        if (peer == rules.getLeader() && rules.isMember()) {
          context.sendMessage(peer, beacon);
        }
        onLeaderMessage(peer);
      }
      case PeerMessage.RequestLock request
          when request.epoch() == epoch && peer == rules.getLeader() -> {
        rules.requestLock(request.throughHeight());
        advanceRules();
      }
      case PeerMessage.Suspect suspect when suspect.epoch() == epoch ->
          viewChanger.onSuspicion(peer, suspect.suspicion());
      case PeerMessage.RequestView request when request.epoch() == epoch ->
          failover.onViewRequest(peer, request.view());
      case PeerMessage.ViewChange change when change.justification().epoch() == epoch ->
          viewChanger.onViewChange(peer, change);
      case PeerMessage.NewView newView when newView.justification().epoch() == epoch ->
          viewChanger.onNewView(peer, newView);
      case PeerMessage.Accuse accuse -> takeover.onAccusations(accuse.accusations());
      case PeerMessage.Reports reports -> takeover.onReports(reports.reports());
      case PeerMessage.Conflict conflict ->
          fraud.inspectPair(conflict.evidence().first(), conflict.evidence().second());
      case PeerMessage.Invalid invalid
          when invalid.update().header().epoch() == epoch
              && rules.getRecord().findSeat(peer) != null -> {
        fraud.onVerdict(peer, invalid);
        parts.synchronizer().offerPushedUpdate(peer, invalid.update(), -1, Bytes.EMPTY);
        log.getUncheckedSignatures().startChecks(owner);
      }
      default -> {}
    }
  }

  private void onLeaderMessage(int peer) {
    if (peer == rules.getLeader() && !rules.isChangingView()) {
      detector.onLeaderHeard();
      owner.onLeadershipChanged();
    }
  }

  private void onAttestation(int peer, PeerMessage.Attest attest) {
    SignedAttestation signed = attest.attestation();
    UpdateId update = signed.attestation().update();
    if (update.ledger() != log.getLedgerId() || update.epoch() != epoch) {
      return;
    }
    if (signed.attestation().kind() == Attestation.Kind.PROPOSE) {
      fraud.inspectProposal(signed);
    } else if (signed.signer() == peer && rules.getRecord().findSeat(peer) != null) {
      if (rules.isMember()) {
        parts.synchronizer().recordClaim(peer, update.height());
      }
      parts.outbound().tags.addTags(signed, attest.tags());
      if (rules.applyPeerVote(update)) {
        advanceRules();
      }
      collectAttestation(signed, false);
      // A member that is stuck needs the votes of the others.
      // A convicted one could keep the ledger on the locked path until its seat is redrawn.
      if (signed.attestation().kind() == Attestation.Kind.VOTE
          && !rules.needsVote(update.height())
          && update.height() > rules.getCertifiedHeight()
          && update.height() <= log.getHeight() + LedgerHead.WINDOW
          && !context.submitter().isConvicted(peer)) {
        rules.requestLock(update.height());
        advanceRules();
      }
      fraud.inspectVote(signed);
    }
  }

  private void onStatus(int peer, PeerMessage.Status status) {
    boolean isRestarted = peers.recordStatus(peer, status);
    SignedAttestation own = status.yourAttestation();
    if (own != null) {
      inspectOwnSignature(own);
    }
    if (status.yourReport() != null && rules.getState().report() == null) {
      takeover.onReports(List.of(status.yourReport()));
    }
    // The view goes before the answer, so that a restarted leader does not resume a view that is
    // over.
    if (status.view() < rules.getView().view() && !rules.isFrozen()) {
      viewChanger.sendView(peer);
    }
    if (isRestarted || status.echo() != context.settings().incarnation()) {
      context.sendMessage(peer, createStatus(peer));
    }
    long height = rules.isMember() ? status.head().height() : status.certifiedHeight();
    if (rules.isFrozen() && height > log.getHeight()) {
      // A report that lacks another member's updates can dispute the base, so no fetch defers this.
      parts.synchronizer().fetchUpdates(peer);
    } else if (isRestarted) {
      parts.synchronizer().fetchNow(peer, height);
    } else {
      parts.synchronizer().recordClaim(peer, height);
    }
    Certificate certificate = log.findCertificate();
    if (certificate != null && status.certifiedHeight() < certificate.header().height()) {
      context.sendMessage(peer, new PeerMessage.Certified(log.getLedgerId(), certificate));
    }
    fraud.compareHead(peer, status.head());

    applyHandshake();
  }

  private void applyHandshake() {
    rules.applyHandshake(
        new Handshake(
            peers.countAnswers(),
            context.chain().isRegisteredSinceStart(rules.getRecord()),
            rules.getState().hasLostState()
                && log.findLedger() != null
                && peers.hasRecovered(log.getHeight())));
    advanceRules();
  }

  /** After a takeover's base is decided, a log rightly lacks its void updates. */
  private void inspectOwnSignature(SignedAttestation signed) {
    UpdateId update = signed.attestation().update();
    if (signed.signer() == context.self()
        && update.ledger() == log.getLedgerId()
        && update.epoch() == epoch
        && !rules.getState().hasLostState()
        && !rules.isExplained(update)
        && log.getEpochs().findFinalUpdate(rules.getRecord()) == null
        && context.verifyAttestation(signed)) {
      markStateLost("a peer holds its signature at height=" + update.height());
    }
  }

  private void markStateLost(String reason) {
    context.host().logEvent("amnesia", log.getLedgerId(), "epoch=" + epoch + " reason=" + reason);
    rules.markStateLost();
    advanceRules();
  }

  private PeerMessage.Status createStatus(int recipient) {
    boolean isParticipant = rules.listParticipants().contains(recipient);
    PeerMessage.Status heard = isParticipant ? peers.findStatus(recipient) : null;
    return new PeerMessage.Status(
        log.getLedgerId(),
        epoch,
        context.settings().incarnation(),
        heard == null ? 0 : heard.incarnation(),
        context.chain().getHeight(),
        log.getId(),
        log.getCertifiedHeight(),
        isReady(),
        rules.getState().hasLostState(),
        failover.canLead(),
        log.hasHistory(),
        leadPolicy.measureCapacity(),
        rules.getView().view(),
        peers.createTiming(recipient, peers.getMinRoundTripMicros()),
        isParticipant ? peers.findNewestSignature(recipient, rules.getState().proof()) : null,
        takeover.findReport(recipient));
  }

  /**
   * A pending epoch's heartbeats also go to the current one, whose leader decides on the handover.
   */
  void broadcastStatus() {
    boolean isPending = rules.getRecord().state() == EpochRecord.State.REGISTERED;
    for (int peer : isPending ? log.getEpochs().listParticipants() : rules.listParticipants()) {
      if (peer != context.self()) {
        context.sendMessage(peer, createStatus(peer));
      } else if (isPending) {
        parts.handoverPolicy().onStatus(peer, createStatus(peer));
      }
    }
  }

  @Override
  public void onViewEntered() {
    leader = null;
    failover.onViewEntered();
    advanceRules();
    failover.checkLeader();
    viewChanger.tryStartView();
  }

  @Override
  public void onViewStarted() {
    detector.onLeaderHeard();
    member.repeatAttestations(List.of(rules.getLeader()));
    leader = createLeaderSession();
    if (leader != null) {
      leader.lockUncommittedUpdates();
    }
    advanceRules();
  }

  /** The heartbeats make every member fetch the longest chain before it reports. */
  @Override
  public void onFrozen() {
    broadcastStatus();
  }

  @Override
  public void onRulesChanged() {
    advanceRules();
  }

  @Override
  public void onReportedProof(QuorumProof proof) {
    parts.writer().offerProof(proof);
  }

  /**
   * Any other cheater cannot have split the members, and could otherwise freeze all its quorums for
   * free.
   */
  @Override
  public void onFraud(int cheater, @Nullable UpdateId invalidUpdate) {
    if (cheater == rules.getRecord().operator()
        && (invalidUpdate != null
            || cheater == rules.getLeader()
            || !context.submitter().isConvicted(cheater))) {
      takeover.freezeEpoch(Verdict.FRAUD, invalidUpdate);
    } else if (cheater == rules.getLeader() || invalidUpdate != null) {
      takeover.freezeEpoch(Verdict.BLAMELESS, null);
    }
  }

  @Override
  public void onOwnConflict() {
    if (!rules.getState().hasLostState()) {
      markStateLost("a peer holds two conflicting signatures of its key");
    }
  }

  void onChainAdvanced(EpochRecord record) {
    takeover.onChainAdvanced(record);
    if (leader != null) {
      leader.onChainAdvanced();
    }
    applyHandshake();
    failover.checkLeader();
  }

  void onPeerReset(int peer) {
    if (rules.listParticipants().contains(peer)) {
      detector.onPeerReset(peer);
      if (leader != null) {
        leader.onPeerReset(peer);
      } else if (peer == rules.getLeader()) {

        failover.checkLeader();
      }
      advanceRules();
    }
  }

  void onPoll() {
    detector.onPoll(leader != null && wasReady && rules.canPropose());
    if (rules.isFrozen() || rules.hasHandedOver()) {
      return;
    }
    failover.onPoll();
    if (leader != null) {
      leader.onPoll(wasReady);
    }
  }

  void onTick() {
    boolean isHeartbeat = ++tickCount % 2 == 0;
    if (isHeartbeat) {
      broadcastStatus();
      fraud.repeatEvidence();
      member.shareAttestation();
      failover.onHeartbeat();
    }

    member.onTick();
    if (detector.isStalled()) {
      takeover.accuseParticipant(rules.getRecord().operator(), Accusation.Kind.STALL);
    }
    if (leader != null) {
      leader.onTick();
    }

    // Members that withhold their answers would keep this node from signing for the whole epoch.
    takeover.onTick(
        isHeartbeat, peers.isConnected() && (!rules.canAttest() || leadPolicy.isLeadDue()));
    applyHandshake();
  }

  /** Returns how many members have voted for an update that was the head a while ago. */
  int countVotingMembers() {
    return (int)
        rules.getRecord().listMembers().stream()
            .filter(
                id -> {
                  PeerMessage.Status status = peers.findLiveStatus(id);
                  return (id == context.self()
                          ? rules.canAttest()
                          : status != null && status.ready())
                      && peers.getVotedHeight(id) >= member.getExpectedVoteHeight();
                })
            .count();
  }

  void closeSession() {
    isClosed = true;
    leader = null;
    rules.closeEpoch();
    rows.deleteRow(createKey());
  }
}
