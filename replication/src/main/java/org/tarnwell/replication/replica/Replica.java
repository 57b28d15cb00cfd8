package org.tarnwell.replication.replica;

import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.tarnwell.ledger.Execution;
import org.tarnwell.ledger.Ledger;
import org.tarnwell.protocol.api.Answer;
import org.tarnwell.protocol.api.Health;
import org.tarnwell.protocol.api.LedgerCall;
import org.tarnwell.protocol.chain.EpochRecord;
import org.tarnwell.protocol.chain.LedgerRecord;
import org.tarnwell.protocol.chain.Takeover;
import org.tarnwell.protocol.crypto.Signature;
import org.tarnwell.protocol.encoding.Bytes;
import org.tarnwell.protocol.update.Header;
import org.tarnwell.protocol.update.QuorumProof;
import org.tarnwell.protocol.update.QuorumProof.Certificate;
import org.tarnwell.protocol.update.Totals;
import org.tarnwell.protocol.update.Update;
import org.tarnwell.protocol.update.UpdateId;
import org.tarnwell.replication.call.CallHandler;
import org.tarnwell.replication.call.Escalations;
import org.tarnwell.replication.call.PendingCalls;
import org.tarnwell.replication.call.RequestQueue;
import org.tarnwell.replication.channel.DeliveryChecks;
import org.tarnwell.replication.channel.InboundChannels;
import org.tarnwell.replication.channel.InboundTags;
import org.tarnwell.replication.channel.OutboundChannels;
import org.tarnwell.replication.context.Leadership;
import org.tarnwell.replication.context.NodeContext;
import org.tarnwell.replication.host.NodeStatus;
import org.tarnwell.replication.log.LedgerEpochs;
import org.tarnwell.replication.log.LedgerHead;
import org.tarnwell.replication.log.Snapshotter;
import org.tarnwell.replication.message.PeerMessage;

/** A node's copy of one ledger. It connects the parts that outlive an epoch to the epochs. */
public final class Replica implements Leadership {
  private static final int MAX_CERTIFICATES_AHEAD = 64;

  final NodeContext context;
  final int id;
  final LedgerHead head;
  final UpdateIngest ingest;
  final DeferredChecks deferredChecks;
  final Synchronizer synchronizer;
  final PredictedBase predictedBase;
  final Snapshotter snapshotter;
  final SnapshotDownload download;
  final OutboundChannels outbound;
  final InboundChannels inbound;
  final InboundTags inboundTags;
  final PendingCalls pendingCalls;
  final Escalations escalations;
  final RequestQueue queue;
  long operatorMicros;
  private int knownLeader = NO_LEADER;
  private final DeliveryChecks deliveryChecks;
  private final CallHandler calls;
  private final Backfill backfill;
  private final Anchorer anchorer;
  private final NavigableMap<Integer, EpochSession> sessions = new TreeMap<>();
  private final NavigableMap<Long, Certificate> certificatesAhead = new TreeMap<>();
  private List<Integer> participants = List.of();
  private long provenHeight;
  private boolean closed;

  public Replica(NodeContext context, int id) {
    this.context = context;
    this.id = id;
    head = new LedgerHead(context, id);
    ingest = new UpdateIngest(this);
    deferredChecks = new DeferredChecks(this);
    synchronizer = new Synchronizer(this);
    predictedBase = new PredictedBase(this);
    snapshotter = new Snapshotter(context, head);
    outbound = new OutboundChannels(context, head, this);
    inbound = new InboundChannels(context, head, this);
    inboundTags = new InboundTags(context);
    pendingCalls = new PendingCalls(context, head);
    escalations = new Escalations(context, head, this, inbound);
    queue = new RequestQueue(context, head, this, pendingCalls);
    deliveryChecks = new DeliveryChecks(context, head, inbound);
    calls = new CallHandler(context, head, this, inbound, pendingCalls, escalations, queue);
    download = new SnapshotDownload(this);
    backfill = new Backfill(this);
    anchorer = new Anchorer(this);
    reloadState();
  }

  /** Applies the chain's current records of this ledger. Called at start and after blocks. */
  public void onChainAdvanced() {
    List<EpochRecord> open = context.chain().listOpenEpochs(id);
    participants =
        open.stream().flatMap(epoch -> epoch.listParticipants().stream()).distinct().toList();
    for (EpochSession session : List.copyOf(sessions.values())) {
      if (open.stream().noneMatch(epoch -> epoch.epoch() == session.epoch)) {
        session.closeSession();
        sessions.remove(session.epoch);
      }
    }
    discardVoidUpdates();
    snapshotter.commitIfSaved();
    predictedBase.onChainAdvanced();
    UpdateId start = open.getFirst().start();
    if (start != null && head.containsUpdate(start)) {
      deferredChecks.discardThrough(start.height());
    }
    for (EpochRecord epoch : open) {
      if (LedgerEpochs.isParticipant(epoch, context.self())) {
        sessions.computeIfAbsent(epoch.epoch(), _ -> new EpochSession(this, epoch));
      }
    }
    for (EpochRecord epoch : open) {
      EpochSession session = sessions.get(epoch.epoch());
      if (session != null) {
        session.onChainAdvanced(epoch);
      }
    }
    ingest.drainCandidates();
    synchronizer.fetchIfBehindChain();
    download.onChainAdvanced();
    anchorer.onChainAdvanced();
    inbound.onChainAdvanced();
  }

