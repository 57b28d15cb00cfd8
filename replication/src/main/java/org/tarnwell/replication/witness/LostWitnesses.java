package org.tarnwell.replication.witness;

import java.util.HashSet;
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
  private final Set<Integer> witnesses = new HashSet<>();
  private @Nullable WitnessSet set;

  public LostWitnesses(ChainView chain, EpochRecord epoch) {
    this.chain = chain;
    this.epoch = epoch;
  }

  public void onNotice(int peer) {
    set = chain.findWitnessSet(epoch.ledger(), epoch.epoch());
    if (set != null && set.witnesses().contains(peer)) {
      witnesses.add(peer);
    }
  }

  /** Returns whether they are over half of the failures that a write tolerates. */
  public boolean isRenewalDue() {
    return set != null
        && chain.getHeight() >= set.assignedAt() + MIN_RENEWAL_AGE_BLOCKS
        && 2 * witnesses.size() > set.witnesses().size() - set.writeThreshold();
  }
}
