package org.tarnwell.server.peer;

import org.tarnwell.protocol.crypto.Domain;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.crypto.PublicKey;
import org.tarnwell.protocol.crypto.Signature;

/**
 * The first frame in each direction. The dialer sends it after the TLS handshake; the listener
 * sends its own only when it accepts the connection.
 *
 * @param signature by key, over the {@link Binding}
 */
public record Hello(int version, PublicKey key, Signature signature) {
  public static final int VERSION = 5;

  /**
   * The certificates make the signature useless to a relay that terminates TLS, and recipientKey to
   * one that forwards the session to another operator than the one that was dialed.
   */
  @Domain(122)
  public record Binding(
      int version,
      boolean fromDialer,
      Hash senderCertificate,
      Hash recipientCertificate,
      PublicKey recipientKey) {}
}
