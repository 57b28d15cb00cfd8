package org.tarnwell.protocol.api;

import java.util.List;
import java.util.UUID;
import org.tarnwell.protocol.crypto.Domain;
import org.tarnwell.protocol.encoding.Since;
import org.tarnwell.protocol.encoding.Tag;
import org.tarnwell.protocol.update.UpdateId;
import org.tarnwell.protocol.wallet.Address;

/** What a member signs about its own log. A majority of one quorum includes an honest signer. */
public sealed interface Statement {
  /**
   * No update up to a committed one with this chainHeight holds a result of wallet for any of ids.
   *
   * @param heldLedgers the peers of the channels that await a repair, which may still repeat a lost
   *     payment under one of ids
   */
  @Tag(1)
  @Domain(63)
  record Absence(
      Address wallet, long chainHeight, List<UUID> ids, @Since(4) List<Integer> heldLedgers)
      implements Statement {
    public Absence(Address wallet, long chainHeight, List<UUID> ids) {
      this(wallet, chainHeight, ids, List.of());
    }
  }

  /** The update is committed in the signer's log. */
  @Tag(2)
  @Domain(64)
  record Commit(UpdateId update) implements Statement {}

  /** Whether any block through chainHeight has resumed ledger from a declared base. */
  @Tag(3)
  @Domain(198)
  record Declaration(int ledger, long chainHeight, boolean hasDeclaredBase) implements Statement {}
}
