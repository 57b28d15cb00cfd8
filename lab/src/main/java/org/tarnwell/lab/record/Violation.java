package org.tarnwell.lab.record;

/** A broken promise: P1 to P5, or one of the named constants. */
public record Violation(String promise, String detail) {
  /** An honest operator lost stake. */
  public static final String STAKE = "stake";

  /** Marks a report that was written before the final check, so that it cannot pass. */
  public static final String UNCHECKED = "unchecked";

  /** A process exited although no fault ended it. */
  public static final String CRASH = "crash";
}
