package org.tarnwell.client;

import java.math.BigInteger;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The state of a batch on the ledger.
 *
 * @param requiredAmount the amounts and fees of the rows that {@link Wallet#sendBatch} would send
 */
public record BatchReview(List<Row> rows, BigInteger requiredAmount, long balance) {
  public enum Status {
    PAID,
    UNPAID,
    /** Unpaid, after an attempt that was rejected or refunded. */
    FAILED,
    /** A debit to the row's recipient has no confirmed credit or refund yet. */
    UNKNOWN
  }

  /** result is null exactly if status is UNPAID. */
  public record Row(Status status, @Nullable RequestResult result) {}

  public boolean hasSufficientBalance() {
    return requiredAmount.compareTo(BigInteger.valueOf(balance)) <= 0;
  }
}
