package org.tarnwell.protocol.chain;

import org.tarnwell.protocol.crypto.Domain;

/** A participant's request for the epoch after epoch. */
@Domain(81)
public record EpochRequest(int ledger, int epoch, int signer, Kind kind) {
  /** The order is part of the wire format. */
  public enum Kind {
    /** The operator vacates the ledger without blame. */
    RESIGN,
    /** The signer cannot sign in epoch, because it lost its disk or froze alone. */
    RENEW
  }
}
