package org.tarnwell.replication.sync;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.tarnwell.protocol.chain.EpochRecord;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.crypto.MerkleTree;
import org.tarnwell.protocol.update.ExecutedUpdate;
import org.tarnwell.protocol.update.Header;
import org.tarnwell.protocol.update.QuorumProof;
import org.tarnwell.protocol.update.Result;
import org.tarnwell.protocol.update.Update;
import org.tarnwell.protocol.update.UpdateId;
import org.tarnwell.replication.context.NodeContext;
import org.tarnwell.replication.host.DiskLevel;
import org.tarnwell.replication.log.Archive;
import org.tarnwell.replication.log.LedgerHead;
import org.tarnwell.replication.message.PeerMessage;
import org.tarnwell.replication.storage.LedgerLog;
import org.tarnwell.replication.storage.ResultStore;

/** Fetches, newest first, the history that a snapshot skipped. */
public final class Backfill {
  /** A batch is followed by a pause this many times as long, which is left to the live work. */
  private static final int PAUSE_FACTOR = 15;

  private static final long MIN_PAUSE_MICROS = 10_000;

  /** A leader holds a certificate for each update; checking them all would double the work. */
  private static final int CERTIFICATE_STRIDE = 12;

  /** A peer's turn ends after this many ticks, so that a slow one delays only its own share. */
  private static final int TURN_TICKS = 2 * NodeContext.TICKS_PER_BLOCK;

  /**
   * A peer's turn also ends after this many updates without a certificate. A proof carries every
   * header up to the next certificate, so omitted certificates make proofs long.
   */
  private static final int MAX_UPDATES_WITHOUT_CERTIFICATE = 2 * LedgerHead.WINDOW;

  private final NodeContext context;
  private final LedgerHead log;
  private final LogWriter writer;
  private final UpdateRepair repair;
  private final TimeoutScale scale = new TimeoutScale();
  private int holderCount;
  private int attemptCount;
  private int peer = -1;
  private long requestedAtMicros;
  private int turnTickCount;
  private long updatesWithoutCertificate;

  public Backfill(NodeContext context, LedgerHead log, LogWriter writer) {
    this.context = context;
    this.log = log;
    this.writer = writer;
    repair = new UpdateRepair(context, log);
  }

  public void onTick() {
    repair.onTick();
    boolean hasTimedOut =
        peer >= 0
            && context.getTimeMicros() - requestedAtMicros
                >= 2 * context.getTickMicros() * scale.getFactor();
    if (hasTimedOut) {
      scale.recordTimeout(holderCount);
    }
    if (hasTimedOut || peer < 0 || ++turnTickCount >= TURN_TICKS * scale.getFactor()) {
      endTurn();
      requestPage();
    }
  }

  private void endTurn() {
    attemptCount++;
    turnTickCount = 0;
    updatesWithoutCertificate = 0;
    peer = -1;
  }

  private void requestPage() {
    long height = log.getStorage().getState().backfillHeight();
    if (height == 0 || log.isClosed() || context.store().getDiskLevel() != DiskLevel.NORMAL) {
      scale.resetFactor();
      return;
    }
    if (peer < 0) {
      // After a quick series of epochs, only the members of that time may hold an old update.
      Header child = log.findHeader(Math.min(height + 1, log.getHeight()));
      List<Integer> holders = log.getEpochs().listHolders(child == null ? 1 : child.epoch());
      holderCount = holders.size();
      peer = holders.get(Math.floorMod(attemptCount, holderCount));
    }
    requestedAtMicros = context.getTimeMicros();
    context.sendMessage(peer, new PeerMessage.FetchHistory(log.getLedgerId(), height));
  }

  public void onHistory(int sender, PeerMessage.History history) {
    if (history.updates().size() > Archive.MAX_HISTORY_UPDATES) {
      return;
    }
    repair.onHistory(sender, history);
    if (sender != peer) {
      scale.recordLateResponse();
      return;
    }
    long startMicros = context.getTimeMicros();
    LedgerLog storage = log.getStorage();
    Set<Header> stored = new HashSet<>();
    for (ExecutedUpdate executed : history.updates()) {
      MerkleTree tree = ResultStore.createTree(executed.results());
      if (storage.getState().backfillHeight() == 0
          || !isExpected(context, executed, tree, storage.getState().backfillHash())) {
        break;
      }
      storage.backfillUpdate(executed, tree);
      stored.add(executed.update().header());
    }
    boolean progressed = !stored.isEmpty();
    updatesWithoutCertificate += stored.size();
    long nextHeight = 0;
    for (QuorumProof.Certificate certificate : history.certificates()) {
      if (certificate.header().height() >= nextHeight
          && stored.remove(certificate.header())
          && context.verifyProof(certificate)) {
        nextHeight = certificate.header().height() + CERTIFICATE_STRIDE;
        updatesWithoutCertificate =
            Math.min(
                updatesWithoutCertificate,
                certificate.header().height() - storage.getState().backfillHeight());
        if (certificate.header().height() > log.getCertifiedHeight()) {
          writer.addCertificate(certificate);
        } else {
          storage.addCertificate(certificate);
        }
      }
    }
    if (updatesWithoutCertificate > MAX_UPDATES_WITHOUT_CERTIFICATE) {
      endTurn();
    }
    if (progressed) {
      scale.startRound();
      requestedAtMicros = context.getTimeMicros();
      long pauseMicros =
          Math.max(MIN_PAUSE_MICROS, PAUSE_FACTOR * (requestedAtMicros - startMicros));
      context
          .host()
          .scheduleTask(Math.min(pauseMicros, context.getTickMicros()), this::requestPage);
    }
  }

  /** Returns whether executed is a whole copy of the update whose header has headerHash. */
  static boolean isExpected(
      NodeContext context, ExecutedUpdate executed, MerkleTree resultsTree, Hash headerHash) {
    Update update = executed.update();
    UpdateId id = update.header().computeId();
    if (!id.hash().equals(headerHash)
        // A redacted entry has its full form's hash, but cannot be indexed or served.
        || executed.results().stream().anyMatch(Result.RedactedEntry.class::isInstance)
        || !resultsTree.getRoot().equals(update.header().resultsRoot())) {
      return false;
    }
    EpochRecord epoch = context.chain().findEpoch(update.header().ledger(), id.epoch());
    // The signature of a trimmed update is not stored.
    return update.hasMatchingCore()
        && (id.epoch() == 0
            || update.body().blockHash() != null
            || (epoch != null
                && context.findProposal(
                        update.header(), update.signature(), epoch.listParticipants())
                    != null));
  }
}
