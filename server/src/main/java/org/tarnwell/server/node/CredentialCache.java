package org.tarnwell.server.node;

import java.nio.ByteBuffer;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.UUID;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.api.Credential;
import org.tarnwell.protocol.api.LedgerCall;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.crypto.Hashing;
import org.tarnwell.protocol.crypto.PublicKey;
import org.tarnwell.protocol.crypto.Signature;
import org.tarnwell.protocol.crypto.SignatureCheck;
import org.tarnwell.protocol.crypto.Verifier;
import org.tarnwell.server.runtime.CoreLoop;

/** Checks the signature of each reader credential once. Confined to the core loop. */
final class CredentialCache {
  /** An entry takes about 100 bytes, so a full cache takes a twentieth of the heap. */
  private static final long CAPACITY = Math.min(1 << 20, Runtime.getRuntime().maxMemory() / 2048);

  /**
   * Per verifier thread. Further checks run within the caller's slice of time, so that a flood of
   * credentials delays its own client and not the checks that the peers' messages need.
   */
  private static final int MAX_WAITING_CALLS_PER_THREAD = 128;

  /** The calls that have waited run outside their client's share of the core loop. */
  private static final int MAX_WAITING_CALLS = 512;

  /** Secret, so that nobody can search for two credentials with one fingerprint. */
  private static final byte[] SALT = createSalt();

  private record PendingCheck(SignatureCheck check, List<Consumer<Boolean>> callbacks) {}

  private final CoreLoop loop;
  private final Verifier verifier;
  private final SignatureVerifier pool;
  private final int maxWaitingCount;

  /** In order of use. */
  private final SequencedMap<UUID, Boolean> valid = new LinkedHashMap<>(16, 0.75f, true);

  private final Map<UUID, PendingCheck> pending = new HashMap<>();
  private List<UUID> unsubmitted = new ArrayList<>();
  private int waitingCount;
  private long checkCount;

  CredentialCache(CoreLoop loop, Verifier verifier, SignatureVerifier pool) {
    this.loop = loop;
    this.verifier = verifier;
    this.pool = pool;
    this.maxWaitingCount =
        Math.min(MAX_WAITING_CALLS, MAX_WAITING_CALLS_PER_THREAD * pool.getThreadCount());
  }

  private static byte[] createSalt() {
    byte[] salt = new byte[Hash.LENGTH];
    new SecureRandom().nextBytes(salt);
    return salt;
  }

  /** Identifies the signature check of a call's reader credential, if it has one. Thread-safe. */
  static @Nullable UUID findFingerprint(LedgerCall call) {
    if (!(call.credential() instanceof Credential.Reader reader)) {
      return null;
    }
    byte[] content =
        ByteBuffer.allocate(
                SALT.length + 2 * Integer.BYTES + Long.BYTES + PublicKey.LENGTH + Signature.LENGTH)
            .put(SALT)
            .putInt(call.ledger())
            .putInt(reader.node())
            .putLong(reader.expiry())
            .put(reader.key().getArray())
            .put(reader.signature().getArray())
            .array();
    ByteBuffer words = ByteBuffer.wrap(Hashing.hashBytes(content).getArray());
    return new UUID(words.getLong(), words.getLong());
  }

  long getCheckCount() {
    return checkCount;
  }

  /** Passes callback whether the signature is valid, within this call or in a later event. */
  void verifyReader(
      int ledger, Credential.Reader reader, UUID fingerprint, Consumer<Boolean> callback) {
    if (valid.get(fingerprint) != null) {
      callback.accept(true);
      return;
    }
    if (waitingCount >= maxWaitingCount) {
      callback.accept(
          recordResult(fingerprint, verifier.verifySignature(reader.createCheck(ledger))));
      return;
    }
    PendingCheck check = pending.get(fingerprint);
    if (check == null) {
      check = new PendingCheck(reader.createCheck(ledger), new ArrayList<>(1));
      pending.put(fingerprint, check);
      unsubmitted.add(fingerprint);
      if (unsubmitted.size() == 1) {
        loop.deferEvent(this::submitChecks);
      }
    }
    check.callbacks().add(callback);
    waitingCount++;
  }

  private void submitChecks() {
    List<UUID> fingerprints = unsubmitted;
    unsubmitted = new ArrayList<>();
    pool.verifyChecks(
        fingerprints.stream().map(key -> Objects.requireNonNull(pending.get(key)).check()).toList(),
        passed -> {
          for (int index = 0; index < fingerprints.size(); index++) {
            boolean isValid = recordResult(fingerprints.get(index), passed.get(index));
            // Each call may build a page, so each is an event of its own.
            for (Consumer<Boolean> callback :
                Objects.requireNonNull(pending.remove(fingerprints.get(index))).callbacks()) {
              loop.deferEvent(
                  () -> {
                    waitingCount--;
                    callback.accept(isValid);
                  });
            }
          }
        });
  }

  private boolean recordResult(UUID fingerprint, boolean isValid) {
    checkCount++;
    if (isValid && valid.put(fingerprint, true) == null && valid.size() > CAPACITY) {
      valid.pollFirstEntry();
    }
    return isValid;
  }
}
