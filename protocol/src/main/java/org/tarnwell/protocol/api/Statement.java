package org.tarnwell.protocol.api;

import java.util.List;
import java.util.UUID;
import org.tarnwell.protocol.crypto.Domain;
import org.tarnwell.protocol.encoding.Tag;
import org.tarnwell.protocol.update.UpdateId;
import org.tarnwell.protocol.wallet.Address;

/** What a member signs about its own log. A majority of one quorum includes an honest signer. */
public sealed interface Statement {
  /**
   * No update up to a committed one with this chainHeight holds a result of wallet for any of ids.
   */
  @Tag(1)
  @Domain(63)
  record Absence(Address wallet, long chainHeight, List<UUID> ids) implements Statement {}

  /** The update is committed in the signer's log. */
  @Tag(2)
  @Domain(64)
  record Commit(UpdateId update) implements Statement {}
}
