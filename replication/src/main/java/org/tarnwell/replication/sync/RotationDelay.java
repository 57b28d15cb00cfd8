package org.tarnwell.replication.sync;

import org.tarnwell.replication.context.NodeContext;

/**
 * Delays a step of a ledger's rotation after the block that calls for it. One conviction rotates
 * every quorum of that operator, and their nodes would otherwise all do that work in the same
 * instant (journal/rotation-pause.md). The delay depends only on the ledger, so its nodes act
 * together, and it leaves half a block for the step's transaction to reach the next block.
 */
public final class RotationDelay {
  /** Multiples of 2^32 divided by the golden ratio are spread evenly over the 32-bit range. */
  private static final int FIBONACCI_MULTIPLIER = 0x9E3779B9;

  private final NodeContext context;
  private final long delayMicros;
  private final Runnable step;
  private long chainHeight = -1;
  private long dueAtMicros;
  private boolean isScheduled;

  /** step runs when a delay that {@link #deferStep} reported has passed. */
  RotationDelay(NodeContext context, int ledger, Runnable step) {
    this.context = context;
    this.delayMicros = computeDelayMicros(context, ledger);
    this.step = step;
    dueAtMicros = context.getTimeMicros();
  }

  /** Returns the ledger's delay, which is less than half a block. */
  public static long computeDelayMicros(NodeContext context, int ledger) {
    double fraction = Integer.toUnsignedLong((ledger + 1) * FIBONACCI_MULTIPLIER) / 0x1p32;
    return (long) (fraction * context.getBlockMicros() / 2);
  }

  /** Restarts the delay at a new block, unless a step is already waiting. */
  void onChainAdvanced() {
    if (context.chain().getHeight() > chainHeight && !isScheduled) {
      dueAtMicros = context.getTimeMicros() + delayMicros;
    }
    chainHeight = context.chain().getHeight();
  }

  /** Returns whether the delay is still running, and if so schedules the step for its end. */
  boolean deferStep() {
    long remainingMicros = dueAtMicros - context.getTimeMicros();
    if (remainingMicros > 0 && !isScheduled) {
      isScheduled = true;
      context
          .host()
          .scheduleTask(
              remainingMicros,
              () -> {
                isScheduled = false;
                dueAtMicros = context.getTimeMicros();
                step.run();
              });
    }
    return remainingMicros > 0;
  }
}
