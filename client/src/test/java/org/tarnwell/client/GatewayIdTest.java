package org.tarnwell.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tarnwell.testing.ExpectedFailure.expectFailure;

import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tarnwell.client.RequestResult.Status;
import org.tarnwell.protocol.api.Call;
import org.tarnwell.protocol.api.ProblemCode;
import org.tarnwell.protocol.update.Result;
import org.tarnwell.protocol.wallet.Action;
import org.tarnwell.protocol.wallet.Request;

/** An Idempotency-Key, and the id that a gateway derives from it. */
class GatewayIdTest extends NetworkFixture {
  private static final UUID KEY = UUID.fromString("3f2b8c1e-5a47-4d09-9c3e-7b1a2d4e6f80");
  private static final UUID GATEWAY_ID = RequestIds.deriveGatewayId(KEY.toString());

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void keyAsAnIdIsNotPaidBesideTheGatewaysRequestInFlight(boolean isGatewayDelayed) {
    UUID delayedId = isGatewayDelayed ? GATEWAY_ID : KEY;
    UUID paidId = isGatewayDelayed ? KEY : GATEWAY_ID;
    overrideAnswers(
        call ->
            call.call() instanceof Call.Submit submit
                && submit.request().request().id().equals(delayedId),
        FakeNetwork.createProblem(ProblemCode.UNAVAILABLE));
    CompletableFuture<RequestResult> delayed = sendPayment(delayedId, paidId);
    waitUntil(() -> listSubmissions().findAny().isPresent());
    assertThat(sendPayment(paidId, delayedId).join().status()).isEqualTo(Status.COMPLETED);
    network.behaviors.clear();

    assertThat(List.of(delayed.join(), sendPayment(delayedId, paidId).join()))
        .allMatch(result -> result.status() == Status.COMPLETED && result.id().equals(paidId));
    assertThat(wallet.resolveId(delayedId, List.of(paidId)).join()).isEqualTo(paidId);

    // These callers do not know the other id.
    assertThat(
            List.of(
                wallet.getStatus(delayedId).join(),
                wallet.sendPayment(delayedId, RECIPIENT, 5, "").join()))
        .allMatch(result -> result.status() == Status.COMPLETED && result.id().equals(paidId));
    assertFailsWith(wallet.sendPayment(delayedId, RECIPIENT, 6, ""), ProblemCode.CONFLICT);
    assertThat(listPayments()).hasSize(1);
  }

  @Test
  void derivedIdIsNotPaidAfterItsKey() {
    assertThat(sendPayment(KEY, GATEWAY_ID).join().status()).isEqualTo(Status.COMPLETED);
    assertThat(sendPayment(KEY, GATEWAY_ID).join().id()).isEqualTo(KEY);
    assertThat(listPayments()).hasSize(1);

    // A caller with only GATEWAY_ID cannot compute KEY.
    sendPayment(GATEWAY_ID, RequestIds.deriveGatewayId(GATEWAY_ID.toString())).join();
    expectFailure("derived-id-pays-after-uuid-key", () -> assertThat(listPayments()).hasSize(1));
  }

  @Test
  void idThatIsItsOwnAliasIsSignedWithoutAPrecondition() {
    sendPayment(ID, ID).join();
    assertThat(listSubmissions())
        .isNotEmpty()
        .allMatch(signed -> signed.request().precondition() == null);
  }

  @Test
  void granteeFindsTheOutcomeOfAnAlias() {
    Grantee grantee = client.getGrantee(wallet.getAddress(), ID, RECIPIENT_KEY);
    Action capture = new Action.Transfer(RECIPIENT, 5, 1, "");
    Request request = new Request(wallet.getAddress(), grantee.deriveId(GATEWAY_ID), 130, capture);
    Result debit = source.applyTransfer(request, network.ledgers.get(1)).proof().result();
    assertThat(grantee.withAliases(List.of(GATEWAY_ID)).findOutcome(KEY).join()).contains(debit);
  }

  private CompletableFuture<RequestResult> sendPayment(UUID id, UUID alias) {
    List<UUID> aliases = List.of(alias);
    return wallet
        .withAliases(aliases)
        .sendPayment(wallet.resolveId(id, aliases).join(), RECIPIENT, 5, "");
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
