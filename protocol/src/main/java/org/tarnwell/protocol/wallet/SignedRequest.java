package org.tarnwell.protocol.wallet;

import org.tarnwell.protocol.crypto.Hashing;
import org.tarnwell.protocol.crypto.Signature;
import org.tarnwell.protocol.crypto.SignatureCheck;

/** A request and its wallet's signature. */
public record SignedRequest(Request request, Signature signature) {
  public SignatureCheck createCheck() {
    return new SignatureCheck(request.wallet().key(), Hashing.hashRecord(request), signature);
  }
}
