package org.tarnwell.replication.consensus;

import java.util.ArrayDeque;
import java.util.Deque;
import org.tarnwell.ledger.UpdateTimes;
import org.tarnwell.protocol.Limits;
import org.tarnwell.protocol.update.Header;
import org.tarnwell.protocol.update.Update;

/**
 * A member's bounds on the chain height and the time that a leader stamps on an update. Updates
 * that were in flight when an outage began are rightly old, so staleness is measured from the last
 * moment at which the member saw the ledger commit, and not from now.
 */
public final class TimeBounds {
  static final int MAX_STALE_BLOCKS = 2;

  private record Moment(long chainHeight, long epochMillis) {}

  private final int delayTickCount;
  private final Deque<Moment> recentCommits = new ArrayDeque<>();
  private Moment lastCommit = new Moment(0, 0);
  private Moment floor = lastCommit;

  /** After a commit, updates that were already in flight may arrive for delayTickCount ticks. */
  public TimeBounds(int delayTickCount) {
    this.delayTickCount = delayTickCount;
  }

  public void onCommitted(long chainHeight, long epochMillis) {
    lastCommit = new Moment(chainHeight, epochMillis);
  }

  public void onTick() {
    recentCommits.addLast(lastCommit);
    if (recentCommits.size() > delayTickCount) {
      floor = recentCommits.removeFirst();
    }
  }

  /** parentMillis is the time of the log's head, which an update cannot precede. */
  public boolean isTimely(Update update, long parentMillis, long nowMillis) {
    return !isStale(update.header(), nowMillis) && !isAhead(update, parentMillis, nowMillis);
  }

  public boolean isStale(Header header, long nowMillis) {
    return header.chainHeight() < floor.chainHeight() - MAX_STALE_BLOCKS
        || header.timeMillis()
            < Math.min(floor.epochMillis(), nowMillis) - Limits.MAX_CLOCK_SKEW_MILLIS;
  }

  /**
   * A ledger's time never decreases, so such an update must not become even a frozen epoch's base.
   */
  public static boolean isAhead(Update update, long parentMillis, long nowMillis) {
    return update.header().timeMillis()
        > UpdateTimes.getMaxSignedMillis(update.body(), parentMillis, nowMillis);
  }
}
