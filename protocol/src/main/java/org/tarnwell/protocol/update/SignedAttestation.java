package org.tarnwell.protocol.update;

import org.tarnwell.protocol.crypto.Signature;

/** An attestation and the signature of the operator with id signer. */
public record SignedAttestation(Attestation attestation, int signer, Signature signature) {}
