package org.tarnwell.replication.replica;

import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.tarnwell.ledger.Ledger;
import org.tarnwell.protocol.api.Answer;
import org.tarnwell.protocol.api.Credential;
import org.tarnwell.protocol.api.LedgerCall;
import org.tarnwell.protocol.api.SelectionStatus;
import org.tarnwell.protocol.chain.Accusation;
import org.tarnwell.protocol.chain.EpochRecord;
import org.tarnwell.protocol.update.Header;
import org.tarnwell.protocol.update.QuorumProof.Certificate;
import org.tarnwell.protocol.update.Result;
import org.tarnwell.protocol.update.Thresholds;
import org.tarnwell.protocol.update.UpdateId;
import org.tarnwell.replication.call.CallHandler;
import org.tarnwell.replication.chain.LiquidityManager;
import org.tarnwell.replication.chain.PayoutSubmitter;
import org.tarnwell.replication.context.NodeContext;
import org.tarnwell.replication.host.NodeStatus;
import org.tarnwell.replication.log.EvidenceTrimmer;
import org.tarnwell.replication.log.HashingStage;
import org.tarnwell.replication.log.LedgerHead;
import org.tarnwell.replication.log.RefusedPayments;
import org.tarnwell.replication.log.StateLoader;
import org.tarnwell.replication.message.PeerMessage;
import org.tarnwell.replication.message.ViewCertificate;
import org.tarnwell.replication.storage.LedgerLog;
import org.tarnwell.replication.sync.HistoryConfirmer;
import org.tarnwell.replication.sync.HistoryScrubber;

/**
 * A node's copy of one ledger. It takes one event at a time, and is the driver: every event that
 * can change the log or the signing rules ends with {@link #finishEvent}.
 */
public final class Replica {
  /**
   * A leader with a less busy thread refuses requests because of its members. One that is itself
   * the limit still waits for commits a fourth of the time.
   */
  private static final int MIN_LIMITING_LOAD_PERCENT = 60;

  final LedgerHead log;
  final LogUpdater writer;
  final LogSync sync;
  final Channels channels;
  final ReplicaTimers timers;
  final HistoryConfirmer confirmer;
  private final HistoryScrubber scrubber;
  private final EvidenceTrimmer trimmer;
  private final LoadReporter loadReporter;
  private final ReplacedStoreCheck replacedStores;
  private final NodeContext context;

  /** Its callbacks end with {@link #finishEvent}. */
  private final NodeContext drivenContext;

  private final StoppableHost host;
  private final HashingStage hashing;
  private final CallHandler calls;
  private final EpochSessions sessions;
  private final MessageRouter router;
  private final PayoutSubmitter payouts;
  private final LiquidityManager liquidity;
  private final RefusedPayments refusedPayments = new RefusedPayments();
  private int tickCount;
  private int stalledTickCount;

  /** The last epoch whose updates above the endorsed base this process has dropped. */
  private int truncatedEpoch;

  /** isNodeStarting is whether the node serves no ledger yet, so that the load may block it. */
  public Replica(NodeContext context, int id, boolean isNodeStarting) {
    this.context = context;
    host = new StoppableHost(context.host());
    hashing = new HashingStage(host, this::finishEvent, this::onChainAdvanced);
    NodeContext own = context.withHost(hashing.createSuspendingHost());
    drivenContext = own.withHost(new DrivenHost(own.host(), this::finishEvent));
    log = new LedgerHead(drivenContext, id, hashing);
    sessions = new EpochSessions(drivenContext, log, this::createSession);
    // Calls and channels change neither the log nor the rules, so their events skip the driver.
    channels = new Channels(own, log, sessions, this::resumeHeldUpdates);
    calls = new CallHandler(own, log, sessions, channels.inbound, channels.diverged);
    timers = new ReplicaTimers(drivenContext, log, calls.getEscalations(), channels.repairs);
    writer = new LogUpdater(drivenContext, log, sessions, calls, channels, timers);
    sync = writer.sync;
    scrubber = new HistoryScrubber(own, log);
    confirmer = new HistoryConfirmer(own, log);
    trimmer = new EvidenceTrimmer(context, log);
    loadReporter = new LoadReporter(context, log);
    replacedStores = new ReplacedStoreCheck(context.store(), id);
    router =
        new MessageRouter(
            drivenContext, log, sessions, writer, sync, channels, calls.getQueue(), timers);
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
    if (isNodeStarting) {
      writer.loadStateAtOnce();
      log.resetChecks();
    } else {
      writer.loadState(log::resetChecks);
    }
  }

