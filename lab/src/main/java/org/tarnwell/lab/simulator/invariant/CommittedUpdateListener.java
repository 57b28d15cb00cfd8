package org.tarnwell.lab.simulator.invariant;

import java.util.List;
import org.tarnwell.protocol.update.Result;
import org.tarnwell.protocol.update.Update;

/** Receives each ledger's committed updates, once and in order of height. */
public interface CommittedUpdateListener {
  void onCommitted(Update update, List<Result> results);

  /**
   * Undoes the newest {@link #onCommitted} of a ledger, whose update a declared base has voided.
   */
  void onVoided(Update update, List<Result> results);
}
