package org.tarnwell.client;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tarnwell.protocol.chain.EpochRecord;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.update.Receipt;
import org.tarnwell.protocol.update.UpdateId;

/** A cached epoch whose end a declared base has lowered. */
class LoweredEpochTest extends NetworkFixture {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void receiptAtTheFormerEndNoLongerVerifies(boolean isNewProcess, @TempDir Path routeDirectory) {
    ClientOptions options = ClientOptions.DEFAULTS.withRouteDirectory(routeDirectory);
    Receipt receipt = requireNonNull(wallet.sendPayment(ID, RECIPIENT, 5, "").join().getReceipt());
    source.startEpoch(0, List.of(2, 3, 5));
    openClient(SHORT_BLOCK_MS, options);
    client.prefetchRoutes().join();
    client.verifyReceipt(receipt).join();

    UpdateId base = UpdateId.createOrigin(0);
    source.startEpoch(0, List.of(2, 3, 5));
    source.epochs.replaceAll((_, epoch) -> lowerEpoch(epoch, base));
    if (isNewProcess) {
      openClient(SHORT_BLOCK_MS, options);
    }
    waitUntil(() -> client.getRoute(0).join().ledger().currentEpoch() == 3);

    assertThat(client.verifyReceipt(receipt))
        .failsWithin(Duration.ofSeconds(20))
        .withThrowableOfType(Exception.class)
        .withMessageContaining("outside epoch=1");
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
