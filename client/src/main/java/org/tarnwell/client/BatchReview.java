package org.tarnwell.client;

import java.math.BigInteger;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.update.Result;
import org.tarnwell.protocol.wallet.Reason;

/**
 * The state of a batch on the ledger.
 *
 * @param requiredAmount the amounts and fees of the rows that {@link Wallet#sendBatch} would send
 * @param balance without what holds reserve
 */
public record BatchReview(List<Row> rows, BigInteger requiredAmount, long balance) {
  public enum Status {
    PAID,
    UNPAID,
    /** Unpaid, after an attempt that was rejected or refunded. */
    FAILED,
    /** The row's debit has no confirmed credit or refund yet. */
    UNKNOWN
  }

  /**
   * A debit under another id that equals a row, or differs from it in one field.
   *
   * @param needsConfirmation whether it may be this row's payment, by an earlier release or at most
   *     5 days before the batch's first run, or later, so that {@link Wallet#sendBatch} refuses the
   *     row by default
   */
  public record SimilarPayment(Result.WalletEntry debit, boolean needsConfirmation) {}

  /**
   * One row. similarPayment is null if status is PAID, and isRecipientOpen unless it is UNPAID or
   * FAILED.
   *
   * @param result null exactly if status is UNPAID
   * @param isRecipientOpen null too if the recipient's ledger did not answer
   * @param reason why the last attempt of a FAILED row failed, if that is known
   * @param firstEqualRowIndex the index of an earlier row that this one repeats. Both are paid.
   */
  public record Row(
      Status status,
      @Nullable RequestResult result,
      @Nullable SimilarPayment similarPayment,
      @Nullable Boolean isRecipientOpen,
      @Nullable Reason reason,
      @Nullable Integer firstEqualRowIndex) {}

  public boolean hasSufficientBalance() {
    return requiredAmount.compareTo(BigInteger.valueOf(balance)) <= 0;
  }
}
