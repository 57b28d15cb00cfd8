package org.tarnwell.client;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedSet;
import java.util.function.LongSupplier;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;
import org.tarnwell.client.LedgerRoute.Node;

/**
 * The presumed leader of one ledger (docs/client-calls.md). While that node is silent, one delayed
 * call at a time probes the other participants, so the extra load does not depend on the backlog.
 * Thread-safe; calls are notified outside the lock.
 */
final class LeaderTracker {
  static final long PROBE_INTERVAL_NS = 100_000_000;

  /** An idle wallet's watch has no answer, so it is weak evidence of a failure. */
  static final long WATCH_PROBE_INTERVAL_NS = 1_000_000_000;

  private static final long MIN_SILENCE_NS = 150_000_000;
  private static final long MAX_SILENCE_NS = 600_000_000;
  private static final long FAILURE_RETENTION_NS = 1_000_000_000;
  private static final long NOTIFICATION_SPACING_NS = 10_000_000;

  /** A call that failed or is overdue. */
  interface DelayedCall {
    long getStartNs();

    boolean isWatch();

    void onLeaderChange();

    void onEpochChange();

    /** Sends an attempt to node, or returns false if one is outstanding there. */
    boolean sendProbe(Node node);
  }

  private final ObjLongConsumer<Runnable> scheduler;
  private final LongSupplier clockNs;
  private volatile @Nullable Node leader;

  /** A moving average over the answers that needed an update. */
  private volatile long latencyNs;

  private volatile long lastProgressNs;

  /** False only if failureTimesNs is empty. */
  private volatile boolean hasFailures;

  // Guarded by this.
  private final Map<Node, Long> failureTimesNs = new HashMap<>();
  private final SequencedSet<DelayedCall> delayedCalls = new LinkedHashSet<>();
  private final SequencedSet<DelayedCall> delayedWatches = new LinkedHashSet<>();
  private List<Node> participants = List.of();
  private int epoch;
  private long lastProbeNs;
  private long lastNotificationNs;
  private int probeIndex;
  private boolean isTickScheduled;
  private boolean isNotificationScheduled;

  /** scheduler runs a task on another thread after a delay in nanoseconds. */
  LeaderTracker(ObjLongConsumer<Runnable> scheduler, LongSupplier clockNs) {
    this.scheduler = scheduler;
    this.clockNs = clockNs;
    lastProgressNs = clockNs.getAsLong();
    lastProbeNs = lastProgressNs - WATCH_PROBE_INTERVAL_NS;
    lastNotificationNs = lastProgressNs - NOTIFICATION_SPACING_NS;
  }

  /** Requires an earlier {@link #setParticipants}. */
  Node getLeader() {
    return Objects.requireNonNull(leader);
  }

  long getLatencyNs() {
    return latencyNs;
  }

  /** Returns the age at which a call is overdue, and the silence that makes a leader suspect. */
  long getSilenceLimitNs() {
    long averageNs = latencyNs;
    return averageNs == 0
        ? MAX_SILENCE_NS
        : Math.clamp(3 * averageNs, MIN_SILENCE_NS, MAX_SILENCE_NS);
  }

  void setParticipants(int newEpoch, List<Node> newParticipants) {
    List<DelayedCall> calls;
    synchronized (this) {
      boolean isNewEpoch = newEpoch != epoch;
      epoch = newEpoch;
      participants = newParticipants;
      failureTimesNs.keySet().retainAll(participants);
      if (participants.contains(leader) && !(isNewEpoch && isLeaderSuspect())) {
        return;
      }
      failureTimesNs.clear();
      latencyNs = 0;
      setLeader(participants.getFirst());
      calls = listDelayedCalls();
    }
    calls.forEach(DelayedCall::onEpochChange);
  }

  /** Records a verified answer that a node without a working quorum could not keep giving. */
  void recordProgress(Node node, long sampleNs) {
    // Nearly every answer is the leader's, and takes no lock. A lost sample is harmless.
    if (hasFailures || !node.equals(leader)) {
      recordRecovery(node);
    }
    if (node.equals(leader)) {
      lastProgressNs = clockNs.getAsLong();
      long averageNs = latencyNs;
      latencyNs = averageNs == 0 ? sampleNs : averageNs + (sampleNs - averageNs) / 8;
    }
  }

