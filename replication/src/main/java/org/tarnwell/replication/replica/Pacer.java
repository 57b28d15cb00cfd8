package org.tarnwell.replication.replica;

import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.tarnwell.replication.context.NodeContext;
import org.tarnwell.replication.detection.PeerTable;
import org.tarnwell.replication.host.CommitTuning;
import org.tarnwell.replication.message.Capacity;
import org.tarnwell.replication.message.PeerMessage;
import org.tarnwell.replication.witness.WitnessWriter;

/**
 * Decides when the leader proposes, and what a lock costs. An update's fixed cost in packets and
 * syncs exceeds that of dozens of entries, so updates are spaced further apart as the commit
 * latency shows that the quorum's machines are queueing.
 */
final class Pacer {
  /** A queue of this many entries halves the interval, since it amortizes the fixed cost. */
  private static final int HALVING_QUEUE_LENGTH = 64;

  /** Without a limit, a busy ledger would propose ever more often as its machines saturate. */
  private static final int MAX_COUNTED_QUEUE_LENGTH = 2 * HALVING_QUEUE_LENGTH;

  /**
   * This many entries wait for no interval. Their update takes as long to execute, and the leader
   * would be idle for a quarter of the time at saturation (journal/hashing-stage.md).
   */
  private static final int UNPACED_QUEUE_LENGTH = 1024;

  /** Between these loads of the busiest participant, the interval doubles. */
  private static final int IDLE_LOAD_PERCENT = 5;

  private static final int BUSY_LOAD_PERCENT = 20;

  /** Between these loads, capacity takes precedence over latency (journal/saturated-pacing.md). */
  private static final int HIGH_LOAD_PERCENT = 50;

  private static final int SATURATED_LOAD_PERCENT = 70;

  /** Per member after the first. An update's fixed cost grows faster with them than an entry's. */
  private static final long SATURATED_MICROS_PER_MEMBER = 17_000;

  /** A load that delays no commit, such as a false claim, adds no interval. */
  private static final int SATURATED_QUEUEING_FACTOR = 4;

  /** A commit or a signature that takes this much longer has queued, if its machine is busy. */
  private static final long TOLERATED_QUEUEING_MICROS = 200_000;

  private static final long MAX_CONGESTED_INTERVAL_MICROS = 1_500_000;

  /**
   * From this load on, a member's lag is a queue. A saturated one-core machine reports about 45.
   */
  private static final int QUEUEING_LOAD_PERCENT = 35;

  /** A ledger's execution is negligible up to this fraction of a member's other load. */
  private static final int EXECUTION_LOAD_DIVISOR = 10;

  /** How far a member may fall behind before it slows even full updates. */
  private static final long TOLERATED_LAG_MICROS = 1_000_000;

  /** The most that one member's lag can cost, which may be deliberate. */
  private static final long MAX_LAG_INTERVAL_MICROS = 600_000;

  /** The interval is this multiple of the excess over a tolerated queueing or lag. */
  private static final int EXCESS_FACTOR = 2;

  /** A witnessed update takes six times the packets of a unanimous one. */
  private static final long MAX_LOCK_COST_MICROS = 500_000;

  /** The cost of a lock grows from IDLE_LOAD_PERCENT to its maximum at this load. */
  private static final int MAX_LOCK_COST_LOAD_PERCENT = 45;

  /** This many items halve the cost of a lock, which they share. */
  private static final int HALVING_LOCK_ITEM_COUNT = 16;

  private static final int MIN_PERIODS_PER_TICK = 4;
  private static final long MAX_INTERVAL_MICROS = 300_000;

  private static final long MIN_TIMEOUT_MICROS = 150_000;

  private static final long MAX_TIMEOUT_MICROS = 1_000_000;

