package org.tarnwell.client;

import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * What a history entry belongs to, by the ids that the wallet's user was shown. A refund also has
 * the request and batch of the payment that it refunds.
 *
 * @param request the id of the payment request
 * @param batch the UUID of the wallet's own batch or split
 * @param batchName the name that the user gave that batch, unless it is a UUID or has over 128
 *     bytes
 * @param refundedPayment the id of the refunded or returned payment, or of the request that it paid
 */
public record EntryOrigin(
    @Nullable UUID request,
    @Nullable UUID batch,
    @Nullable String batchName,
    @Nullable UUID refundedPayment) {
  public static final EntryOrigin NONE = new EntryOrigin(null, null, null, null);

  static EntryOrigin createForRequest(@Nullable UUID request) {
    return new EntryOrigin(request, null, null, null);
  }

  /** Another client may have stored no batchId, or an invalid one. */
  static EntryOrigin createForPart(UUID partId, @Nullable String batchId) {
    try {
      UUID batch = batchId == null ? partId : BatchIds.deriveBatchUuid(batchId);
      return new EntryOrigin(
          null, batch, batch.toString().equalsIgnoreCase(batchId) ? null : batchId, null);
    } catch (IllegalArgumentException _) {
      return new EntryOrigin(null, partId, batchId, null);
    }
  }

  /** Returns the origin of a refund of the payment that has paymentId and this origin. */
  EntryOrigin createRefundOrigin(UUID paymentId) {
    boolean isRequestPayment = request != null && refundedPayment == null;
    return new EntryOrigin(request, batch, batchName, isRequestPayment ? request : paymentId);
  }
}
