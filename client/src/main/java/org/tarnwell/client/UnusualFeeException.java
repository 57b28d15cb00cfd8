package org.tarnwell.client;

import org.tarnwell.protocol.api.ProblemCode;

/**
 * The ledger's fee exceeds the wallet's limit, so nothing was signed. See {@link
 * Wallet#withMaxFee}.
 */
public final class UnusualFeeException extends ClientException {
  private final long fee;

  UnusualFeeException(long fee, long maxFee, long amount) {
    super(
        ProblemCode.INVALID_TRANSACTION,
        "the ledger's fee=%d exceeds maxFee=%d for amount=%d".formatted(fee, maxFee, amount));
    this.fee = fee;
  }

  public long getFee() {
    return fee;
  }
}
