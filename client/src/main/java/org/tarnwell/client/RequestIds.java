package org.tarnwell.client;

import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Locale;
import java.util.UUID;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.crypto.Hashing;
import org.tarnwell.protocol.crypto.PublicKey;
import org.tarnwell.protocol.wallet.Address;
import org.tarnwell.protocol.wallet.GrantIds;
import org.tarnwell.protocol.wallet.Precondition;
import org.tarnwell.protocol.wallet.RequestTerms;
import org.tarnwell.protocol.wallet.WalletKeys;

/** Creates request ids. */
public final class RequestIds {
  static final int MAX_ATTEMPTS = 255;

  private static final Pattern VERSION_7_UUID =
      Pattern.compile(
          "\\p{XDigit}{8}-\\p{XDigit}{4}-7\\p{XDigit}{3}-[89abAB]\\p{XDigit}{3}-\\p{XDigit}{12}");
  private static final Pattern DERIVED_UUID =
      Pattern.compile(
          "\\p{XDigit}{8}-\\p{XDigit}{4}-[8dD]\\p{XDigit}{3}-\\p{XDigit}{4}-\\p{XDigit}{12}");
  private static final UUID VIEW_KEY_NAMESPACE =
      UUID.fromString("00000000-0000-8000-8000-000000000000");
  private static final UUID RECOVERY_NAMESPACE = WalletKeys.createRecoveryId(VIEW_KEY_NAMESPACE);

  private RequestIds() {}

  /**
   * Returns a version 7 UUID (RFC 9562): the time in milliseconds, then 74 random bits. Nodes index
   * time-ordered ids at a cost that does not grow with a ledger's history.
   */
  public static UUID createId() {
    UUID random = UUID.randomUUID();
    return new UUID(
        System.currentTimeMillis() << 16 | 0x7000 | (random.getMostSignificantBits() & 0xfff),
        random.getLeastSignificantBits());
  }

  /** Returns a version 8 UUID that has neither a recovery key's form nor a payment request's. */
  public static UUID deriveLabelId(String label) {
    ByteBuffer words =
        ByteBuffer.wrap(Hashing.hashBytes(label.getBytes(StandardCharsets.UTF_8)).getArray());
    return new UUID(
        (words.getLong() & Long.MAX_VALUE & ~0xf000L) | 0x8000,
        (words.getLong() >>> 2) | Long.MIN_VALUE | 0x100);
  }

  /**
   * Returns the id under which a gateway sends the request with idempotencyKey. A version 7 UUID is
   * its own id. The mapping must never change, or a retry across an upgrade would pay again.
   */
  public static UUID deriveGatewayId(String idempotencyKey) {
    return VERSION_7_UUID.matcher(idempotencyKey).matches()
        ? UUID.fromString(idempotencyKey)
        : deriveLabelId("key:" + idempotencyKey);
  }

  /**
   * Returns the ids under which a gateway sends id as an Idempotency-Key, in lower and in upper
   * case. A request with id applies only if they are unused, and otherwise gets their outcome.
   */
  public static List<UUID> listAliases(UUID id) {
    if (id.version() == 8
        || GrantIds.mayBeInScope(id)
        || (id.version() == 7 && id.variant() == 2)) {
      return List.of();
    }
    return Stream.of(id.toString(), id.toString().toUpperCase(Locale.ROOT))
        .distinct()
        .map(RequestIds::deriveGatewayId)
        .toList();
  }

  /** Returns id, followed by its {@link #listAliases}. */
  public static List<UUID> listEquivalentIds(UUID id) {
    return prependId(id, listAliases(id));
  }

  static List<UUID> prependId(UUID id, List<UUID> aliases) {
    return aliases.isEmpty()
        ? List.of(id)
        : Stream.concat(Stream.of(id), aliases.stream()).toList();
  }

  /** Returns the precondition that aliases are unused, or null if there are none. */
  static @Nullable Precondition createPrecondition(List<UUID> aliases) {
    return aliases.isEmpty() ? null : new Precondition(0, aliases);
  }

  /**
   * Returns whether text is a UUID of a version that derivations produce. Such a key may be another
   * request's id, so it has no alias.
   */
  public static boolean mayBeDerivedId(String text) {
    return DERIVED_UUID.matcher(text).matches();
  }

  /** Returns true for every id of {@link #deriveLabelId}, and for 1 in 4 others of version 8. */
  static boolean mayBeLabelId(UUID id) {
    return id.version() == 8
        && id.getMostSignificantBits() >= 0
        && (id.getLeastSignificantBits() & 0x100) != 0;
  }

