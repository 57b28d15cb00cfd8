package org.tarnwell.replication.call;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BooleanSupplier;

/**
 * Shares a limited capacity among clients without reserving any of it. While there is no room, a
 * client that had at least half of the recent admissions is refused. The calls of the others wait,
 * round-robin, and precede every new call.
 */
final class FairAdmission {
  static final int RECENT_ADMISSIONS = 64;
  static final int MAX_WAITING_CALLS = 64;

  private record WaitingCall(
      Object client, int weight, long deadlineMicros, Runnable onAdmitted, Runnable onRefused) {}

  private final BooleanSupplier hasRoom;
  private final Deque<Object> recentClients = new ArrayDeque<>();
  private final Map<Object, Integer> recentCounts = new HashMap<>();
  private final FairQueue<Object, WaitingCall> waitingCalls = new FairQueue<>();
  private final Map<Object, Integer> waitingCounts = new HashMap<>();

  FairAdmission(BooleanSupplier hasRoom) {
    this.hasRoom = hasRoom;
  }

  /**
   * Runs exactly one of onAdmitted and onRefused, possibly within this call, which counts as weight
   * calls.
   */
  void offerCall(
      Object client, int weight, long deadlineMicros, Runnable onAdmitted, Runnable onRefused) {
    admitWaitingCalls();
    if (hasRoom.getAsBoolean()) {
      admitCall(client, weight, onAdmitted);
    } else if (mayWait(client)) {
      addCount(waitingCounts, client, 1);
      waitingCalls.addValue(
          client, new WaitingCall(client, weight, deadlineMicros, onAdmitted, onRefused), weight);
    } else {
      onRefused.run();
    }
  }

  boolean isRefusing(Object client) {
    return !hasRoom.getAsBoolean() && !mayWait(client);
  }

  /** n clients with equally many waiting calls leave 1 / (n + 1) of the queue free. */
  private boolean mayWait(Object client) {
    int waitingCount = waitingCounts.getOrDefault(client, 0);
    return 2 * (recentCounts.getOrDefault(client, 0) + waitingCount) < recentClients.size()
        && waitingCount < MAX_WAITING_CALLS - waitingCalls.getCount();
  }

  void admitWaitingCalls() {
    while (waitingCalls.getCount() > 0 && hasRoom.getAsBoolean()) {
      WaitingCall call = waitingCalls.removeNext();
      addCount(waitingCounts, call.client(), -1);
      admitCall(call.client(), call.weight(), call.onAdmitted());
    }
  }

  /** Refuses the waiting calls whose deadline is at or before timeMicros. */
  void expireWaitingCalls(long timeMicros) {
    for (WaitingCall call :
        waitingCalls.removeMatching(waiting -> waiting.deadlineMicros() <= timeMicros)) {
      addCount(waitingCounts, call.client(), -1);
      call.onRefused().run();
    }
  }

  private void admitCall(Object client, int weight, Runnable onAdmitted) {
    for (int count = 0; count < weight; count++) {
      recentClients.add(client);
    }
    addCount(recentCounts, client, weight);
    while (recentClients.size() > RECENT_ADMISSIONS) {
      addCount(recentCounts, recentClients.remove(), -1);
    }
    onAdmitted.run();
  }

  private static void addCount(Map<Object, Integer> counts, Object client, int delta) {
    if (counts.merge(client, delta, Integer::sum) == 0) {
      counts.remove(client);
    }
  }
}
