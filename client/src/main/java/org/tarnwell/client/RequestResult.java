package org.tarnwell.client;

import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.update.Receipt;
import org.tarnwell.protocol.update.Result;
import org.tarnwell.protocol.update.ResultProof;
import org.tarnwell.protocol.wallet.Reason;

/**
 * What became of a request. Every proof in it is verified.
 *
 * @param outcome the result on the sender's ledger: its entry or a Rejection
 * @param decision the result on the recipient's ledger: the CREDIT entry or a Refusal
 * @param detail why the status is UNKNOWN or EXPIRED; otherwise empty
 */
public record RequestResult(
    UUID id,
    Status status,
    @Nullable ResultProof outcome,
    @Nullable ResultProof decision,
    String detail) {
  /** Every status but UNKNOWN is final. */
  public enum Status {
    COMPLETED,
    REJECTED,
    REFUNDED,
    /** The request did not apply and never will, so the payment may be signed anew. */
    EXPIRED,
    /** The request may still apply. Send the same signed request again, or get its status. */
    UNKNOWN
  }

  /** Returns the receipt of a completed transfer. */
  public @Nullable Receipt getReceipt() {
    return status == Status.COMPLETED && outcome != null && decision != null
        ? new Receipt(Receipt.VERSION, outcome, decision)
        : null;
  }

  /** Returns why the request was rejected or refunded. */
  public @Nullable Reason getReason() {
    if (outcome != null && outcome.result() instanceof Result.Rejection rejection) {
      return rejection.reason();
    }
    return decision != null && decision.result() instanceof Result.Refusal refusal
        ? refusal.reason()
        : null;
  }

  /** Returns the sender's history entry, if the request applied. */
  public Result.@Nullable WalletEntry getEntry() {
    return outcome != null && outcome.result() instanceof Result.WalletEntry entry ? entry : null;
  }
}
