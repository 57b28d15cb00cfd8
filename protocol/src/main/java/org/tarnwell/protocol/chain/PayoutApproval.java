package org.tarnwell.protocol.chain;

import org.tarnwell.protocol.crypto.Domain;
import org.tarnwell.protocol.crypto.Hash;

/** A member's statement that the WITHDRAWAL entry with entryHash is in its ledger's history. */
@Domain(84)
public record PayoutApproval(int ledger, int epoch, Hash entryHash) {}
