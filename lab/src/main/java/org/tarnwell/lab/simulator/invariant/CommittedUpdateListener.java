package org.tarnwell.lab.simulator.invariant;

import java.util.List;
import org.tarnwell.protocol.update.Result;
import org.tarnwell.protocol.update.Update;

/** Receives each ledger's committed updates, once and in order of height. */
public interface CommittedUpdateListener {
  void onCommitted(Update update, List<Result> results);
}
