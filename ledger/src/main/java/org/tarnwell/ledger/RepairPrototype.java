package org.tarnwell.ledger;

import java.util.HashMap;
import java.util.Map;
import org.tarnwell.protocol.update.Entry;

/** Prototype: replaces the peer messages. The keys are ledger ids. */
public final class RepairPrototype {
  public static final Map<Integer, Entry.ChannelRepair> REPAIRS = new HashMap<>();

  private RepairPrototype() {}
}
