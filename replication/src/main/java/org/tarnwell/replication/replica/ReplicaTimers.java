package org.tarnwell.replication.replica;

import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.Limits;
import org.tarnwell.protocol.chain.Accusation;
import org.tarnwell.protocol.chain.EpochRecord;
import org.tarnwell.protocol.update.Header;
import org.tarnwell.replication.call.Escalations;
import org.tarnwell.replication.consensus.SigningRules;
import org.tarnwell.replication.consensus.TimeBounds;
import org.tarnwell.replication.context.Deadline;
import org.tarnwell.replication.context.NodeContext;
import org.tarnwell.replication.context.RunClock;
import org.tarnwell.replication.context.Timeouts;
import org.tarnwell.replication.detection.CensorshipCheck;
import org.tarnwell.replication.detection.ChainLiveness;
import org.tarnwell.replication.detection.ProgressTimer;
import org.tarnwell.replication.detection.SilenceTimer;
import org.tarnwell.replication.failover.CapacityMeter;
import org.tarnwell.replication.log.LedgerHead;
import org.tarnwell.replication.message.PeerMessage;
import org.tarnwell.replication.repair.ChannelRepairs;
import org.tarnwell.replication.storage.Rows;
import org.tarnwell.replication.storage.Table;

/** Feeds the timers that outlast a replica's epochs with the state of the live one. */
final class ReplicaTimers {
  /** The next leader ends the censorship, so the accusation must outlast the observation. */
  private static final int CENSORSHIP_MEMORY_BLOCKS = 2;

  /** A newcomer observes this much of a silence itself, whatever the former members counted. */
  private static final int MIN_OBSERVED_BLOCKS = 3;

  final RunClock clock;
  final CapacityMeter meter;
  final HandoverPolicy handoverPolicy;
  final TimeBounds timeBounds;
  final ProgressTimer progress;
  final SilenceTimer silence;
  final CensorshipCheck censorship;

  /** See {@link org.tarnwell.replication.witness.LostWitnesses}. */
  final Map<Integer, Long> witnessNoticeHeights = new HashMap<>();

  private final NodeContext context;
  private final LedgerHead log;
  private final Escalations escalations;
  private final ChannelRepairs repairs;
  private final FirstCommitTimeout firstCommit;
  private final Rows rows;

  /** Expires without new blocks. A restored operator stays silent until it reads the chain. */
  private final Deadline chainOutage;

  private final ChainLiveness chainLiveness;
  private long seenChainHeight;
  private SilenceTimer.State storedSilence;
  private long tickAtMicros;
  private long escalationWaitMicros;
  private long censoredThroughHeight = -1;

  /** The header of the newest certificate, which may be above the log's head. */
  private @Nullable Header committedHeader;

  private long staleMicros;
  private long workWaitMicros;

  /** The newest certified height when the oldest work became overdue. */
  private long overdueAtHeight;

  ReplicaTimers(
      NodeContext context, LedgerHead log, Escalations escalations, ChannelRepairs repairs) {
    this.context = context;
    this.log = log;
    this.escalations = escalations;
    this.repairs = repairs;
    Timeouts timeouts = context.getTimeouts();
    clock =
        new RunClock(
            context::getTimeMicros,
            Math.min(timeouts.getPollMicros(), timeouts.getTickMicros()),
            context.host()::getCpuWaitPercent);
    meter =
        new CapacityMeter(
            timeouts,
            context.startedAtMicros(),
            context.getTimeMicros(),
            context.host()::getStalledMicros);
    handoverPolicy = new HandoverPolicy(context, log, clock);
    timeBounds = new TimeBounds(timeouts.convertToTicks(timeouts.getQueueingMicros()));
    rows = new Rows(context.store());
    storedSilence =
        Objects.requireNonNullElse(
            rows.findRow(SilenceTimer.State.class, createKey()), SilenceTimer.State.INITIAL);
    progress = new ProgressTimer(context.getTimeouts(), clock);
    silence = new SilenceTimer(context.getBlockMicros(), storedSilence);
    censorship = new CensorshipCheck(clock.getUnscaledClock(), context.chain()::getHeight);
    firstCommit = new FirstCommitTimeout(context.self(), context.getTimeouts(), log, clock);
    chainOutage = new Deadline(clock, 0);
    chainLiveness = new ChainLiveness(context.getBlockMicros() / 1000);
    tickAtMicros = clock.getTimeMicros();
  }

