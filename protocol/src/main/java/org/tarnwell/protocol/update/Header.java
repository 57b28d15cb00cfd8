package org.tarnwell.protocol.update;

import org.tarnwell.protocol.crypto.Domain;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.crypto.Hashing;

/**
 * The summary of one update. Heights start at 1 and continue across epochs. Epoch 0 holds only the
 * unsigned genesis updates.
 *
 * @param readsRoot the Merkle root of the body's read nonces
 * @param handoverEpoch the registered epoch that follows this update; 0 if it is no handover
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
    int handoverEpoch) {
  public UpdateId computeId() {
    return new UpdateId(ledger, epoch, height, Hashing.hashRecord(this));
  }
}
