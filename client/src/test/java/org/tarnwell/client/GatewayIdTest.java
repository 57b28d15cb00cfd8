package org.tarnwell.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tarnwell.testing.ExpectedFailure.expectFailure;

import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.tarnwell.protocol.update.Result;
import org.tarnwell.protocol.wallet.Action;
import org.tarnwell.protocol.wallet.Request;

/** An Idempotency-Key, and the id that a gateway derives from it. */
class GatewayIdTest extends NetworkFixture {
  private static final UUID KEY = UUID.fromString("3f2b8c1e-5a47-4d09-9c3e-7b1a2d4e6f80");
  private static final UUID GATEWAY_ID = RequestIds.deriveGatewayId(KEY.toString());

  @Test
  void keyAsAnIdIsNotPaidBesideTheGatewaysRequestInFlight() {
    Request delayed =
        new Request(wallet.getAddress(), GATEWAY_ID, 130, new Action.Transfer(RECIPIENT, 5, 1, ""));
    UUID id = wallet.resolveId(KEY, List.of(GATEWAY_ID)).join();
    wallet.sendPayment(id, RECIPIENT, 5, "").join();
    source.applyTransfer(delayed, network.ledgers.get(1));
    expectFailure(
        "gateway-key-as-id-misses-request-in-flight", () -> assertThat(listPayments()).hasSize(1));
  }

  @Test
  void refundWhoseKeyIsAnEarlierRefundsIdIsNoRepeat() {
    client.getWallet(1, RECIPIENT_KEY).sendPayment(ID, wallet.getAddress(), 500, "").join();
    Result.Posting credit = wallet.findCredit(ID, RECIPIENT).join();
    wallet.refundOnce(credit, 5, GATEWAY_ID.toString()).join();
    assertThat(wallet.refundOnce(credit, 5, KEY.toString()).join().isRepeat()).isTrue();
    wallet
        .refundOnce(credit, 5, RequestIds.deriveGatewayId(GATEWAY_ID.toString()).toString())
        .join();
    assertThat(listPayments()).hasSize(2);
  }
}
