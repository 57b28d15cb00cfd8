package org.tarnwell.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.tarnwell.cli.cluster.LedgerSpec;
import org.tarnwell.client.NetworkClient;
import org.tarnwell.client.RequestResult;
import org.tarnwell.client.RequestResult.Status;
import org.tarnwell.client.Wallet;
import org.tarnwell.client.WalletView;
import org.tarnwell.protocol.Limits;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.update.Receipt;
import org.tarnwell.protocol.wallet.Action;
import org.tarnwell.protocol.wallet.Address;
import org.tarnwell.protocol.wallet.Request;
import org.tarnwell.protocol.wallet.SignedRequest;

/** Continuous payments among one wallet per ledger, with a record of every answer. */
final class PaymentLoad implements AutoCloseable {
  private static final long OPENING_BALANCE = 1_000_000_000;
  private static final int SENDER_COUNT = 16;
  private static final long PAUSE_MS = 40;

  private final NetworkClient client;
  private final List<Wallet> wallets = new ArrayList<>();
  private final Queue<Payment> payments = new ConcurrentLinkedQueue<>();
  private final Semaphore completions = new Semaphore(0);
  private final ExecutorService executor = Executors.newCachedThreadPool();
  private final List<Future<?>> senders = new ArrayList<>();
  private volatile boolean stopping;

  private record Payment(Request request, RequestResult result) {}

  PaymentLoad(TestCluster cluster) throws IOException {
    client = cluster.openClient();
    for (int ledger = 0; ledger < cluster.processes.getNodes().size(); ledger++) {
      wallets.add(cluster.openWallet(client, ledger, OPENING_BALANCE));
    }
    for (int seed = 0; seed < SENDER_COUNT; seed++) {
      SplittableRandom random = new SplittableRandom(seed);
      senders.add(executor.submit(() -> sendPayments(random)));
    }
  }

  /** Waits for paymentCount completions after the start of this call. */
  void waitForPayments(int paymentCount) throws InterruptedException {
    completions.drainPermits();
    assertThat(
            completions.tryAcquire(paymentCount, TestCluster.TIMEOUT.toSeconds(), TimeUnit.SECONDS))
        .as("%d more payments complete", paymentCount)
        .isTrue();
  }

  /**
   * Stops sending, and requires every history to hold exactly the entries that were acknowledged.
   */
  void verifyHistories() throws Exception {
    stopping = true;
    for (Future<?> sender : senders) {
      sender.get();
    }
    assertThat(payments)
        .extracting(payment -> payment.result().status())
        .isSubsetOf(Status.COMPLETED, Status.EXPIRED);
    for (Wallet wallet : wallets) {
      Set<Hash> expectedEntries = new HashSet<>();
      long expectedBalance = OPENING_BALANCE;
      for (Payment payment : payments) {
        Receipt receipt = payment.result().getReceipt();
        Action.Transfer transfer = (Action.Transfer) payment.request().action();
        if (receipt != null && payment.request().wallet().equals(wallet.getAddress())) {
          expectedEntries.add(receipt.debit().result().computeHash());
          expectedBalance -= transfer.amount() + LedgerSpec.DEFAULT_FEE;
        }
        if (receipt != null && transfer.recipient().equals(wallet.getAddress())) {
          expectedEntries.add(receipt.credit().result().computeHash());
          expectedBalance += transfer.amount();
        }
      }
      // Entries 1 and 2 opened and funded the wallet.
      Set<Hash> entries = new HashSet<>();
      WalletView page;
      do {
        page = wallet.getHistory(2 + entries.size(), Limits.MAX_HISTORY_PAGE_ENTRIES).join();
        page.entries().forEach(entry -> entries.add(entry.computeHash()));
      } while (page.hasMore());
      assertThat(entries).isNotEmpty().isEqualTo(expectedEntries);
      assertThat(page.getBalance()).isEqualTo(expectedBalance);
    }
  }

  private boolean sendPayments(SplittableRandom random) throws InterruptedException {
    while (!stopping) {
      Wallet sender = wallets.get(random.nextInt(wallets.size()));
      Address recipient = wallets.get(random.nextInt(wallets.size())).getAddress();
      SignedRequest signed =
          sender.preparePayment(UUID.randomUUID(), recipient, random.nextLong(1, 1000), "").join();
      RequestResult result = client.sendRequest(signed).join();
      payments.add(new Payment(signed.request(), result));
      if (result.status() == Status.COMPLETED) {
        completions.release();
      }
      Thread.sleep(PAUSE_MS);
    }
    return true;
  }

  @Override
  public void close() {
    stopping = true;
    client.close();
    executor.close();
  }
}
