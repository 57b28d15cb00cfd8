package org.tarnwell.protocol.chain;

import org.tarnwell.protocol.crypto.Signature;

/** An accusation and its accuser's signature. */
public record SignedAccusation(Accusation accusation, Signature signature) {}