  private synchronized void recordRecovery(Node node) {
    failureTimesNs.remove(node);
    hasFailures = !failureTimesNs.isEmpty();
    if (!node.equals(leader) && isLeaderSuspect() && participants.contains(node)) {
      setLeader(node);
    }
  }

  /** Records that node is unreachable or cannot serve, and replaces it if it is the leader. */
  synchronized void recordFailure(Node node) {
    failureTimesNs.put(node, clockNs.getAsLong());
    hasFailures = true;
    if (!node.equals(leader)) {
      return;
    }
    int index = participants.indexOf(node);
    Node next = participants.get((index + 1) % participants.size());
    for (int offset = participants.size() - 1; offset > 0; offset--) {
      Node candidate = participants.get((index + offset) % participants.size());
      if (!hasFailed(candidate)) {
        next = candidate;
      }
    }
    setLeader(next);
  }

  /** Records a NOT_OPERATOR. leaderUrl is not signed, so only a participant's is followed. */
  synchronized void recordRedirect(Node sender, @Nullable String leaderUrl) {
    for (Node named : participants) {
      if (named.url().equals(leaderUrl) && !named.equals(sender)) {
        if (!named.equals(leader) && (sender.equals(leader) || isLeaderSuspect())) {
          setLeader(named);
        }
        return;
      }
    }
    recordFailure(sender);
  }

  synchronized boolean hasFailed(Node node) {
    Long failureNs = failureTimesNs.get(node);
    return failureNs != null && clockNs.getAsLong() - failureNs < FAILURE_RETENTION_NS;
  }

  synchronized void addDelayedCall(DelayedCall call) {
    (call.isWatch() ? delayedWatches : delayedCalls).add(call);
    if (!isTickScheduled) {
      isTickScheduled = true;
      scheduler.accept(this::onTick, 0);
    }
  }

  synchronized void removeDelayedCall(DelayedCall call) {
    (call.isWatch() ? delayedWatches : delayedCalls).remove(call);
  }

  private boolean isLeaderSuspect() {
    return hasFailed(getLeader()) || clockNs.getAsLong() - lastProgressNs >= getSilenceLimitNs();
  }

  private void setLeader(Node node) {
    long nowNs = clockNs.getAsLong();
    leader = node;
    lastProgressNs = nowNs;
    probeIndex = participants.indexOf(node);
    if (!hasFailed(node) && !isNotificationScheduled) {
      isNotificationScheduled = true;
      scheduler.accept(this::notifyCalls, lastNotificationNs + NOTIFICATION_SPACING_NS - nowNs);
    }
  }

  private void notifyCalls() {
    List<DelayedCall> calls;
    synchronized (this) {
      isNotificationScheduled = false;
      lastNotificationNs = clockNs.getAsLong();
      calls = hasFailed(getLeader()) ? List.of() : listDelayedCalls();
    }
    calls.forEach(DelayedCall::onLeaderChange);
  }

  private List<DelayedCall> listDelayedCalls() {
    List<DelayedCall> calls = new ArrayList<>(delayedCalls);
    calls.addAll(delayedWatches);
    return calls;
  }

  private void onTick() {
    DelayedCall probe;
    List<Node> candidates = new ArrayList<>();
    synchronized (this) {
      if (delayedCalls.isEmpty() && delayedWatches.isEmpty()) {
        isTickScheduled = false;
        return;
      }
      scheduler.accept(this::onTick, PROBE_INTERVAL_NS);
      probe = (delayedCalls.isEmpty() ? delayedWatches : delayedCalls).getFirst();
      long nowNs = clockNs.getAsLong();
      long silenceNs = Math.min(nowNs - lastProgressNs, nowNs - probe.getStartNs());
      long spacingNs =
          probe.isWatch()
              ? WATCH_PROBE_INTERVAL_NS
              : Math.min(silenceNs / 16, WATCH_PROBE_INTERVAL_NS);
      if (!isLeaderSuspect() || nowNs - lastProbeNs < spacingNs) {
        return;
      }
      lastProbeNs = nowNs;
      for (int offset = 1; offset <= participants.size(); offset++) {
        Node node = participants.get((probeIndex + offset) % participants.size());
        if (!node.equals(leader) && !hasFailed(node)) {
          candidates.add(node);
        }
      }
      if (!candidates.isEmpty()) {
        probeIndex = participants.indexOf(candidates.getFirst());
      }
    }
    for (Node node : candidates) {
      if (probe.sendProbe(node)) {
        return;
      }
    }
  }
}
