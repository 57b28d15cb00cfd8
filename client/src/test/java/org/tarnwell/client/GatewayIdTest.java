package org.tarnwell.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.tarnwell.testing.ExpectedFailure.expectFailure;

import java.time.Duration;
import java.util.List;
import java.util.Locale;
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
import org.tarnwell.protocol.wallet.SignedRequest;

/** An Idempotency-Key, and the id that a gateway derives from it. */
class GatewayIdTest extends NetworkFixture {
  private static final UUID KEY = UUID.fromString("3f2b8c1e-5a47-4d09-9c3e-7b1a2d4e6f80");
  private static final UUID GATEWAY_ID = RequestIds.deriveGatewayId(KEY.toString());
  private static final List<Payment> SPLIT_ROWS = List.of(new Payment(RECIPIENT, 5, ""));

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
    CompletableFuture<RequestResult> delayed = sendPayment(delayedId);
    waitUntil(() -> listSubmissions().findAny().isPresent());
    assertThat(sendPayment(paidId).join().status()).isEqualTo(Status.COMPLETED);
    network.behaviors.clear();

    assertThat(List.of(delayed.join(), sendPayment(delayedId).join()))
        .allMatch(result -> result.status() == Status.COMPLETED && result.id().equals(paidId));

    // These callers pass no alias.
    assertThat(
            List.of(
                wallet.getStatus(delayedId).join(),
                wallet.sendPayment(delayedId, RECIPIENT, 5, "").join()))
        .allMatch(result -> result.status() == Status.COMPLETED && result.id().equals(paidId));
    assertFailsWith(wallet.sendPayment(delayedId, RECIPIENT, 6, ""), ProblemCode.CONFLICT);
    assertThat(listPayments()).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void keyIsNotPaidAfterAnEarlierReleasesGateway(boolean isUpperCase) {
    String key = isUpperCase ? KEY.toString().toUpperCase(Locale.ROOT) : KEY.toString();
    UUID gatewayId = RequestIds.deriveGatewayId(key);
    wallet.sendPayment(gatewayId, RECIPIENT, 5, "").join();
    SignedRequest prepared = wallet.preparePayment(KEY, RECIPIENT, 5, "").join();

    assertThat(
            List.of(
                wallet.getStatus(KEY).join(),
                client.getStatus(prepared.request()).join(),
                wallet.checkPaymentId(KEY, new Payment(RECIPIENT, 5, "")).join().orElseThrow(),
                wallet.sendPayment(KEY, RECIPIENT, 5, "").join(),
                client.sendIfAbsent(prepared).join()))
        .allMatch(result -> result.status() == Status.COMPLETED && result.id().equals(gatewayId));
    assertFailsWith(wallet.sendPayment(KEY, RECIPIENT, 6, ""), ProblemCode.CONFLICT);
    assertFailsWith(
        wallet.submitSplit(KEY, List.of(new Payment(RECIPIENT, 5, ""))), ProblemCode.CONFLICT);
    assertThat(listPayments()).hasSize(1);
  }

  @Test
  void gatewayGetsTheOutcomeOfItsKey() {
    sendPayment(KEY).join();
    assertThat(sendPayment(GATEWAY_ID).join().id()).isEqualTo(KEY);
    assertThat(listPayments()).hasSize(1);
  }

  @Test
  void idOfVersionSevenIsSignedWithoutAPrecondition() {
    sendPayment(RequestIds.createId()).join();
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
    assertThat(grantee.findOutcome(KEY).join()).contains(debit);
    assertThat(grantee.sendPayment(KEY, RECIPIENT, 5, "").join().id()).isEqualTo(request.id());
    assertThat(listSubmissions()).isEmpty();
  }

