package org.tarnwell.replication.witness;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.chain.EpochRecord;
import org.tarnwell.protocol.chain.SignedReport;
import org.tarnwell.protocol.chain.WitnessSet;
import org.tarnwell.replication.context.NodeContext;
import org.tarnwell.replication.message.LockId;
import org.tarnwell.replication.message.PeerMessage;

/** Reads the highest lock of a frozen epoch from its witnesses. */
public final class WitnessReader {
  private final NodeContext context;
  private final EpochRecord epoch;
  private final Set<Integer> answeredWitnesses = new HashSet<>();
  private @Nullable LockId highestLock;

  public WitnessReader(NodeContext context, EpochRecord epoch) {
    this.context = context;
    this.epoch = epoch;
  }

  private @Nullable WitnessSet findSet() {
    return context.chain().findWitnessSet(epoch.ledger(), epoch.epoch());
  }

  /**
   * Asks the awaited witnesses. reports are a majority's, or none if the chain shows the freeze.
   */
  public void requestLocks(List<SignedReport> reports) {
    PeerMessage read = new PeerMessage.ReadLock(epoch.ledger(), epoch.epoch(), reports);
    listAwaitedWitnesses().forEach(witness -> context.sendMessage(witness, read));
  }

  /** Counts the first answer of each witness. One with an invalid lock counts as empty. */
  public void onAnswer(int peer, @Nullable LockId lock) {
    if (!listAwaitedWitnesses().contains(peer)) {
      return;
    }
    answeredWitnesses.add(peer);
    if (lock != null
        && (highestLock == null || lock.update().height() > highestLock.update().height())
        && lock.isValid(epoch, context.settings().verifier())) {
      highestLock = lock;
    }
  }

  /** Returns whether an honest witness among those that have answered is in every write quorum. */
  public boolean hasReadQuorum() {
    WitnessSet set = findSet();
    return set != null && answeredWitnesses.size() >= set.readThreshold();
  }

  /** Returns the highest verified lock among the answers. */
  public @Nullable LockId findHighestLock() {
    return highestLock;
  }

  /** Returns the witnesses that have not answered. */
  public List<Integer> listAwaitedWitnesses() {
    WitnessSet set = findSet();
    return set == null
        ? List.of()
        : set.witnesses().stream().filter(witness -> !answeredWitnesses.contains(witness)).toList();
  }
}
