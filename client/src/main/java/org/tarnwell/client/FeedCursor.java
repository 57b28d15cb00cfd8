package org.tarnwell.client;

import java.util.Collections;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * A position in a view key's feed: per followed ledger, the number of events that were delivered.
 * Its text is such as {@code 0:15,2:7}.
 */
public record FeedCursor(SortedMap<Integer, Long> sequences) {
  public FeedCursor {
    sequences = Collections.unmodifiableSortedMap(new TreeMap<>(sequences));
    if (sequences.isEmpty()
        || sequences.firstKey() < 0
        || sequences.values().stream().anyMatch(sequence -> sequence < 0)) {
      throw new IllegalArgumentException(
          "sequences=" + sequences + " must name a ledger, and no negative number");
    }
  }

  /** Returns the position before the first event of each of ledgers. */
  public static FeedCursor createStart(int... ledgers) {
    SortedMap<Integer, Long> sequences = new TreeMap<>();
    for (int ledger : ledgers) {
      sequences.put(ledger, 0L);
    }
    return new FeedCursor(sequences);
  }

  /** Inverts {@link #toString}; throws IllegalArgumentException. */
  public static FeedCursor parseCursor(String text) {
    SortedMap<Integer, Long> sequences = new TreeMap<>();
    for (String part : text.split(",", -1)) {
      String[] numbers = part.split(":", -1);
      if (!part.matches("[0-9]{1,9}:[0-9]{1,18}")
          || sequences.put(Integer.parseInt(numbers[0]), Long.parseLong(numbers[1])) != null) {
        throw new IllegalArgumentException(
            "a cursor is LEDGER:SEQUENCE for distinct ledgers, such as 0:15,2:7");
      }
    }
    return new FeedCursor(sequences);
  }

  /** Returns this cursor with another position on ledger, which it need not name yet. */
  public FeedCursor withSequence(int ledger, long sequence) {
    SortedMap<Integer, Long> changed = new TreeMap<>(sequences);
    changed.put(ledger, sequence);
    return new FeedCursor(changed);
  }

  @Override
  public String toString() {
    return sequences.entrySet().stream()
        .map(position -> position.getKey() + ":" + position.getValue())
        .collect(Collectors.joining(","));
  }
}
