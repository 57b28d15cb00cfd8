package org.tarnwell.client;

import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.UUID;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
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

  /** A gateway's memo holds a hash of its key, and each letter doubles the hashes to compare. */
  private static final int MAX_VARIED_LETTERS = 10;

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
    return RequestIds.mayBeDerivedId(id)
        && !RequestIds.mayBeDerivedId(idempotencyKey)
        && listCaseVariants(idempotencyKey).stream()
            .anyMatch(key -> id.equalsIgnoreCase(RequestIds.deriveGatewayId(key).toString()));
  }

  /** Above MAX_VARIED_LETTERS letters, returns key only as given, in lower and in upper case. */
  private static List<String> listCaseVariants(String key) {
    String lowerCaseKey = key.toLowerCase(Locale.ROOT);
    int[] letterIndexes =
        IntStream.range(0, lowerCaseKey.length())
            .filter(index -> lowerCaseKey.charAt(index) >= 'a' && lowerCaseKey.charAt(index) <= 'z')
            .toArray();
    if (letterIndexes.length > MAX_VARIED_LETTERS) {
      return List.of(key, lowerCaseKey, key.toUpperCase(Locale.ROOT));
    }
    List<String> variants = new ArrayList<>(List.of(lowerCaseKey));
    for (int index : letterIndexes) {
      for (String variant : List.copyOf(variants)) {
        char[] characters = variant.toCharArray();
        characters[index] = Character.toUpperCase(characters[index]);
        variants.add(new String(characters));
      }
    }
    return variants;
  }

  /** The memo ends in a new nonce, so that the debit shows which of several calls has applied. */
  Payment createPayment() {
    String nonce =
        HexFormat.of().toHexDigits(UUID.randomUUID().getLeastSignificantBits(), NONCE_DIGITS);
    return new Payment(
        Objects.requireNonNull(credit.counterparty()), amount, getName() + NONCE_SEPARATOR + nonce);
  }
}
