package org.tarnwell.server.peer;

import org.tarnwell.protocol.encoding.Encoding;
import org.tarnwell.replication.chain.ForkEvidence;
import org.tarnwell.replication.message.PeerMessage;

/**
 * An encoded message.
 *
 * @param isExtension whether it needs {@link PeerTls#EXTENDED_PROTOCOL}
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared, and the array is never modified.
record MessageFrame(byte[] bytes, boolean isExtension) {
  static MessageFrame encodeMessage(PeerMessage message) {
    return new MessageFrame(
        PeerConnection.encodeFrame(
            PeerConnection.MESSAGE, Encoding.encodeValue(PeerMessage.class, message)),
        message instanceof PeerMessage.RelayRedemption
            || message instanceof PeerMessage.SilenceCount
            || message instanceof PeerMessage.CompareChannel
            || message instanceof PeerMessage.ChannelComparison
            || message.ledger() == ForkEvidence.COMPARE_ONLY
            || endsLegacyWait(message));
  }

  /**
   * A recovering member of 0.3.0 reports on any heartbeat with hasLostState from a peer whose
   * earlier process has answered. Until it hears that member, the sender cannot tell whether it
   * must wait.
   */
  private static boolean endsLegacyWait(PeerMessage message) {
    return message instanceof PeerMessage.Status status
        && status.hasLostState()
        && status.echo() == 0;
  }
}
