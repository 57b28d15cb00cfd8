package org.tarnwell.protocol.chain;

import java.util.List;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.encoding.Since;
import org.tarnwell.protocol.update.UpdateId;

/**
 * The decisions of a closed report window.
 *
 * @param seed zero since format 2
 * @param ranking the candidates to succeed the operator; empty unless the ledger is vacated
 * @param retainedMembers the members that keep their seats
 */
public record TakeoverOutcome(
    long closedAt,
    UpdateId base,
    Verdict verdict,
    Hash seed,
    List<Integer> ranking,
    List<Integer> retainedMembers,
    @Since(4) BaseSource baseSource) {
  /** What selected the base. The order is part of the wire format. */
  public enum BaseSource {
    /** The reports that arrived within the window; only before format 4. */
    TIMEOUT,
    ENDORSEMENTS,
    /** The intact reports of all members. */
    ALL_REPORTS,
    /** A {@link Recovery} or a declaration, which may omit commits. */
    DECLARATION
  }

  /** Creates an outcome of a format before 4. */
  public TakeoverOutcome(
      long closedAt,
      UpdateId base,
      Verdict verdict,
      Hash seed,
      List<Integer> ranking,
      List<Integer> retainedMembers) {
    this(closedAt, base, verdict, seed, ranking, retainedMembers, BaseSource.TIMEOUT);
  }
}
