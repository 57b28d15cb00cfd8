package org.tarnwell.cli.common;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletionException;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.tarnwell.client.ChainClient;
import org.tarnwell.protocol.api.ChainFact;
import org.tarnwell.protocol.chain.EpochRecord;
import org.tarnwell.protocol.wallet.Address;

/** Blocking reads of the chain's registry. */
public final class ChainQueries {
  private static final int CONCURRENT_QUERIES = 16;
  private static final Duration POLL_INTERVAL = Duration.ofMillis(200);

  private ChainQueries() {}

  /** Returns the current route of every ledger, in order of id. */
  public static List<ChainFact.Route> listRoutes(ChainClient chain) {
    return IntStream.range(0, chain.getSummary().join().ledgerCount())
        .boxed()
        .gather(
            java.util.stream.Gatherers.mapConcurrent(
                CONCURRENT_QUERIES, ledger -> chain.getRoute(ledger).join()))
        .toList();
  }

  public static EpochRecord getCurrentEpoch(ChainFact.Route route) {
    return route.epochs().getFirst();
  }

  /** Returns the wallet that the state machine opens for an epoch's operator. */
  public static Address getOperatorWallet(EpochRecord epoch) {
    return new Address(epoch.ledger(), epoch.operatorKey());
  }

  /**
   * Polls, through outages of the chain, until the ledger's current epoch meets a condition.
   *
   * @param expectation completes "timed out waiting until ..."
   */
  public static EpochRecord waitForEpoch(
      ChainClient chain,
      int ledger,
      Duration timeout,
      String expectation,
      Predicate<EpochRecord> condition)
      throws InterruptedException {
    long deadlineNs = System.nanoTime() + timeout.toNanos();
    while (true) {
      String state;
      try {
        EpochRecord epoch = getCurrentEpoch(chain.getRoute(ledger).join());
        if (condition.test(epoch)) {
          return epoch;
        }
        state =
            "ledger=%d has epoch=%d, state=%s, operator=%d and members=%s"
                .formatted(
                    ledger, epoch.epoch(), epoch.state(), epoch.operator(), epoch.listMembers());
      } catch (CompletionException unreachable) {
        state = Errors.describeError(unreachable);
      }
      if (System.nanoTime() - deadlineNs > 0) {
        throw new CommandException(
            "timed out after %d s waiting until %s: %s"
                .formatted(timeout.toSeconds(), expectation, state));
      }
      Thread.sleep(POLL_INTERVAL);
    }
  }
}
