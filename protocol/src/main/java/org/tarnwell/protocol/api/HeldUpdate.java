package org.tarnwell.protocol.api;

import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.update.Header;
import org.tarnwell.protocol.update.HeaderProof;
import org.tarnwell.protocol.update.UpdateId;

/**
 * The highest committed update of a ledger in one node's store, and what else the node holds.
 *
 * @param operator the node's registry id
 * @param header null if the node holds no such update
 * @param proof null if the chain records header as the start or end of an epoch
 * @param head the last update of its log, committed or not
 * @param storedHeight the highest update, committed or not, in this store or a replaced one
 * @param selection null unless the node is selecting a base
 */
public record HeldUpdate(
    int operator,
    @Nullable Header header,
    @Nullable HeaderProof proof,
    UpdateId head,
    long storedHeight,
    Offer offer,
    @Nullable SelectionStatus selection) {
  public UpdateId computeId(int ledger) {
    return header == null ? UpdateId.createOrigin(ledger) : header.computeId();
  }
}