  /** Rolls back the updates that lie beyond, or on a fork of, their epoch's final update. */
  private void discardVoidUpdates() {
    while (true) {
      UpdateId own = head.getId();
      EpochRecord epoch = context.chain().findEpoch(id, own.epoch());
      UpdateId end = epoch == null ? null : findFinalUpdate(epoch);
      if (epoch != null && epoch.state() == EpochRecord.State.CANCELLED) {
        rollBack(Math.min(own.height() - 1, head.getFinalHeight()));
      } else if (end == null || own.height() < end.height() || own.equals(end)) {
        return;
      } else if (head.containsUpdate(end)) {
        rollBack(end.height());
      } else {
        rollBack(Math.min(end.height() - 1, head.getFinalHeight()));
      }
    }
  }

  /** Returns the last update of an epoch once the chain has decided it. */
  @Nullable UpdateId findFinalUpdate(EpochRecord epoch) {
    if (epoch.state() == EpochRecord.State.FROZEN) {
      Takeover takeover = getRecord().takeover();
      return takeover == null || takeover.outcome() == null ? null : takeover.outcome().base();
    }
    return epoch.end();
  }

  /** Returns whether the chain shows update as the end of the genesis or of an epoch. */
  boolean isRecordedOnChain(UpdateId update) {
    EpochRecord epoch = context.chain().findEpoch(id, Math.max(1, update.epoch()));
    return epoch != null
        && update.equals(update.epoch() == 0 ? epoch.start() : findFinalUpdate(epoch));
  }

  void rollBack(long height) {
    context.host().logEvent("rollback", id, "from=" + head.getHeight() + " to=" + height);
    head.truncateLog(height);
    certificatesAhead.clear();
    pendingCalls.failAll("the node rolled back unsaved updates");
    reloadState();
  }

  /** Rebuilds the state from storage. */
  void reloadState() {
    snapshotter.resetSnapshot();
    outbound.resetChannels();
    head.loadState(
        execution -> {
          snapshotter.countUpdate(execution);
          inbound.onExecuted(execution);
          outbound.onExecuted(execution);
        });
    deferredChecks.clearChecks();
    outbound.onCertified();
    provenHeight = Math.max(provenHeight, head.getCertifiedHeight());
  }

  /** Records an update that the state has just executed. */
  void appendUpdate(Execution execution, Signature signature) {
    head.appendUpdate(execution, signature);
    snapshotter.onAppended(execution);
    download.onAppended(execution);
    outbound.onExecuted(execution);
    inbound.onExecuted(execution);
    escalations.onExecuted(execution);
    pendingCalls.onExecuted(execution);
    EpochSession session = sessions.get(execution.header().epoch());
    if (session != null) {
      session.onAppended(execution);
    }
    Certificate certificate = certificatesAhead.remove(execution.id().height());
    if (certificate != null) {
      addCertificate(certificate);
    }
  }

  /** Verifies and applies a peer's lock or certificate if it is news. */
  void offerProof(QuorumProof proof) {
    Header header = proof.header();
    EpochSession session = sessions.get(header.epoch());
    boolean isNew =
        proof instanceof Certificate
            ? header.height() > head.getCertifiedHeight()
                && !certificatesAhead.containsKey(header.height())
            : session != null && header.height() > session.getProofHeight();
    if (header.ledger() != id || !isNew || !context.verifyProof(proof)) {
      return;
    }
    if (proof instanceof Certificate certificate) {
      addCertificate(certificate);
      ingest.drainCandidates();
    } else if (session != null) {
      session.onProof(proof);
    }
  }

  /** Applies a verified certificate. */
  void addCertificate(Certificate certificate) {
    Header header = certificate.header();
    provenHeight = Math.max(provenHeight, header.height());
    if (header.height() > head.getHeight()) {
      certificatesAhead.put(header.height(), certificate);
      if (certificatesAhead.size() > MAX_CERTIFICATES_AHEAD) {
        certificatesAhead.remove(certificatesAhead.higherKey(certificatesAhead.firstKey()));
      }
    } else if (header.height() > head.getCertifiedHeight()
        && header.equals(head.findHeader(header.height()))) {
      List<Execution> saved = head.applyCertificate(certificate, findProposer() != null);
      deferredChecks.discardThrough(header.height());
      certificatesAhead.headMap(header.height(), true).clear();
      outbound.onCertified();
      pendingCalls.onCertified(saved);
      snapshotter.commitIfSaved();
    }
    EpochSession session = sessions.get(header.epoch());
    if (session != null) {
      session.onProof(certificate);
    }
    if (header.handoverEpoch() != 0) {
      anchorer.onHandover(certificate);
      EpochSession successor = sessions.get(header.handoverEpoch());
      if (successor != null) {
        successor.resumeSession();
      }
    }
  }

