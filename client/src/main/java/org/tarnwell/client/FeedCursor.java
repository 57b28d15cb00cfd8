package org.tarnwell.client;

import java.util.Collections;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.tarnwell.protocol.crypto.Hash;

/**
 * A position in a view key's feed, for each followed ledger. Its text is such as {@code
 * 0:15:9c41d07be2aa,2:0}.
 */
public record FeedCursor(SortedMap<Integer, Position> positions) {
  private static final int CHECKSUM_DIGITS = 12;
  private static final Pattern PART =
      Pattern.compile("([0-9]{1,9}):([0-9]{1,18})(?::([0-9a-f]{" + CHECKSUM_DIGITS + "}))?");

  /**
   * The end of a prefix of one ledger's feed.
   *
   * @param sequence the number of its events
   * @param checksum the first digits of its head, which tell it from any other feed; may be empty
   */
  public record Position(long sequence, String checksum) {
    public static final Position START = new Position(0, "");

    static Position createPosition(long sequence, Hash head) {
      return new Position(sequence, head.toString().substring(0, CHECKSUM_DIGITS));
    }
  }

  public FeedCursor {
    positions = Collections.unmodifiableSortedMap(new TreeMap<>(positions));
    if (positions.isEmpty()
        || positions.firstKey() < 0
        || positions.values().stream().anyMatch(position -> position.sequence() < 0)) {
      throw new IllegalArgumentException(
          "positions=" + positions + " must name a ledger, and no negative number");
    }
  }

  /** Returns the position before the first event of each of ledgers. */
  public static FeedCursor createStart(int... ledgers) {
    SortedMap<Integer, Position> positions = new TreeMap<>();
    for (int ledger : ledgers) {
      positions.put(ledger, Position.START);
    }
    return new FeedCursor(positions);
  }

  /** Inverts {@link #toString}; throws IllegalArgumentException. */
  public static FeedCursor parseCursor(String text) {
    SortedMap<Integer, Position> positions = new TreeMap<>();
    for (String part : text.split(",", -1)) {
      Matcher fields = PART.matcher(part);
      if (!fields.matches() || positions.containsKey(Integer.parseInt(fields.group(1)))) {
        throw new IllegalArgumentException(
            "expected an event's cursor, or LEDGER:SEQUENCE for distinct ledgers, such as 0:0,2:0");
      }
      positions.put(
          Integer.parseInt(fields.group(1)),
          new Position(
              Long.parseLong(fields.group(2)), fields.group(3) == null ? "" : fields.group(3)));
    }
    return new FeedCursor(positions);
  }

  /** Returns this cursor with another position on ledger, which it need not name yet. */
  public FeedCursor withPosition(int ledger, Position position) {
    SortedMap<Integer, Position> changed = new TreeMap<>(positions);
    changed.put(ledger, position);
    return new FeedCursor(changed);
  }

  @Override
  public String toString() {
    return positions.entrySet().stream()
        .map(entry -> formatPart(entry.getKey(), entry.getValue()))
        .collect(Collectors.joining(","));
  }

  private static String formatPart(int ledger, Position position) {
    String checksum = position.checksum();
    return ledger + ":" + position.sequence() + (checksum.isEmpty() ? "" : ":" + checksum);
  }
}
