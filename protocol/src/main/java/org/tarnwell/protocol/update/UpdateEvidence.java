package org.tarnwell.protocol.update;

import java.util.List;
import org.tarnwell.protocol.crypto.Domain;
import org.tarnwell.protocol.crypto.Hash;

/**
 * The part of a body of format 4 that matters only until the update commits.
 *
 * @param proofs one for each {@link Entry.Delivery}, in order
 */
@Domain(91)
public record UpdateEvidence(List<DeliveryProof> proofs, List<ReadNonce> nonces) {
  /** What an {@link Entry.PrunedDelivery} omits. */
  public record DeliveryProof(ResultProof proof, List<Hash> laterMessages) {}

  boolean isEmpty() {
    return proofs.isEmpty() && nonces.isEmpty();
  }
}