  /** Returns whether a verified certificate above the head names update. */
  boolean isKnownSaved(UpdateId update) {
    Certificate certificate = certificatesAhead.get(update.height());
    return certificate != null && certificate.header().computeId().equals(update);
  }

  /** Returns whether the update after the head belongs to epoch. */
  boolean isNextIn(EpochRecord epoch) {
    Ledger ledger = head.findLedger();
    if (ledger == null) {
      return false;
    }
    UpdateId own = ledger.getHeadId();
    Header header = ledger.getHead();
    int handoverEpoch = header == null ? 0 : header.handoverEpoch();
    UpdateId end = findFinalUpdate(epoch);
    if (end != null && own.height() >= end.height()) {
      return false;
    }
    if (own.epoch() == epoch.epoch()) {
      return handoverEpoch == 0;
    }
    if (epoch.state() == EpochRecord.State.REGISTERED) {
      return handoverEpoch == epoch.epoch() && head.getCertifiedHeight() == own.height();
    }
    return epoch.state() != EpochRecord.State.CANCELLED && own.equals(epoch.start());
  }

  public void onMessage(int peer, PeerMessage message) {
    switch (message) {
      case PeerMessage.Propose propose -> {
        if (propose.certificate() != null) {
          offerProof(propose.certificate());
        }
        offerPushedUpdate(peer, propose.update(), inboundTags.takeProposalTags(peer));
      }
      case PeerMessage.ProposalTags tags when participants.contains(peer) ->
          inboundTags.onProposalTags(peer, tags.tags());
      case PeerMessage.Certified certified -> offerProof(certified.proof());
      case PeerMessage.Updates updates -> onUpdates(peer, updates);
      case PeerMessage.SnapshotChunk chunk -> download.onChunk(peer, chunk);
      case PeerMessage.History history -> backfill.onHistory(peer, history);
      case PeerMessage.Deliver deliver -> {
        inboundTags.onDeliver(peer, deliver);
        deliveryChecks.addDelivery(peer, deliver.delivery());
      }
      case PeerMessage.ChannelNotice notice ->
          inbound.expectMessages(notice.source(), notice.sequence(), peer);

      default -> {
        for (EpochSession session : List.copyOf(sessions.values())) {
          session.onMessage(peer, message);
        }
      }
    }
  }

  private void onUpdates(int peer, PeerMessage.Updates response) {
    synchronizer.onUpdates(peer, response);
    EpochSession session = sessions.get(getRecord().currentEpoch());
    if (session != null
        && session.members.contains(peer)
        && predictedBase.onUpdates(peer, response.updates())) {
      session.claimant.submitEndorsed();
    }
  }

  /**
   * Ingests an update that nobody asked for, unless its epoch's end is decided. A deposed operator
   * could otherwise keep pushing a fork to a replica that is fetching the base.
   */
  void offerPushedUpdate(int peer, Update update, Bytes tags) {
    EpochRecord epoch = context.chain().findEpoch(id, update.header().epoch());
    if (epoch != null && findFinalUpdate(epoch) == null) {
      ingest.offerUpdate(peer, update, false, tags);
    }
  }

  public void onCall(LedgerCall call, Consumer<Answer> reply) {
    calls.handleCall(call, reply);
  }

  public void onPeerReset(int peer) {
    outbound.onPeerReset(peer);
    Proposer proposer = findProposer();
    if (proposer != null) {
      proposer.onPeerReset(peer);
    }
  }

  /** Reacts to a change of any ledger's epoch. */
  public void onEpochChanged(EpochRecord epoch) {
    outbound.onEpochChanged(epoch);
  }

  /** Runs the timers. elapsedMicros excludes time in which the process did not run. */
  public void onTick(long elapsedMicros) {
    for (EpochSession session : List.copyOf(sessions.values())) {
      session.onTick(elapsedMicros);
    }
    synchronizer.onTick();
    download.onTick();
    backfill.onTick();
    checkLeader();
    inbound.onPoll();
    inbound.onTick();
    queue.onTick();
    calls.expireHeldCalls(context.getTimeMicros());
    outbound.onTick();
    pendingCalls.expireWaiters();
    escalations.onTick();
    anchorer.onTick();
  }

