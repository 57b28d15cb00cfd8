package org.tarnwell.settlement;

import java.util.LinkedHashSet;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.api.ProblemCode;
import org.tarnwell.protocol.crypto.Hashing;
import org.tarnwell.protocol.crypto.PublicKey;
import org.tarnwell.protocol.crypto.Signature;
import org.tarnwell.protocol.crypto.SignatureCheck;
import org.tarnwell.protocol.crypto.Verifier;

/** Verifies each signature once, although transactions are resubmitted and revalidated. */
final class SignatureCache {
  private static final int MAX_ENTRIES = 65_536;

  private final Verifier verifier;
  private final LinkedHashSet<SignatureCheck> verified = new LinkedHashSet<>();

  SignatureCache(Verifier verifier) {
    this.verifier = verifier;
  }

  void requireValid(PublicKey key, Record value, Signature signature) {
    requireValid(
        List.of(new SignatureCheck(key, Hashing.hashRecord(value), signature)),
        value.getClass().getSimpleName());
  }

  /** Refuses the transaction if checks is null or contains an invalid signature. */
  void requireValid(@Nullable List<SignatureCheck> checks, String subject) {
    if (checks == null) {
      throw new RefusedException(
          subject + " is malformed, or does not match its epoch's members and heights");
    }
    for (SignatureCheck check : checks) {
      if (!verified.contains(check) && !verifier.verifySignature(check)) {
        throw new RefusedException(
            ProblemCode.BAD_SIGNATURE, subject + " has an invalid signature of key=" + check.key());
      }
      verified.addLast(check);
      if (verified.size() > MAX_ENTRIES) {
        verified.removeFirst();
      }
    }
  }
}
