package org.tarnwell.replication.repair;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.tarnwell.ledger.Execution;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.update.Entry;
import org.tarnwell.protocol.update.Result;
import org.tarnwell.protocol.update.UpdateEvidence.DeliveryProof;
import org.tarnwell.replication.log.LedgerHead;
import org.tarnwell.replication.message.PeerMessage;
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

  /** Forgets the deliveries above the log's head. */
  public void onUndone() {
    uncommitted.removeIf(delivery -> delivery.height() > log.getHeight());
  }

  private void takeCommitted() {
    while (!uncommitted.isEmpty() && uncommitted.getFirst().height() <= log.getFinalHeight()) {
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
                createKey(log.getLedgerId(), source),
                new DeliveryProof(delivery.proof(), delivery.laterMessages())));
    unstored.clear();
  }

  /** Answers from the store alone, so that a node that has left the ledger answers too. */
  public static @Nullable PeerMessage findVoidHead(Rows rows, PeerMessage.FetchVoidHead request) {
    DeliveryProof stored =
        rows.findRow(DeliveryProof.class, createKey(request.ledger(), request.peerLedger()));
    if (stored == null || !(stored.proof().result() instanceof Result.ChannelHead head)) {
      return null;
    }
    List<Hash> hashes = stored.laterMessages();
    long laterCount = head.sequence() - request.inboundSequence();
    return laterCount < 0 || laterCount > hashes.size()
        ? null
        : new PeerMessage.VoidHeadProof(
            request.peerLedger(),
            request.ledger(),
            stored.proof(),
            hashes.subList(hashes.size() - (int) laterCount, hashes.size()));
  }

  private static byte[] createKey(int ledger, int source) {
    return Table.SOURCE_PROOF.createKey(ledger, source);
  }
}
