package org.tarnwell.cli.common;

import java.util.Locale;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.tarnwell.client.RequestResult;
import org.tarnwell.protocol.update.Result;
import org.tarnwell.protocol.wallet.Address;
import org.tarnwell.protocol.wallet.Reason;

/**
 * What a command prints about a request.
 *
 * @param id null for a refund without an outcome, whose id is not decided yet
 * @param slotFee the part of a withdrawal's amount that the chain has kept, if any
 * @param from the payer, if the wallet received this payment
 * @param memo of a received payment
 * @param reason why it was rejected or refunded
 * @param detail why its status is unknown or expired
 * @param repeat true if an earlier run sent this refund or payment, and this run sent nothing
 */
public record RequestReport(
    @Nullable UUID id,
    RequestResult.Status status,
    @Nullable Long amount,
    @Nullable Long fee,
    @Nullable Long slotFee,
    @Nullable Address from,
    @Nullable String memo,
    @Nullable Reason reason,
    @Nullable String detail,
    @Nullable Boolean repeat) {
  private static final int EXIT_NOT_APPLIED = 3;
  private static final int EXIT_UNKNOWN = 4;
  private static final UUID NIL_ID = new UUID(0, 0);

  public static RequestReport createReport(RequestResult result) {
    Result.Posting entry = result.getEntry();
    Result.Posting credit = result.incoming() ? result.getCredit() : null;
    return new RequestReport(
        result.outcome() == null && result.id().equals(NIL_ID) ? null : result.id(),
        result.status(),
        entry == null ? null : entry.amount(),
        entry == null ? null : entry.fee(),
        result.slotFee() == 0 ? null : result.slotFee(),
        credit == null ? null : credit.counterparty(),
        credit == null ? null : credit.memo(),
        result.getReason(),
        result.detail().isEmpty() ? null : result.detail(),
        result.isRepeat() ? true : null);
  }

  public static int getExitCode(RequestResult.Status status) {
    return switch (status) {
      case COMPLETED -> 0;
      case REJECTED, REFUNDED, EXPIRED -> EXIT_NOT_APPLIED;
      case UNKNOWN -> EXIT_UNKNOWN;
    };
  }

  String describeStatus() {
    String summary = (id == null ? "" : id + " ") + status.name().toLowerCase(Locale.ROOT);
    if (status != RequestResult.Status.COMPLETED || amount == null) {
      return summary;
    }
    return from != null
        ? summary + ": received " + amount + " from " + from
        : summary
            + ": amount "
            + amount
            + ", fee "
            + fee
            + (slotFee == null
                ? ""
                : ", slot fee %d, so the account received %d".formatted(slotFee, amount - slotFee))
            + (repeat == null ? "" : " (paid earlier; nothing was paid now)");
  }

  /** Returns the cause and the fix, for any status but COMPLETED. */
  public String explainFailure() {
    if (reason == null) {
      return status == RequestResult.Status.EXPIRED
          ? "expired: it has no effect and never will. A new attempt needs a new id or payment request."
          : "the request may still apply (" + detail + ")";
    }
    String explanation =
        switch (reason) {
          case INSUFFICIENT_FUNDS -> "the available funds do not cover the amount and the fee";
          case FEE_TOO_HIGH -> "the ledger's fee exceeds the request's maximum";
          case UNKNOWN_WALLET -> "the wallet is not open; run: tarnwell wallet open";
          case UNKNOWN_RECIPIENT ->
              "the recipient's wallet is not open; check the address with its owner";
          case UNKNOWN_LEDGER -> "the recipient's ledger is not on this network; check the address";
          case NO_HEADROOM ->
              "the ledger has too little headroom; retry later or with a smaller amount";
          case AMOUNT_OVERFLOW -> "the amount would overflow 64 bits; use a smaller one";
          case ALREADY_OPEN -> "the wallet is open already";
          case NOT_PERMITTED -> "this key may not do that";
          case NO_GRANT -> "the grant or hold has ended, or was never created for this key";
          case LIMIT_EXCEEDED ->
              "the payment exceeds what the grant or hold allows now; see: tarnwell wallet grant list, or hold list";
          case TOO_MANY_GRANTS ->
              "the wallet or its ledger has its maximum of open grants and holds; end one";
          case EXPIRED -> "the request expired and its id was cancelled; use a new id";
          case LEDGER_FULL ->
              "the ledger holds its maximum of wallets or of paid requests, or awaits a repair; retry later or choose another ledger";
          case REQUEST_EXPIRED ->
              "the payment request has expired; ask its recipient for a new one";
          case ALREADY_PAID -> "another payment has paid this payment request";
          case EXPIRY_TOO_FAR ->
              "the payment request expires more than 90 days after the ledger's time";
        };
    return reason.name().toLowerCase(Locale.ROOT) + ": " + explanation;
  }
}