  private EpochSession createSession(EpochRecord record) {
    return new EpochSession(drivenContext, log, writer, calls.getQueue(), channels, timers, record);
  }

  private void resumeHeldUpdates() {
    drivenContext.host().scheduleTask(0, sync.ingest::drainCandidates);
  }

  /** Carries out what follows from the event's changes. Nothing that it calls re-enters it. */
  private void finishEvent() {
    if (hashing.isHashing() || hashing.isLoading()) {
      // The event continues when the hashes or the state arrive.
      return;
    }
    sessions.listSessions().forEach(EpochSession::updateRole);
    sessions.listSessions().forEach(EpochSession::flushRules);
    if (sync.recovery.advanceSelection()) {
      log.getUncheckedSignatures().startChecks(writer::onChecked);
    }
    int previousLeader = sessions.getLeader();
    if (!sessions.updateLeader() || log.isClosed()) {
      return;
    }
    if (sessions.isLeading()) {
      ViewCertificate view = getLiveSession().rules.getView();
      context
          .leaders()
          .announceLead(
              context, new PeerMessage.Announce(log.getLedgerId(), view, log.findCertificate()));
    }
    timers.censorship.suspendCheck();
    calls.onLeaderChanged();
    if (sessions.getLeader() != previousLeader) {
      channels.onLeaderChanged();
    }
  }

  private EpochSession getLiveSession() {
    return Objects.requireNonNull(sessions.findLiveSession());
  }

  /** While it is, the replica gets no message, call, timer or block, as if it were stopped. */
  public boolean isLoading() {
    return hashing.isLoading();
  }

  /** Runs event now, or once the replica has appended the update that it is hashing. */
  public void runEvent(Runnable event) {
    hashing.runEvent(event);
  }

  /** Blocks until the replica has appended the update that it is hashing, and no event waits. */
  public void joinHashing() {
    hashing.joinStage();
  }

  /** Applies the chain's current records of this ledger. Called at start and after blocks. */
  public void onChainAdvanced() {
    writer.applyChain();
    sync.recovery.onChainAdvanced();
    finishEvent();
  }

  /** Resumes the updates that waited for the extracts of skipped blocks. */
  public void onExtractsFetched() {
    sync.ingest.drainCandidates();
    finishEvent();
  }

  public void onMessage(int peer, PeerMessage message) {
    if (router.routeMessage(peer, message)) {
      finishEvent();
    }
  }

  public void onCall(Object client, LedgerCall call, Consumer<Answer> reply) {
    calls.handleCall(client, call, reply);
  }

  /** Reads the update at height, which starts its repair if it is damaged. */
  public void checkUpdate(long height) {
    LedgerLog storage = log.getStorage();
    storage.getDamagedUpdates().readIfIntact(() -> storage.findUpdate(height));
  }

  public void onPeerReset(int peer) {
    channels.outbound.onPeerReset(peer);
    sessions.listSessions().forEach(session -> session.onPeerReset(peer));
    finishEvent();
  }

  /** Reacts to a change of any ledger's epoch. */
  public void onEpochChanged(EpochRecord epoch) {
    channels.outbound.onEpochChanged(epoch);
  }

  /** Reacts to a new leader of any ledger. */
  public void onLeaderAnnounced(int ledger) {
    channels.outbound.repeatPush(ledger);
  }

