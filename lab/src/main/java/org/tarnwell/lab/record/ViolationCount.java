package org.tarnwell.lab.record;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * The number of one promise's violations.
 *
 * @param byLedger a transfer counts for its source and for its destination
 */
public record ViolationCount(String promise, long count, Map<Integer, Long> byLedger) {
  /** Returns one sum per promise, in the order of their names. */
  public static List<ViolationCount> mergeCounts(Stream<ViolationCount> counts) {
    Map<String, ViolationCount> sums = new TreeMap<>();
    counts.forEach(count -> sums.merge(count.promise(), count, ViolationCount::addCount));
    return List.copyOf(sums.values());
  }

  private ViolationCount addCount(ViolationCount other) {
    Map<Integer, Long> sums = new TreeMap<>(byLedger);
    other.byLedger.forEach((ledger, ledgerCount) -> sums.merge(ledger, ledgerCount, Long::sum));
    return new ViolationCount(promise, count + other.count, sums);
  }
}
