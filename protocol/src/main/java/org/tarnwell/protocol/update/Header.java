package org.tarnwell.protocol.update;

import org.tarnwell.protocol.crypto.Domain;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.crypto.Hashing;
import org.tarnwell.protocol.encoding.Since;

/**
 * The summary of one update. Heights start at 1 and continue across epochs. Epoch 0 holds only the
 * unsigned genesis updates.
 *
 * @param readsRoot the Merkle root of the body's read nonces
 * @param handoverEpoch the registered epoch that follows this update; 0 if it is no handover
 * @param timeMillis Unix time, which never decreases; 0 in epoch 0 and in format 1
 */
@Domain(8)
public record Header(
    int ledger,
    int epoch,
    long height,
    Hash parent,
    long chainHeight,
    Hash bodyHash,
    Hash resultsRoot,
    Hash stateRoot,
    Hash readsRoot,
    Totals totals,
    int handoverEpoch,
    @Since(2) long timeMillis) {
  /** Creates a header of format 1. */
  public Header(
      int ledger,
      int epoch,
      long height,
      Hash parent,
      long chainHeight,
      Hash bodyHash,
      Hash resultsRoot,
      Hash stateRoot,
      Hash readsRoot,
      Totals totals,
      int handoverEpoch) {
    this(
        ledger,
        epoch,
        height,
        parent,
        chainHeight,
        bodyHash,
        resultsRoot,
        stateRoot,
        readsRoot,
        totals,
        handoverEpoch,
        0);
  }

  public UpdateId computeId() {
    return new UpdateId(ledger, epoch, height, Hashing.hashRecord(this));
  }
}
