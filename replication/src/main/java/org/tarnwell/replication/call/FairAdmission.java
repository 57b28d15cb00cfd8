package org.tarnwell.replication.call;

import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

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

  /** A ring of the latest admissions, which is scanned only while there is no room. */
  private final @Nullable Object[] recentClients = new Object[RECENT_ADMISSIONS];

  private long admissionCount;
  private final FairQueue<Object, WaitingCall> waitingCalls = new FairQueue<>();

  FairAdmission(BooleanSupplier hasRoom) {
    this.hasRoom = hasRoom;
  }

  /** Admits a call that counts as weight calls, if the waiting calls leave room for it. */
  boolean tryAdmitCall(Object client, int weight) {
    admitWaitingCalls();
    boolean hasRoomLeft = hasRoom.getAsBoolean();
    if (hasRoomLeft) {
      recordAdmission(client, weight);
    }
    return hasRoomLeft;
  }

  /**
   * Takes a call that {@link #tryAdmitCall} has not admitted. Runs exactly one of onAdmitted and
   * onRefused, the latter possibly within this call.
   */
  void awaitRoom(
      Object client, int weight, long deadlineMicros, Runnable onAdmitted, Runnable onRefused) {
    if (mayWait(client)) {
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
    int waitingCount = waitingCalls.getCount(client);
    int recentCount = 0;
    for (Object recent : recentClients) {
      recentCount += client.equals(recent) ? 1 : 0;
    }
    return 2L * (recentCount + waitingCount) < Math.min(admissionCount, RECENT_ADMISSIONS)
        && waitingCount < MAX_WAITING_CALLS - waitingCalls.getCount();
  }

  void admitWaitingCalls() {
    while (waitingCalls.getCount() > 0 && hasRoom.getAsBoolean()) {
      WaitingCall call = waitingCalls.removeNext();
      recordAdmission(call.client(), call.weight());
      call.onAdmitted().run();
    }
  }

  /** Refuses the waiting calls whose deadline is at or before timeMicros. */
  void expireWaitingCalls(long timeMicros) {
    for (WaitingCall call :
        waitingCalls.removeMatching(waiting -> waiting.deadlineMicros() <= timeMicros)) {
      call.onRefused().run();
    }
  }

  private void recordAdmission(Object client, int weight) {
    for (int count = Math.min(weight, RECENT_ADMISSIONS); count > 0; count--) {
      recentClients[(int) (admissionCount++ % RECENT_ADMISSIONS)] = client;
    }
  }
}
