package org.tarnwell.cli.wallet;

import java.time.Instant;
import org.jspecify.annotations.Nullable;
import org.tarnwell.cli.common.Arguments;
import org.tarnwell.cli.common.UsageException;
import picocli.CommandLine.Option;

/** The period of a history or statement. */
final class PeriodOptions {
  @Option(
      names = "--from",
      paramLabel = "TIME",
      description = "The first date in UTC, such as 2027-01-01, or a time with its offset.")
  @Nullable Instant from;

  @Option(
      names = "--to",
      paramLabel = "TIME",
      converter = Arguments.EndTime.class,
      description =
          "The last date in UTC, which is included, or a time, which is not. Fails if the period does not end within --timeout.")
  @Nullable Instant to;

  boolean isChosen() {
    return from != null || to != null;
  }

  void requireOrder() {
    if (from != null && to != null && !from.isBefore(to)) {
      throw new UsageException("--from " + from + " must precede --to");
    }
  }
}
