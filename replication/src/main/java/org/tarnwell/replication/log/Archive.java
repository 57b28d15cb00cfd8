package org.tarnwell.replication.log;

import java.util.List;
import java.util.Objects;
import java.util.stream.LongStream;
import org.tarnwell.protocol.api.Answer;
import org.tarnwell.protocol.api.ProblemCode;
import org.tarnwell.protocol.chain.EpochRecord;
import org.tarnwell.protocol.update.Header;
import org.tarnwell.protocol.update.HeaderProof;
import org.tarnwell.protocol.update.QuorumProof.Certificate;
import org.tarnwell.protocol.update.Update;
import org.tarnwell.protocol.update.UpdateId;
import org.tarnwell.replication.context.NodeContext;
import org.tarnwell.replication.message.PeerMessage;
import org.tarnwell.replication.storage.LedgerLog;

/**
 * Serves a ledger's stored data to peers and auditors, also after the node has left the ledger. A
 * damaged update counts as absent, or one node's backfill could make all its peers drop their
 * stores.
 */
public final class Archive {
  private static final int MAX_BATCH_BYTES = 2 << 20;
  private static final int MAX_AUDIT_UPDATES = 64;

  private final NodeContext context;

  public Archive(NodeContext context) {
    this.context = context;
  }

  /** A replaced store serves the certified updates that the live one lacks. */
  public PeerMessage.Updates findUpdates(PeerMessage.FetchUpdates fetch) {
    LedgerEpochs epochs = new LedgerEpochs(context, fetch.ledger());
    LedgerLog live = new LedgerLog(context.store().getTolerantView(), fetch.ledger());
    PeerMessage.Updates page = readUpdates(live, fetch, live.getState().headHeight());
    if (!page.updates().isEmpty() && fetch.fromHeight() <= live.getState().certifiedHeight()) {
      return page;
    }
    return Stores.readReplacedStores(
            context.store(),
            store -> {
              LedgerLog log = new LedgerLog(store, fetch.ledger());
              return readUpdates(log, fetch, log.getState().certifiedHeight());
            })
        .filter(
            replaced ->
                !replaced.updates().isEmpty()
                    // The store may be that of another network.
                    && replaced.certificate() != null
                    && context.verifyProof(replaced.certificate())
                    && !epochs.isVoid(replaced.updates().getFirst().header().computeId()))
        .findFirst()
        .orElse(page);
  }

  private static PeerMessage.Updates readUpdates(
      LedgerLog log, PeerMessage.FetchUpdates fetch, long throughHeight) {
    int ledger = fetch.ledger();
    long fromHeight = fetch.fromHeight();
    LedgerLog.State state = log.getState();
    List<Update> updates = listUpdates(log, fromHeight, throughHeight, LedgerHead.WINDOW);
    Certificate certificate = log.findCertificate(state.certifiedHeight());
    if (updates.isEmpty()) {
      return new PeerMessage.Updates(ledger, updates, certificate);
    }
    long lastHeight = updates.getLast().header().height();
    List<Certificate> within = log.listCertificates(fromHeight, lastHeight, LedgerHead.WINDOW);
    if (!within.isEmpty()) {
      return new PeerMessage.Updates(ledger, updates, within.getLast());
    }
    // A peer executes a committed update only with the hash chain that proves it.
    HeaderProof proof = log.findHeaderProof(lastHeight);
    long endHeight = proof == null ? state.headHeight() : proof.certificate().header().height();
    List<Header> laterHeaders =
        LongStream.rangeClosed(lastHeight + 1, endHeight)
            .mapToObj(log::findHeader)
            .takeWhile(Objects::nonNull)
            .map(LedgerLog.SignedHeader::header)
            .toList();
    return new PeerMessage.Updates(
        ledger, updates, laterHeaders, proof == null ? certificate : proof.certificate());
  }

  private static List<Update> listUpdates(LedgerLog log, long from, long through, int maxCount) {
    if (from < 1 || from > through) {
      return List.of();
    }
    return log.listUpdates(from, Math.min(through, from + maxCount - 1), MAX_BATCH_BYTES);
  }

  public Answer getUpdates(int ledger, long fromHeight) {
    LedgerLog log = new LedgerLog(context.store().getTolerantView(), ledger);
    long finalHeight = Math.max(log.getState().certifiedHeight(), getStoredBaseHeight(log, ledger));
    List<Update> updates = listUpdates(log, fromHeight, finalHeight, MAX_AUDIT_UPDATES);
    if (finalHeight == 0 || (updates.isEmpty() && fromHeight <= finalHeight)) {
      return Answer.Problem.createProblem(
          ProblemCode.UNAVAILABLE, "this node lacks ledger=" + ledger + " at height=" + fromHeight);
    }
    return new Answer.UpdatePage(updates);
  }

  /**
   * Returns the height of the current epoch's start if log holds it, and otherwise 0. The chain
   * makes a freeze's base final before any certificate covers it.
   */
  private long getStoredBaseHeight(LedgerLog log, int ledger) {
    EpochRecord epoch = context.chain().findCurrentEpoch(ledger);
    UpdateId start = epoch == null ? null : epoch.start();
    if (start == null || start.epoch() == 0 || start.height() <= log.getState().certifiedHeight()) {
      return 0;
    }
    Update stored = log.findUpdate(start.height());
    return stored != null && stored.header().computeId().equals(start) ? start.height() : 0;
  }
}
