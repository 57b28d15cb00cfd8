package org.tarnwell.protocol.chain;

import java.util.List;

/** The chain's records and past vault events, which is all that a ledger executes against. */
public interface ChainReader extends ChainRecords {
  /** Returns the ledger's events in blocks afterHeight + 1 to throughHeight, in order. */
  List<VaultEvent> listVaultEvents(int ledger, long afterHeight, long throughHeight);
}
