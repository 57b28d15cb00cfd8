package org.tarnwell.settlement;

/** Orders one ledger's withdrawals, in the mempool and in its nodes (journal/block-space.md). */
public final class PayoutWeight {
  private PayoutWeight() {}

  /**
   * Returns amount multiplied by its age in blocks at chainHeight, so that neither smaller earlier
   * withdrawals nor larger later ones delay it without bound. The highest weight is paid first.
   */
  public static double computeWeight(long amount, long entryChainHeight, long chainHeight) {
    return amount * (1 + Math.max(0, (double) chainHeight - entryChainHeight));
  }
}
