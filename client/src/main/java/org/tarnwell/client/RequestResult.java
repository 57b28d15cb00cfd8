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
 * @param detail why the status is UNKNOWN or EXPIRED, or which ledgers have not confirmed a
 *     completed key rotation; otherwise empty
 * @param incoming whether the wallet that asked received this payment, and did not send it
 * @param isRepeat whether this refund, batch row or payment of a payment request was already saved,
 *     so that this call sent nothing. Except for a refund, concurrent calls send one payment
 *     together and may all have false.
 * @param slotFee the part of a completed withdrawal's amount that the chain has kept, so that the
 *     account has not received it
 */
public record RequestResult(
    UUID id,
    Status status,
    @Nullable ResultProof outcome,
    @Nullable ResultProof decision,
    String detail,
    boolean incoming,
    boolean isRepeat,
    long slotFee) {
  /** Every status but UNKNOWN is final. */
  public enum Status {
    /**
     * The request applied; a transfer is credited, and a withdrawal is paid. Each row of a
     * MultiTransfer has its own status, under its own id.
     */
    COMPLETED,
    REJECTED,
    REFUNDED,
    /** The request did not apply and never will. To pay, use a new id. */
    EXPIRED,
    /** The request may still apply. Repeat it with the same id, or get its status. */
    UNKNOWN
  }

  /** Creates the result of the wallet's own request. */
  public RequestResult(
      UUID id,
      Status status,
      @Nullable ResultProof outcome,
      @Nullable ResultProof decision,
      String detail) {
    this(id, status, outcome, decision, detail, false, false);
  }

  /** Creates a result without a slot fee. */
  public RequestResult(
      UUID id,
      Status status,
      @Nullable ResultProof outcome,
      @Nullable ResultProof decision,
      String detail,
      boolean incoming,
      boolean isRepeat) {
    this(id, status, outcome, decision, detail, incoming, isRepeat, 0);
  }

  RequestResult withSlotFee(long fee) {
    return new RequestResult(id, status, outcome, decision, detail, incoming, isRepeat, fee);
  }

  static RequestResult createUnknown(UUID id, String detail) {
    return new RequestResult(id, Status.UNKNOWN, null, null, detail);
  }

  RequestResult withId(UUID newId) {
    return new RequestResult(newId, status, outcome, decision, detail, incoming, isRepeat, slotFee);
  }

  RequestResult withDetail(String newDetail) {
    return new RequestResult(id, status, outcome, decision, newDetail, incoming, isRepeat);
  }

  boolean hasFailed() {
    return status != Status.COMPLETED && status != Status.UNKNOWN;
  }

  RequestResult markAsRepeat() {
    return new RequestResult(id, status, outcome, decision, detail, incoming, true, slotFee);
  }

  /** Returns the receipt of a completed transfer. */
  public @Nullable Receipt getReceipt() {
    return status == Status.COMPLETED && outcome != null && decision != null
        ? new Receipt(Receipt.VERSION, outcome.redact(), decision.redact())
        : null;
  }

  /** Returns why the request was rejected or refunded. */
  public @Nullable Reason getReason() {
    if (outcome != null && outcome.result() instanceof Result.Rejection rejection) {
      return status == Status.EXPIRED ? null : rejection.reason();
    }
    return decision != null && decision.result() instanceof Result.Refusal refusal
        ? refusal.reason()
        : null;
  }

  /** Returns the sender's entry, if the request applied. */
  public Result.@Nullable Posting getEntry() {
    return outcome != null && outcome.result() instanceof Result.Posting entry ? entry : null;
  }

  /** Returns the recipient's entry of a completed transfer. */
  public Result.@Nullable Posting getCredit() {
    return decision != null && decision.result() instanceof Result.Posting entry ? entry : null;
  }
}
