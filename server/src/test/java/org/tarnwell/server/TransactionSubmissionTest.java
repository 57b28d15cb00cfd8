package org.tarnwell.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tarnwell.server.testing.Polling.waitUntil;

import com.sun.net.httpserver.HttpServer;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.tarnwell.protocol.chain.Transaction;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.encoding.Encoding;
import org.tarnwell.protocol.update.Result;
import org.tarnwell.server.testing.LoopThread;

/** A node submits more transactions in one event than its connections to the chain carry. */
class TransactionSubmissionTest {
  private static final Transaction FREEZE = new Transaction.Freeze(List.of());

  private final List<Transaction> received = new CopyOnWriteArrayList<>();
  private final Semaphore payoutPermits = new Semaphore(0);
  private final ExecutorService executor = Executors.newCachedThreadPool();
  private ServerFixture fixture;
  private HttpServer chain;
  private LoopThread node;

  @BeforeEach
  void startServers(@TempDir Path directory) throws Exception {
    fixture = new ServerFixture(directory, 10_000);
    chain = HttpServer.create(new InetSocketAddress("127.0.0.1", fixture.chainPort), 0);
    chain.setExecutor(executor);
    chain.createContext(
        "/v1/transactions",
        exchange -> {
          Transaction transaction =
              Encoding.decodeValue(Transaction.class, exchange.getRequestBody().readAllBytes());
          received.add(transaction);
          if (transaction instanceof Transaction.ApprovePayout) {
            payoutPermits.acquireUninterruptibly();
          }
          exchange.sendResponseHeaders(202, -1);
          exchange.close();
        });
    chain.start();
    node = fixture.startNode();
  }

  @AfterEach
  void stopServers() throws Exception {
    fixture.close();
    payoutPermits.release(1000);
    chain.stop(0);
    executor.close();
  }

  /** Returns what six replicas submit after a block. */
  private static List<Transaction> createPayouts() {
    List<Transaction> payouts = new ArrayList<>();
    for (int ledger = 0; ledger < 6; ledger++) {
      for (int index = 0; index < 64; index++) {
        payouts.add(
            new Transaction.ApprovePayout(
                ledger, 1, new Result.ChannelHead(0, index, Hash.ZERO), List.of()));
      }
    }
    return payouts;
  }

  private void submitTransactions(List<Transaction> transactions) {
    node.runOnLoop(() -> transactions.forEach(fixture.node.host::submitTransaction));
  }

  @Test
  void freezeNeitherWaitsForPayoutsNorIsDisplacedByThem() {
    List<Transaction> transactions = createPayouts();
    transactions.add(10, FREEZE);
    submitTransactions(transactions);
    waitUntil("the freeze arrives", () -> received.contains(FREEZE));
  }

  @Test
  void ledgersTakeTurnsAndLoseNoPayout() {
    List<Transaction> payouts = createPayouts();
    submitTransactions(payouts);
    payoutPermits.release(payouts.size());
    waitUntil("the last payout arrives", () -> received.contains(payouts.getLast()));

    assertThat(received).containsExactlyInAnyOrderElementsOf(payouts);
    assertThat(received.subList(0, 7))
        .extracting(payout -> ((Transaction.ApprovePayout) payout).ledger())
        .contains(0, 1, 2, 3, 4, 5);
  }

  @Test
  void noOtherKindDisplacesAFreeze() {
    List<Transaction> transactions =
        new ArrayList<>(
            IntStream.range(0, 300)
                .mapToObj(ledger -> new Transaction.Reveal(ledger, 1, List.of()))
                .toList());
    Transaction last = transactions.getLast();
    transactions.add(10, FREEZE);
    submitTransactions(transactions);
    waitUntil("the last transaction arrives", () -> received.contains(last));
    assertThat(received.indexOf(FREEZE)).isBetween(0, 2);
  }
}
