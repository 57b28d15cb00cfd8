package org.tarnwell.replication.context;

import org.tarnwell.replication.host.NodeHost;

/** Decides when the copying of history competes with payments for a node's processors. */
public final class SpareCapacity {
  /** On one core, every task delays the core thread. */
  private static final int MAX_SINGLE_CORE_LOAD_PERCENT = 10;

  /** With more cores, only the rows' way through the core thread does. */
  private static final int MAX_LOAD_PERCENT = 70;

  /** A task without spare capacity is followed by a pause at most this many times as long. */
  private static final int MAX_PAUSE_FACTOR = 15;

  private SpareCapacity() {}

  public static boolean isAvailable(NodeHost host) {
    return host.getLoadPercent()
        < (host.getCoreCount() == 1 ? MAX_SINGLE_CORE_LOAD_PERCENT : MAX_LOAD_PERCENT);
  }

  /**
   * Below MAX_LOAD_PERCENT, tasks get the square of the share that the load leaves. The pause is
   * short enough that no peer's request times out behind it.
   */
  public static long computePauseMicros(NodeContext context, long taskMicros) {
    int loadPercent = context.host().getLoadPercent();
    double idleShare = 1 - loadPercent / 100.0;
    double factor =
        loadPercent < MAX_LOAD_PERCENT ? 1 / (idleShare * idleShare) - 1 : MAX_PAUSE_FACTOR;
    return Math.min((long) (factor * taskMicros), context.getTickMicros() / 2);
  }
}
