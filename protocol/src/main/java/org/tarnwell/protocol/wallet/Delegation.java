package org.tarnwell.protocol.wallet;

import org.tarnwell.protocol.crypto.Domain;
import org.tarnwell.protocol.crypto.Hashing;
import org.tarnwell.protocol.crypto.PublicKey;
import org.tarnwell.protocol.crypto.Signature;
import org.tarnwell.protocol.crypto.SignatureCheck;
import org.tarnwell.protocol.crypto.Signer;

/**
 * Lets sessionKey sign one wallet's transfers for a request's signer (docs/protocol-sessions.md).
 *
 * @param expiry the greatest expiry of such a transfer
 * @param signature the signer's, of the {@link Terms}
 */
public record Delegation(PublicKey sessionKey, long expiry, Signature signature) {
  /** What the delegating key signs. */
  @Domain(214)
  public record Terms(Address wallet, PublicKey sessionKey, long expiry) {}

  /**
   * A leaf of the {@link RequestBatch} that a session signs. Without signer, the delegation of a
   * wallet's new key would revive a request of the key that it has replaced.
   */
  @Domain(215)
  public record Leaf(PublicKey signer, Request request) {}

  public static Delegation signDelegation(
      Signer signer, Address wallet, PublicKey sessionKey, long expiry) {
    return new Delegation(
        sessionKey, expiry, signer.signRecord(new Terms(wallet, sessionKey, expiry)));
  }

  public boolean coversRequest(Request request) {
    return request.action() instanceof Action.Transfer && request.expiry() <= expiry;
  }

  SignatureCheck createCheck(PublicKey signer, Address wallet) {
    return new SignatureCheck(
        signer, Hashing.hashRecord(new Terms(wallet, sessionKey, expiry)), signature);
  }
}
