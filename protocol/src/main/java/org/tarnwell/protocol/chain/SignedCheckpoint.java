package org.tarnwell.protocol.chain;

import org.tarnwell.protocol.crypto.Signature;

/** A checkpoint and the chain's signature. */
public record SignedCheckpoint(Checkpoint checkpoint, Signature signature) {}
