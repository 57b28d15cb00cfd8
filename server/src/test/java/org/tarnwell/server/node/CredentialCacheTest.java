package org.tarnwell.server.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.function.IntUnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.tarnwell.protocol.api.Credential;
import org.tarnwell.protocol.crypto.Ed25519;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.crypto.Signer;
import org.tarnwell.protocol.crypto.Verifier;
import org.tarnwell.server.runtime.CoreLoop;

class CredentialCacheTest {
  private static final Signer SIGNER = new Signer(Ed25519.SCHEME, Hash.ZERO, new byte[32]);
  private static final Verifier VERIFIER = new Verifier(Ed25519.SCHEME, Hash.ZERO);

  private record Counts(int waitingCalls, long checks) {}

  /** Call i has the credential for node i, as mapped. Those for odd nodes are invalid. */
  private static Counts verifyCredentials(
      CoreLoop loop, CredentialCache cache, int callCount, IntUnaryOperator nodeFunction) {
    List<Boolean> matches = new ArrayList<>();
    for (int index = 0; index < callCount; index++) {
      int node = nodeFunction.applyAsInt(index);
      cache.verifyReader(
          0,
          Credential.Reader.createCredential(SIGNER, node % 2, node, 0),
          new UUID(0, node),
          isValid -> matches.add(isValid == (node % 2 == 0)));
    }
    int waitingCount = callCount - matches.size();
    stopWhenAnswered(loop, matches, callCount);
    assertThat(loop.runUntilStopped()).isNull();
    assertThat(matches).hasSize(callCount).containsOnly(true);
    return new Counts(waitingCount, cache.getCheckCount());
  }

  private static void stopWhenAnswered(CoreLoop loop, List<Boolean> answers, int callCount) {
    if (answers.size() < callCount) {
      loop.deferEvent(() -> stopWhenAnswered(loop, answers, callCount));
    } else {
      loop.stopLoop();
    }
  }

  @ParameterizedTest
  @CsvSource({"0, 0", "1, 128", "3, 384", "16, 512"})
  void callsBeyondThePoolsShareAreCheckedAtOnce(int threadCount, int expectedWaitingCount) {
    try (CoreLoop loop = new CoreLoop();
        SignatureVerifier pool = new SignatureVerifier(loop, VERIFIER, threadCount)) {
      CredentialCache cache = new CredentialCache(loop, VERIFIER, pool);

      assertThat(verifyCredentials(loop, cache, 600, index -> index))
          .isEqualTo(new Counts(expectedWaitingCount, 600));
    }
  }

  @Test
  void repeatedCredentialSharesThePendingCheck() {
    try (CoreLoop loop = new CoreLoop();
        SignatureVerifier pool = new SignatureVerifier(loop, VERIFIER, 1)) {
      CredentialCache cache = new CredentialCache(loop, VERIFIER, pool);

      assertThat(verifyCredentials(loop, cache, 100, index -> index % 10))
          .isEqualTo(new Counts(100, 10));
    }
  }
}
