package org.tarnwell.cli.audit;

import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.tarnwell.cli.audit.AuditReport.Check;
import org.tarnwell.protocol.update.Header;
import org.tarnwell.protocol.update.RunningTotals;
import org.tarnwell.protocol.update.Totals;

/**
 * Conservation between ledgers, from two readings of their certified totals. Every credit of the
 * earlier reading has a debit that is pending or acknowledged in the later one, and every
 * acknowledged debit of the earlier reading has a credit in the later one.
 */
final class TransferBounds {
  /** One ledger's head. credits is null if no node has proven it. */
  record Reading(Header header, @Nullable RunningTotals credits) {}

  private TransferBounds() {}

  /**
   * Returns the value created (positive) or destroyed (negative), or else 0. The value is certain
   * if {@link #findStaleReadings} finds none. A ledger without an earlier reading has opened since.
   *
   * @throws FindingException if a ledger has advanced, and a reading lacks its credits
   */
  static long computeExcess(Map<Integer, Reading> earlierReadings, Map<Integer, Reading> readings) {
    long created = 0;
    long unacknowledged = 0;
    for (Reading reading : readings.values()) {
      Reading earlier = earlierReadings.get(reading.header().ledger());
      Reading later =
          earlier != null && reading.header().height() < earlier.header().height()
              ? earlier
              : reading;
      long credited = computeCreditsBetween(earlier, later);
      Totals totals = later.header().totals();
      created += getNetCredits(totals) - credited - totals.pendingOutbound();
      unacknowledged += (earlier == null ? 0 : getNetCredits(earlier.header().totals())) + credited;
    }
    return created > 0 ? created : Math.min(0, unacknowledged);
  }

  /**
   * Returns the readings that may lack a debit or credit on which earlierReadings depend. A
   * delivery is never older than its proof, so a header that is newer than all of those lacks none.
   */
  static Map<Integer, Reading> findStaleReadings(
      Map<Integer, Reading> earlierReadings, Map<Integer, Reading> readings) {
    long newestMillis =
        earlierReadings.values().stream()
            .mapToLong(reading -> reading.header().timeMillis())
            .max()
            .orElse(0);
    return readings.entrySet().stream()
        .filter(entry -> entry.getValue().header().timeMillis() <= newestMillis)
        .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue));
  }

  private static long computeCreditsBetween(@Nullable Reading earlier, Reading later) {
    if (earlier == null) {
      return getCreditedAmount(later);
    }
    return earlier.header().equals(later.header())
        ? 0
        : getCreditedAmount(later) - getCreditedAmount(earlier);
  }

  private static long getCreditedAmount(Reading reading) {
    if (reading.credits() == null) {
      throw new FindingException(
          Check.UNAVAILABLE,
          reading.header().ledger(),
          reading.header().height(),
          "no node proved the ledger's total of credits");
    }
    return reading.credits().creditedAmount();
  }

  /** Returns the credits that a ledger received, less those that it sent and saw acknowledged. */
  private static long getNetCredits(Totals totals) {
    return totals.netPosition() + totals.drawnFromPool() - totals.paidToPool();
  }
}
