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
import org.tarnwell.client.NetworkClient;
import org.tarnwell.client.RequestResult;
import org.tarnwell.client.Wallet;
import org.tarnwell.lab.network.Seeds;
import org.tarnwell.lab.network.WalletDirectory;
import org.tarnwell.lab.record.Tasks;

/** Lengthens ledger 0's history by verified transfers among its wallets, in a closed loop. */
final class TransferFiller {
  private static final int THREAD_COUNT = 3;
  private static final int MAX_IN_FLIGHT = 6000;
  private static final int CACHED_WALLETS = 50_000;

  private final NetworkClient client;
  private final Seeds seeds;
  private final WalletDirectory wallets;
  private final Map<Integer, Wallet> busiestWallets = new ConcurrentHashMap<>();
  private int transferCount;

  TransferFiller(NetworkClient client, Seeds seeds, WalletDirectory wallets) {
    this.client = client;
    this.seeds = seeds;
    this.wallets = wallets;
  }

  /** Returns once the ledger holds targetCount transfers. */
  void fillTo(int targetCount) throws IOException, InterruptedException {
    AtomicInteger nextIndex = new AtomicInteger(transferCount);
    Semaphore window = new Semaphore(MAX_IN_FLIGHT);
    AtomicReference<@Nullable Object> failure = new AtomicReference<>();
    Tasks.Step sender =
        () -> {
          for (int index = nextIndex.getAndIncrement();
              index < targetCount && failure.get() == null;
              index = nextIndex.getAndIncrement()) {
            window.acquire();
            var _ =
                sendTransfer(index)
                    .whenComplete(
                        (result, error) -> {
                          if (error != null || result.status() != RequestResult.Status.COMPLETED) {
                            failure.set(error != null ? error : result);
                          }
                          window.release();
                        });
          }
        };
    Tasks.runAll(Collections.nCopies(THREAD_COUNT, sender));
    window.acquire(MAX_IN_FLIGHT);
    if (failure.get() != null) {
      throw new IOException("expected a COMPLETED transfer, actual " + failure.get());
    }
    transferCount = targetCount;
  }

  /** Draws from a log-uniform distribution, which is close to Zipf with exponent 1. */
  int drawWallet(SplittableRandom random) {
    return (int) Math.pow(wallets.getLayout().getWalletCount() + 1, random.nextDouble()) - 1;
  }

  private CompletableFuture<RequestResult> sendTransfer(int index) {
    SplittableRandom random = seeds.createRandom("age", index);
    int sender = drawWallet(random);
    return getWallet(sender).sendPayment(wallets.getAddress(drawWallet(random)), 1, "");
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
