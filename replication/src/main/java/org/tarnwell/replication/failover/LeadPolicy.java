package org.tarnwell.replication.failover;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.Limits;
import org.tarnwell.protocol.update.Header;
import org.tarnwell.replication.call.ArrivalCounts;
import org.tarnwell.replication.consensus.SigningRules;
import org.tarnwell.replication.context.Deadline;
import org.tarnwell.replication.context.NodeContext;
import org.tarnwell.replication.context.RunClock;
import org.tarnwell.replication.detection.PeerTable;
import org.tarnwell.replication.log.LedgerHead;
import org.tarnwell.replication.message.Capacity;
import org.tarnwell.replication.message.PeerMessage;
import org.tarnwell.replication.message.ViewCertificate;

/**
 * Decides who leads next: after a suspicion, when the leader yields, and when the operator asks.
 */
public final class LeadPolicy {
  private static final int MAX_GRANT_DOUBLINGS = 10;

  /** Beyond a burst of this many views, members grant one yield per failover timeout. */
  private static final int MAX_VIEW_BURST = 5;

  /** Long round trips to or from a busier node may be queues, which {@link LoadPolicy} handles. */
  private static final int MAX_IDLE_LOAD_PERCENT = 50;

  private final NodeContext context;
  private final LedgerHead log;
  private final SigningRules rules;
  private final PeerTable peers;
  private final CapacityMeter meter;
  private final RunClock clock;
  private final LoadPolicy load;
  private final ReachabilityPolicy reachability;

  /** Expires when this node, if it is the operator, must lead lest it be deposed for silence. */
  private final Deadline leadDue;

  /** When each participant last lost the lead. */
  private final Map<Integer, Long> ledUntilMicros = new HashMap<>();

  private int leader;
  private long enteredAtMicros;
  private int operatorLossCount;

  /** This leader has proposed every update above this height in the current view. */
  private long inheritedHeight = Long.MAX_VALUE;

  /** Limits the rate of views, each of which is announced to all operators. */
  private long yieldAllowedAtMicros = Long.MIN_VALUE;

  /** When the operator last gained or lost the lead. */
  private long operatorChangedAtMicros;

  public LeadPolicy(
      NodeContext context,
      LedgerHead log,
      SigningRules rules,
      PeerTable peers,
      CapacityMeter meter,
      Supplier<ArrivalCounts> arrivals) {
    this.context = context;
    this.log = log;
    this.rules = rules;
    this.peers = peers;
    this.meter = meter;
    clock = peers.getClock().getUnscaledClock();
    load = new LoadPolicy(clock);
    reachability = new ReachabilityPolicy(clock, arrivals);
    // An earlier process may have been down for most of the silence.
    leadDue = new Deadline(clock, getSilenceMicros() / 3);
    leader = rules.getLeader();
    enteredAtMicros = clock.getTimeMicros();
    operatorChangedAtMicros = enteredAtMicros;
  }

  private int getOperator() {
    return rules.getRecord().operator();
  }

  private long getSilenceMicros() {
    return context.chain().getParameters().silenceBlocks() * context.getBlockMicros();
  }

  void onViewEntered() {
    boolean wasOperatorLeading = leader == getOperator();
    enteredAtMicros = clock.getTimeMicros();
    ledUntilMicros.put(leader, enteredAtMicros);
    leader = rules.getLeader();
    inheritedHeight = Long.MAX_VALUE;
    long timeoutMicros = context.settings().failoverTimeoutMicros();
    yieldAllowedAtMicros =
        timeoutMicros
            + Math.clamp(
                yieldAllowedAtMicros,
                enteredAtMicros - (MAX_VIEW_BURST - 1) * timeoutMicros,
                enteredAtMicros);
    if (wasOperatorLeading != (leader == getOperator())) {
      if (wasOperatorLeading) {
        boolean hasLedForLong = enteredAtMicros - operatorChangedAtMicros > getSilenceMicros() / 4;
        operatorLossCount =
            hasLedForLong ? 0 : Math.min(operatorLossCount + 1, MAX_GRANT_DOUBLINGS);
      }
      operatorChangedAtMicros = enteredAtMicros;
    }
    if (leader == context.self()) {
      load.onLeadGained();
      reachability.restartWindow();
    }
  }

  /** Records that an update has committed under this node's lead. */
  public void onLed() {
    inheritedHeight = Math.min(inheritedHeight, log.getHeight());
    // A minority can end a view before the members have seen any proposal of it.
    if (clock.getTimeMicros() - enteredAtMicros >= context.getBlockMicros()
        || (haveAllMembersVotedInView() && takeSample().isStalling())) {
      leadDue.restartTimeout(getSilenceMicros() * 2 / 3);
    }
  }

  private boolean haveAllMembersVotedInView() {
    return rules.getRecord().listMembers().stream()
        .allMatch(member -> peers.getVotedHeight(member) > inheritedHeight);
  }

