package org.tarnwell.server.peer;

import org.tarnwell.protocol.encoding.Encoding;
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
            || message instanceof PeerMessage.SilenceCount);
  }
}
