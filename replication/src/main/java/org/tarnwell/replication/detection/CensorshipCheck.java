package org.tarnwell.replication.detection;

import java.util.function.LongSupplier;
import org.tarnwell.replication.context.RunClock;
import org.tarnwell.replication.message.PeerMessage;

/**
 * Tells censorship, which costs the operator its stake, from delay. Time alone shows nothing about
 * a slow or partitioned operator, so the check follows the operator's own messages: it leads, has
 * received what this member sent after the work, has run for a while since, and has then signed an
 * update that still omits the work, although it knew the blocks on which the work depends.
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
  private final LongSupplier getChainHeight;
  private Stage stage;

  /** The chain height since which this member has found the work admissible. */
  private long minChainHeight;

  /** The operator's newest update in the log since it last gained the lead, or 0. */
  private long proposedHeight;

  private long proposedChainHeight;

  public CensorshipCheck(RunClock clock, LongSupplier getChainHeight) {
    this.clock = clock;
    this.getChainHeight = getChainHeight;
    stage = new Sent(clock.getTimeMicros());
  }

  /** Call it when other work has become the oldest. */
  public void restartCheck() {
    stage = new Sent(clock.getTimeMicros());
    minChainHeight = getChainHeight.getAsLong();
  }

  /** Suspends the check until the operator's next update, which shows that it accepts work. */
  public void suspendCheck() {
    proposedHeight = 0;
  }

  /**
   * Handles an update that the operator signed, in its started view. Returns whether that resumes
   * the check, in which case the caller must send the work again.
   */
  public boolean onOperatorUpdate(long height, long chainHeight) {
    boolean wasSuspended = proposedHeight == 0;
    proposedHeight = height;
    proposedChainHeight = chainHeight;
    if (wasSuspended) {
      restartCheck();
    }
    return wasSuspended;
  }

  /** Returns whether the operator has omitted the work from an update of its own. */
  public boolean checkOmission(PeerTable peers, int operator) {
    PeerMessage.Status status = peers.findStatus(operator);
    if (status == null || proposedHeight == 0) {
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
    return stage instanceof Due due
        && proposedHeight > due.headHeight()
        && proposedChainHeight >= minChainHeight;
  }
}
