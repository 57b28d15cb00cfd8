package org.tarnwell.lab.simulator;

import static org.tarnwell.testing.ExpectedFailure.expectFailure;

import org.tarnwell.lab.simulator.runtime.InvariantViolation;

/** Marks the part of a simulation in which a known issue violates an invariant. */
final class ExpectedViolation {
  private ExpectedViolation() {}

  /** Returns only if script violates the named invariant, and no other before it. */
  static void expectViolation(String bugName, String invariant, Runnable script) {
    expectFailure(
        bugName,
        () -> {
          try {
            script.run();
          } catch (InvariantViolation violation) {
            if (!violation.getInvariant().equals(invariant)) {
              throw violation;
            }
            throw new AssertionError(violation.getMessage(), violation);
          } catch (AssertionError error) {
            throw new IllegalStateException("a step of the script failed", error);
          }
        });
  }
}