  private final NodeContext context;
  private final CommitTuning tuning;
  private final long periodMicros;
  private final List<Integer> members;
  private final PeerTable peers;
  private final Linger linger = new Linger();
  private final NavigableMap<Long, Long> proposedAtMicros = new TreeMap<>();
  private final MemberLags lags = new MemberLags();
  private long lastProposedAtMicros;
  private long latencyMicros;
  private long lastSampleMicros;
  private long deviationMicros;
  private long minLatencyMicros = Long.MAX_VALUE;
  private long previousMinLatencyMicros = Long.MAX_VALUE;

  /** The load of the busiest live participant, which is only its claim. */
  private int maxLoadPercent;

  /** The same without one member, if the locked path can commit without it. */
  private int quorumLoadPercent;

  /**
   * The longest lag of a member, for which no commit may wait until another one fails
   * (journal/cascade.md). That of one that has just started or paused does not last.
   */
  private long warmLagMicros;

  /** The longest lag of a member whose load shows that it has a queue. */
  private long busyLagMicros;

  private int tickCount;

  Pacer(NodeContext context, List<Integer> members, PeerTable peers) {
    this.members = members;
    this.peers = peers;
    this.context = context;
    this.tuning = context.settings().tuning();
    periodMicros =
        Math.min(
            context.settings().updatePeriodMicros(),
            context.getTickMicros() / MIN_PERIODS_PER_TICK);
    lastProposedAtMicros = context.getTimeMicros() - context.getBlockMicros();
  }

  /** Reads the participants' loads. spareCount is how many members a lock does not need. */
  void updateLoads(int spareCount) {
    List<Capacity> busiestFirst =
        members.stream()
            .map(this::findCapacity)
            .filter(Objects::nonNull)
            .sorted(Comparator.comparingInt(Capacity::otherLoadPercent).reversed())
            .toList();
    int missingCount =
        members.size() - busiestFirst.size() - (members.contains(context.self()) ? 1 : 0);
    quorumLoadPercent = getLoadPercent(busiestFirst, Math.max(0, spareCount - missingCount));
    maxLoadPercent = getLoadPercent(busiestFirst, 0);
    linger.setLoadPercent(maxLoadPercent);
    updateLags();
  }

  /** Returns the load at index of capacities, or this node's if that is higher. */
  private int getLoadPercent(List<Capacity> capacities, int index) {
    return Math.max(
        context.host().getLoadPercent(),
        index < capacities.size() ? capacities.get(index).otherLoadPercent() : 0);
  }

  private @Nullable Capacity findCapacity(int member) {
    PeerMessage.Status status = peers.findLiveStatus(member);
    return status == null ? null : status.capacity();
  }

  /** Returns whether an entry has waited since the last proposal. */
  boolean hasEntry() {
    return linger.hasEntry();
  }

  /**
   * Returns how much longer the next update, of queueLength entries so far, should wait.
   *
   * @param isFull whether the commit window allows no further request in it
   * @param mayLinger false if the update is due even without entries
   */
  long getDelayMicros(int queueLength, boolean isFull, boolean mayLinger, PathPolicy path) {
    long now = context.getTimeMicros();
    long lingerDueMicros =
        linger.updateDueMicros(now, queueLength, mayLinger ? getUnloadedLatencyMicros() : 0);
    if (periodMicros > 0) {
      return periodMicros - Math.floorMod(now, periodMicros);
    }
    long intervalMicros =
        Math.max(
            convertExcess(warmLagMicros - TOLERATED_LAG_MICROS, MAX_LAG_INTERVAL_MICROS),
            isFull || queueLength >= UNPACED_QUEUE_LENGTH
                ? 0
                : computeIntervalMicros(queueLength, path));
    return Math.max(0, Math.max(lastProposedAtMicros + intervalMicros, lingerDueMicros) - now);
  }

