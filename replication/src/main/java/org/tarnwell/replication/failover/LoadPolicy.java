package org.tarnwell.replication.failover;

import org.jspecify.annotations.Nullable;
import org.tarnwell.replication.context.Deadline;
import org.tarnwell.replication.context.RunClock;
import org.tarnwell.replication.message.Capacity;

/**
 * Decides when load moves the lead away from this node, and when that is undone. A busy thread is
 * no reason, because batching fills it at any rate (journal/lead-policy.md).
 */
final class LoadPolicy {
  /** A queue must last this long, and a successor gets twice as long to drain it. */
  static final long LASTING_QUEUE_MICROS = 3_000_000;

  /** A successor's spare capacity must exceed this node's whole capacity by this factor. */
  private static final double MIN_CAPACITY_RATIO = 1.25;

  /** A saturated machine preempts its own executions, which makes every other one look faster. */
  private static final double MAX_SPEED_RATIO = 1.5;

  private static final double MIN_RATE_GAIN = 1.1;
  private static final double RETURN_RATE_RATIO = 0.5;

  /** After a transfer that did not help, this node keeps the lead for this long. */
  static final long FAILED_TRANSFER_MICROS = 120_000_000;

  private final Deadline lastingQueue;
  private final Deadline successorTrial;
  private final Deadline failedTransfer;

  /** The ledger's results per second when this node gave the lead away; 0 once it leads again. */
  private double transferRate;

  LoadPolicy(RunClock clock) {
    lastingQueue = new Deadline(clock, LASTING_QUEUE_MICROS);
    successorTrial = new Deadline(clock, 0);
    failedTransfer = new Deadline(clock, 0);
  }

  /** Returns the cores that peer has to spare, in cores of the machine that measured own. */
  static double computeSpareCores(Capacity peer, Capacity own) {
    double speedRatio =
        own.nanosPerResult() > 0 && peer.nanosPerResult() > 0
            ? Math.min((double) own.nanosPerResult() / peer.nanosPerResult(), MAX_SPEED_RATIO)
            : 1;
    return peer.coreCount()
        * speedRatio
        * (100 - Math.clamp(peer.otherLoadPercent(), 0, 100))
        / 100;
  }

  void onLeadGained() {
    transferRate = 0;
    lastingQueue.restartTimeout(LASTING_QUEUE_MICROS);
  }

  /** Returns whether this leader should transfer the lead to successor. Called once per poll. */
  boolean pollTransfer(Capacity own, @Nullable Capacity successor, double resultsPerSecond) {
    if (!own.hasQueue()) {
      lastingQueue.restartTimeout(LASTING_QUEUE_MICROS);
    }
    if (!lastingQueue.isExpired()
        || !failedTransfer.isExpired()
        || successor == null
        || !successor.isWarm()
        || successor.hasQueue()
        || computeSpareCores(successor, own) < MIN_CAPACITY_RATIO * own.coreCount()) {
      return false;
    }
    transferRate = resultsPerSecond;
    lastingQueue.restartTimeout(LASTING_QUEUE_MICROS);
    successorTrial.restartTimeout(2 * LASTING_QUEUE_MICROS);
    return true;
  }

  /**
   * Returns whether this node could carry the ledger again: it has no queue, and after a transfer
   * either the load has fallen, or the leader has a queue too and commits no more.
   */
  boolean pollReturn(Capacity own, @Nullable Capacity leader, double resultsPerSecond) {
    if (transferRate > 0 && successorTrial.isExpired()) {
      if (leader != null && leader.hasQueue() && resultsPerSecond < MIN_RATE_GAIN * transferRate) {
        failedTransfer.restartTimeout(FAILED_TRANSFER_MICROS);
        transferRate = 0;
      } else if (resultsPerSecond < RETURN_RATE_RATIO * transferRate) {
        transferRate = 0;
      }
    }
    return transferRate == 0 && !own.hasQueue();
  }
}
