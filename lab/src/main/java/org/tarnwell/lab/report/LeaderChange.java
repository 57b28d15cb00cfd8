package org.tarnwell.lab.report;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** A ledger entered view of epoch, under the operator leader, atS after the first phase began. */
public record LeaderChange(double atS, int ledger, int epoch, long view, int leader) {
  private static final Pattern LOG_LINE =
      Pattern.compile(
          "\"time\":\"([^\"]+)\".*\"event\":\"leader_change\",\"ledger\":([0-9]+),"
              + "\"detail\":\"epoch=([0-9]+) view=([0-9]+) leader=([0-9]+)");

  /** Returns the changes that a node has logged since startAtMs. */
  public static List<LeaderChange> readLog(Path logFile, long startAtMs) throws IOException {
    try (Stream<String> lines = Files.lines(logFile, StandardCharsets.ISO_8859_1)) {
      return lines
          .map(LOG_LINE::matcher)
          .filter(Matcher::find)
          .map(
              match ->
                  new LeaderChange(
                      (Instant.parse(match.group(1)).toEpochMilli() - startAtMs) / 1000.0,
                      Integer.parseInt(match.group(2)),
                      Integer.parseInt(match.group(3)),
                      Long.parseLong(match.group(4)),
                      Integer.parseInt(match.group(5))))
          .filter(change -> change.atS >= 0)
          .toList();
    }
  }

  /** Every participant logs a change. Returns the earliest record of each, in order of time. */
  static List<LeaderChange> mergeChanges(Stream<LeaderChange> changes) {
    Set<List<Number>> views = new HashSet<>();
    return changes
        .sorted(Comparator.comparingDouble(LeaderChange::atS))
        .filter(change -> views.add(List.of(change.ledger, change.epoch, change.view)))
        .toList();
  }
}
