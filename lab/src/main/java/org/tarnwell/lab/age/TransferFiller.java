package org.tarnwell.lab.age;

import java.io.IOException;
import java.util.Collections;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import org.tarnwell.client.ClientOptions;
import org.tarnwell.client.NetworkClient;
import org.tarnwell.client.RequestResult;
import org.tarnwell.client.Wallet;
import org.tarnwell.lab.network.Seeds;
import org.tarnwell.lab.network.WalletDirectory;
import org.tarnwell.lab.record.Tasks;
import org.tarnwell.protocol.wallet.EntryType;

/** Lengthens ledger 0's history by verified transfers among its wallets, in a closed loop. */
final class TransferFiller {
  private static final int THREAD_COUNT = 3;
  private static final int MAX_IN_FLIGHT = 6000;
  private static final int CACHED_WALLETS = 50_000;

  /** One transfer of this many pays the offline wallet, which is the last. */
  private static final int OFFLINE_INTERVAL = 1000;

  private final NetworkClient client;
  private final Seeds seeds;
  private final WalletDirectory wallets;
  private final Map<Integer, Wallet> busiestWallets = new ConcurrentHashMap<>();
  private final AtomicInteger nextIndex = new AtomicInteger();

  TransferFiller(NetworkClient client, Seeds seeds, WalletDirectory wallets) {
    this.client = client;
    this.seeds = seeds;
    this.wallets = wallets;
  }

  int getTransferCount() {
    return nextIndex.get();
  }

  /** Returns once this filler has made targetCount transfers. */
  void fillTo(int targetCount) throws IOException, InterruptedException {
    AtomicInteger remainingCount = new AtomicInteger(targetCount - getTransferCount());
    Semaphore window = new Semaphore(MAX_IN_FLIGHT);
    AtomicReference<@Nullable Throwable> failure = new AtomicReference<>();
    Tasks.Step sender =
        () -> {
          while (remainingCount.getAndDecrement() > 0 && failure.get() == null) {
            window.acquire();
            var _ =
                sendNextTransfer()
                    .whenComplete(
                        (_, error) -> {
                          failure.compareAndSet(null, error);
                          window.release();
                        });
          }
        };
    Tasks.runAll(Collections.nCopies(THREAD_COUNT, sender));
    window.acquire(MAX_IN_FLIGHT);
    if (failure.get() != null) {
      throw new IOException("a transfer failed: " + failure.get(), failure.get());
    }
  }

  private int getOfflineIndex() {
    return wallets.getLayout().getWalletCount() - 1;
  }

  /**
   * Reads and verifies the offline wallet's whole history with a new client, which has only the
   * wallet's key. Returns its number of credits, and throws unless that is the number sent.
   */
  int verifyOfflineWallet() throws IOException {
    AtomicInteger creditCount = new AtomicInteger();
    try (NetworkClient newClient = new NetworkClient(client.getNetwork(), ClientOptions.DEFAULTS)) {
      newClient
          .getWallet(0, seeds.deriveWalletSeed(getOfflineIndex()))
          .readHistory(
              null, null, entry -> creditCount.addAndGet(entry.type() == EntryType.CREDIT ? 1 : 0))
          .join();
    }
    int expectedCount = Math.ceilDiv(getTransferCount(), OFFLINE_INTERVAL);
    if (creditCount.get() != expectedCount) {
      throw new IOException(
          "the offline wallet has creditCount=%d, expected %d"
              .formatted(creditCount.get(), expectedCount));
    }
    return expectedCount;
  }

  /** Draws from a log-uniform distribution, which is close to Zipf with exponent 1. */
  int drawWallet(SplittableRandom random) {
    return (int) Math.pow(getOfflineIndex() + 1, random.nextDouble()) - 1;
  }

  /** The result fails unless the transfer completes. */
  CompletableFuture<Void> sendNextTransfer() {
    int index = nextIndex.getAndIncrement();
    SplittableRandom random = seeds.createRandom("age", index);
    int sender = drawWallet(random);
    int recipient = index % OFFLINE_INTERVAL == 0 ? getOfflineIndex() : drawWallet(random);
    return getWallet(sender)
        .sendPayment(wallets.getAddress(recipient), 1, "")
        .thenAccept(
            result -> {
              if (result.status() != RequestResult.Status.COMPLETED) {
                throw new IllegalStateException("expected a COMPLETED transfer, actual " + result);
              }
            });
  }

  Wallet getWallet(int index) {
    return index < CACHED_WALLETS
        ? busiestWallets.computeIfAbsent(index, this::loadWallet)
        : loadWallet(index);
  }

  private Wallet loadWallet(int index) {
    return client.getWallet(0, seeds.deriveWalletSeed(index));
  }
}
