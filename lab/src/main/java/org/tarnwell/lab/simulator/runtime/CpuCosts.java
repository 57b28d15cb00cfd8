package org.tarnwell.lab.simulator.runtime;

/**
 * The processor time that a simulated machine needs for each unit of work.
 *
 * @param eventMicros per message, call, timer and callback
 * @param signatureMicros per signature check
 * @param entryMicros per executed or reloaded entry
 */
public record CpuCosts(long eventMicros, long signatureMicros, long entryMicros) {
  /** No event ever waits, so a script controls all timing. */
  public static final CpuCosts ZERO = new CpuCosts(0, 0, 0);

  /** The magnitudes that journal/roofline.md measures. */
  public static final CpuCosts TYPICAL = new CpuCosts(30, 50, 25);

  /** Returns the costs on a machine that takes factor times as long. */
  public CpuCosts multiplyCosts(double factor) {
    return new CpuCosts(
        Math.round(eventMicros * factor),
        Math.round(signatureMicros * factor),
        Math.round(entryMicros * factor));
  }

  /** Expensive entries saturate a machine at a rate that is cheap to simulate. */
  public CpuCosts withEntryMicros(long micros) {
    return new CpuCosts(eventMicros, signatureMicros, micros);
  }
}
