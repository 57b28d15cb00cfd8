package org.tarnwell.server.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.tarnwell.protocol.crypto.Ed25519;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.crypto.Hashing;
import org.tarnwell.protocol.crypto.SignatureCheck;
import org.tarnwell.protocol.crypto.Signer;
import org.tarnwell.protocol.crypto.Verifier;
import org.tarnwell.server.runtime.CoreLoop;

class SignatureVerifierTest {
  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void smallJobOvertakesALargeOne(int threadCount) {
    Signer signer = new Signer(Ed25519.SCHEME, Hash.ZERO, new byte[32]);
    List<SignatureCheck> pair =
        Stream.of(Hash.ZERO, Hashing.hashBytes(new byte[0]))
            .map(
                digest ->
                    new SignatureCheck(signer.getPublicKey(), digest, signer.signDigest(digest)))
            .toList();
    try (CoreLoop loop = new CoreLoop();
        SignatureVerifier verifier =
            new SignatureVerifier(loop, new Verifier(Ed25519.SCHEME, Hash.ZERO), threadCount)) {
      for (int checkCount : List.of(1_000_000, 40)) {
        verifier.verifyChecks(
            IntStream.range(0, checkCount).mapToObj(index -> pair.get(index % 2)).toList(),
            _ -> loop.stopLoop());
      }
      assertThat(loop.runUntilStopped()).isNull();
      assertThat(verifier.getCompletedChecks()).isEqualTo(40);
    }
  }

  @ParameterizedTest
  @CsvSource({"0,0", "0,16", "0,301", "3,0", "3,17", "3,301"})
  void reportsEachCheckInLaterEvent(int threadCount, int checkCount) {
    Signer signer = new Signer(Ed25519.SCHEME, Hash.ZERO, new byte[32]);
    Random random = new Random(checkCount);
    BitSet expected = new BitSet();
    List<SignatureCheck> checks = new ArrayList<>();
    for (int index = 0; index < checkCount; index++) {
      Hash digest = Hashing.hashBytes(new byte[index]);
      boolean isValid = random.nextBoolean();
      SignatureCheck check =
          new SignatureCheck(
              signer.getPublicKey(), digest, signer.signDigest(isValid ? digest : Hash.ZERO));
      for (int copyCount = 1 + random.nextInt(3); copyCount > 0; copyCount--) {
        expected.set(checks.size(), isValid);
        checks.add(check);
      }
    }
    List<BitSet> results = new ArrayList<>();
    try (CoreLoop loop = new CoreLoop();
        SignatureVerifier verifier =
            new SignatureVerifier(loop, new Verifier(Ed25519.SCHEME, Hash.ZERO), threadCount)) {
      verifier.verifyChecks(
          checks,
          passed -> {
            results.add(passed);
            loop.stopLoop();
          });
      assertThat(results).isEmpty();
      assertThat(verifier.isBacklogged()).isEqualTo(threadCount == 0 && checkCount > 256);
      assertThat(loop.runUntilStopped()).isNull();
      assertThat(verifier.isBacklogged()).isFalse();
      assertThat(verifier.getCompletedChecks()).isEqualTo(checkCount);
    }
    assertThat(results).containsExactly(expected);
  }
}
