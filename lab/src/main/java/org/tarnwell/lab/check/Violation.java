package org.tarnwell.lab.check;

/** A broken promise: P1 to P5, or one of the named constants. */
public record Violation(String promise, String detail) {
  /** An honest operator lost stake. */
  public static final String STAKE = "stake";

  /** A process exited although no fault ended it. */
  public static final String CRASH = "crash";
}
