package org.tarnwell.protocol.chain;

import org.tarnwell.protocol.crypto.PublicKey;

/**
 * A registry row. The key identifies the node, its chain account and its wallets.
 *
 * @param peerAddress host:port
 * @param stakedLedgerCount the ledgers that it operates with stake
 * @param seatCount its seats in forming, registered, active and frozen epochs, one per ledger
 */
public record OperatorRecord(
    int id,
    PublicKey key,
    String peerAddress,
    String apiUrl,
    boolean convicted,
    int stakedLedgerCount,
    int seatCount) {
  /** Returns whether the operator may hold a seat. */
  public boolean isEligible() {
    return !convicted && stakedLedgerCount > 0;
  }
}