  @Test
  void unknownChargeHasAnIdThatFindsTheOutcomeOfAnAlias() {
    openClient(SHORT_BLOCK_MS, ClientOptions.DEFAULTS.withTimeout(Duration.ofMillis(500)));
    Grantee grantee = client.getGrantee(wallet.getAddress(), ID, RECIPIENT_KEY);
    overrideAnswers(_ -> true, FakeNetwork.createProblem(ProblemCode.UNAVAILABLE));
    assertThat(
            List.of(
                grantee.sendPayment(KEY, RECIPIENT, 5, ""),
                grantee.releaseGrant(KEY),
                grantee.getStatus(KEY)))
        .map(CompletableFuture::join)
        .allMatch(result -> result.status() == Status.UNKNOWN && result.id().equals(KEY));
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void conflictNamesTheIdThatHasTheOutcome(boolean isGatewayFirst) {
    UUID paidId = isGatewayFirst ? GATEWAY_ID : KEY;
    wallet.sendPayment(paidId, RECIPIENT, 6, "").join();
    assertThatThrownBy(sendPayment(isGatewayFirst ? KEY : GATEWAY_ID)::join)
        .hasMessageContaining("id=" + paidId + " was already used");
  }

  @Test
  void derivedIdOfAKeyFindsTheGatewaysCharge() {
    Grantee grantee = client.getGrantee(wallet.getAddress(), ID, RECIPIENT_KEY);
    Action capture = new Action.Transfer(RECIPIENT, 5, 1, "");
    Request request = new Request(wallet.getAddress(), grantee.deriveId(GATEWAY_ID), 130, capture);
    source.applyTransfer(request, network.ledgers.get(1));
    grantee.sendPayment(grantee.deriveId(KEY), RECIPIENT, 5, "").join();
    expectFailure("derived-charge-id-pays-twice", () -> assertThat(listPayments()).hasSize(1));
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void splitIsNotPaidAgainUnderTheGatewaysKey(boolean isVersionSeven) {
    UUID key = isVersionSeven ? RequestIds.createId() : KEY;
    wallet.sendSplit(key, SPLIT_ROWS).join();
    assertFailsWith(submitGatewaySplit(key), ProblemCode.CONFLICT);
    assertThat(wallet.sendSplit(key, SPLIT_ROWS).join().getFirst().isRepeat()).isTrue();
    assertThat(listPayments()).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void gatewaysSplitIsNotPaidAgainUnderItsKey(boolean isVersionSeven) {
    UUID key = isVersionSeven ? RequestIds.createId() : KEY;
    submitGatewaySplit(key).join();
    assertFailsWith(wallet.sendSplit(key, SPLIT_ROWS), ProblemCode.CONFLICT);
    assertThat(submitGatewaySplit(key).join().getFirst().status()).isEqualTo(Status.COMPLETED);
    assertThat(listPayments()).hasSize(1);
  }

  @Test
  void splitInFlightIsNotPaidAfterTheGatewaysSplit() {
    UUID partId = RequestIds.derivePartId(KEY, 0);
    overrideAnswers(
        call ->
            call.call() instanceof Call.Submit submit
                && submit.request().request().id().equals(partId),
        FakeNetwork.createProblem(ProblemCode.UNAVAILABLE));
    CompletableFuture<List<RequestResult>> delayed = wallet.sendSplit(KEY, SPLIT_ROWS);
    waitUntil(() -> listSubmissions().findAny().isPresent());
    submitGatewaySplit(KEY).join();
    network.behaviors.clear();
    delayed.exceptionally(_ -> List.of()).join();
    expectFailure("split-key-pays-twice", () -> assertThat(listPayments()).hasSize(1));
  }

  @Test
  void submitSplitPaysNothingAfterSendSplitWithItsId() {
    wallet.sendSplit(KEY, SPLIT_ROWS).join();
    assertThat(listPayments()).hasSize(1);
    wallet.submitSplit(KEY, SPLIT_ROWS).exceptionally(_ -> List.of()).join();
    expectFailure("split-key-pays-twice", () -> assertThat(listPayments()).hasSize(1));
  }

  private CompletableFuture<List<RequestResult>> submitGatewaySplit(UUID key) {
    UUID id = RequestIds.deriveGatewayId(key.toString());
    return wallet
        .withAliases(id.equals(key) ? List.of() : List.of(key))
        .submitSplit(id, SPLIT_ROWS);
  }

  @ParameterizedTest
  @ValueSource(strings = {"Rma-17", "ReturnItem-17"})
  void refundIsNotPaidAgainAfterAKeyInMixedCase(String key) {
    sendRefunds(RequestIds.deriveGatewayId(key).toString(), key.toLowerCase(Locale.ROOT));
    assertThat(listPayments()).hasSize(1);
  }

  @Test
  void keyInMixedCaseIsNotPaidAgainAfterARefund() {
    sendRefunds("rma-17", RequestIds.deriveGatewayId("rMa-17").toString());
    assertThat(listPayments()).hasSize(1);
  }

  @Test
  void refundIsNotPaidAgainAfterALongKeyInMixedCase() {
    sendRefunds(RequestIds.deriveGatewayId("Returned-Item-17").toString(), "returned-item-17");
    expectFailure("key-case-pays-twice", () -> assertThat(listPayments()).hasSize(1));
  }

  private void sendRefunds(String firstRefundId, String secondRefundId) {
    client.getWallet(1, RECIPIENT_KEY).sendPayment(ID, wallet.getAddress(), 500, "").join();
    Result.Posting credit = wallet.findCredit(ID, RECIPIENT).join();
    wallet.refundOnce(credit, 5, firstRefundId).join();
    wallet.refundOnce(credit, 5, secondRefundId).join();
  }

  @Test
  void uuidIsNotPaidAgainAfterAKeyInMixedCase() {
    sendPayment(RequestIds.deriveGatewayId(KEY.toString().replace("3f", "3F"))).join();
    sendPayment(KEY).join();
    expectFailure("key-case-pays-twice", () -> assertThat(listPayments()).hasSize(1));
  }

  /** Sends GATEWAY_ID as the gateway does, and any other id as every other client does. */
  private CompletableFuture<RequestResult> sendPayment(UUID id) {
    return (id.equals(GATEWAY_ID) ? wallet.withAliases(List.of(KEY)) : wallet)
        .sendPayment(id, RECIPIENT, 5, "");
  }

  @Test
  void refundWhoseKeyIsAnEarlierRefundsIdIsNoRepeat() {
    client.getWallet(1, RECIPIENT_KEY).sendPayment(ID, wallet.getAddress(), 500, "").join();
    Result.Posting credit = wallet.findCredit(ID, RECIPIENT).join();
    wallet.refundOnce(credit, 5, GATEWAY_ID.toString()).join();
    for (String key : List.of(KEY.toString(), KEY.toString().toUpperCase(Locale.ROOT))) {
      assertThat(wallet.refundOnce(credit, 5, key).join().isRepeat()).isTrue();
    }
    wallet
        .refundOnce(credit, 5, RequestIds.deriveGatewayId(GATEWAY_ID.toString()).toString())
        .join();
    assertThat(listPayments()).hasSize(2);
  }
}
