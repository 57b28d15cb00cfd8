package org.tarnwell.ledger;

import org.tarnwell.protocol.crypto.Hash;

/** The last message and hash-chain head of each direction that a channel's repair repeats. */
public record RepairTarget(
    long sentSequence, Hash sentHead, long receivedSequence, Hash receivedHead) {}