  /** Runs the failover timers. hostDelayMicros is the wait in the host's queues. */
  public void onPoll(long hostDelayMicros) {
    timers.clock.onTimer();
    // A request that is refused for lack of room queues in its client instead.
    boolean isRefusing =
        calls.getQueue().takeHasRefused()
            && context.host().getLoadPercent() >= MIN_LIMITING_LOAD_PERCENT;
    timers.meter.onPoll(context.getTimeMicros(), isRefusing ? Long.MAX_VALUE : hostDelayMicros);
    sessions.listSessions().forEach(EpochSession::onPoll);
    // A wait for the tick could make the freeze miss a block.
    EpochSession live = sessions.findLiveSession();
    if (live != null
        && live.detector.lacksVoteThreshold(live.takeover::doesChainLackVoteThreshold)) {
      live.takeover.accuseParticipant(live.rules.getRecord().operator(), Accusation.Kind.STALL);
    }
    channels.inbound.onPoll();
    calls.onPoll();
    finishEvent();
  }

  /** Runs the timers that count in blocks. */
  public void onTick() {
    boolean isHeartbeat = ++tickCount % 2 == 0;
    timers.clock.onTimer();
    timers.timeBounds.onTick();
    EpochSession live = getLiveSession();
    timers.onTick(live, sync.download.isFarBehind());
    sessions.listSessions().forEach(session -> session.onTick(isHeartbeat));
    if (isHeartbeat) {
      calls.getEscalations().forwardAll();
      submitAccusations();
    }
    if (live.rules.isFrozen()) {
      prepareNextEpoch(live);
    }
    stalledTickCount =
        !live.isReady() || live.detector.isCommitOverdue() ? stalledTickCount + 1 : 0;
    announceStall(live.isReady());
    sync.onTick(live.leadPolicy.isLeadDue());
    channels.onTick();
    trimmer.onTick(live.rules.getRecord(), peer -> getKnownHeight(live, peer));
    scrubber.onTick();
    calls.onTick();
    writer.certificateSubmitter.onTick();
    loadReporter.onTick();
    Ledger ledger = log.findLedger();
    Certificate certificate = log.findCertificate();
    if (ledger != null && certificate != null) {
      payouts.submitPayouts(certificate.header(), sessions.isLeading());
      liquidity.topUpLiquidity(ledger);
    }
    finishEvent();
  }

  /**
   * Uses the wait for the block that ends a freeze. The next epoch may certify nothing without a
   * newcomer's vote, and until then the base is the only new state whose snapshot can be proven.
   */
  private void prepareNextEpoch(EpochSession frozen) {
    UpdateId base = frozen.takeover.findEndorsedBase();
    // Once per epoch, because a dishonest peer can supply the dropped updates again.
    if (base != null
        && truncatedEpoch < frozen.epoch
        && base.height() >= log.getFinalHeight()
        && base.height() < log.getHeight()
        && log.getId().epoch() == frozen.epoch
        && log.containsUpdate(base)) {
      truncatedEpoch = frozen.epoch;
      writer.dropUpdates(base.height());
    }
    Thresholds thresholds = frozen.rules.getRecord().getThresholds();
    if (base != null
        ? base.equals(log.getId())
        : frozen.rules.isMember() && thresholds.voteThreshold() == thresholds.memberCount()) {
      sync.snapshotter.snapshotHead();
    }
  }

  /** A restarted replica becomes ready only beside a majority, and normally within a block. */
  private void announceStall(boolean isReady) {
    if (stalledTickCount == 0) {
      return;
    }
    PeerMessage.StallNotice notice =
        new PeerMessage.StallNotice(log.getLedgerId(), log.findCertificate());
    if (isReady && stalledTickCount == 1) {
      context.leaders().announceStall(context, notice);
    } else if (stalledTickCount >= NodeContext.TICKS_PER_BLOCK) {
      context.leaders().repeatStallNotice(context, notice);
    }
  }

  /** Returns the height through which participant is known to hold the committed updates. */
  private long getKnownHeight(EpochSession live, int participant) {
    if (participant == context.self() || participant == sessions.getLeader()) {
      return log.getCertifiedHeight();
    }
    PeerMessage.Status status = live.peers.findStatus(participant);
    return status == null ? 0 : status.certifiedHeight();
  }

