package org.tarnwell.replication.repair;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.tarnwell.ledger.Execution;
import org.tarnwell.protocol.update.Entry;
import org.tarnwell.protocol.update.Result;
import org.tarnwell.protocol.update.UpdateEvidence.DeliveryProof;
import org.tarnwell.replication.log.LedgerHead;
import org.tarnwell.replication.storage.Rows;
import org.tarnwell.replication.storage.Table;

/**
 * Keeps the proof of each source's newest committed delivery, which the log soon trims. If the
 * source loses that update, only this proof shows that it sent the messages.
 */
public final class SourceProofs {
  private record Uncommitted(long height, Entry.Delivery delivery) {}

  private final Rows rows;
  private final LedgerHead log;
  private final Deque<Uncommitted> uncommitted = new ArrayDeque<>();
  private final Map<Integer, Entry.Delivery> unstored = new TreeMap<>();

  public SourceProofs(Rows rows, LedgerHead log) {
    this.rows = rows;
    this.log = log;
  }

  /** Handles an update that has been executed, for the first time or in a replay. */
  public void onExecuted(Execution execution) {
    takeCommitted();
    for (Entry entry : execution.body().entries()) {
      if (entry instanceof Entry.Delivery delivery) {
        uncommitted.add(new Uncommitted(execution.id().height(), delivery));
      }
    }
  }

  /** Forgets the uncommitted deliveries, before a replay or after the state's replacement. */
  public void discardUncommitted() {
    uncommitted.clear();
  }

  private void takeCommitted() {
    while (!uncommitted.isEmpty() && uncommitted.getFirst().height() <= log.getCertifiedHeight()) {
      Entry.Delivery delivery = uncommitted.removeFirst().delivery();
      unstored.put(delivery.getSource(), delivery);
    }
  }

  /** Writes at most one row per source, however many deliveries it had since the last call. */
  public void storeProofs() {
    takeCommitted();
    unstored.forEach(
        (source, delivery) ->
            rows.putRow(
                DeliveryProof.class,
                createKey(source),
                new DeliveryProof(delivery.proof(), delivery.laterMessages())));
    unstored.clear();
  }

  /** Returns a proof whose laterMessages start after inboundSequence, or null. */
  @Nullable DeliveryProof findProof(int source, long inboundSequence) {
    storeProofs();
    DeliveryProof stored = rows.findRow(DeliveryProof.class, createKey(source));
    if (stored == null || !(stored.proof().result() instanceof Result.ChannelHead head)) {
      return null;
    }
    long laterCount = head.sequence() - inboundSequence;
    int storedCount = stored.laterMessages().size();
    return laterCount < 0 || laterCount > storedCount
        ? null
        : new DeliveryProof(
            stored.proof(),
            List.copyOf(
                stored.laterMessages().subList(storedCount - (int) laterCount, storedCount)));
  }

  private byte[] createKey(int source) {
    return Table.SOURCE_PROOF.createKey(log.getLedgerId(), source);
  }
}
