package org.tarnwell.ledger;

import org.tarnwell.protocol.crypto.Domain;
import org.tarnwell.protocol.crypto.Hash;

/**
 * A leaf of the channel tree: both directions of the channel with one peer ledger.
 *
 * @param acknowledgedSequence how many outbound messages the peer has acknowledged
 * @param acknowledgedHead the outbound hash chain at acknowledgedSequence
 * @param owedCount the inbound credits and refunds that no outbound message has acknowledged
 * @param owedValue the sum of the credits among them
 * @param owedSince the chain height at which the oldest of them was processed; 0 if none
 */
@Domain(35)
record ChannelState(
    int peer,
    long inboundSequence,
    Hash inboundHead,
    long outboundSequence,
    Hash outboundHead,
    long acknowledgedSequence,
    Hash acknowledgedHead,
    long owedCount,
    long owedValue,
    long owedSince) {

  static ChannelState createInitial(int peer) {
    return new ChannelState(peer, 0, Hash.ZERO, 0, Hash.ZERO, 0, Hash.ZERO, 0, 0, 0);
  }
}