  private void updateLags() {
    long now = context.getTimeMicros();
    warmLagMicros = 0;
    busyLagMicros = 0;
    for (int member : members) {
      // A saturated member's heartbeats are late, and a dead one has no lag.
      PeerMessage.Status status = peers.findStatus(member);
      Capacity capacity = status == null ? null : status.capacity();
      long lagMicros = lags.getLagMicros(member, now);
      if (capacity != null && capacity.isWarm()) {
        warmLagMicros = Math.max(warmLagMicros, lagMicros);
      }
      if (capacity != null && needsFewerUpdates(capacity, lagMicros)) {
        busyLagMicros = Math.max(busyLagMicros, lagMicros);
      }
    }
  }

  /**
   * A member that has just started or paused, and spends its time on execution, is catching up.
   * Larger updates would only block its thread for longer.
   */
  private static boolean needsFewerUpdates(Capacity capacity, long lagMicros) {
    // A claim that is as late as the signatures may precede the queue.
    int loadPercent =
        Math.max(
            capacity.otherLoadPercent(),
            lagMicros > TOLERATED_LAG_MICROS ? QUEUEING_LOAD_PERCENT : 0);
    return loadPercent >= QUEUEING_LOAD_PERCENT
        && (capacity.isWarm()
            || capacity.executionPercent() <= loadPercent / EXECUTION_LOAD_DIVISOR);
  }

  /** Returns the age of the oldest uncommitted proposal, or 0. */
  private long getUncommittedMicros() {
    return proposedAtMicros.isEmpty()
        ? 0
        : context.getTimeMicros() - proposedAtMicros.firstEntry().getValue();
  }

  private long computeIntervalMicros(int queueLength, PathPolicy path) {
    long unloadedMicros = getUnloadedLatencyMicros();
    // Neither a pause that has ended nor a longer path is a sign of load.
    long queueingMicros =
        Math.max(
            0,
            Math.min(latencyMicros, lastSampleMicros)
                - unloadedMicros
                - path.getExtraLatencyMicros());
    if (path.isLocking()) {
      // A busy member needs fewer updates as much as when the commits waited for it.
      long lagMicros = busyLagMicros - unloadedMicros;
      queueingMicros =
          Math.max(
              queueingMicros,
              Math.min(
                  lagMicros, TOLERATED_QUEUEING_MICROS + MAX_LAG_INTERVAL_MICROS / EXCESS_FACTOR));
    }
    long idleMicros = unloadedMicros * tuning.roundTripPercent() / 100;
    long loadMicros = scaleByLoad(idleMicros, maxLoadPercent, IDLE_LOAD_PERCENT, BUSY_LOAD_PERCENT);
    long intervalMicros =
        Math.min(
            Math.max(tuning.minIntervalMicros(), idleMicros + loadMicros)
                + queueingMicros * tuning.queueingPercent() / 100,
            MAX_INTERVAL_MICROS);
    if (maxLoadPercent >= QUEUEING_LOAD_PERCENT) {
      // The average follows a growing queue too slowly, since few updates then commit.
      long excessMicros =
          Math.max(
              queueingMicros - TOLERATED_QUEUEING_MICROS,
              getUncommittedMicros() - TOLERATED_LAG_MICROS);
      intervalMicros =
          Math.max(intervalMicros, convertExcess(excessMicros, MAX_CONGESTED_INTERVAL_MICROS));
    }
    intervalMicros =
        intervalMicros
            * HALVING_QUEUE_LENGTH
            / (HALVING_QUEUE_LENGTH + Math.min(queueLength, MAX_COUNTED_QUEUE_LENGTH));
    intervalMicros =
        Math.max(
            intervalMicros,
            computeSaturatedMicros(quorumLoadPercent, members.size(), queueingMicros));
    return path.isLockingOnly()
        ? Math.max(intervalMicros, computeLockIntervalMicros(queueLength))
        : intervalMicros;
  }

