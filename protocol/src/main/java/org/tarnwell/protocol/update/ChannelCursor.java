package org.tarnwell.protocol.update;

import org.tarnwell.protocol.crypto.Domain;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.encoding.Since;

/**
 * What ledger has processed of its channel with peer, whose base was declared. The members of
 * ledger's epoch sign it.
 *
 * @param chainHeight the signer holds a certified update of ledger at or above this chain height
 * @param inboundSequence how many of peer's messages ledger has processed
 * @param acknowledgedSequence how many of ledger's messages peer has acknowledged
 * @param pendingSequence ledger's newest unacknowledged credit that was debited below chainHeight,
 *     or 0. A void update of peer may have accepted the credits up to it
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
    Hash acknowledgedHead,
    @Since(5) long pendingSequence) {}
