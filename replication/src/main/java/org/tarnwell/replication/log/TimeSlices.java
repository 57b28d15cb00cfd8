package org.tarnwell.replication.log;

import java.util.function.BooleanSupplier;
import org.tarnwell.replication.host.NodeHost;

/** Divides work that grows with a ledger's state into events, between which the node serves. */
public final class TimeSlices {
  public static final long PAUSE_MICROS = 1000;

  /** A slice ends with the first step that passes this duration. */
  private static final long SLICE_MICROS = 10_000;

  private TimeSlices() {}

  /** Repeats step for one slice. Like step, it returns whether the work is complete. */
  public static boolean runSlice(NodeHost host, BooleanSupplier step) {
    long endMicros = host.getTimeMicros() + SLICE_MICROS;
    while (!step.getAsBoolean()) {
      if (host.getTimeMicros() >= endMicros) {
        return false;
      }
    }
    return true;
  }
}
