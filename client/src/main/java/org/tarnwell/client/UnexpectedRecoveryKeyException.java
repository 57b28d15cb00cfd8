package org.tarnwell.client;

import org.tarnwell.protocol.api.ProblemCode;
import org.tarnwell.protocol.crypto.PublicKey;

/** The wallet has a recovery key that the caller did not name, and that can undo any rotation. */
public final class UnexpectedRecoveryKeyException extends ClientException {
  private final transient PublicKey recoveryKey;
  private final boolean isRotated;

  public UnexpectedRecoveryKeyException(PublicKey recoveryKey, boolean isRotated) {
    super(
        ProblemCode.CONFLICT,
        "%s: the holder of recovery key %s can take the wallet. If that is not you, move the funds to a new wallet now"
            .formatted(
                isRotated ? "the new key signs, but is not safe" : "the signing key is unchanged",
                recoveryKey));
    this.recoveryKey = recoveryKey;
    this.isRotated = isRotated;
  }

  public PublicKey getRecoveryKey() {
    return recoveryKey;
  }

  /** Returns whether the new key is the signing key. */
  public boolean isRotated() {
    return isRotated;
  }
}
