package org.tarnwell.protocol.api;

import org.tarnwell.protocol.crypto.Signature;

/** A fact and the chain's signature over its record. */
public record SignedFact(ChainFact fact, Signature signature) {}