  /**
   * Returns for how long itemCount items should rather wait than cause one more witnessed lock.
   * That is nothing on idle machines, and little for a large update.
   */
  long computeLockCostMicros(int itemCount) {
    long maxMicros =
        scaleByLoad(
            MAX_LOCK_COST_MICROS, quorumLoadPercent, IDLE_LOAD_PERCENT, MAX_LOCK_COST_LOAD_PERCENT);
    return maxMicros * HALVING_LOCK_ITEM_COUNT / (HALVING_LOCK_ITEM_COUNT + itemCount);
  }

  /** Returns the least time since the last lock request, for a request of itemCount items. */
  long computeLockIntervalMicros(int itemCount) {
    return WitnessWriter.INTERVAL_MICROS + computeLockCostMicros(itemCount);
  }

  private static long convertExcess(long excessMicros, long maxIntervalMicros) {
    return Math.clamp(EXCESS_FACTOR * excessMicros, 0, maxIntervalMicros);
  }

  /** Returns the least interval, which no queue below UNPACED_QUEUE_LENGTH shortens. */
  static long computeSaturatedMicros(int loadPercent, int memberCount, long queueingMicros) {
    long maxMicros =
        Math.min(
            (memberCount - 1) * SATURATED_MICROS_PER_MEMBER,
            SATURATED_QUEUEING_FACTOR * queueingMicros);
    return scaleByLoad(maxMicros, loadPercent, HIGH_LOAD_PERCENT, SATURATED_LOAD_PERCENT);
  }

  /** Returns 0 up to minPercent, maxMicros from maxPercent, and interpolates between them. */
  private static long scaleByLoad(long maxMicros, int loadPercent, int minPercent, int maxPercent) {
    int excessPercent = Math.clamp(loadPercent, minPercent, maxPercent) - minPercent;
    return maxMicros * excessPercent / (maxPercent - minPercent);
  }

  long getUnloadedLatencyMicros() {
    return Math.min(latencyMicros, Math.min(minLatencyMicros, previousMinLatencyMicros));
  }

  void onProposed(long height) {
    lastProposedAtMicros = context.getTimeMicros();
    proposedAtMicros.put(height, lastProposedAtMicros);
    lags.onProposed(height, lastProposedAtMicros);
    linger.onProposed();
  }

  void onAttested(int member, long height) {
    lags.onAttested(member, height, context.getTimeMicros());
  }

  void onCertified(long height) {
    updateLags();
    Long startMicros = proposedAtMicros.get(height);
    proposedAtMicros.headMap(height, true).clear();
    if (startMicros == null) {
      return;
    }
    long sampleMicros = context.getTimeMicros() - startMicros;
    lastSampleMicros = sampleMicros;
    minLatencyMicros = Math.min(minLatencyMicros, sampleMicros);
    if (latencyMicros == 0) {
      latencyMicros = sampleMicros;
    }
    // One pause is no sign of lasting load, so a sample counts as at most twice the average.
    sampleMicros = Math.min(sampleMicros, 2 * latencyMicros + 1000);
    deviationMicros += (Math.abs(sampleMicros - latencyMicros) - deviationMicros) / 4;
    latencyMicros += (sampleMicros - latencyMicros) / 8;
  }

  /** Forgets old minima, so that a longer network path is not taken for load for ever. */
  void onTick() {
    if (++tickCount % (30 * NodeContext.TICKS_PER_BLOCK) == 0) {
      previousMinLatencyMicros = minLatencyMicros;
      minLatencyMicros = Long.MAX_VALUE;
    }
  }

  /** Returns how long a certificate may take before the leader assumes a lost message. */
  long getUnanimityTimeoutMicros() {
    // A burst queues for most of a period, and for longer when it coincides with a tick.
    long minTimeoutMicros = Math.max(MIN_TIMEOUT_MICROS, MIN_PERIODS_PER_TICK * periodMicros);
    return Math.min(
        MAX_TIMEOUT_MICROS,
        latencyMicros + Math.max(minTimeoutMicros, Math.max(latencyMicros, 4 * deviationMicros)));
  }
}
