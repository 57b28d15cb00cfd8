package org.tarnwell.replication.replica;

import java.util.List;
import java.util.Objects;
import org.tarnwell.protocol.chain.Accusation;
import org.tarnwell.protocol.chain.EpochRecord;
import org.tarnwell.protocol.chain.WitnessSet;
import org.tarnwell.protocol.encoding.Bytes;
import org.tarnwell.protocol.update.Attestation;
import org.tarnwell.protocol.update.Header;
import org.tarnwell.protocol.update.QuorumProof;
import org.tarnwell.protocol.update.QuorumProof.Certificate;
import org.tarnwell.protocol.update.SignedAttestation;
import org.tarnwell.protocol.update.UpdateId;
import org.tarnwell.replication.call.RequestQueue;
import org.tarnwell.replication.consensus.EpochState;
import org.tarnwell.replication.consensus.Ready;
import org.tarnwell.replication.consensus.SignatureCollector;
import org.tarnwell.replication.consensus.SigningRules;
import org.tarnwell.replication.context.Deadline;
import org.tarnwell.replication.context.Leadership;
import org.tarnwell.replication.context.NodeContext;
import org.tarnwell.replication.detection.FailureDetector;
import org.tarnwell.replication.detection.MemberProbe;
import org.tarnwell.replication.detection.PeerTable;
import org.tarnwell.replication.failover.Failover;
import org.tarnwell.replication.failover.LeadPolicy;
import org.tarnwell.replication.failover.ViewChanger;
import org.tarnwell.replication.host.NodeStatus;
import org.tarnwell.replication.log.LedgerHead;
import org.tarnwell.replication.message.PeerMessage;
import org.tarnwell.replication.storage.Rows;
import org.tarnwell.replication.storage.Table;
import org.tarnwell.replication.takeover.FraudReporter;
import org.tarnwell.replication.takeover.TakeoverCoordinator;
import org.tarnwell.replication.witness.LostWitnesses;
import org.tarnwell.replication.witness.Witness;
import org.tarnwell.replication.witness.WitnessReader;
import org.tarnwell.replication.witness.WitnessWriter;

/**
 * A node's part in one epoch. Its handlers only change the signing rules. At the end of each event,
 * {@link #updateRole} and {@link #flushRules} carry out what follows from them.
 */
final class EpochSession {
  final int epoch;
  final SigningRules rules;
  final PeerTable peers;
  final FailureDetector detector;
  final Heartbeats heartbeats;
  final LeadPolicy leadPolicy;
  final ViewChanger viewChanger;
  final Failover failover;
  final TakeoverCoordinator takeover;
  final FraudReporter fraud;
  final MemberSession member;
  final WitnessReader witnessReader;
  final LostWitnesses lostWitnesses;
  private final LogUpdater writer;
  private final LogSync sync;
  private final RequestQueue queue;
  private final Channels channels;
  private final ReplicaTimers timers;
  private final NodeContext context;
  private final LedgerHead log;
  private final Rows rows;
  private final SignatureCollector collector;
  private final WitnessWriter witnessWriter;
  private Role role;
  private boolean isStateLossRecorded;

  /**
   * The highest certificate handled. While the epoch is only registered, the rules follow the
   * log's.
   */
  private long handledHeight;

