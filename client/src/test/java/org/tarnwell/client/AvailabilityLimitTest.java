package org.tarnwell.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tarnwell.testing.ExpectedFailure.expectFailure;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.tarnwell.client.RequestResult.Status;
import org.tarnwell.protocol.api.Call;
import org.tarnwell.protocol.api.ProblemCode;
import org.tarnwell.protocol.update.Receipt;

/** The calls that wait, because no safe answer exists yet. */
class AvailabilityLimitTest extends NetworkFixture {
  private static final ClientOptions SHORT_TIMEOUT =
      ClientOptions.DEFAULTS.withTimeout(Duration.ofSeconds(2));

  @Test
  void paymentWithAChosenIdCompletesWhileAMajorityBackfills() {
    for (int node : List.of(2, 3)) {
      network.behaviors.put(
          node,
          call ->
              call.call() instanceof Call.GetAbsence
                  ? FakeNetwork.createProblem(ProblemCode.UNAVAILABLE)
                  : network.answerByRole(node, call));
    }
    assertThat(wallet.sendPayment(RECIPIENT, 5, "").join().status()).isEqualTo(Status.COMPLETED);
    openClient(SHORT_BLOCK_MS, SHORT_TIMEOUT);
    Status status = wallet.sendPayment(ID, RECIPIENT, 5, "").join().status();
    expectFailure("j36-client-waits", () -> assertThat(status).isEqualTo(Status.COMPLETED));
  }

  @Test
  void clientWithoutARoutePaysOnlyAfterTheChainReturns() {
    network.chainDown = true;
    openClient(SHORT_BLOCK_MS, SHORT_TIMEOUT);
    CompletableFuture<Status> status =
        wallet.sendPayment(RECIPIENT, 5, "").thenApply(RequestResult::status);
    waitUntil(status::isDone);
    assertThat(status).isCompletedWithValue(Status.UNKNOWN);
    assertThat(source.outcomes).isEmpty();
    network.chainDown = false;
    openClient(SHORT_BLOCK_MS, ClientOptions.DEFAULTS);
    assertThat(wallet.sendPayment(RECIPIENT, 5, "").join().status()).isEqualTo(Status.COMPLETED);
  }

  @Test
  void expiryOfARequestIsProvenWhileTheChainMakesNoBlock() {
    PaymentRequest request = network.createRequest(wallet.getAddress(), 5);
    source.timeMillis += Duration.ofHours(2).toMillis();
    Status status = wallet.waitForPayment(request, Duration.ofSeconds(2)).join().status();
    for (int node : List.of(2, 3)) {
      network.behaviors.put(
          node,
          call ->
              call.call() instanceof Call.GetAbsence get
                  ? source.signAbsence(node, get, source.chainHeight + 1)
                  : network.answerByRole(node, call));
    }
    assertThat(wallet.waitForPayment(request).join().status()).isEqualTo(Status.EXPIRED);
    expectFailure("j36-client-waits", () -> assertThat(status).isEqualTo(Status.EXPIRED));
  }

  @Test
  void receiptOfAnEndedEpochVerifiesWhileItsLedgerIsUnreachable() {
    Receipt receipt = wallet.sendPayment(ID, RECIPIENT, 5, "").join().getReceipt();
    wallet.getBalance().join();
    source.startEpoch(0, List.of(2, 3, 5));
    source.chainHeight += 31;
    client.verifyReceipt(receipt).join();
    IntStream.range(0, 6).forEach(network::stopNode);
    openClient(SHORT_BLOCK_MS, SHORT_TIMEOUT);
    CompletableFuture<Receipt> verification = client.verifyReceipt(receipt);
    waitUntil(verification::isDone);
    expectFailure("j36-client-waits", () -> assertThat(verification).isCompleted());
  }
}
