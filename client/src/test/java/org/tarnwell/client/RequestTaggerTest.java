package org.tarnwell.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Objects;
import java.util.UUID;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.tarnwell.protocol.api.Answer;
import org.tarnwell.protocol.api.Call;
import org.tarnwell.protocol.api.LedgerCall;
import org.tarnwell.protocol.crypto.AgreementKey;
import org.tarnwell.protocol.crypto.Hashing;
import org.tarnwell.protocol.crypto.MacKey;
import org.tarnwell.protocol.crypto.Signature;
import org.tarnwell.protocol.wallet.Action;
import org.tarnwell.protocol.wallet.Request;
import org.tarnwell.protocol.wallet.RequestTags;
import org.tarnwell.protocol.wallet.SignedRequest;

class RequestTaggerTest extends NetworkFixture {
  private static final List<Integer> MEMBERS = List.of(2, 3, 4);
  private static final Action PAYMENT = new Action.Transfer(RECIPIENT, 5, 1, "");

  private static AgreementKey createKey(int node) {
    return new AgreementKey(Hashing.hashBytes(new byte[] {(byte) node}));
  }

  @BeforeEach
  void serveKeys() {
    for (int node : MEMBERS) {
      Answer key = new Answer.AgreementKey(createKey(node).getPublicKey());
      network.behaviors.put(
          node,
          call ->
              call.call() instanceof Call.GetAgreementKey ? key : network.answerByRole(node, call));
    }
  }

  private SignedRequest signNewPayment(Wallet payer) {
    return payer.prepareNewRequest(RequestIds.createId(), PAYMENT).join();
  }

  private Call.Submit submitRequest(SignedRequest request) {
    client.sendRequest(request).join();
    return network.receivedCalls.stream()
        .map(LedgerCall::call)
        .filter(call -> call instanceof Call.Submit submit && submit.request().equals(request))
        .map(Call.Submit.class::cast)
        .findFirst()
        .orElseThrow();
  }

  private SignedRequest signWithBinding() {
    waitUntil(() -> signNewPayment(wallet).batchPath() != null);
    return signNewPayment(wallet);
  }

  @Test
  void tagsTheRequestsOfAKeyThatRepeatsForEachMember() {
    SignedRequest request = signWithBinding();

    RequestTags tags = Objects.requireNonNull(submitRequest(request).tags());

    List<MacKey> keys =
        MEMBERS.stream().map(node -> createKey(node).deriveMacKey(tags.session().key())).toList();
    assertThat(tags)
        .isEqualTo(RequestTags.createTags(tags.session(), 1, keys, request.createCheck()));
    assertThat(request.findLastSibling())
        .isEqualTo(tags.session().computeBinding(SENDER.getPublicKey()));
  }

  /** Otherwise whoever hands this client a request could spend from its wallets. */
  @Test
  void doesNotTagARequestThatCopiesItsBinding() {
    SignedRequest own = signWithBinding();
    Request request =
        new Request(wallet.getAddress(), new UUID(7, 7), own.request().expiry(), PAYMENT);
    Signature invalid = Signature.wrapArray(new byte[Signature.LENGTH]);

    assertThat(submitRequest(new SignedRequest(request, invalid, null, own.batchPath())).tags())
        .isNull();
  }

  /** Otherwise the session's key could act as a recovery key that the process no longer holds. */
  @Test
  void keyChangeBindsNoKey() {
    signWithBinding();
    Wallet recovering = client.getWallet(0, FakeLedger.createSigner(77));
    Action change = new Action.SetSigningKey(FakeLedger.createSigner(78).getPublicKey());

    assertThat(recovering.prepareNewRequest(RequestIds.createId(), change).join().batchPath())
        .isNull();
  }

  @Test
  void keysThatSignOnceGetNoBindingAndCauseNoCall() {
    for (int index = 0; index < 100; index++) {
      assertThat(signNewPayment(client.getWallet(0, FakeLedger.createSigner(index))).batchPath())
          .isNull();
    }
    assertThat(network.receivedCalls)
        .noneMatch(call -> call.call() instanceof Call.GetAgreementKey);
  }
}
