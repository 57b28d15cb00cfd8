package org.tarnwell.replication.context;

/**
 * Gives the replicas that are far behind their quorums two thirds of the node's thread together.
 * Between their slices, the ledgers that wait for this node take several steps without a queue.
 */
public final class CatchUpPacer {
  private long reservedUntilMicros = Long.MIN_VALUE;

  /** Returns the delay until the next slice of a replica whose last one took sliceMicros. */
  public long reserveSlice(long nowMicros, long sliceMicros) {
    long startMicros = Math.max(reservedUntilMicros, nowMicros + sliceMicros / 2);
    reservedUntilMicros = startMicros + sliceMicros * 3 / 2;
    return startMicros - nowMicros;
  }
}