  private byte[] createKey() {
    return Table.OPERATOR_SILENCE.createKey(log.getLedgerId());
  }

  /** session is that of the update's epoch, if this node has one. */
  void onAppended(@Nullable EpochSession session, Header header, int proposer) {
    progress.onAppended();
    silence.onAppended(header.epoch(), proposer);
    if (session != null
        && proposer == session.rules.getRecord().operator()
        && isOperatorLeading(session.rules)
        && censorship.onOperatorUpdate(header.height(), header.chainHeight())) {
      escalations.forwardAll();
    }
  }

  void onCommitted(Header header) {
    committedHeader = header;
    progress.onCommitted(header.epoch());
    // The machine's clock may be ahead, and would then make every honest update stale.
    timeBounds.onCommitted(
        context.chain().getHeight(),
        context.clock().isSynchronized() ? context.clock().getEpochMillis() : 0);
  }

  /** Returns whether no new block has arrived for the absence timeout, or none ever has. */
  boolean isChainUnavailable() {
    return seenChainHeight == context.chain().getHeight() && chainOutage.isExpired();
  }

  void onSilenceCount(int peer, PeerMessage.SilenceCount count) {
    EpochRecord former = log.getEpochs().findEpoch(count.epoch());
    EpochRecord current =
        Objects.requireNonNull(context.chain().findCurrentEpoch(log.getLedgerId()));
    if (former != null
        && SilenceCountSender.hasJustEnded(former, context.chain().getHeight())
        && former.findSeat(peer) != null
        && former.findSeat(context.self()) == null
        // An earlier process may have heard the operator after the count was taken.
        && context.chain().isRegisteredSinceStart(current)) {
      long observedBlocks =
          Math.ceilDiv(
              context.getTimeouts().getBlocksMicros(MIN_OBSERVED_BLOCKS), context.getBlockMicros());
      long maxBlocks =
          Math.max(0, context.chain().getParameters().silenceBlocks() - observedBlocks);
      silence.addFormerCount(former, peer, Math.clamp(count.unheardBlocks(), 0, maxBlocks));
    }
  }

  private static boolean isOperatorLeading(SigningRules rules) {
    return rules.getLeader() == rules.getRecord().operator()
        && !rules.isChangingView()
        && !rules.isFrozen();
  }

  /** The first tip starts the timeout at any age, so that a start does not count as an outage. */
  private void observeChain() {
    long height = context.chain().getHeight();
    boolean isLive =
        chainLiveness.recordTip(height, context.chain().getTipTimestampMs(), context.clock());
    if (isLive || (seenChainHeight == 0 && height > 0)) {
      chainOutage.restartTimeout(context.getTimeouts().getAbsenceMicros());
    }
    seenChainHeight = height;
  }

