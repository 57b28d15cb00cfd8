package org.tarnwell.protocol.chain;

import org.tarnwell.protocol.crypto.Hash;

/** A member's lottery secret. Its commitment authenticates it. */
public record RevealedSecret(int member, Hash secret) {}
