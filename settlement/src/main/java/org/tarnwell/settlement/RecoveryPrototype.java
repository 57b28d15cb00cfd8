package org.tarnwell.settlement;

import java.util.HashMap;
import java.util.Map;
import org.tarnwell.protocol.update.UpdateId;

/** Prototype: replaces the transaction. The keys are ledger ids. */
public final class RecoveryPrototype {
  public static final Map<Integer, UpdateId> BASES = new HashMap<>();

  private RecoveryPrototype() {}
}
