package org.tarnwell.replication.witness;

import java.util.Collections;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.chain.EpochRecord;
import org.tarnwell.protocol.chain.WitnessSet;
import org.tarnwell.replication.chain.ChainView;

/** The witnesses that have lost their state of an epoch, which the chain cannot see. */
public final class LostWitnesses {
  /** A notice proves nothing, so this bounds the renewals that dishonest witnesses can cause. */
  public static final int MIN_RENEWAL_AGE_BLOCKS = 100;

  private final ChainView chain;
  private final EpochRecord epoch;
  private final Map<Integer, Long> noticeHeights;
  private final Set<Integer> witnesses = new HashSet<>();
  private @Nullable WitnessSet set;

  private boolean isEarlyRenewalDue;

  /** noticeHeights outlasts the epoch, and has the height of each witness's last early renewal. */
  public LostWitnesses(ChainView chain, EpochRecord epoch, Map<Integer, Long> noticeHeights) {
    this.noticeHeights = noticeHeights;
    this.chain = chain;
    this.epoch = epoch;
  }

  public void onNotice(int peer) {
    set = chain.findWitnessSet(epoch.ledger(), epoch.epoch());
    if (set != null && set.witnesses().contains(peer)) {
      witnesses.add(peer);
      Long lastHeight = noticeHeights.get(peer);
      // If members are witnesses too, a failed minority already uses most of a read's tolerance.
      if (!Collections.disjoint(set.witnesses(), epoch.listMembers())
          && (lastHeight == null || chain.getHeight() >= lastHeight + MIN_RENEWAL_AGE_BLOCKS)) {
        noticeHeights.put(peer, chain.getHeight());
        isEarlyRenewalDue = true;
      }
    }
  }

  /**
   * Returns whether a notice has made it due, or they are over half of the failures that a write
   * tolerates.
   */
  public boolean isRenewalDue() {
    return isEarlyRenewalDue
        || (set != null
            && chain.getHeight() >= set.assignedAt() + MIN_RENEWAL_AGE_BLOCKS
            && 2 * witnesses.size() > set.witnesses().size() - set.writeThreshold());
  }
}
