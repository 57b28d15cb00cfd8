package org.tarnwell.cli.wallet;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.crypto.PublicKey;
import org.tarnwell.protocol.update.Result;
import org.tarnwell.protocol.wallet.EntryType;

final class PaidRequestsTest {
  private static final UUID REQUEST_ID = new UUID(1, 2);
  private static final Result.WalletEntry CREDIT =
      new Result.WalletEntry(
          PublicKey.parseHex("00".repeat(32)),
          1,
          Hash.ZERO,
          1,
          EntryType.CREDIT,
          5,
          0,
          5,
          REQUEST_ID,
          null,
          0,
          "");

  private final List<String> warnings = new ArrayList<>();
  private boolean isAvailable;
  private final PaidRequests requests =
      new PaidRequests(
          _ ->
              isAvailable
                  ? CompletableFuture.completedFuture(Optional.of(REQUEST_ID))
                  : CompletableFuture.failedFuture(new IOException("unavailable")),
          0,
          warnings::add);

  @Test
  void failureEndsTheLookupsOfAListingAndNotThoseOfFollowedEntries() {
    assertThat(requests.createRows(List.of(CREDIT, CREDIT)))
        .extracting(HistoryRow::request)
        .containsExactly(null, null);
    assertThat(warnings).hasSize(1);
    assertThat(requests.createFollowedRow(CREDIT).join().request()).isNull();
    assertThat(warnings).hasSize(2);

    isAvailable = true;

    assertThat(requests.createFollowedRow(CREDIT).join().request()).isEqualTo(REQUEST_ID);
  }
}
