package org.tarnwell.replication.failover;

import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.chain.EpochRecord;
import org.tarnwell.protocol.chain.Vacancy;
import org.tarnwell.replication.consensus.SigningRules;
import org.tarnwell.replication.context.NodeContext;
import org.tarnwell.replication.detection.HeartbeatTracker;
import org.tarnwell.replication.host.NodeHost;
import org.tarnwell.replication.log.LedgerHead;
import org.tarnwell.replication.message.PeerMessage;
import org.tarnwell.replication.message.ViewCertificate;

/**
 * Decides who should lead next: after a suspicion, when the leader yields, and when the operator
 * returns.
 */
public final class LeadPolicy {

  private static final int SPARE_CAPACITY_PERCENT = 65;

  /** Leading costs much more than following, so a busier peer would saturate in turn. */
  private static final int SUCCESSOR_PERCENT = 50;

  /** A leader yields after this many consecutive polls of overload. */
  private static final int OVERLOADED_POLLS = 4;

  /** A leader that has yielded reports itself as fully loaded for this long, doubled each time. */
  private static final int YIELD_BLOCKS = 2;

  private static final int MAX_YIELD_COUNT = 4;

  /**
   * A process that has just started runs interpreted code, and reports this load so that others
   * lead.
   */
  private static final int WARMING_UP_PERCENT = 80;

  private static final int WARM_UP_TICKS = 25;
  private static final int MIN_WARM_UP_TIMEOUTS = 6;

  private static final int MAX_GRANT_DOUBLINGS = 10;

  private final NodeContext context;
  private final LedgerHead log;
  private final SigningRules rules;
  private final HeartbeatTracker heartbeats;
  private int overloadedPollCount;
  private int yieldCount;
  private long yieldedAtMicros;
  private long enteredAtMicros;
  private long ledAtMicros;
  private int operatorLossCount;
  private boolean wasOperatorLeading;

  /** When the operator last gained or lost the lead. */
  private long operatorChangedAtMicros;

  public LeadPolicy(
      NodeContext context, LedgerHead log, SigningRules rules, HeartbeatTracker heartbeats) {
    this.context = context;
    this.log = log;
    this.rules = rules;
    this.heartbeats = heartbeats;
    wasOperatorLeading = rules.getLeader() == getOperator();
    operatorChangedAtMicros = context.getTimeMicros();
    ledAtMicros = operatorChangedAtMicros;
    enteredAtMicros = operatorChangedAtMicros;
  }

  private int getOperator() {
    return rules.getRecord().operator();
  }

  private long getSilenceMicros() {
    return context.chain().getParameters().silenceBlocks() * context.getBlockMicros();
  }

  public void onViewEntered() {
    boolean isOperatorLeading = rules.getLeader() == getOperator();
    long now = context.getTimeMicros();
    if (wasOperatorLeading && !isOperatorLeading) {
      boolean hasLedForLong = now - operatorChangedAtMicros > getSilenceMicros() / 4;
      operatorLossCount = hasLedForLong ? 0 : Math.min(operatorLossCount + 1, MAX_GRANT_DOUBLINGS);
    }
    if (wasOperatorLeading != isOperatorLeading) {
      operatorChangedAtMicros = now;
    }
    wasOperatorLeading = isOperatorLeading;
    enteredAtMicros = now;
    overloadedPollCount = 0;
  }

  /** Returns whether the chain bars participant from leading: it is convicted or deposed. */
  public boolean isBarred(int participant) {
    Vacancy vacancy = log.getEpochs().getRecord().vacancy();
    EpochRecord current =
        Objects.requireNonNull(context.chain().findCurrentEpoch(log.getLedgerId()));
    return context.submitter().isConvicted(participant)
        || (vacancy != null
            && vacancy.cause() != Vacancy.Cause.RESIGNATION
            && participant == current.operator());
  }

  private boolean isCandidate(int participant) {
    PeerMessage.Status status = heartbeats.findLiveStatus(participant);
    return participant != rules.getLeader()
        && !isBarred(participant)
        && status != null
        && status.canLead();
  }

  /** Returns the first view after the current one that participant leads. */
  public int getNextViewOf(int participant) {
    int view = rules.getView().view() + 1;
    List<Integer> participants = rules.listParticipants();
    return view + Math.floorMod(participants.indexOf(participant) - view, participants.size());
  }

  /**
   * Returns the first view whose leader seems able to lead, on which members agree without talking.
   */
  public int chooseNextView(boolean canSelfLead) {
    return rules.listParticipants().stream()
        .filter(
            participant ->
                participant == context.self()
                    ? canSelfLead && participant != rules.getLeader()
                    : isCandidate(participant))
        .min(Comparator.comparing(this::isBusy).thenComparingInt(this::getNextViewOf))
        .map(this::getNextViewOf)
        .orElse(rules.getView().view() + 1);
  }

  /** Returns the peer to yield to, with the whole history and the least load, or null. */
  public @Nullable Integer findSuccessor(int maxLoadPercent) {
    return rules.listParticipants().stream()
        .filter(
            participant ->
                isCandidate(participant) && getStatus(participant).loadPercent() <= maxLoadPercent)
        .min(
            Comparator.<Integer, Boolean>comparing(
                    participant -> !getStatus(participant).hasHistory())
                .thenComparingInt(participant -> getStatus(participant).loadPercent()))
        .orElse(null);
  }

