package org.tarnwell.protocol.chain;

import org.tarnwell.protocol.crypto.Domain;
import org.tarnwell.protocol.crypto.PublicKey;

/** A node key's consent that account holds its operator's money. */
@Domain(87)
public record NodeConsent(PublicKey account) {}
