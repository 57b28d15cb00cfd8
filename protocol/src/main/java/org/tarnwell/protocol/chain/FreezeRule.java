package org.tarnwell.protocol.chain;

/** Selects the freeze rule of format 4 on the chain and on the nodes. */
public final class FreezeRule {
  /**
   * Whether only endorsements or a declaration close a report window, so that no timeout voids a
   * commit. Turn it on once nodes echo, acknowledge locks, witness and endorse: without those a
   * ledger would stay frozen (journal/endorsed-bases.md).
   */
  public static final boolean IS_ENDORSED = true;

  private FreezeRule() {}
}
