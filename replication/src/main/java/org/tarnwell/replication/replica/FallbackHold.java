package org.tarnwell.replication.replica;

import org.tarnwell.replication.context.NodeContext;

/**
 * Keeps a leader on a slower path after a timeout, for longer each time that the timeout recurs.
 */
final class FallbackHold {
  private final NodeContext context;
  private long endMicros;
  private long holdMicros;

  FallbackHold(NodeContext context) {
    this.context = context;
    endMicros = context.getTimeMicros() - context.getBlockMicros();
  }

  void onTimeout() {
    long now = context.getTimeMicros();
    if (now >= endMicros) {
      boolean isRepeated = now - endMicros < context.getTickMicros() + holdMicros;
      holdMicros = isRepeated ? Math.min(4 * holdMicros, context.getBlockMicros()) : 0;
      holdMicros = Math.max(holdMicros, context.getTickMicros() / 16);
      endMicros = now + holdMicros;
    }
  }

  boolean isActive() {
    return context.getTimeMicros() < endMicros;
  }
}
