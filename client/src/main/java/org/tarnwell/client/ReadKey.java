package org.tarnwell.client;

import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.api.Credential;
import org.tarnwell.protocol.crypto.PublicKey;
import org.tarnwell.protocol.crypto.Signer;

/** Signs one key's read credentials for one ledger, and reuses the latest. Thread-safe. */
final class ReadKey implements CredentialSource {
  private final Signer signer;
  private final int ledger;
  private final @Nullable UUID grantId;
  private final @Nullable PublicKey replacedKey;
  private volatile Credential.@Nullable Reader latest;

  ReadKey(Signer signer, int ledger) {
    this(signer, ledger, null, null);
  }

  /** With grantId, the credentials are those of that grant's key, or of replacedKey's successor. */
  ReadKey(Signer signer, int ledger, @Nullable UUID grantId, @Nullable PublicKey replacedKey) {
    this.replacedKey = replacedKey;
    this.grantId = grantId;
    this.signer = signer;
    this.ledger = ledger;
  }

  @Override
  public Credential findCredential(int node, long chainHeight) {
    Credential.Reader credential = latest;
    if (credential == null
        || credential.node() != node
        || credential.expiry() != Credential.Reader.computeExpiry(chainHeight)) {
      credential =
          Credential.Reader.createCredential(signer, ledger, node, chainHeight)
              .withGrantId(grantId)
              .withReplacedKey(replacedKey);
      latest = credential;
    }
    return credential;
  }
}
