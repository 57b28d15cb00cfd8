package org.tarnwell.protocol.update;

import org.tarnwell.protocol.crypto.Signature;

/** An attestation and the signature of the operator with id signer. */
public record SignedAttestation(Attestation attestation, int signer, Signature signature) {
  public static SignedAttestation createProposal(UpdateId id, int operator, Signature signature) {
    return new SignedAttestation(
        new Attestation(Attestation.Kind.PROPOSE, id), operator, signature);
  }
}