  private boolean isBusy(int participant) {
    return (participant == context.self() ? getLoadPercent() : getStatus(participant).loadPercent())
        >= WARMING_UP_PERCENT;
  }

  private PeerMessage.Status getStatus(int participant) {
    return Objects.requireNonNull(heartbeats.findStatus(participant));
  }

  /**
   * Returns a peer with spare capacity if this leader has been overloaded or distant for a while.
   * Called once per poll.
   */
  public @Nullable Integer pollOverload() {
    overloadedPollCount =
        context.host().getLoadPercent() >= NodeHost.OVERLOADED_PERCENT || isDistant(true)
            ? overloadedPollCount + 1
            : 0;
    Integer successor =
        overloadedPollCount < OVERLOADED_POLLS
            ? null
            : findSuccessor(isDistant(true) ? WARMING_UP_PERCENT - 1 : SUCCESSOR_PERCENT);
    if (successor != null) {
      long now = context.getTimeMicros();
      yieldCount =
          now - yieldedAtMicros > getSilenceMicros()
              ? 1
              : Math.min(yieldCount + 1, MAX_YIELD_COUNT);
      yieldedAtMicros = now;
      overloadedPollCount = 0;
    }
    return successor;
  }

  /** Returns whether this node's messages take much longer than its peers' do. */
  private boolean isDistant(boolean isLasting) {
    return exceedsRoundTrip(
        heartbeats.getMedianRoundTripMicros(isLasting), heartbeats.getPeersRoundTripMicros());
  }

  /**
   * Returns the load to report. A node that could not carry this ledger must not get it straight
   * back.
   */
  public int getLoadPercent() {
    boolean hasJustYielded =
        yieldCount > 0
            && context.getTimeMicros() - yieldedAtMicros
                < ((YIELD_BLOCKS * context.getBlockMicros()) << (yieldCount - 1));
    boolean isWarmingUp =
        context.getTimeMicros() - context.startedAtMicros()
            < Math.max(
                WARM_UP_TICKS * context.getTickMicros(),
                MIN_WARM_UP_TIMEOUTS * context.settings().failoverTimeoutMicros());
    return hasJustYielded || isDistant(false)
        ? 100
        : Math.max(context.host().getLoadPercent(), isWarmingUp ? WARMING_UP_PERCENT : 0);
  }

  /** Returns whether this node is the operator and should ask for the lead. */
  public boolean shouldRequestLead() {
    long now = context.getTimeMicros();
    return context.self() == getOperator()
        && !wasOperatorLeading
        && !isBarred(context.self())

        // However loaded it is, it must lead before the members take it for silent.
        && (now - operatorChangedAtMicros > getSilenceMicros() / 3
            || (log.getEpochs().getRecord().vacancy() == null
                && log.getHeight() >= log.getProvenHeight()
                && getLoadPercent() <= SPARE_CAPACITY_PERCENT));
  }

  /** Records that an update has committed under this node's lead. */
  public void onLed() {
    // A minority can end a view before the members have seen any proposal of it.
    if (context.getTimeMicros() - enteredAtMicros >= context.getBlockMicros()) {
      ledAtMicros = context.getTimeMicros();
    }
  }

  /**
   * Returns whether this node is an operator that needs a new epoch, whose first view is its own. A
   * minority can keep it from the lead in several ways, and so have it deposed for silence.
   */
  public boolean isKeptFromLead() {
    return context.self() == getOperator()
        && !isBarred(context.self())
        && context.getTimeMicros() - ledAtMicros > getSilenceMicros() / 2;
  }

  /** Returns whether a member should support peer's request for view. */
  public boolean shouldGrant(int peer, int view) {
    int currentView = rules.getView().view();
    if (view <= currentView || view - currentView >= rules.listParticipants().size()) {
      return false;
    }
    int successor = ViewCertificate.getLeader(rules.listParticipants(), view);
    return !isBarred(successor)
        && (peer == rules.getLeader()
            || (peer == getOperator() && successor == peer && mayOperatorReturn()));
  }

  private boolean mayOperatorReturn() {
    long now = context.getTimeMicros();
    long timeoutMicros = context.settings().failoverTimeoutMicros();
    long absentMicros = now - operatorChangedAtMicros;
    PeerMessage.Status status = heartbeats.findRecentStatus(getOperator());
    // The operator's own measurement lags by its delay, so a member relies on one that began later.
    boolean isNear =
        status != null
            && status.timing().echoMicros() > operatorChangedAtMicros
            && !exceedsRoundTrip(
                heartbeats.getRoundTripMicros(getOperator()),
                heartbeats.getMedianRoundTripMicros(true));
    return absentMicros > getSilenceMicros() / 3
        || (isNear
            && now - enteredAtMicros >= 2 * timeoutMicros
            && absentMicros
                >= Math.min((2 * timeoutMicros) << operatorLossCount, getSilenceMicros() / 4));
  }

  private boolean exceedsRoundTrip(long actualMicros, long usualMicros) {
    return actualMicros > 2 * usualMicros + context.settings().failoverTimeoutMicros() / 2;
  }
}
