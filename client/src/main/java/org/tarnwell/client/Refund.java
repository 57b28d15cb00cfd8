package org.tarnwell.client;

import java.util.HexFormat;
import java.util.Locale;
import java.util.Objects;
import java.util.UUID;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.update.Result;
import org.tarnwell.protocol.wallet.Address;
import org.tarnwell.protocol.wallet.EntryType;

/**
 * A valid refund of a credit of wallet, for {@link AttemptSender#refundCredit}.
 *
 * @param refundId may be null if amount is the credit's
 * @param isFailureFinal whether a repeat returns a failed attempt, in place of trying again
 */
record Refund(
    Address wallet,
    Result.Posting credit,
    long amount,
    @Nullable String refundId,
    boolean isFailureFinal) {
  private static final Pattern REFUND_ID = Pattern.compile("[A-Za-z0-9._:-]{1,64}");
  private static final String NONCE_SEPARATOR = " #";
  private static final int NONCE_DIGITS = 12;

  Refund {
    if (credit.type() != EntryType.CREDIT || !credit.wallet().equals(wallet.key())) {
      throw new IllegalArgumentException("the entry must be a CREDIT of wallet=" + wallet);
    }
    if (amount > credit.amount()) {
      throw new IllegalArgumentException(
          "amount=" + amount + " exceeds the payment's amount=" + credit.amount());
    }
    if (refundId == null && amount < credit.amount()) {
      throw new IllegalArgumentException(
          "a refund of amount=%d from a payment of %d needs a refund id, which tells a repeat from another refund"
              .formatted(amount, credit.amount()));
    }
    if (refundId != null && !REFUND_ID.matcher(refundId).matches()) {
      throw new IllegalArgumentException(
          "a refund id must be 1 to 64 ASCII letters, digits or the characters ._:-");
    }
  }

  /** Returns the start of the memo, which identifies this refund among those of the credit. */
  String getName() {
    return "refund " + credit.id() + (refundId == null ? "" : " " + refundId);
  }

  /** Case does not distinguish refund ids, and a gateway's Idempotency-Key equals its id. */
  boolean matchesMemo(String memo) {
    String name = memo.split(NONCE_SEPARATOR, -1)[0];
    String prefix = "refund " + credit.id() + " ";
    if (refundId == null || !name.startsWith(prefix)) {
      return name.equalsIgnoreCase(getName());
    }
    String savedId = name.substring(prefix.length());
    return savedId.equalsIgnoreCase(refundId)
        || isGatewayId(savedId, refundId)
        || isGatewayId(refundId, savedId);
  }

  private static boolean isGatewayId(String id, String idempotencyKey) {
    return !RequestIds.mayBeDerivedId(idempotencyKey)
        && Stream.of(
                idempotencyKey,
                idempotencyKey.toLowerCase(Locale.ROOT),
                idempotencyKey.toUpperCase(Locale.ROOT))
            .anyMatch(key -> id.equalsIgnoreCase(RequestIds.deriveGatewayId(key).toString()));
  }

  /** The memo ends in a new nonce, so that the debit shows which of several calls has applied. */
  Payment createPayment() {
    String nonce =
        HexFormat.of().toHexDigits(UUID.randomUUID().getLeastSignificantBits(), NONCE_DIGITS);
    return new Payment(
        Objects.requireNonNull(credit.counterparty()), amount, getName() + NONCE_SEPARATOR + nonce);
  }
}
