package org.tarnwell.cli.operator;

import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletionException;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.tarnwell.cli.common.ChainQueries;
import org.tarnwell.client.LedgerEarnings;
import org.tarnwell.client.NetworkClient;
import org.tarnwell.protocol.chain.EpochRecord;

/**
 * The fees that one operator has earned on the ledgers that it runs or has run.
 *
 * @param sinceRelease the first release whose ledgers sum the fees
 * @param total null if the amount of a ledger is; saturates at Long.MAX_VALUE
 */
record OperatorEarnings(String sinceRelease, @Nullable Long total, List<LedgerAmount> ledgers) {
  private static final String FIRST_RELEASE = "0.4.0";
  private static final int CONCURRENT_LEDGERS = 64;

  /** The status of a stalled ledger must not wait for that ledger. */
  private static final Duration LEDGER_TIMEOUT = Duration.ofSeconds(5);

  /**
   * One ledger's part.
   *
   * @param amount null if no node of the ledger has proven it in time
   * @param time that of the update which proves amount
   */
  record LedgerAmount(int ledger, @Nullable Long amount, @Nullable String time) {}

  static OperatorEarnings readEarnings(NetworkClient client, int operator) {
    List<LedgerAmount> ledgers =
        ChainQueries.listRoutes(client.getChain()).stream()
            .map(ChainQueries::getCurrentEpoch)
            .filter(current -> current.operator() == operator || current.epoch() > 1)
            .gather(
                Gatherers.mapConcurrent(
                    CONCURRENT_LEDGERS, current -> readLedger(client, current, operator)))
            .flatMap(Optional::stream)
            .toList();
    long total = 0;
    for (LedgerAmount ledger : ledgers) {
      if (ledger.amount == null) {
        return new OperatorEarnings(FIRST_RELEASE, null, ledgers);
      }
      total += Math.min(ledger.amount, Long.MAX_VALUE - total);
    }
    return new OperatorEarnings(FIRST_RELEASE, total, ledgers);
  }

  /** One call to the ledger costs less than a query for each of its epochs. */
  private static Optional<LedgerAmount> readLedger(
      NetworkClient client, EpochRecord current, int operator) {
    int ledger = current.ledger();
    boolean isOperated = current.operator() == operator;
    if (current.epoch() == 1 && current.state() == EpochRecord.State.FORMING) {
      return Optional.empty();
    }
    try {
      LedgerEarnings earnings = client.getEarnings(ledger, operator, LEDGER_TIMEOUT).join();
      String time = Instant.ofEpochMilli(earnings.header().timeMillis()).toString();
      return Optional.of(new LedgerAmount(ledger, earnings.amount(), time))
          .filter(_ -> isOperated || earnings.amount() > 0);
    } catch (CompletionException _) {
      return Optional.of(new LedgerAmount(ledger, null, null))
          .filter(_ -> isOperated || hasOperatedEarlier(client, current, operator));
    }
  }

  private static boolean hasOperatedEarlier(
      NetworkClient client, EpochRecord current, int operator) {
    return IntStream.range(1, current.epoch())
        .mapToObj(epoch -> client.getChain().getEpoch(current.ledger(), epoch).join().epoch())
        .anyMatch(epoch -> epoch.operator() == operator);
  }
}