  EpochSession(
      NodeContext context,
      LedgerHead log,
      LogUpdater writer,
      RequestQueue queue,
      Channels channels,
      ReplicaTimers timers,
      EpochRecord record) {
    this.context = context;
    this.log = log;
    this.writer = writer;
    this.queue = queue;
    this.channels = channels;
    this.timers = timers;
    sync = writer.sync;
    epoch = record.epoch();
    handledHeight = log.getCertifiedHeight();
    rows = new Rows(context.store());
    EpochState stored =
        Objects.requireNonNullElse(rows.findRow(EpochState.class, createKey()), EpochState.INITIAL);
    rules = new SigningRules(record, context.self(), context.settings().signer(), log, stored);
    if (record.registeredAt() <= context.lostStateHeight()) {
      rules.markStateLost();
    }
    isStateLossRecorded = rules.getState().hasLostState();
    int view = rules.getView().view();
    peers = PeerTable.createTable(context, record, timers.clock);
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
            view,
            context.self(),
            context.getTimeouts(),
            peers,
            timers.progress,
            new Deadline(timers.clock, startupMicros));
    if (record.state() == EpochRecord.State.ACTIVE && timers.silence.isUnheard(rules.getLeader())) {
      detector.inheritLeaderSilence();
    }
    witnessReader = new WitnessReader(context, record);
    lostWitnesses = new LostWitnesses(context.chain(), record, timers.witnessNoticeHeights);
    witnessWriter = new WitnessWriter(context, rules, witnessReader);
    collector = new SignatureCollector(record.getThresholds(), context::verifyAttestation);
    takeover =
        new TakeoverCoordinator(
            context, log, rules, peers, writer, witnessWriter, witnessReader, sync.branchFetcher);
    fraud = new FraudReporter(context, log, rules, collector, channels.inboundTags, takeover);
    leadPolicy = new LeadPolicy(context, log, rules, peers, timers.meter, queue::getArrivalCounts);
    viewChanger = new ViewChanger(context, log, rules, peers, sync.synchronizer, writer);
    failover =
        new Failover(
            context,
            rules,
            peers,
            detector,
            leadPolicy,
            viewChanger,
            this::isReady,
            sync.download::isFarBehind);
    member = new MemberSession(context, log, channels.outbound, rules, peers, witnessWriter);
    heartbeats = new Heartbeats(context, log, sync.synchronizer, timers, this);
    role = rules.isChangingView() ? new Role.AwaitingView(view) : createStartedRole();
  }

  private byte[] createKey() {
    return Table.EPOCH_STATE.createKey(log.getLedgerId(), epoch);
  }

  private Role createStartedRole() {
    return rules.getLeader() == context.self()
        ? new LeaderSession(
            context,
            log,
            writer,
            queue,
            channels,
            timers,
            rules,
            peers,
            witnessWriter,
            () -> failover.isYielding() || sync.recovery.isFenced(epoch))
        : new Role.Follower(rules.getView().view());
  }

  Role getRole() {
    return role;
  }

  /** Makes the role follow the view of the rules. */
  void updateRole() {
    // This member's suspicion of the new leader may complete the justification of a further view.
    while (role.view() != rules.getView().view()) {
      role = new Role.AwaitingView(rules.getView().view());
      failover.onViewEntered();
    }
    if (!(role instanceof Role.AwaitingView)) {
      return;
    }
    viewChanger.tryStartView();
    if (rules.isOpen() && !rules.isChangingView()) {
      detector.onLeaderHeard();
      member.repeatAttestations(List.of(rules.getLeader()));
      role = createStartedRole();
      if (role instanceof LeaderSession leader) {
        leader.lockUncommittedUpdates();
        leader.onLocked();
      }
    }
  }

  /** Signs what is due and stores the rules' state. The signatures leave after the sync. */
  void flushRules() {
    member.lockUncheckableUpdates();
    Ready ready = rules.takeReady();
    if (ready.state() != null) {
      rows.putRow(EpochState.class, createKey(), ready.state());
    }
    if (!isStateLossRecorded && rules.getState().hasLostState()) {
      isStateLossRecorded = true;
      Witness.recordRollback(context);
    }
    member.sendEcho(ready.echo());
    if (ready.needsSync()) {
      EpochState written = rules.getState();
      context
          .host()
          .syncStore(
              () -> {
                rules.onSynced(written);
                sendSignatures(ready);
              });
    }
    takeover.advanceFreeze();
    if (ready.needsChecks() || takeover.needsChecks()) {
      log.getUncheckedSignatures().startChecks(writer::onChecked);
    }
    relayPrevotes();
    heartbeats.broadcastIfChanged();
    role.scheduleProposal();
  }

  /**
   * Sends the leader the prevotes that may have bypassed it. Between an epoch's first certificate
   * and its freeze, that would restart the stall timer and keep their signers from being redrawn.
   */
  private void relayPrevotes() {
    if (rules.getLeader() != context.self()
        && (rules.isFrozen() || !timers.progress.hasCommitted(epoch))) {
      for (SignedAttestation prevote : collector.takePrevotesToRelay(context.self())) {
        context.sendMessage(rules.getLeader(), new PeerMessage.Attest(log.getLedgerId(), prevote));
      }
    }
  }

  private void sendSignatures(Ready ready) {
    if (rules.isClosed()) {
      return;
    }
    ready.proposals().forEach(role::sendProposal);
    if (ready.lockedHeight() > 0) {
      member.acknowledgeLock(ready.lockedHeight());
    }
    for (SignedAttestation signed : ready.attestations()) {
      member.sendAttestation(signed);
      collectAttestation(signed, true);
    }
    if (ready.report() != null) {
      takeover.onOwnReport(ready.report());
      fraud.onOwnReport();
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

  NodeStatus.Phase getPhase() {
    if (rules.isFrozen()) {
      return NodeStatus.Phase.FROZEN;
    }
    if (rules.getState().hasLostState()) {
      return NodeStatus.Phase.AMNESIA;
    }
    return isReady() ? NodeStatus.Phase.SERVING : NodeStatus.Phase.SYNCING;
  }

  /**
   * Returns whether the epoch has begun, which a pending one does with its predecessor's handover.
   */
  boolean hasBegun() {
    return rules.getRecord().state() != EpochRecord.State.REGISTERED
        || log.getId().epoch() == epoch
        || log.isNextIn(rules.getRecord());
  }

  private boolean isLeading() {
    return rules.canPropose() && isReady();
  }

  /** See {@link Leadership#getLeader}. */
  int getLeader() {
    boolean isServing =
        rules.getLeader() == context.self()
            ? isLeading() && !detector.isIsolated()
            : !detector.isLeaderUnreachable();
    return isServing && !rules.isFrozen() ? rules.getLeader() : Leadership.NO_LEADER;
  }

  /** Applies a verified lock or certificate of this epoch. */
  void onProof(QuorumProof proof) {
    long previousHeight = rules.getProofHeight();
    rules.applyProof(proof);
    if (proof instanceof QuorumProof.Lock && rules.getProofHeight() > previousHeight) {
      role.onLocked();
    }
    if (proof instanceof Certificate certificate && proof.header().height() > handledHeight) {
      handledHeight = proof.header().height();
      collector.discardThrough(handledHeight);
      timers.onCommitted(certificate.header());
      role.onCertified(certificate);
      if (role instanceof LeaderSession) {
        leadPolicy.onLed();
      }
    }
  }

  private boolean isUncommitted(long height) {
    return height > rules.getCertifiedHeight() && height <= log.getHeight() + LedgerHead.WINDOW;
  }

  private void collectAttestation(SignedAttestation signed, boolean isVerified) {
    peers.recordVote(signed, log);
    long height = signed.attestation().update().height();
    role.onAttested(signed);
    if (isUncommitted(height)) {
      SignedAttestation conflicting = collector.addAttestation(signed, isVerified);
      if (conflicting != null) {
        fraud.inspectPair(conflicting, signed);
      }
      assembleProof(height);
    }
  }

  /** Applies the lock or certificate that the collected signatures form at height, if any. */
  void assembleProof(long height) {
    UpdateId id = height <= rules.getCertifiedHeight() ? null : log.findId(height);
    if (id == null || id.epoch() != epoch) {
      return;
    }
    Header header = Objects.requireNonNull(log.findHeader(height));
    Certificate certificate =
        collector.assembleCertificate(header, id, role instanceof LeaderSession);
    QuorumProof.Lock lock =
        certificate == null
                && (rules.isMember() || role instanceof LeaderSession)
                && height > rules.getProofHeight()
            ? collector.assembleLock(header, id)
            : null;
    if (certificate != null) {
      writer.addCertificate(certificate);
      // Destinations accept the certificate until the chain shows the freeze.
      if (role instanceof LeaderSession
          && rules.isFrozen()
          && rules.getRecord().state() == EpochRecord.State.ACTIVE) {
        channels.outbound.pushCommittedMessages();
      }
    } else if (lock != null) {
      onProof(lock);
    }
  }

  /** Returns how many members have said that their log holds one of updates. */
  long countHolders(List<UpdateId> updates) {
    return rules.getRecord().listMembers().stream()
        .filter(
            id -> {
              PeerMessage.Status status = peers.findStatus(id);
              return (status != null && updates.contains(status.head()))
                  || updates.stream().anyMatch(update -> collector.hasAttested(id, update));
            })
        .count();
  }

  void onLeaderMessage(int peer) {
    if (peer == rules.getLeader() && !rules.isChangingView()) {
      detector.onLeaderHeard();
    }
  }

  void onBeacon(int peer, PeerMessage.Beacon beacon) {
    if (peer == rules.getLeader() && beacon.view() == rules.getView().view()) {
      detector.onLeaderHeard();
      if (rules.isMember()) {
        context.sendMessage(peer, beacon);
      }
    }
  }

  void onLockRequest(int peer, long throughHeight) {
    if (peer == rules.getLeader()) {
      rules.requestLeaderLock(throughHeight);
    }
  }

  void onVerdict(int peer, PeerMessage.Invalid verdict) {
    if (rules.getRecord().findSeat(peer) != null) {
      fraud.onVerdict(peer, verdict);
      sync.synchronizer.offerPushedUpdate(peer, verdict.update(), -1, Bytes.EMPTY);
      log.getUncheckedSignatures().startChecks(writer::onChecked);
    }
  }

  void onAttestation(int peer, PeerMessage.Attest attest) {
    SignedAttestation signed = attest.attestation();
    UpdateId update = signed.attestation().update();
    if (update.ledger() != log.getLedgerId()) {
      return;
    }
    if (signed.attestation().kind() == Attestation.Kind.PROPOSE) {
      fraud.inspectProposal(signed);
    } else if (signed.signer() == peer && rules.getRecord().findSeat(peer) != null) {
      if (rules.isMember()) {
        sync.synchronizer.recordClaim(peer, update.height());
      }
      channels.outbound.tags.addTags(signed, attest.tags());
      collectAttestation(signed, false);
      // A member that is stuck needs the votes of the others.
      // A convicted one could keep the ledger on the locked path until its seat is redrawn.
      if (signed.attestation().kind() == Attestation.Kind.VOTE
          && !rules.needsVote(update.height())
          && isUncommitted(update.height())
          && !context.submitter().isConvicted(peer)) {
        rules.requestLock(update.height());
      }
      fraud.inspectVote(signed);
      sync.ingest.retryIdCheck();
    } else if (signed.attestation().kind() == Attestation.Kind.PREVOTE
        && role instanceof LeaderSession
        && rules.getRecord().findSeat(peer) != null
        && rules.getRecord().findSeat(signed.signer()) != null
        && isUncommitted(update.height())
        && update.equals(log.findId(update.height()))
        // A forged prevote would otherwise displace the one from its signer.
        && context.verifyAttestation(signed)) {
      collectAttestation(signed, true);
    }
  }

  void onChainAdvanced(EpochRecord record) {
    WitnessSet witnesses = context.chain().findWitnessSet(record.ledger(), epoch);
    if (witnesses != null) {
      rules.applyWitnessSet(witnesses);
    }
    takeover.onChainAdvanced(record);
    role.onChainAdvanced();
    heartbeats.applyHandshake();
    failover.checkLeader();
  }

  void onPeerReset(int peer) {
    if (peers.isParticipant(peer)) {
      detector.onPeerReset(peer);
      role.onPeerReset(peer);
      failover.checkLeader();
    }
  }

  void onPoll() {
    sync.ingest.retryIdCheck();
    detector.onPoll(isLeading());
    if (!rules.isFrozen() && !rules.hasHandedOver()) {
      failover.onPoll();
      role.onPoll(isReady());
      if (rules.isMember()) {
        probeMembers();
      }
    }
  }

  private void probeMembers() {
    long proofHeight = rules.getProofHeight();
    boolean isAwaitingLock = log.getHeight() > proofHeight && rules.needsVote(proofHeight + 1);
    MemberProbe.Step step =
        detector.pollMembers(isAwaitingLock || rules.isChangingView(), proofHeight);
    if (step != MemberProbe.Step.NONE) {
      context.broadcastMessage(
          rules.getRecord().listMembers(), new PeerMessage.FetchStatus(log.getLedgerId()));
    }
    if (step == MemberProbe.Step.PROBE_AND_ACCUSE) {
      takeover.accuseParticipant(rules.getRecord().operator(), Accusation.Kind.MISSING_VOTES);
    }
  }

  void onTick(boolean isHeartbeat) {
    if (isHeartbeat) {
      heartbeats.broadcastStatus();
      fraud.repeatEvidence();
      member.shareAttestation();
      member.sendEcho(rules.findOpenEcho());
      failover.requestLeadIfDue();
      // A member that runs without disk space asks for the redraw of its seat.
      if (context.store().getDiskLevel().pausesSeats()
          && rules.getRecord().operator() != context.self()) {
        takeover.accuseParticipant(context.self(), Accusation.Kind.ABSENCE);
      }
    }
    member.onTick();
    if (detector.isStalled()) {
      takeover.accuseParticipant(rules.getRecord().operator(), Accusation.Kind.STALL);
    }
    takeover.accuseBlockingMembers(timers.progress.isChainOnTime());
    role.onTick();
    // A minority could keep this node from signing, or from the lead, for the whole epoch.
    takeover.onTick(
        isHeartbeat,
        peers.isConnected()
            && (!rules.canAttest()
                || lostWitnesses.isRenewalDue()
                || (leadPolicy.isLeadDue() && !sync.download.isFarBehind())));
    heartbeats.applyHandshake();
  }

  void closeSession() {
    rules.closeEpoch();
    rows.deleteRow(createKey());
  }
}
