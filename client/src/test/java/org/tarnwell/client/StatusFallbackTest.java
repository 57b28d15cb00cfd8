package org.tarnwell.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.tarnwell.client.RequestResult.Status;
import org.tarnwell.protocol.api.Answer;
import org.tarnwell.protocol.api.Call;
import org.tarnwell.protocol.api.ProblemCode;

/** Status lookups at ledgers that cannot commit. */
class StatusFallbackTest extends NetworkFixture {
  @Test
  void completedPaymentsAreReportedWithoutACommit() {
    Wallet shop = client.getWallet(1, RECIPIENT_KEY);
    PaymentRequest request = network.createRequest(RECIPIENT, 100);
    wallet.payRequest(request).join();
    UUID rowId = ReservedIdTest.payRowWithRequestForm(wallet);
    UUID plainId = network.createRequest(RECIPIENT, 7).id();
    sendRawPayment(wallet, plainId, 7, "");
    failLinearizableReads();

    assertThat(
            List.of(
                wallet.getStatus(request.id()),
                shop.getStatus(request.id()),
                shop.getStatus(request),
                wallet.getStatus(rowId),
                shop.getIncomingStatus(plainId, wallet.getAddress())))
        .extracting(status -> status.join().status())
        .containsOnly(Status.COMPLETED);
  }

  @Test
  void ambiguousIdAndUnpaidRequestStayUnknownWithoutACommit() {
    PaymentRequest ambiguous = network.createRequest(RECIPIENT, 100);
    wallet.payRequest(ambiguous).join();
    sendRawPayment(wallet, ambiguous.id(), 5, "");
    PaymentRequest unpaid = network.createRequest(RECIPIENT, 7);
    sendRawPayment(wallet, unpaid.id(), 7, "");
    failLinearizableReads();
    openClient(SHORT_BLOCK_MS, ClientOptions.DEFAULTS.withTimeout(Duration.ofSeconds(3)));
    Wallet shop = client.getWallet(1, RECIPIENT_KEY);

    assertThat(
            List.of(
                wallet.getStatus(ambiguous.id()),
                wallet.getStatus(unpaid.id()),
                shop.getStatus(unpaid.id()),
                shop.getStatus(unpaid)))
        .extracting(status -> status.join().status())
        .containsOnly(Status.UNKNOWN);
  }

  private void failLinearizableReads() {
    for (int node : List.of(0, 1, 2, 3, 4, 5)) {
      network.behaviors.put(
          node,
          call -> {
            Answer answer = network.answerByRole(node, call);
            boolean needsCommit =
                answer instanceof Answer.Problem problem
                    ? problem.code() == ProblemCode.NOT_FOUND
                    : call.call() instanceof Call.Read read && read.nonce() != null;
            return needsCommit ? FakeNetwork.createProblem(ProblemCode.TIMEOUT) : answer;
          });
    }
  }
}