  /** Returns the id of a row of {@link Wallet#submitSplit}. */
  public static UUID deriveSplitRowId(UUID splitId, int rowIndex) {
    return deriveLabelId("row:" + splitId + ":" + rowIndex);
  }

  /** Returns the id of the request that is a batch's part. */
  public static UUID derivePartId(UUID batchUuid, int partIndex) {
    return deriveId(batchUuid, "part:" + partIndex);
  }

  /** Returns the id of one of recipient's slots in a batch. */
  static UUID deriveRowId(UUID batchUuid, Address recipient, BigInteger slotIndex) {
    return deriveRowId(batchUuid, recipient.toString(), slotIndex);
  }

  /** As above, for the text of an address, which costs more than the hash. */
  static UUID deriveRowId(UUID batchUuid, String recipient, BigInteger slotIndex) {
    return deriveId(batchUuid, "row:" + recipient + ":" + slotIndex);
  }

  /**
   * Returns the id of a refund of payer's payment that follows slot earlier ones, failed or not.
   */
  public static UUID deriveRefundId(UUID paymentId, Address payer, int slot) {
    return deriveId(paymentId, "refund:" + payer + (slot == 0 ? "" : ":" + slot));
  }

  /** Returns a slot's id, followed by its substitute if that id {@link #hasRecoveryPrefix}. */
  static List<UUID> listRefundIds(UUID paymentId, Address payer, int slot) {
    UUID id = deriveRefundId(paymentId, payer, slot);
    return hasRecoveryPrefix(id) ? List.of(id, deriveAlternateId(id)) : List.of(id);
  }

  /** Returns whether a refund of payer's payment with paymentId can have id. */
  public static boolean isRefundId(UUID id, UUID paymentId, Address payer) {
    for (int slot = 0; slot < AttemptSender.MAX_REFUND_SLOTS; slot++) {
      if (listRefundIds(paymentId, payer, slot).contains(id)) {
        return true;
      }
    }
    return false;
  }

  /** Returns the id of the payment of a payment request, after attempt earlier ones have failed. */
  static UUID deriveAttemptId(UUID requestId, int attempt) {
    return new UUID(
        requestId.getMostSignificantBits(), requestId.getLeastSignificantBits() ^ (attempt + 1));
  }

  /**
   * Returns the last byte of id if id has the form of a payment request's id (0) or of the id of an
   * attempt to pay one (1 to 255), and otherwise -1.
   */
  static int getAttemptNumber(UUID id) {
    return RequestTerms.isRequestId(removeAttemptNumber(id))
        ? (int) (id.getLeastSignificantBits() & 0xff)
        : -1;
  }

  /** Returns the id of the payment request that attemptId pays. */
  static UUID removeAttemptNumber(UUID attemptId) {
    return new UUID(
        attemptId.getMostSignificantBits(), attemptId.getLeastSignificantBits() & ~0xffL);
  }

  /** Returns whether only the recovery key may sign id, in a wallet that has one. */
  static boolean hasRecoveryPrefix(UUID id) {
    return id.equals(WalletKeys.createRecoveryId(id));
  }

  /** Returns the substitute for a refund's id that {@link #hasRecoveryPrefix}. */
  static UUID deriveAlternateId(UUID id) {
    return new UUID(id.getMostSignificantBits() & ~(1L << 56), id.getLeastSignificantBits());
  }

  /** Returns the id of the addition or removal of viewKey that follows slot earlier ones. */
  static UUID deriveViewKeyId(PublicKey viewKey, int slot) {
    return deriveId(VIEW_KEY_NAMESPACE, "view:" + viewKey + ":" + slot);
  }

  /** Returns the id of the request of recoveryKey that follows slot earlier ones. */
  static UUID deriveRecoveryId(PublicKey recoveryKey, int slot) {
    return deriveId(RECOVERY_NAMESPACE, "recovery:" + recoveryKey + ":" + slot);
  }

  /** Keeps the first 48 bits of parent, which are the time of a version 7 UUID. */
  static UUID deriveId(UUID parent, String label) {
    byte[] text = label.getBytes(StandardCharsets.UTF_8);
    byte[] input =
        ByteBuffer.allocate(16 + text.length)
            .putLong(parent.getMostSignificantBits())
            .putLong(parent.getLeastSignificantBits())
            .put(text)
            .array();
    ByteBuffer digest = ByteBuffer.wrap(Hashing.hashBytes(input).getArray());
    return new UUID(
        (parent.getMostSignificantBits() & ~0xffffL)
            | (parent.version() == 7 ? 0x7000 : 0x8000)
            | (digest.getLong() & 0xfff),
        (digest.getLong() & (-1L >>> 2)) | Long.MIN_VALUE);
  }
}
