package org.tarnwell.settlement;

import java.util.List;
import java.util.Map;
import java.util.SortedMap;

/** The chain height of an operator's newest event of some kind, as a snapshot stores it. */
record OperatorHeight(int operator, long height) {
  static List<OperatorHeight> listEntries(SortedMap<Integer, Long> heights) {
    return heights.entrySet().stream()
        .map(entry -> new OperatorHeight(entry.getKey(), entry.getValue()))
        .toList();
  }

  static void restoreEntries(List<OperatorHeight> entries, Map<Integer, Long> heights) {
    entries.forEach(entry -> heights.put(entry.operator(), entry.height()));
  }
}
