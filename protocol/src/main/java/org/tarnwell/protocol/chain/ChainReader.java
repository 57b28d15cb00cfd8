package org.tarnwell.protocol.chain;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.update.Update;

/** The chain's records, block hashes and past vault events: all that a ledger executes against. */
public interface ChainReader extends ChainRecords {
  /** Returns the ledger's events in blocks afterHeight + 1 to throughHeight, in order. */
  List<VaultEvent> listVaultEvents(int ledger, long afterHeight, long throughHeight);

  /** Returns null above the tip, and for a block that a release before format 4 has discarded. */
  @Nullable Hash findBlockHash(long height);

  /** Returns whether update names another block at its chain height than this chain has. */
  default boolean conflictsWith(Update update) {
    Hash named = update.body().blockHash();
    Hash own = named == null ? null : findBlockHash(update.header().chainHeight());
    return own != null && !own.equals(named);
  }
}
