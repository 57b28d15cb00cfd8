package org.tarnwell.lab.simulator.runtime;

/** Ends a simulation in which a named invariant does not hold. */
public final class InvariantViolation extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final String invariant;

  @SuppressWarnings("AnnotateFormatMethod") // The annotation is not on the class path.
  public InvariantViolation(String invariant, String format, Object... arguments) {
    super(invariant + ": " + format.formatted(arguments));
    this.invariant = invariant;
  }

  public String getInvariant() {
    return invariant;
  }
}
