package org.tarnwell.protocol.update;

import org.tarnwell.protocol.crypto.Signature;

/** A signature of the operator with id signer. */
public record NodeSignature(int signer, Signature signature) {}
