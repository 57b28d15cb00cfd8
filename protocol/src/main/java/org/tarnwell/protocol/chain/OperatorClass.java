package org.tarnwell.protocol.chain;

import org.tarnwell.protocol.crypto.PublicKey;

/** The capacity class of the node with key, which need not be registered yet. */
public record OperatorClass(PublicKey key, int capacityClass) {}
