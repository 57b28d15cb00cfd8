package org.tarnwell.protocol.chain;

import org.tarnwell.protocol.crypto.Signature;

/** A block and the chain's signature. */
public record SignedBlock(Block block, Signature signature) {}
