package org.tarnwell.protocol.chain;

import org.tarnwell.protocol.crypto.Domain;
import org.tarnwell.protocol.crypto.Hash;

/** An operator's consent to sit on the quorum of an epoch. */
@Domain(14)
public record SeatAcceptance(int ledger, int epoch, int operator, Hash commitment) {}
