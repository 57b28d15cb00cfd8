package org.tarnwell.protocol.wallet;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.tarnwell.protocol.crypto.Ed25519;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.crypto.PublicKey;
import org.tarnwell.protocol.crypto.Signature;
import org.tarnwell.protocol.crypto.SignatureScheme;
import org.tarnwell.protocol.crypto.Signer;
import org.tarnwell.protocol.crypto.Verifier;

class SignedRequestTest {
  private static final Signer SIGNER = new Signer(Ed25519.SCHEME, Hash.ZERO, new byte[32]);
  private static final Address OWN = new Address(0, SIGNER.getPublicKey());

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
        .allMatch(signed -> verifier.verifySignature(signed.createCheck()));
    assertThat(checkCount).isEqualTo(3);
  }

  @Test
  void verifiedBatchAdmitsNoOtherRequestOrSignature() {
    List<SignedRequest> batch = signRequests(5);
    SignedRequest valid = batch.getFirst();
    assertThat(verifier.verifySignature(valid.createCheck())).isTrue();

    assertThat(
            List.of(
                new SignedRequest(
                    createRequest(OWN, 5), valid.signature(), null, valid.batchPath()),
                new SignedRequest(
                    valid.request(), valid.signature(), null, batch.getLast().batchPath()),
                new SignedRequest(
                    valid.request(), SIGNER.signRecord(valid.request()), null, valid.batchPath()),
                new SignedRequest(valid.request(), valid.signature())))
        .noneMatch(forged -> verifier.verifySignature(forged.createCheck()));
  }

  @Test
  void namesASignerOnlyIfItIsNotTheAddressKey() {
    Request rotated = createRequest(new Address(0, PublicKey.wrapArray(new byte[32])), 0);
    SignedRequest signed = SignedRequest.signRequest(SIGNER, rotated);
    assertThat(signed.signer()).isEqualTo(SIGNER.getPublicKey());
    assertThat(verifier.verifySignature(signed.createCheck())).isTrue();
    assertThatThrownBy(
            () -> new SignedRequest(createRequest(OWN, 0), signed.signature(), OWN.key(), null))
        .isInstanceOf(IllegalArgumentException.class);
  }
}
