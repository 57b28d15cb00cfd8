package org.tarnwell.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tarnwell.client.RequestResult.Status;
import org.tarnwell.protocol.chain.EpochRecord;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.update.UpdateId;

/** A cached epoch whose end a declared base has lowered. */
class LoweredEpochTest extends NetworkFixture {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void outcomeAtTheFormerEndIsNoLongerCompleted(
      boolean isNewProcess, @TempDir Path routeDirectory) {
    ClientOptions options =
        ClientOptions.DEFAULTS
            .withRouteDirectory(routeDirectory)
            .withTimeout(Duration.ofSeconds(3));
    wallet.sendPayment(ID, RECIPIENT, 5, "").join();
    source.startEpoch(0, List.of(2, 3, 5));
    openClient(SHORT_BLOCK_MS, options);
    client.prefetchRoutes().join();
    assertThat(wallet.getStatus(ID).join().status()).isEqualTo(Status.COMPLETED);

    UpdateId base = UpdateId.createOrigin(0);
    source.startEpoch(0, List.of(2, 3, 5));
    source.epochs.replaceAll((_, epoch) -> lowerEpoch(epoch, base));
    if (isNewProcess) {
      openClient(SHORT_BLOCK_MS, options);
    }
    waitUntil(() -> client.getRoute(0).join().ledger().currentEpoch() == 3);

    assertThat(wallet.getStatus(ID).join().status()).isEqualTo(Status.UNKNOWN);
  }

  private static EpochRecord lowerEpoch(EpochRecord epoch, UpdateId base) {
    return new EpochRecord(
        epoch.ledger(),
        epoch.epoch(),
        epoch.operator(),
        epoch.operatorKey(),
        epoch.members(),
        epoch.state(),
        epoch.registeredAt(),
        epoch.stoppedAt(),
        Hash.ZERO,
        base,
        epoch.end() == null ? null : base);
  }
}
