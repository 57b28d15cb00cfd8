package org.tarnwell.protocol.api;

import java.util.List;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.update.QuorumProof;

/**
 * What one node's stores, including the replaced ones, hold of a ledger beyond its certificates.
 *
 * @param proofs the last certificate and handover of each store
 * @param links the uncertified and the dropped updates
 * @param confirmedUpdates those of them whose requests the node has accepted by the tags of format
 *     4
 */
public record Offer(List<QuorumProof> proofs, List<UpdateLink> links, List<Hash> confirmedUpdates) {
  public static final Offer EMPTY = new Offer(List.of(), List.of(), List.of());
}