  /** Returns whether this node is the operator, and must lead however loaded it is. */
  public boolean isLeadDue() {
    return context.self() == getOperator() && leadDue.isExpired() && !isIneligible(context.self());
  }

  /** Returns whether participant may not lead, because it is convicted or deposed. */
  boolean isIneligible(int participant) {
    return context.submitter().isConvicted(participant)
        || log.getEpochs().isDeposed(participant, Long.MAX_VALUE);
  }

  /** Returns whether members with better clocks would refuse this node's times as stale. */
  private boolean isClockBehind() {
    Header head = context.clock().isSynchronized() ? null : log.findHeader(log.getHeight());
    return head != null
        && head.timeMillis() > context.clock().getEpochMillis() + Limits.MAX_CLOCK_SKEW_MILLIS;
  }

  void onSlowSync() {
    meter.recordPause(context.getTimeMicros());
  }

  public Capacity measureCapacity() {
    return meter.createCapacity(
        context.getTimeMicros(),
        !isClockBehind(),
        context.host().getCoreCount(),
        context.host().getLoadPercent());
  }

  private boolean isCandidate(int participant) {
    PeerMessage.Status status = peers.findLiveStatus(participant);
    return participant != leader
        && status != null
        && status.canLead()
        && !isIneligible(participant);
  }

  private PeerMessage.Status getStatus(int participant) {
    return Objects.requireNonNull(peers.findStatus(participant));
  }

  private Capacity getCapacity(int participant) {
    return participant == context.self() ? measureCapacity() : getStatus(participant).capacity();
  }

  /**
   * Returns whether participant would lead slowly: it has just started or paused, is far away, or
   * lacks history and so admits only escalated requests.
   */
  private boolean isImpaired(int participant) {
    long roundTripMicros =
        participant == context.self()
            ? peers.getMaxRoundTripMicros()
            : getStatus(participant).timing().roundTripMicros();
    return !getCapacity(participant).isWarm()
        || !(participant == context.self() ? log.hasHistory() : getStatus(participant).hasHistory())
        || isHighLatency(roundTripMicros, peers.getPeersRoundTripMicros());
  }

  private boolean isHighLatency(long roundTripMicros, long usualMicros) {
    return roundTripMicros > 2 * usualMicros + context.settings().failoverTimeoutMicros() / 2;
  }

  /** Returns the first view after the current one that participant leads. */
  int getNextViewOf(int participant) {
    int view = rules.getView().view() + 1;
    List<Integer> participants = rules.listParticipants();
    return view + Math.floorMod(participants.indexOf(participant) - view, participants.size());
  }

  /**
   * Returns the view that replaces a failed leader, on which members agree without talking. A core
   * count is only a claim, so it ranks the operator's successor, and other views go in their order.
   */
  int chooseNextView(boolean canSelfLead, boolean isWorkOverdue) {
    boolean ranksCores = leader == getOperator() && !isWorkOverdue;
    return rules.listParticipants().stream()
        .filter(
            participant ->
                participant == context.self()
                    ? canSelfLead && participant != leader
                    : isCandidate(participant))
        .min(
            Comparator.comparing(this::hasLedRecently)
                .thenComparing(this::isImpaired)
                .thenComparingLong(id -> ranksCores ? -(long) getCapacity(id).coreCount() : 0)
                .thenComparingInt(this::getNextViewOf))
        .map(this::getNextViewOf)
        .orElse(rules.getView().view() + 1);
  }

  /** Two participants that close their connections could otherwise succeed each other for ever. */
  private boolean hasLedRecently(int participant) {
    return ledUntilMicros.getOrDefault(participant, Long.MIN_VALUE)
        > clock.getTimeMicros() - context.getTimeouts().getStartupMicros();
  }

  /** Returns the best peer to yield to, or null. */
  @Nullable Integer findSuccessor() {
    return findSuccessor(_ -> true);
  }

  private @Nullable Integer findSuccessor(Predicate<Integer> filter) {
    Capacity own = measureCapacity();
    return rules.listParticipants().stream()
        .filter(this::isCandidate)
        .filter(filter)
        .min(
            Comparator.comparing(this::isImpaired)
                .thenComparing(id -> !getStatus(id).hasHistory())
                .thenComparingDouble(id -> -LoadPolicy.computeSpareCores(getCapacity(id), own)))
        .orElse(null);
  }

  /** Returns a peer that holds the whole history if this leader lacks some, or null. */
  @Nullable Integer findSuccessorWithHistory() {
    return log.hasHistory() || isLeadDue()
        ? null
        : findSuccessor(id -> getStatus(id).hasHistory() && !hasLedRecently(id));
  }

