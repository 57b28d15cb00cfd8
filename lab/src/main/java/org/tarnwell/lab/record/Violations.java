package org.tarnwell.lab.record;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Collects violations from any thread. It keeps the first few of each promise and counts the rest.
 */
public final class Violations {
  private static final int MAX_DETAILS_PER_PROMISE = 20;

  private final List<Violation> violations = new ArrayList<>();
  private final Map<String, Integer> counts = new TreeMap<>();

  public synchronized void addViolation(String promise, String detail) {
    if (counts.merge(promise, 1, Integer::sum) <= MAX_DETAILS_PER_PROMISE) {
      violations.add(new Violation(promise, detail));
    }
  }

  public synchronized List<Violation> listViolations() {
    List<Violation> result = new ArrayList<>(violations);
    counts.forEach(
        (promise, count) -> {
          if (count > MAX_DETAILS_PER_PROMISE) {
            result.add(
                new Violation(
                    promise,
                    (count - MAX_DETAILS_PER_PROMISE) + " more violations are not listed"));
          }
        });
    return result;
  }
}