  void onTick(EpochSession live, boolean isFarBehind) {
    observeChain();
    SigningRules rules = live.rules;
    int epoch = rules.getRecord().epoch();
    int operator = rules.getRecord().operator();
    boolean isConnected = live.peers.isConnected();
    // No honest member signs past this height, however far a leader runs ahead.
    long signableHeight =
        Math.min(log.getHeight(), rules.getCertifiedHeight() + Limits.MAX_UNCERTIFIED_UPDATES);
    progress.onTick(
        new ProgressTimer.Observation(
            epoch,
            rules.getView().view(),
            isConnected && live.hasBegun() && !rules.hasHandedOver(),
            rules.isFrozen(),
            log.getId().epoch() == epoch ? signableHeight : 0,
            rules.getCertifiedHeight(),
            rules.isMember() && log.getHeight() == rules.getCertifiedHeight(),
            chainLiveness.getLiveHeight(),
            progress.hasCommitted(epoch)
                ? context.getTimeouts().getBlocksMicros(1)
                : firstCommit.computeMicros(live)),
        elapsedMicros -> advanceWork(epoch, elapsedMicros, isFarBehind));
    if (operator != storedSilence.operator()) {
      censoredThroughHeight = -1;
    }
    if (!isOperatorLeading(rules)) {
      censorship.suspendCheck();
    } else if (censorship.checkOmission(live.peers, operator)
        && escalationWaitMicros > context.getTimeouts().getProgressMicros()) {
      censoredThroughHeight = context.chain().getHeight() + CENSORSHIP_MEMORY_BLOCKS;
    }
    long now = clock.getTimeMicros();
    silence.onTick(
        isConnected && !chainOutage.isExpired() ? now - tickAtMicros : 0,
        epoch,
        operator,
        operator == context.self() || live.peers.findRecentStatus(operator) != null,
        rules.getLeader() != operator && progress.isCommitting());
    tickAtMicros = now;
    if (!silence.getState().equals(storedSilence)) {
      storedSilence = silence.getState();
      rows.putRow(SilenceTimer.State.class, createKey(), storedSilence);
    }
  }

  /**
   * Returns the longest wait of the priority work. An update that this replica has yet to execute
   * may hold that work, so it is not overdue before the log reaches a fixed height, which no leader
   * can raise.
   */
  private long advanceWork(int epoch, long elapsedMicros, boolean isFarBehind) {
    long waitMicros =
        LongStream.of(
                advanceEscalations(elapsedMicros),
                escalations.getLateDeliveryWaitMicros(),
                repairs.advanceTimers(elapsedMicros),
                advanceStaleTimer(elapsedMicros),
                handoverPolicy.advanceTimer(epoch, elapsedMicros))
            .max()
            .orElseThrow();
    long timeoutMicros = context.getTimeouts().getProgressMicros();
    if (workWaitMicros <= timeoutMicros || waitMicros < workWaitMicros + elapsedMicros) {
      overdueAtHeight = log.getProvenHeight();
    }
    workWaitMicros = waitMicros;
    return isFarBehind && log.getHeight() < overdueAtHeight
        ? Math.min(waitMicros, timeoutMicros)
        : waitMicros;
  }

  /**
   * Returns for how long only stale updates have committed. Members append an inherited update of
   * any age, so two dishonest leaders in turn could otherwise stop the ledger's chain height and
   * time.
   */
  private long advanceStaleTimer(long elapsedMicros) {
    if (committedHeader == null
        || !timeBounds.isStale(committedHeader, context.clock().getEpochMillis())) {
      staleMicros = 0;
    } else if (progress.isCommitting()) {
      staleMicros += elapsedMicros;
    }
    return staleMicros;
  }

  private long advanceEscalations(long elapsedMicros) {
    long waitMicros = escalations.advanceTimers(elapsedMicros);
    boolean isSameWork =
        escalationWaitMicros > 0
            && waitMicros == escalationWaitMicros + elapsedMicros
            && !escalations.hasDeferrableWork();
    if (!isSameWork) {
      censorship.restartCheck();
    }
    escalationWaitMicros = waitMicros;
    return waitMicros;
  }

  /** Returns what this member holds against the operator now. */
  Accusation.@Nullable Kind findOperatorFault() {
    if (context.chain().getHeight() <= censoredThroughHeight) {
      return Accusation.Kind.CENSORSHIP;
    }
    return silence.isSilent(context.chain().getParameters().silenceBlocks())
        ? Accusation.Kind.SILENCE
        : null;
  }

  /** Forgets the silence, which this node no longer observes. */
  void closeTimers() {
    rows.deleteRow(createKey());
  }
}
