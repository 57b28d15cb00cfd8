package org.tarnwell.replication.log;

import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.update.Header;
import org.tarnwell.protocol.update.QuorumProof.Certificate;
import org.tarnwell.protocol.update.UpdateId;

/** What the signing rules may know about a ledger's log. */
public interface LogView {
  UpdateId getId();

  /** Returns null above the head, and below a snapshot whose history is not yet backfilled. */
  @Nullable UpdateId findId(long height);

  @Nullable Header findHeader(long height);

  long getCertifiedHeight();

  @Nullable Certificate findCertificate();

  /** Returns the height up to which every signature in the log has been checked or is committed. */
  long getCheckedHeight();
}
