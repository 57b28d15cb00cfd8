package org.tarnwell.lab.record;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Collects violations from any thread. It counts all, and keeps the first few of each promise and
 * its first on each ledger.
 */
public final class Violations {
  private static final int MAX_DETAILS_PER_PROMISE = 20;

  private static final class Tally {
    long count;
    long unlistedCount;
    final Map<Integer, Long> byLedger = new TreeMap<>();
  }

  private final List<Violation> violations = new ArrayList<>();
  private final Map<String, Tally> tallies = new TreeMap<>();

  /** ledgers are those that the violation concerns, if any. */
  public synchronized void addViolation(String promise, String detail, int... ledgers) {
    Tally tally = tallies.computeIfAbsent(promise, _ -> new Tally());
    boolean isListed = ++tally.count <= MAX_DETAILS_PER_PROMISE;
    for (int ledger : Arrays.stream(ledgers).distinct().toArray()) {
      isListed |= tally.byLedger.merge(ledger, 1L, Long::sum) == 1;
    }
    if (isListed) {
      violations.add(new Violation(promise, detail));
    } else {
      tally.unlistedCount++;
    }
  }

  public synchronized List<Violation> listViolations() {
    List<Violation> result = new ArrayList<>(violations);
    tallies.forEach(
        (promise, tally) -> {
          if (tally.unlistedCount > 0) {
            result.add(
                new Violation(promise, tally.unlistedCount + " more violations are not listed"));
          }
        });
    return result;
  }

  public synchronized List<ViolationCount> listCounts() {
    List<ViolationCount> counts = new ArrayList<>();
    tallies.forEach(
        (promise, tally) ->
            counts.add(new ViolationCount(promise, tally.count, new TreeMap<>(tally.byLedger))));
    return counts;
  }
}
