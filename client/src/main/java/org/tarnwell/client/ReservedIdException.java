package org.tarnwell.client;

import java.util.UUID;

/** The caller's id is unused, and has a form that no payment may have. Nothing was sent. */
public final class ReservedIdException extends IllegalArgumentException {
  static final String OF_PAYMENT_REQUEST =
      "belongs to a payment request, which may be paid already; repeat that payment with payRequest or --request";
  static final String OF_RECOVERY_KEY =
      "starts with ffffffff-ffff, which only the wallet's recovery key may sign";
  static final String OF_GRANT =
      "belongs to an open grant or hold, whose key alone may sign it; choose another id";

  ReservedIdException(UUID id, String reason) {
    super("id=" + id + " " + reason);
  }
}
