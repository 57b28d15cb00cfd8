package org.tarnwell.lab.simulator.invariant;

import java.util.List;
import org.tarnwell.protocol.update.Result;
import org.tarnwell.protocol.update.Update;

/** Receives each ledger's saved updates, once and in order of height. */
public interface SavedUpdateListener {
  void onSaved(Update update, List<Result> results);
}
