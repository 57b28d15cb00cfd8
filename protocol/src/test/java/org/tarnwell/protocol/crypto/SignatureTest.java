package org.tarnwell.protocol.crypto;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.Size;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.tarnwell.protocol.ProtocolTypes;
import org.tarnwell.protocol.encoding.Bytes;
import org.tarnwell.protocol.encoding.Json;

class SignatureTest {
  record Vector(
      String description,
      @Nullable Bytes seed,
      PublicKey key,
      Bytes message,
      Signature signature,
      boolean valid) {}

  record VectorFile(int version, List<Vector> vectors) {}

  @Domain(254)
  private record Payment(long amount) {}

  @Domain(255)
  private record Refund(long amount) {}

  static List<Vector> readVectors() throws IOException {
    return Json.readValue(
            VectorFile.class,
            Files.readAllBytes(
                ProtocolTypes.getRepositoryRoot().resolve("test-vectors/signatures.json")))
        .vectors();
  }

  @ParameterizedTest
  @MethodSource("readVectors")
  void followsTheValidityRule(Vector vector) {
    assertThat(
            Ed25519.SCHEME.verifySignature(
                vector.key(), vector.message().getArray(), vector.signature()))
        .as(vector.description())
        .isEqualTo(vector.valid());
    if (vector.seed() != null) {
      SignatureScheme.KeyPair pair = Ed25519.SCHEME.deriveKeyPair(vector.seed().getArray());
      assertThat(pair.getPublicKey()).isEqualTo(vector.key());
      assertThat(pair.signMessage(vector.message().getArray())).isEqualTo(vector.signature());
    }
  }

  @Property(seed = "1", tries = 100)
  void bindsContentDomainAndNetwork(@ForAll @Size(32) byte[] seed, @ForAll long amount) {
    Signer signer = new Signer(Ed25519.SCHEME, Hash.ZERO, seed);
    Verifier verifier = new Verifier(Ed25519.SCHEME, Hash.ZERO);
    Signature signature = signer.signRecord(new Payment(amount));
    assertThat(verifier.verifySignature(signer.getPublicKey(), new Payment(amount), signature))
        .isTrue();
    assertThat(verifier.verifySignature(signer.getPublicKey(), new Payment(amount + 1), signature))
        .isFalse();
    assertThat(verifier.verifySignature(signer.getPublicKey(), new Refund(amount), signature))
        .isFalse();
    assertThat(
            new Verifier(Ed25519.SCHEME, Hashing.hashBytes(seed))
                .verifySignature(signer.getPublicKey(), new Payment(amount), signature))
        .isFalse();
  }

  @Property(seed = "2", tries = 500)
  void refusesArbitraryInputWithoutAffectingLaterChecks(
      @ForAll @Size(32) byte[] key, @ForAll @Size(64) byte[] signature) {
    SignatureScheme.KeyPair pair = Ed25519.SCHEME.deriveKeyPair(key);
    assertThat(
            Ed25519.SCHEME.verifySignature(
                PublicKey.wrapArray(key), key, Signature.wrapArray(signature)))
        .isFalse();
    assertThat(
            Ed25519.SCHEME.verifySignature(
                pair.getPublicKey(), key, Signature.wrapArray(signature)))
        .isFalse();
    assertThat(Ed25519.SCHEME.verifySignature(pair.getPublicKey(), key, pair.signMessage(key)))
        .isTrue();
  }

  @Test
  void sharesSignersBetweenThreads() {
    Signer signer = new Signer(Ed25519.SCHEME, Hash.ZERO, new byte[32]);
    Verifier verifier = new Verifier(Ed25519.SCHEME, Hash.ZERO);
    List<Signature> signatures =
        IntStream.range(0, 2000)
            .parallel()
            .mapToObj(amount -> signer.signRecord(new Payment(amount)))
            .toList();
    assertThat(
            IntStream.range(0, 2000)
                .parallel()
                .allMatch(
                    amount ->
                        verifier.verifySignature(
                            signer.getPublicKey(), new Payment(amount), signatures.get(amount))))
        .isTrue();
  }
}
