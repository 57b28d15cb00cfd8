package org.tarnwell.protocol.chain;

import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.crypto.PublicKey;
import org.tarnwell.protocol.encoding.Since;

/**
 * A registry row.
 *
 * @param key the node's key
 * @param peerAddress host:port
 * @param stakedLedgerCount the ledgers that it operates with a full stake
 * @param seatCount its seats in forming, registered, active and frozen epochs, one per ledger
 * @param account the key that holds its money, if that is not key
 * @param absent whether it let a removal expire and has not proven its presence since
 */
public record OperatorRecord(
    int id,
    PublicKey key,
    String peerAddress,
    String apiUrl,
    boolean convicted,
    int stakedLedgerCount,
    int seatCount,
    @Since(2) @Nullable PublicKey account,
    @Since(2) boolean absent) {
  public OperatorRecord(
      int id,
      PublicKey key,
      String peerAddress,
      String apiUrl,
      boolean convicted,
      int stakedLedgerCount,
      int seatCount) {
    this(id, key, peerAddress, apiUrl, convicted, stakedLedgerCount, seatCount, null, false);
  }

  /** Returns the key of its chain account and of its wallets. */
  public PublicKey getAccountKey() {
    return account == null ? key : account;
  }

  /** Returns whether the chain may draw the operator for a seat. */
  public boolean isEligible() {
    return !convicted && !absent && stakedLedgerCount > 0;
  }

  public OperatorRecord withStanding(boolean isConvicted, boolean isAbsent) {
    return new OperatorRecord(
        id, key, peerAddress, apiUrl, isConvicted, stakedLedgerCount, seatCount, account, isAbsent);
  }
}
