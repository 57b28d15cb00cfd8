package org.tarnwell.cli.common;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.tarnwell.client.ChainClient;
import org.tarnwell.client.ClientException;
import org.tarnwell.client.KeyFiles;
import org.tarnwell.client.NetworkClient;
import org.tarnwell.client.Wallet;
import org.tarnwell.protocol.api.ChainFact;
import org.tarnwell.protocol.api.ProblemCode;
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
   * Completes once ledger has committed a new update. It reads a wallet that is not open, because
   * an operator's key may have been replaced: the answer also waits for the read's nonce.
   */
  public static CompletableFuture<?> probeLedger(NetworkClient client, int ledger) {
    Wallet absent = client.getWallet(ledger, KeyFiles.generateSeed());
    client.removeWallet(absent.getAddress());
    return absent
        .getBalance()
        .handle(
            (_, failure) -> {
              if (failure == null || hasProblemCode(failure, ProblemCode.NOT_FOUND)) {
                return true;
              }
              throw failure instanceof CompletionException wrapped
                  ? wrapped
                  : new CompletionException(failure);
            });
  }

  /**
   * Completes with chainHeight once ledger has committed an update that books that block's changes
   * to its vault. Fails with TIMEOUT otherwise.
   */
  public static CompletableFuture<Long> waitForBlock(
      NetworkClient client, int ledger, long chainHeight, Duration timeout) {
    long deadlineNs = System.nanoTime() + timeout.toNanos();
    return CompletableFuture.supplyAsync(
        () -> {
          while (client.getHead(ledger).join().header().chainHeight() < chainHeight) {
            if (System.nanoTime() - deadlineNs > 0) {
              throw new ClientException(
                  ProblemCode.TIMEOUT,
                  "ledger=%d has not booked block=%d yet".formatted(ledger, chainHeight));
            }
            LockSupport.parkNanos(POLL_INTERVAL.toNanos());
          }
          return chainHeight;
        },
        Thread::startVirtualThread);
  }

  /** Returns whether failure, or the cause that it wraps, is a client error with code. */
  public static boolean hasProblemCode(Throwable failure, ProblemCode code) {
    Throwable cause = failure instanceof CompletionException ? failure.getCause() : failure;
    return cause instanceof ClientException problem && problem.getCode() == code;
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
