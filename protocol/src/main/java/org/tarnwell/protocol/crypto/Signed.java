package org.tarnwell.protocol.crypto;

/** An immutable value with a signature, so that any thread can hash and verify it. */
public interface Signed {
  Signature signature();

  SignatureCheck createCheck();
}