  /** Only the current epoch's members can accuse, also a newcomer of a pending one. */
  private void submitAccusations() {
    EpochSession current = sessions.findCurrentSession();
    if (current == null || current.rules.hasHandedOver()) {
      return;
    }
    Accusation.Kind fault = timers.findOperatorFault();
    if (fault != null) {
      current.takeover.accuseParticipant(current.rules.getRecord().operator(), fault);
    }
    Set<Integer> absent = new TreeSet<>(current.detector.listAbsentMembers());
    if (current.peers.isConnected()) {
      absent.addAll(timers.handoverPolicy.listAbsentMembers());
    }
    absent.forEach(member -> current.takeover.accuseParticipant(member, Accusation.Kind.ABSENCE));
  }

  /**
   * Yields the lead. Returns whether this node has nothing left to yield, or nobody to yield to.
   */
  public boolean prepareStop() {
    joinHashing();
    boolean isDone = true;
    for (EpochSession session : sessions.listSessions()) {
      boolean couldLead = session.failover.canLead();
      isDone &= !session.failover.prepareStop();
      if (couldLead) {
        session.heartbeats.broadcastStatus();
      }
    }
    return isDone;
  }

  public boolean resignLedger() {
    joinHashing();
    EpochSession session = sessions.findCurrentSession();
    if (session == null || session.rules.getRecord().operator() != context.self()) {
      return false;
    }
    session.rules.markResigning();
    finishEvent();
    return true;
  }

  public boolean isResigning() {
    return sessions.listSessions().stream()
        .anyMatch(session -> session.rules.getState().isResigning());
  }

  @Nullable PeerMessage findInboundHead(PeerMessage.FetchInboundHead fetch) {
    EpochSession current = sessions.findCurrentSession();
    return sync.recovery.findInboundHead(
        fetch.peerLedger(), current != null && !current.rules.getState().hasLostState());
  }

  PeerMessage.Status createHeartbeat(int recipient) {
    return getLiveSession().heartbeats.createStatus(recipient);
  }

  /** Stops as in a crash. It keeps what it has signed, so a new replica may continue its epochs. */
  public void pauseReplica() {
    sync.stopSnapshots();
    calls.failAllCalls("the node's disk is nearly full");
    log.closeLog();
    host.stopCallbacks();
  }

  public void closeReplica() {
    if (isLoading()) {
      host.stopCallbacks();
    }
    log.closeLog();
    timers.closeTimers();
    sessions.retainSessions(List.of());
    sessions.updateLeader();
    sync.stopSnapshots();
    calls.failAllCalls("the node left the ledger");
  }

  /** Returns null unless this replica is selecting a declared base. */
  public @Nullable SelectionStatus findSelectionStatus() {
    return sync.recovery.findStatus();
  }

  public boolean hasSession(int epoch) {
    return sessions.findSession(epoch) != null;
  }

  /** Returns the state at the head, which the caller must not modify, or null during hashing. */
  public @Nullable Ledger findLedger() {
    return hashing.isHashing() ? null : log.findLedger();
  }

  /** See {@link LedgerHead#beginCopy}. {@link #findLedger} must not be null. */
  public StateLoader beginCopy() {
    return log.beginCopy();
  }

  /**
   * Returns the state whose keys decide who may read. It is null after a loss of the disk, and
   * while the log ends before the current epoch, because a revocation may be missing then.
   */
  public @Nullable Ledger findReadableLedger() {
    EpochSession live = sessions.findLiveSession();
    EpochRecord current = context.chain().findCurrentEpoch(log.getLedgerId());
    UpdateId start = current == null ? null : current.start();
    return live == null
            || live.rules.getState().hasLostState()
            || (start != null && log.getHeight() < start.height())
        ? null
        : log.findUnhashedLedger();
  }

  public NodeStatus.ReplicaStatus getStatus() {
    if (isLoading()) {
      return StatusReader.createLoadingStatus(
          context.self(),
          context.chain().listOpenEpochs(log.getLedgerId()).getFirst(),
          log.getStorage().getState());
    }
    return replacedStores.addMissingHeight(
        StatusReader.createStatus(
            context,
            log,
            getLiveSession(),
            sessions.getLeader(),
            liquidity.getMissingLiquidity(),
            channels.diverged.listDivergedLedgers()));
  }

  public Credential.@Nullable Payment findRefusedPayment(Header header, Result.Refusal refusal) {
    return refusedPayments.findCredential(
        log.getStorage(), log.getDamagedUpdates(), header, refusal);
  }
}
