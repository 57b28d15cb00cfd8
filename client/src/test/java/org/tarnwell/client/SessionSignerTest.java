package org.tarnwell.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.tarnwell.client.SessionSigner.DelegatedRequest;
import org.tarnwell.protocol.api.Answer;
import org.tarnwell.protocol.api.Call;
import org.tarnwell.protocol.api.LedgerCall;
import org.tarnwell.protocol.api.ProblemCode;
import org.tarnwell.protocol.crypto.Ed25519;
import org.tarnwell.protocol.crypto.Signer;
import org.tarnwell.protocol.crypto.Verifier;
import org.tarnwell.protocol.wallet.Action;
import org.tarnwell.protocol.wallet.Address;
import org.tarnwell.protocol.wallet.Request;
import org.tarnwell.protocol.wallet.SignedRequest;

class SessionSignerTest extends NetworkFixture {
  private static final Action PAYMENT = new Action.Transfer(RECIPIENT, 5, 1, "");

  private final Verifier verifier = new Verifier(Ed25519.SCHEME, FakeLedger.NETWORK_ID);
  private final SessionSigner sessions = new SessionSigner();
  private int requestCount;

  private final class Payer {
    private final Address address;
    private final Function<List<Request>, List<SignedRequest>> signer;

    Payer(int ledger, int index) {
      Signer key = FakeLedger.createSigner(index);
      address = new Address(ledger, key.getPublicKey());
      signer = sessions.createBatchSigner(key, address);
    }

    SignedRequest signRequest(Action action, long expiry) {
      Request request = new Request(address, new UUID(0, ++requestCount), expiry, action);
      return signer.apply(List.of(request)).getFirst();
    }

    DelegatedRequest signPayment(long expiry) {
      return sessions.takeDelegatedRequest(signRequest(PAYMENT, expiry));
    }

    DelegatedRequest signSecondPayment() {
      signPayment(100);
      return signPayment(100);
    }
  }

  private static List<SignedRequest> sendTogether(List<DelegatedRequest> requests) {
    List<NodeBatcher.Attempt> attempts = new ArrayList<>();
    for (DelegatedRequest request : requests) {
      int ledger = request.signed().request().wallet().ledger();
      LedgerCall call = new LedgerCall(ledger, false, new Call.Submit(request.signed()));
      attempts.add(new NodeBatcher.Attempt(call, new CompletableFuture<>(), _ -> {}, request));
    }
    return SessionSigner.signCalls(attempts).stream()
        .map(call -> ((Call.Submit) call.call()).request())
        .toList();
  }

  @Test
  void transfersOfOneLedgerShareASignaturePer32AndKeepTheirOrder() {
    List<DelegatedRequest> own =
        IntStream.range(0, 80)
            .mapToObj(index -> new Payer(index % 2, index).signSecondPayment())
            .toList();

    List<SignedRequest> sent = sendTogether(own);

    assertThat(sent.stream().map(SignedRequest::request).toList())
        .isEqualTo(own.stream().map(request -> request.signed().request()).toList());
    assertThat(sent).allMatch(request -> request.verifySignatures(verifier));
    assertThat(sent.stream().map(SignedRequest::signature).distinct()).hasSize(4);
    assertThat(sent.stream().map(request -> request.delegation().sessionKey()).distinct())
        .hasSize(2);
  }

  @Test
  void twoTransfersKeepTheirOwnSignatures() {
    DelegatedRequest first = new Payer(0, 1).signSecondPayment();
    DelegatedRequest second = new Payer(0, 2).signSecondPayment();

    assertThat(sendTogether(List.of(first, second)))
        .containsExactly(first.signed(), second.signed());
  }

  @Test
  void walletDelegatesOnlyAtARepeatWithinASessionsLength() {
    Payer payer = new Payer(0, 1);

    assertThat(payer.signPayment(100)).isNull();
    assertThat(payer.signPayment(221)).isNull();
    assertThat(payer.signPayment(341)).isNotNull();
  }

  @Test
  void newSessionReplacesOneThatEndsBeforeTheRequest() {
    Payer payer = new Payer(0, 1);
    DelegatedRequest first = payer.signSecondPayment();

    assertThat(first.delegation().expiry()).isEqualTo(220);
    assertThat(payer.signPayment(220).delegation()).isSameAs(first.delegation());
    assertThat(payer.signPayment(221).delegation().sessionKey())
        .isNotEqualTo(first.delegation().sessionKey());
  }

  /** Otherwise whoever hands this client a request could spend from its wallets. */
  @Test
  void doesNotSignARequestThatCopiesAnIdAndSignature() {
    Payer payer = new Payer(0, 1);
    payer.signPayment(100);
    SignedRequest own = payer.signRequest(PAYMENT, 100);
    Request theft =
        new Request(
            payer.address, own.request().id(), 100, new Action.Transfer(RECIPIENT, 500, 1, ""));

    assertThat(sessions.takeDelegatedRequest(new SignedRequest(theft, own.signature()))).isNull();
    assertThat(sessions.takeDelegatedRequest(own)).isNotNull();
  }

  @Test
  void keyChangeIsNotDelegated() {
    Payer payer = new Payer(0, 1);
    payer.signSecondPayment();
    Action change = new Action.SetSigningKey(FakeLedger.createSigner(78).getPublicKey());

    assertThat(sessions.takeDelegatedRequest(payer.signRequest(change, 100))).isNull();
  }

  @Test
  void paymentsCompleteWithoutEscalationOnALedgerThatRefusesDelegations() {
    openClient(LONG_BLOCK_MS, ClientOptions.DEFAULTS.withBatchSpacing(Duration.ofMillis(20)));
    overrideAnswers(
        call ->
            call.escalate()
                || (call.call() instanceof Call.Submit(SignedRequest signed)
                    && signed.delegation() != null),
        Answer.Problem.createProblem(ProblemCode.MALFORMED, "format 4"));
    List<Wallet> payers =
        IntStream.range(0, 16).mapToObj(_ -> client.getWallet(0, SENDER)).toList();

    while (listSubmissions().allMatch(signed -> signed.delegation() == null)) {
      assertThat(payers.stream().map(payer -> payer.sendPayment(RECIPIENT, 1, "")).toList())
          .allMatch(result -> result.join().status() == RequestResult.Status.COMPLETED);
    }
  }
}
