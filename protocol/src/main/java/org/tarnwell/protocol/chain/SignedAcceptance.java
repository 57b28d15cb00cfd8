package org.tarnwell.protocol.chain;

import org.tarnwell.protocol.crypto.Signature;

/** A seat acceptance and its operator's signature. */
public record SignedAcceptance(SeatAcceptance acceptance, Signature signature) {}
