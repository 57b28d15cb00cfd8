package org.tarnwell.replication.replica;

import java.util.NavigableMap;
import java.util.TreeMap;
import org.tarnwell.replication.context.NodeContext;
import org.tarnwell.replication.host.CommitTuning;

/**
 * Decides when the leader proposes, and when an update is overdue. An update's fixed cost in
 * packets and syncs exceeds that of dozens of entries, so updates are spaced further apart as the
 * commit latency shows that the quorum's machines are queueing.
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

  /** A member whose signatures take longer than this has a queue, if the quorum is busy. */
  private static final long TOLERATED_LAG_MICROS = 200_000;

  private static final int LAG_FACTOR = 2;

  /** The most that one member's lag can cost, which may be deliberate. */
  private static final long MAX_LAG_INTERVAL_MICROS = 600_000;

  /** The same for a lag that delays the commits. */
  private static final long MAX_CONGESTED_INTERVAL_MICROS = 1_500_000;

  /** A witnessed update takes six times the packets of a unanimous one. */
  private static final long MAX_WITNESSED_INTERVAL_MICROS = 500_000;

  /** Between these loads, the interval of witnessed updates grows to its maximum. */
  private static final int MIN_WITNESSED_LOAD_PERCENT = 20;

  private static final int MAX_WITNESSED_LOAD_PERCENT = 55;

  private static final int MIN_PERIODS_PER_TICK = 4;
  private static final long MAX_INTERVAL_MICROS = 300_000;

  /** The locked path takes three times the packets, so a short pause of a member is waited out. */
  private static final long MIN_TIMEOUT_MICROS = 150_000;

  /** A young collection of a small machine takes up to this long. */
  private static final long MIN_EARLY_TIMEOUT_MICROS = 30_000;

  private static final long MAX_TIMEOUT_MICROS = 1_000_000;

  private final NodeContext context;
  private final CommitTuning tuning;
  private final long periodMicros;
  private final int memberCount;
  private final NavigableMap<Long, Long> proposedAtMicros = new TreeMap<>();
  private final MemberLags lags = new MemberLags();
  private long lastProposedAtMicros;
  private long latencyMicros;
  private long lastSampleMicros;
  private long deviationMicros;
  private long minLatencyMicros = Long.MAX_VALUE;
  private long previousMinLatencyMicros = Long.MAX_VALUE;
  private int loadPercent;
  private int tickCount;

  Pacer(NodeContext context, int memberCount) {
    this.memberCount = memberCount;
    this.context = context;
    this.tuning = context.settings().tuning();
    periodMicros =
        Math.min(
            context.settings().updatePeriodMicros(),
            context.getTickMicros() / MIN_PERIODS_PER_TICK);
    lastProposedAtMicros = context.getTimeMicros() - context.getBlockMicros();
  }

  /** Sets the load of the busiest participant, which is only its claim. */
  void setLoadPercent(int percent) {
    loadPercent = percent;
  }

  /**
   * Returns how much longer the next update, of queueLength entries so far, should wait.
   *
   * @param isFull whether the commit window allows no further request in it
   */
  long getDelayMicros(int queueLength, boolean isFull, PathPolicy path) {
    if (hasPeriod()) {
      return periodMicros - Math.floorMod(context.getTimeMicros(), periodMicros);
    }
    if (isFull || queueLength >= UNPACED_QUEUE_LENGTH) {
      return 0;
    }
    long unloadedMicros = getUnloadedLatencyMicros();
    // Neither a pause that has ended nor a longer path is a sign of load.
    long queueingMicros =
        Math.max(
            0,
            Math.min(latencyMicros, lastSampleMicros)
                - unloadedMicros
                - path.getExtraLatencyMicros());
    long idleMicros = unloadedMicros * tuning.roundTripPercent() / 100;
    long loadMicros = scaleByLoad(idleMicros, loadPercent, IDLE_LOAD_PERCENT, BUSY_LOAD_PERCENT);
    long intervalMicros =
        Math.max(tuning.minIntervalMicros(), idleMicros + loadMicros)
            + queueingMicros * tuning.queueingPercent() / 100;
    // Falling back must not triple the packets of a member that is only overloaded.
    intervalMicros *= path.isLocking() ? 2 : 1;
    intervalMicros =
        Math.max(
            Math.min(intervalMicros, MAX_INTERVAL_MICROS),
            computeBackPressureMicros(queueingMicros, path));
    intervalMicros =
        intervalMicros
            * HALVING_QUEUE_LENGTH
            / (HALVING_QUEUE_LENGTH + Math.min(queueLength, MAX_COUNTED_QUEUE_LENGTH));
    intervalMicros =
        Math.max(intervalMicros, computeSaturatedMicros(loadPercent, memberCount, queueingMicros));
    long delayMicros = Math.max(0, lastProposedAtMicros + intervalMicros - context.getTimeMicros());
    // An earlier proposal would commit no sooner, and delay the entries that then miss it.
    return queueLength < HALVING_QUEUE_LENGTH
        ? Math.max(delayMicros, path.getWriteDelayMicros())
        : delayMicros;
  }

  /**
   * Returns the interval that keeps busy participants' queues short, also those that no commit
   * waits for until another member fails (journal/cascade.md).
   */
  private long computeBackPressureMicros(long queueingMicros, PathPolicy path) {
    long witnessedMicros =
        path.isBypassLasting()
            ? scaleByLoad(
                MAX_WITNESSED_INTERVAL_MICROS,
                loadPercent,
                MIN_WITNESSED_LOAD_PERCENT,
                MAX_WITNESSED_LOAD_PERCENT)
            : 0;
    if (loadPercent < HIGH_LOAD_PERCENT) {
      return witnessedMicros;
    }
    long lagMicros =
        lags.getMaxLagMicros(context.getTimeMicros(), member -> !path.isBypassed(member));
    return Math.max(
        witnessedMicros,
        Math.max(
            convertLag(lagMicros, MAX_LAG_INTERVAL_MICROS),
            convertLag(queueingMicros, MAX_CONGESTED_INTERVAL_MICROS)));
  }

  private static long convertLag(long lagMicros, long maxIntervalMicros) {
    return Math.clamp(LAG_FACTOR * (lagMicros - TOLERATED_LAG_MICROS), 0, maxIntervalMicros);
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

  boolean hasPeriod() {
    return periodMicros > 0;
  }

  void onProposed(long height) {
    lastProposedAtMicros = context.getTimeMicros();
    proposedAtMicros.put(height, lastProposedAtMicros);
    lags.onProposed(height, lastProposedAtMicros);
  }

  void onAttested(int member, long height) {
    lags.onAttested(member, height, context.getTimeMicros());
  }

  /** Returns the commit latency that load added, or 0 for another leader's update. */
  long onCertified(long height) {
    Long startMicros = proposedAtMicros.get(height);
    proposedAtMicros.headMap(height, true).clear();
    if (startMicros == null) {
      return 0;
    }
    long sampleMicros = context.getTimeMicros() - startMicros;
    lastSampleMicros = sampleMicros;
    minLatencyMicros = Math.min(minLatencyMicros, sampleMicros);
    long delayMicros = sampleMicros - Math.min(minLatencyMicros, previousMinLatencyMicros);
    if (latencyMicros == 0) {
      latencyMicros = sampleMicros;
    }
    // One pause is no sign of lasting load, so a sample counts as at most twice the average.
    sampleMicros = Math.min(sampleMicros, 2 * latencyMicros + 1000);
    deviationMicros += (Math.abs(sampleMicros - latencyMicros) - deviationMicros) / 4;
    latencyMicros += (sampleMicros - latencyMicros) / 8;
    return delayMicros;
  }

  /** Forgets old minima, so that a longer network path is not taken for load for ever. */
  void onTick() {
    if (++tickCount % (30 * NodeContext.TICKS_PER_BLOCK) == 0) {
      previousMinLatencyMicros = minLatencyMicros;
      minLatencyMicros = Long.MAX_VALUE;
    }
  }

  /** Returns after how long the locked path may be faster than a wait for one slow member. */
  long getEarlyTimeoutMicros() {
    return hasPeriod() || latencyMicros == 0
        ? Long.MAX_VALUE
        : latencyMicros + Math.max(MIN_EARLY_TIMEOUT_MICROS, 4 * deviationMicros);
  }

  /** Returns how long an update may wait for unanimity before it takes the locked path. */
  long getUnanimityTimeoutMicros() {
    // A burst queues for most of a period, and for longer when it coincides with a tick.
    long minTimeoutMicros = Math.max(MIN_TIMEOUT_MICROS, MIN_PERIODS_PER_TICK * periodMicros);
    return Math.min(
        MAX_TIMEOUT_MICROS,
        latencyMicros + Math.max(minTimeoutMicros, Math.max(latencyMicros, 4 * deviationMicros)));
  }
}
