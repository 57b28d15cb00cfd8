package org.tarnwell.replication.message;

import org.tarnwell.protocol.crypto.Domain;
import org.tarnwell.protocol.update.UpdateId;

/**
 * A member's claim that it has read back and verified its ledger's updates, results and
 * certificates from the genesis through verifiedHeight, and that they include update.
 *
 * @param recipient the former participant that asked, with nonce
 */
@Domain(140)
public record HistoryStatement(int recipient, long nonce, UpdateId update, long verifiedHeight) {}
