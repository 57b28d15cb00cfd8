package org.tarnwell.client;

import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.wallet.Address;

/**
 * One row of {@link Wallet#sendBatch}.
 *
 * @param id null to derive it from the batch's id and the recipient
 */
public record Payment(Address recipient, long amount, String memo, @Nullable UUID id) {
  public Payment(Address recipient, long amount, String memo) {
    this(recipient, amount, memo, null);
  }
}
