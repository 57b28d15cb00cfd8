package org.tarnwell.protocol.wallet;

import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.crypto.PublicKey;
import org.tarnwell.protocol.encoding.Since;

/**
 * Marks a request as signed by the key of a grant.
 *
 * @param isFinal whether the grant ends if the request is a transfer and is debited
 * @param replacedKey the key that the grant names, if the signer has succeeded it
 */
public record GrantUse(UUID grantId, boolean isFinal, @Since(5) @Nullable PublicKey replacedKey) {
  /** The nonce of every final payment that an SDK signs, since a debit does not record isFinal. */
  public static final UUID FINAL_NONCE = new UUID(0, 1);

  public GrantUse(UUID grantId, boolean isFinal) {
    this(grantId, isFinal, null);
  }

  /** Returns the key that the grant names, from which its scope derives. */
  public PublicKey getGrantKey(PublicKey signer) {
    return replacedKey == null ? signer : replacedKey;
  }
}
