package org.tarnwell.server.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Random;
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
    SignatureCheck check =
        new SignatureCheck(signer.getPublicKey(), Hash.ZERO, signer.signDigest(Hash.ZERO));
    try (CoreLoop loop = new CoreLoop();
        SignatureVerifier verifier =
            new SignatureVerifier(loop, new Verifier(Ed25519.SCHEME, Hash.ZERO), threadCount)) {
      for (int checkCount : List.of(1_000_000, 40)) {
        verifier.verifyChecks(Collections.nCopies(checkCount, check), _ -> loop.stopLoop());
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
      expected.set(index, random.nextBoolean());
      checks.add(
          new SignatureCheck(
              signer.getPublicKey(),
              digest,
              signer.signDigest(expected.get(index) ? digest : Hash.ZERO)));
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
    }
    assertThat(results).containsExactly(expected);
  }
}
