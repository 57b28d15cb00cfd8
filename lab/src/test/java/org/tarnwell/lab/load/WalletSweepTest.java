package org.tarnwell.lab.load;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicIntegerArray;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.tarnwell.lab.network.WalletLayout;

class WalletSweepTest {
  @ParameterizedTest
  @EnumSource
  void finishesSelectedWalletsAndReportsFailedLedger(WalletSweep.Pacing pacing)
      throws InterruptedException {
    WalletLayout layout = new WalletLayout(200, 50_000, 0.8);
    AtomicIntegerArray stepCounts = new AtomicIntegerArray(layout.getWalletCount());
    Map<Integer, Throwable> failures = new ConcurrentHashMap<>();
    IOException failure = new IOException("no answer");
    new WalletSweep(layout, 10_000, pacing)
        .runJobs(
            wallet -> wallet % 2 == 0,
            wallet ->
                _ ->
                    new WalletSweep.Step(
                        WalletSweep.READ_COST,
                        layout.getLedger(wallet) == 3
                            ? CompletableFuture.failedFuture(failure)
                            : CompletableFuture.completedFuture(
                                stepCounts.incrementAndGet(wallet) > wallet % 3)),
            failures::put);
    assertThat(failures).isEqualTo(Map.of(3, failure));
    for (int wallet = 0; wallet < layout.getWalletCount(); wallet++) {
      assertThat(stepCounts.get(wallet))
          .isEqualTo(wallet % 2 == 0 && layout.getLedger(wallet) != 3 ? 1 + wallet % 3 : 0);
    }
  }
}
