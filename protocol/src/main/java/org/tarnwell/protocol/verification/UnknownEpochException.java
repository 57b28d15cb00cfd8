package org.tarnwell.protocol.verification;

/** A certificate names an epoch that the lookup lacks. The caller may fetch it and verify again. */
public final class UnknownEpochException extends VerificationException {
  private final int epoch;

  public UnknownEpochException(int ledger, int epoch) {
    super("epoch=" + epoch + " of ledger=" + ledger + " is unknown");
    this.epoch = epoch;
  }

  public int getEpoch() {
    return epoch;
  }
}
