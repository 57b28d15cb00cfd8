package org.tarnwell.replication.detection;

import org.tarnwell.replication.context.RunClock;
import org.tarnwell.replication.message.PeerMessage;

/**
 * Tells censorship, which costs the operator its stake, from delay. Time alone shows nothing about
 * a slow or partitioned operator, so the check follows the operator's own heartbeats: it has
 * received what this member sent after the work, has run for a while since, and has then made an
 * update that still omits the work.
 */
public final class CensorshipCheck {
  /** Covers a leader's signature checks of the work, and is less than a heartbeat's period. */
  private static final long MIN_PROCESSING_MICROS = 1_500_000;

  private sealed interface Stage {}

  /** The work was sent to the operator before sinceMicros, on this node's clock. */
  private record Sent(long sinceMicros) implements Stage {}

  /** The operator had received the work at atMicros, on its own clock. */
  private record Received(long atMicros) implements Stage {}

  /** Any update of the operator above headHeight must include the work. */
  private record Due(long headHeight) implements Stage {}

  private final RunClock clock;
  private Stage stage;

  public CensorshipCheck(RunClock clock) {
    this.clock = clock;
    stage = new Sent(clock.getTimeMicros());
  }

  /** Call it when other work has become the oldest, or the operator may have missed the work. */
  public void restartCheck() {
    stage = new Sent(clock.getTimeMicros());
  }

  /** Returns whether the operator, which leads, has omitted the work from a log of headHeight. */
  public boolean checkOmission(PeerTable peers, int operator, long headHeight) {
    PeerMessage.Status status = peers.findStatus(operator);
    if (status == null) {
      return false;
    }
    long sentAtMicros = status.timing().sentAtMicros();
    stage =
        switch (stage) {
          case Sent sent when peers.hasAcknowledged(operator, sent.sinceMicros()) ->
              new Received(sentAtMicros);
          case Received received when sentAtMicros - received.atMicros() >= MIN_PROCESSING_MICROS ->
              new Due(status.head().height());
          case Sent _, Received _, Due _ -> stage;
        };
    return stage instanceof Due due && headHeight > due.headHeight();
  }
}
