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
   * Beyond this, checks run within the caller's slice of time, so that a flood of credentials
   * delays its own client and not the checks that the peers' messages need.
   */
  private static final int MAX_POOLED_CHECKS = 128;

  /** Secret, so that nobody can search for two credentials with one fingerprint. */
  private static final byte[] SALT = createSalt();

  private record PendingCheck(SignatureCheck check, Consumer<Boolean> callback) {}

  private final CoreLoop loop;
  private final Verifier verifier;
  private final SignatureVerifier pool;

  /** In order of use. */
  private final SequencedMap<UUID, Boolean> valid = new LinkedHashMap<>(16, 0.75f, true);

  private final Map<UUID, PendingCheck> pending = new HashMap<>();
  private List<UUID> unsubmitted = new ArrayList<>();
  private long checkCount;

  CredentialCache(CoreLoop loop, Verifier verifier, SignatureVerifier pool) {
    this.loop = loop;
    this.verifier = verifier;
    this.pool = pool;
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
    SignatureCheck check = reader.createCheck(ledger);
    if (!pool.hasPool()
        || pending.size() >= MAX_POOLED_CHECKS
        || pending.containsKey(fingerprint)) {
      // A repeated credential is checked now, so that the rest of its batch finds it cached.
      callback.accept(recordResult(fingerprint, verifier.verifySignature(check)));
    } else {
      pending.put(fingerprint, new PendingCheck(check, callback));
      unsubmitted.add(fingerprint);
      if (unsubmitted.size() == 1) {
        loop.deferEvent(this::submitChecks);
      }
    }
  }

  private void submitChecks() {
    List<UUID> fingerprints = unsubmitted;
    unsubmitted = new ArrayList<>();
    pool.verifyChecks(
        fingerprints.stream().map(key -> Objects.requireNonNull(pending.get(key)).check()).toList(),
        passed -> {
          for (int index = 0; index < fingerprints.size(); index++) {
            boolean isValid = recordResult(fingerprints.get(index), passed.get(index));
            Consumer<Boolean> callback =
                Objects.requireNonNull(pending.remove(fingerprints.get(index))).callback();
            // Each call may build a page, so each is an event of its own.
            loop.deferEvent(() -> callback.accept(isValid));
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
