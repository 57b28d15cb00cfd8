package org.tarnwell.protocol.wallet;

import java.util.List;
import java.util.UUID;

/**
 * What the signer of a request has read, and relies on. If it no longer holds, the ledger saves a
 * cancellation under the request's id.
 *
 * @param epoch the last epoch that may execute the request, or 0 for any. Only a later epoch can
 *     start from a base that voids what the signer has read
 * @param unusedIds other ids of the same instruction, which the replay window must not contain
 */
public record Precondition(int epoch, List<UUID> unusedIds) {
  public static final int MAX_UNUSED_IDS = 2;

  public Precondition {
    if (epoch < 0) {
      throw new IllegalArgumentException("epoch=" + epoch + " must not be negative");
    }
    if (unusedIds.size() > MAX_UNUSED_IDS) {
      throw new IllegalArgumentException(
          "unusedIds has %d items, expected at most %d"
              .formatted(unusedIds.size(), MAX_UNUSED_IDS));
    }
    unusedIds = List.copyOf(unusedIds);
  }
}
