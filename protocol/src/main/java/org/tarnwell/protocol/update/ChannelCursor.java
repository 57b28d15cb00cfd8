package org.tarnwell.protocol.update;

import org.tarnwell.protocol.crypto.Domain;
import org.tarnwell.protocol.crypto.Hash;

/**
 * What ledger has processed of its channel with peer, whose base was declared. The members of
 * ledger's epoch sign it.
 *
 * @param chainHeight the signer holds a certified update of ledger at or above this chain height
 * @param inboundSequence how many of peer's messages ledger has processed
 * @param acknowledgedSequence how many of ledger's messages peer has acknowledged
 */
@Domain(153)
public record ChannelCursor(
    int ledger,
    int epoch,
    int peer,
    long chainHeight,
    long inboundSequence,
    Hash inboundHead,
    long acknowledgedSequence,
    Hash acknowledgedHead) {}