  public boolean resignLedger() {
    EpochSession session = sessions.get(getRecord().currentEpoch());
    return session != null && session.resignLedger();
  }

  public void closeReplica() {
    closed = true;
    head.closeLog();
    calls.expireHeldCalls(Long.MAX_VALUE);
    sessions.values().forEach(EpochSession::closeSession);
    sessions.clear();
    download.stopDownload();
    snapshotter.resetSnapshot();
    pendingCalls.failAll("the node left the ledger");
  }

  boolean isClosed() {
    return closed;
  }

  public boolean hasSession(int epoch) {
    return sessions.containsKey(epoch);
  }

  @Nullable EpochSession findSession(int epoch) {
    return sessions.get(epoch);
  }

  /** Returns the session that the next update belongs to, or else the oldest one. */
  @Nullable EpochSession findLiveSession() {
    if (sessions.size() > 1 && isNextIn(sessions.lastEntry().getValue().getRecord())) {
      return sessions.lastEntry().getValue();
    }
    return sessions.isEmpty() ? null : sessions.firstEntry().getValue();
  }

  /** Returns the proposer if this node is the operator that makes the next update. */
  @Nullable Proposer findProposer() {
    EpochSession session = findLiveSession();
    return session == null ? null : session.proposer;
  }

  LedgerRecord getRecord() {
    return Objects.requireNonNull(context.chain().findLedger(id));
  }

  /** Returns the operators and members of the current and the pending epoch. */
  List<Integer> listParticipants() {
    return participants;
  }

  /** Returns the height of the highest verified certificate, in the log or ahead of it. */
  long getProvenHeight() {
    return provenHeight;
  }

  /** Returns the state at the head, which the caller must not modify. */
  public @Nullable Ledger findLedger() {
    return head.findLedger();
  }

  /** Returns an independent copy of the state at the head. */
  public @Nullable Ledger copyLedger() {
    Ledger ledger = head.findLedger();
    Header header = ledger == null ? null : ledger.getHead();
    if (ledger == null || header == null) {
      return ledger == null ? null : Ledger.createEmpty(id);
    }
    return Ledger.restoreLedger(header, ledger.createSnapshot());
  }

  public NodeStatus.ReplicaStatus getStatus() {
    EpochSession session = Objects.requireNonNull(findLiveSession());
    Ledger ledger = head.findLedger();
    NodeStatus.Role role = NodeStatus.Role.MEMBER;
    if (session.proposer != null) {
      role = NodeStatus.Role.OPERATOR;
    } else if (session.getRecord().state() == EpochRecord.State.REGISTERED) {
      role = NodeStatus.Role.NEWCOMER;
    }
    int votingCount = (int) session.members.stream().filter(session.roster::isAlive).count();
    return new NodeStatus.ReplicaStatus(
        id,
        session.epoch,
        role,
        session.getPhase(),
        head.getHeight(),
        head.getCertifiedHeight(),
        Math.max(0, provenHeight - head.getHeight()),
        ledger == null ? 0 : ledger.getWalletCount(),
        ledger == null ? new Totals(0, 0, 0, 0, 0, 0, 0) : ledger.getTotals(),
        ledger == null ? 0 : ledger.getMaxChannelBacklog(),
        session.freezer.countAccusers(),
        head.getStorage().getState().backfillHeight(),
        getLeader() == NO_LEADER || votingCount < session.thresholds.voteThreshold()
            ? Health.STALLED
            : votingCount < session.members.size() ? Health.DEGRADED : Health.SERVING,
        getLeader(),
        0,
        votingCount);
  }

  void checkLeader() {
    int leader = getLeader();
    if (leader != knownLeader) {
      knownLeader = leader;
      operatorMicros = 0;
      calls.onLeaderChanged();
      inbound.onLeaderChanged();
      outbound.onLeaderChanged();
    }
  }

  @Override
  public @Nullable EpochRecord findLiveEpoch() {
    EpochSession session = findLiveSession();
    return session == null ? null : session.getRecord();
  }

  @Override
  public int getLeader() {
    EpochSession session = findLiveSession();
    return session == null
            || session.isFrozen()
            || (session.proposer != null
                ? !session.isReady() || session.hasHandedOver()
                : !session.roster.isAlive(session.operator))
        ? NO_LEADER
        : session.operator;
  }

  @Override
  public boolean isLeading() {
    return getLeader() == context.self();
  }

  @Override
  public boolean isFrozen() {
    EpochSession session = findLiveSession();
    return session != null && session.isFrozen();
  }

  @Override
  public boolean isReady() {
    EpochSession session = findLiveSession();
    return session != null && session.isReady();
  }

  @Override
  public void scheduleProposal() {
    Proposer proposer = findProposer();
    if (proposer != null) {
      proposer.scheduleProposal();
    }
  }
}
