package org.tarnwell.protocol.wallet;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.tarnwell.protocol.crypto.Ed25519;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.crypto.Hashing;
import org.tarnwell.protocol.crypto.PublicKey;
import org.tarnwell.protocol.crypto.Signature;
import org.tarnwell.protocol.crypto.SignatureScheme;
import org.tarnwell.protocol.crypto.Signer;
import org.tarnwell.protocol.crypto.Verifier;

class SignedRequestTest {
  private static final Signer SIGNER = new Signer(Ed25519.SCHEME, Hash.ZERO, new byte[32]);
  private static final Address OWN = new Address(0, SIGNER.getPublicKey());
  private static final Signer SESSION_KEY = createSigner(1);

  private int checkCount;
  private final Verifier verifier =
      new Verifier(
          new SignatureScheme() {
            @Override
            public KeyPair deriveKeyPair(byte[] seed) {
              return Ed25519.SCHEME.deriveKeyPair(seed);
            }

            @Override
            public boolean verifySignature(PublicKey key, byte[] message, Signature signature) {
              checkCount++;
              return Ed25519.SCHEME.verifySignature(key, message, signature);
            }
          },
          Hash.ZERO);

  private static Request createRequest(Address wallet, int index) {
    return new Request(wallet, new UUID(0, index), 9, new Action.Transfer(OWN, 1 + index, 0, ""));
  }

  private static List<SignedRequest> signRequests(int requestCount) {
    return SignedRequest.signRequests(
        SIGNER,
        IntStream.range(0, requestCount).mapToObj(index -> createRequest(OWN, index)).toList());
  }

  @Test
  void costsOneCheckPerBatch() {
    assertThat(signRequests(513))
        .hasSize(513)
        .allMatch(signed -> signed.verifySignatures(verifier));
    assertThat(checkCount).isEqualTo(3);
  }

  @Test
  void verifiedBatchAdmitsNoOtherRequestOrSignature() {
    List<SignedRequest> batch = signRequests(5);
    SignedRequest valid = batch.getFirst();
    assertThat(valid.verifySignatures(verifier)).isTrue();

    assertThat(
            List.of(
                new SignedRequest(
                    createRequest(OWN, 5), valid.signature(), null, valid.batchPath()),
                new SignedRequest(
                    valid.request(), valid.signature(), null, batch.getLast().batchPath()),
                new SignedRequest(
                    valid.request(), SIGNER.signRecord(valid.request()), null, valid.batchPath()),
                new SignedRequest(valid.request(), valid.signature())))
        .noneMatch(forged -> forged.verifySignatures(verifier));
  }

  private static Signer createSigner(int index) {
    return new Signer(
        Ed25519.SCHEME, Hash.ZERO, Hashing.hashBytes(new byte[] {(byte) index}).getArray());
  }

  private static Delegation signDelegation(Signer signer) {
    return Delegation.signDelegation(signer, OWN, SESSION_KEY.getPublicKey(), 9);
  }

  private static List<SignedRequest> signWithSession(List<SignedRequest> requests) {
    return SignedRequest.signWithSession(
        SESSION_KEY, requests, Collections.nCopies(requests.size(), signDelegation(SIGNER)));
  }

  @Test
  void sessionCostsOneCheckPerBatchAndOnePerDelegation() {
    List<SignedRequest> requests = signRequests(2048);
    for (int start = 0; start < requests.size(); start++) {
      assertThat(signWithSession(requests.subList(start, Math.min(start + 2, requests.size()))))
          .allMatch(signed -> signed.verifySignatures(verifier));
    }
    assertThat(checkCount).isEqualTo(requests.size() + 1);
  }

  @Test
  void cachedDelegationAdmitsNoOtherSignatureOrNetwork() {
    SignedRequest valid = signWithSession(signRequests(1)).getFirst();
    assertThat(valid.verifySignatures(verifier)).isTrue();
    Signer otherNetwork = new Signer(Ed25519.SCHEME, Hashing.hashBytes(new byte[1]), new byte[32]);

    for (Signer delegator : List.of(otherNetwork, SESSION_KEY, SESSION_KEY)) {
      SignedRequest forged =
          new SignedRequest(
              valid.request(),
              valid.signature(),
              null,
              valid.batchPath(),
              signDelegation(delegator));
      assertThat(forged.verifySignatures(verifier)).isFalse();
      assertThat(forged.listChecks()).anyMatch(check -> !verifier.verifySignature(check));
    }
  }

  @Test
  void delegationOfANewKeyRevivesNoRequestOfTheReplacedOne() {
    SignedRequest old = signWithSession(signRequests(1)).getFirst();
    Signer newKey = createSigner(2);

    assertThat(
            new SignedRequest(
                    old.request(),
                    old.signature(),
                    newKey.getPublicKey(),
                    old.batchPath(),
                    signDelegation(newKey))
                .verifySignatures(verifier))
        .isFalse();
  }

  @Test
  void delegationCoversOnlyTransfersUpToItsExpiry() {
    PublicKey key = SESSION_KEY.getPublicKey();
    List<Request> requests = new ArrayList<>();
    requests.add(new Request(OWN, new UUID(0, 1), 10, new Action.Transfer(OWN, 1, 0, "")));
    for (Action action :
        List.of(
            new Action.SetSigningKey(key),
            new Action.SetRecoveryKey(key),
            new Action.AddViewKey(key),
            new Action.Withdraw(key, 1),
            new Action.Cancel())) {
      requests.add(new Request(OWN, new UUID(0, 1), 9, action));
    }

    for (Request request : requests) {
      assertThatThrownBy(() -> signWithSession(List.of(SignedRequest.signRequest(SIGNER, request))))
          .hasMessageContaining("a request with a delegation must be a transfer");
    }
  }

  @Test
  void namesASignerOnlyIfItIsNotTheAddressKey() {
    Request rotated = createRequest(new Address(0, PublicKey.wrapArray(new byte[32])), 0);
    SignedRequest signed = SignedRequest.signRequest(SIGNER, rotated);
    assertThat(signed.signer()).isEqualTo(SIGNER.getPublicKey());
    assertThat(signed.verifySignatures(verifier)).isTrue();
    assertThatThrownBy(
            () -> new SignedRequest(createRequest(OWN, 0), signed.signature(), OWN.key(), null))
        .isInstanceOf(IllegalArgumentException.class);
  }
}
