package org.tarnwell.replication.detection;

/**
 * Finds out whether a member's wait is due to members that do not answer. Heartbeats are too rare
 * for that, so it asks them while the wait lasts. No leader can make a running member look silent.
 */
public final class MemberProbe {
  /** The awaited height of a member that waits for no other. */
  public static final long NOT_WAITING = -1;

  private static final long NEVER = Long.MIN_VALUE;

  /** What a poll has made due. */
  public enum Step {
    NONE,
    PROBE,
    PROBE_AND_ACCUSE
  }

  private final PeerTable peers;
  private long awaitedHeight = NOT_WAITING;
  private long probedAtMicros = NEVER;

  MemberProbe(PeerTable peers) {
    this.peers = peers;
  }

  /** The first probe follows a wait of one whole poll. Before it, only closed connections count. */
  Step onPoll(long height, long timeoutMicros) {
    long now = peers.getClock().getTimeMicros();
    if (height == NOT_WAITING || height != awaitedHeight) {
      awaitedHeight = height;
      probedAtMicros = NEVER;
      return Step.NONE;
    }
    if (probedAtMicros > now - timeoutMicros) {
      return Step.NONE;
    }
    boolean isAnswered = peers.isVoteThresholdReachableAfter(probedAtMicros);
    probedAtMicros = now;
    return isAnswered ? Step.PROBE : Step.PROBE_AND_ACCUSE;
  }
}
