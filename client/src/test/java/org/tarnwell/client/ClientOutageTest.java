package org.tarnwell.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tarnwell.client.RequestResult.Status;
import org.tarnwell.protocol.api.ProblemCode;
import org.tarnwell.protocol.wallet.Address;

/** What a client reports while it is cut off from the chain or the nodes, and afterwards. */
class ClientOutageTest extends NetworkFixture {
  @Test
  void batchKeepsItsResultsIfTheNetworkStopsAnswering() {
    openClient(SHORT_BLOCK_MS, ClientOptions.DEFAULTS.withTimeout(Duration.ofSeconds(10)));
    List<Payment> rows =
        Collections.nCopies(600, new Payment(new Address(0, RECIPIENT.key()), 5, ""));
    List<RequestResult> results =
        wallet
            .sendBatch(
                "March",
                rows,
                (_, _) -> {
                  network.chainDown = true;
                  IntStream.range(0, 6).forEach(node -> network.behaviors.put(node, _ -> null));
                })
            .join();
    assertThat(results)
        .hasSize(600)
        .extracting(RequestResult::status)
        .containsOnly(Status.COMPLETED, Status.UNKNOWN);
  }

  @Test
  void newProcessVerifiesAClosedEpochWhileTheChainIsDown(@TempDir Path routeDirectory) {
    ClientOptions options =
        ClientOptions.DEFAULTS
            .withRouteDirectory(routeDirectory)
            .withTimeout(Duration.ofSeconds(20));
    wallet.sendPayment(ID, RECIPIENT, 5, "").join();
    source.startEpoch(0, List.of(2, 3, 5));
    network.ledgers.get(1).startEpoch(1, List.of(2, 3, 5));
    openClient(LONG_BLOCK_MS, options);
    client.prefetchRoutes().join();

    network.chainDown = true;
    openClient(LONG_BLOCK_MS, options);
    assertThat(wallet.getStatus(ID).join().status()).isEqualTo(Status.COMPLETED);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void recurringBatchIsPaidWhileTheChainIsDownAfterManyHandovers(
      boolean storesRoutes, @TempDir Path routeDirectory) {
    List<Payment> rows = List.of(new Payment(RECIPIENT, 5, "salary"));
    openClient(LONG_BLOCK_MS, ClientOptions.DEFAULTS);
    wallet.sendBatch("January", rows, (_, _) -> {}).join();
    IntStream.range(0, 40).forEach(_ -> source.startEpoch(0, List.of(2, 3, 4)));
    ClientOptions options = ClientOptions.DEFAULTS;
    openClient(LONG_BLOCK_MS, storesRoutes ? options.withRouteDirectory(routeDirectory) : options);
    client.prefetchRoutes().join();
    waitUntil(() -> network.servedEpochs.contains(1));

    network.chainDown = true;
    assertThat(wallet.sendBatch("February", rows, _ -> {}, (_, _) -> {}).join())
        .extracting(RequestResult::status)
        .containsExactly(Status.COMPLETED);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void pollOfTheMembersFollowsAHandoverWhileTheChainIsDown(boolean checksOpenWallet) {
    openClient(2000, ClientOptions.DEFAULTS.withTimeout(Duration.ofSeconds(20)));
    client.prefetchRoutes().join();
    network.chainDown = true;
    source.startEpoch(0, List.of(1, 4, 5));
    source.chainHeight++;
    List.of(2, 3).forEach(network::stopNode);
    if (checksOpenWallet) {
      assertThat(client.isWalletOpen(wallet.getAddress()).join()).isTrue();
    } else {
      assertThat(wallet.sendPayment(ID, RECIPIENT, 5, "").join().status())
          .isEqualTo(Status.COMPLETED);
    }
  }

  /** At one page per poll interval, the fake's pages of one block would take 100 s. */
  @Test
  void routeThatIsManyPagesBehindCatchesUpWithinOneTimeout() {
    openClient(10_000, ClientOptions.DEFAULTS);
    client.prefetchRoutes().join();
    network.chainDown = true;
    source.chainHeight += 200;
    IntStream.range(0, 6)
        .forEach(
            node ->
                network.behaviors.put(
                    node,
                    call ->
                        client.getRoute(0).join().chainHeight() < source.chainHeight
                            ? FakeNetwork.createProblem(ProblemCode.UNAVAILABLE)
                            : network.answerByRole(node, call)));
    assertThat(client.getHead(0).join().header().chainHeight()).isEqualTo(source.chainHeight);
  }

  @Test
  void paymentAfterASuspendHasACurrentExpiry() {
    AtomicReference<Instant> wallTime = new AtomicReference<>(Instant.EPOCH);
    client.close();
    client = network.openClient(LONG_BLOCK_MS, ClientOptions.DEFAULTS, wallTime::get);
    wallet = client.getWallet(0, SENDER);
    wallet.getBalance().join();

    wallTime.set(Instant.EPOCH.plusMillis(100L * LONG_BLOCK_MS));
    source.chainHeight += 100;
    assertThat(client.chooseExpiry(0).join()).isEqualTo(source.chainHeight + 30);
  }

  @Test
  void stepOfTheWallClockStopsNoPaymentWhileTheChainIsDown() {
    AtomicReference<Instant> wallTime = new AtomicReference<>(Instant.EPOCH);
    client.close();
    client = network.openClient(LONG_BLOCK_MS, ClientOptions.DEFAULTS, wallTime::get);
    wallet = client.getWallet(0, SENDER);
    client.prefetchRoutes().join();

    network.chainDown = true;
    wallTime.set(Instant.EPOCH.plusMillis(100L * LONG_BLOCK_MS));
    assertThat(wallet.sendPayment(RECIPIENT, 5, "").join().status()).isEqualTo(Status.COMPLETED);
  }
}