  /**
   * Returns a peer to yield to if wallets reach only the members, or null. Called once per poll.
   * The operator is no candidate, because it asks for the lead when its own backoff has ended. A
   * minority cannot cause the yield, and members succeed in turn, whatever capacity they claim.
   */
  @Nullable Integer pollSuccessorIfUnreachable() {
    Set<Integer> reachable = reachability.pollReachableMembers(context.getTimeMicros());
    if (reachable.isEmpty() || isLeadDue()) {
      return null;
    }
    List<Integer> members =
        rules.listParticipants().stream()
            .filter(id -> id != getOperator() && reachable.contains(id))
            .toList();
    if (members.size() <= rules.getRecord().members().size() / 2) {
      return null;
    }
    Integer successor =
        members.stream()
            .filter(id -> isCandidate(id) && !hasLedRecently(id) && !isImpaired(id))
            .min(this::compareTurns)
            .orElse(null);
    if (successor != null) {
      reachability.startBackoff();
    }
    return successor;
  }

  /**
   * Orders participants by their turns, which no claim of theirs can advance. The first turn
   * depends on the ledger, or ledgers with common members would all choose the same one.
   */
  private int compareTurns(int first, int second) {
    List<Integer> participants = rules.listParticipants();
    return Comparator.<Integer>comparingLong(id -> ledUntilMicros.getOrDefault(id, Long.MIN_VALUE))
        .thenComparingInt(
            id -> Math.floorMod(participants.indexOf(id) - log.getLedgerId(), participants.size()))
        .compare(first, second);
  }

  private LoadPolicy.Sample takeSample() {
    List<Capacity> members =
        rules.getRecord().listMembers().stream()
            .filter(id -> id == context.self() || peers.findLiveStatus(id) != null)
            .map(this::getCapacity)
            .toList();
    return new LoadPolicy.Sample(
        measureCapacity(), meter.getResultsPerSecond(), meter.getMinStallPercent(), members);
  }

  /**
   * A stall moves the lead to the operator, or else in turn through the less occupied majority of
   * the members, which is all that a claim can enter.
   */
  private @Nullable Integer findFasterPeer(LoadPolicy.Sample sample) {
    Predicate<Integer> isFaster =
        id -> sample.isSlowerThan(getCapacity(id)) && !isImpaired(id) && !hasLedRecently(id);
    if (!sample.isStalling()) {
      return sample.own().hasQueue() ? findSuccessor(isFaster) : null;
    }
    return rules.listParticipants().stream()
        .filter(this::isCandidate)
        .filter(isFaster)
        .min(
            Comparator.<Integer, Boolean>comparing(id -> id != getOperator())
                .thenComparing(id -> sample.isOccupied(getCapacity(id)))
                .thenComparing(this::compareTurns))
        .orElse(null);
  }

  /** Returns a peer that would serve clearly better than this leader. Called once per poll. */
  @Nullable Integer pollSuccessor() {
    LoadPolicy.Sample sample = takeSample();
    Integer faster = isLeadDue() ? null : findFasterPeer(sample);
    if (load.pollTransfer(sample, faster != null)) {
      return faster;
    }
    boolean hasHighLatency =
        context.host().getLoadPercent() <= MAX_IDLE_LOAD_PERCENT
            && isHighLatency(peers.getMinRoundTripMicros(), peers.getPeersRoundTripMicros())
            && !sample.own().hasQueue()
            && !peers.hasQueuedPeer();
    return hasHighLatency && !isLeadDue() ? findSuccessor(id -> !isImpaired(id)) : null;
  }

  /** Returns whether this node is the operator and should ask for the lead. */
  boolean shouldRequestLead() {
    int self = context.self();
    if (self != getOperator() || self == leader || isIneligible(self) || isClockBehind()) {
      return false;
    }
    return leadDue.isExpired()
        || (log.getEpochs().getRecord().vacancy() == null
            && log.getHeight() >= log.getProvenHeight()
            && !isImpaired(self)
            && !reachability.isBackingOff()
            && load.canReturn(takeSample()));
  }

  /** Returns whether a member should support peer's request for view. */
  boolean shouldGrant(int peer, int view) {
    int currentView = rules.getView().view();
    if (view <= currentView || view - currentView >= rules.listParticipants().size()) {
      return false;
    }
    int successor = ViewCertificate.getLeader(rules.listParticipants(), view);
    return !isIneligible(successor)
        && (peer == leader
            ? clock.getTimeMicros() >= yieldAllowedAtMicros
            : peer == getOperator() && successor == peer && mayOperatorReturn());
  }

  private boolean mayOperatorReturn() {
    long now = clock.getTimeMicros();
    long backoffMicros = 2 * context.settings().failoverTimeoutMicros();
    long absentMicros = now - operatorChangedAtMicros;
    // The operator's own measurement lags by its delay, so a member relies on one that began later.
    boolean hasNormalLatency =
        peers.hasAcknowledged(getOperator(), operatorChangedAtMicros)
            && !isHighLatency(
                peers.getRoundTripMicros(getOperator()), peers.getMinRoundTripMicros());
    return absentMicros > getSilenceMicros() / 3
        || (hasNormalLatency
            && now - enteredAtMicros >= backoffMicros
            && absentMicros
                >= Math.min(backoffMicros << operatorLossCount, getSilenceMicros() / 4));
  }
}
