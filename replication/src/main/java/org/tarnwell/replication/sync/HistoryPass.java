package org.tarnwell.replication.sync;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.crypto.Hashing;
import org.tarnwell.protocol.update.Header;
import org.tarnwell.protocol.update.QuorumProof.Certificate;
import org.tarnwell.protocol.update.Result;
import org.tarnwell.protocol.update.Update;
import org.tarnwell.replication.context.NodeContext;
import org.tarnwell.replication.host.Store;
import org.tarnwell.replication.log.LedgerHead;
import org.tarnwell.replication.storage.LedgerLog;
import org.tarnwell.replication.storage.ResultStore;

/**
 * Rereads a ledger's history once, on a spare core, and verifies the hash chain, the bodies, the
 * results and the certificates. {@link UpdateRepair} replaces the damaged updates that it meets.
 */
final class HistoryPass {
  private static final long MIN_PAUSE_MICROS = 10_000;

  /** In results. A step takes about 5 ms, unless one update is larger. */
  private static final int STEP_WORK = 2048;

  private static final int UPDATE_WORK = 8;

  /** A longer run of updates without a certificate is a defect, because it lengthens proofs. */
  private static final int MAX_UPDATES_WITHOUT_CERTIFICATE = 4 * LedgerHead.WINDOW;

  /** header is null unless the update's rows are intact and match it. */
  private record CheckedUpdate(
      @Nullable Header header, @Nullable Hash hash, @Nullable Certificate certificate) {}

  private final NodeContext context;
  private final LedgerHead log;
  private final int pauseFactor;
  private final Runnable stepListener;
  private PassPosition position;
  private boolean isCancelled;

  /** A step is followed by stepListener, and by a pause pauseFactor times as long as the step. */
  HistoryPass(
      NodeContext context,
      LedgerHead log,
      PassPosition position,
      int pauseFactor,
      Runnable stepListener) {
    this.context = context;
    this.log = log;
    this.position = position;
    this.pauseFactor = pauseFactor;
    this.stepListener = stepListener;
    context.host().syncStore(this::startStep);
  }

  PassPosition getPosition() {
    return position;
  }

  void cancelPass() {
    isCancelled = true;
  }

  /** Returns false if a rollback or a snapshot may have removed updates of the pass. */
  boolean isValid() {
    return !isCancelled
        && !log.isClosed()
        && log.hasHistory()
        && position.endHeight() <= log.getCertifiedHeight();
  }

  private void startStep() {
    isCancelled = !isValid();
    if (isCancelled) {
      return;
    }
    long startMicros = context.getTimeMicros();
    int ledger = log.getLedgerId();
    PassPosition start = position;
    context
        .host()
        .runInBackground(
            view -> readUpdates(view, ledger, start), updates -> finishStep(updates, startMicros));
  }

  private static List<CheckedUpdate> readUpdates(Store view, int ledger, PassPosition start) {
    LedgerLog storage = new LedgerLog(view, ledger);
    List<CheckedUpdate> updates = new ArrayList<>();
    long height = start.height() + 1;
    for (int work = 0; work < STEP_WORK && height <= start.endHeight(); height++) {
      long damageCount = view.getDamageCount(ledger);
      Update update = storage.findArchivedUpdate(height);
      List<Result> results = storage.getResults().listResults(height);
      Certificate certificate = storage.findCertificate(height);
      updates.add(
          update != null
                  && view.getDamageCount(ledger) == damageCount
                  && update.hasMatchingCore()
                  && ResultStore.createTree(results).getRoot().equals(update.header().resultsRoot())
              ? new CheckedUpdate(update.header(), Hashing.hashRecord(update.header()), certificate)
              : new CheckedUpdate(null, null, null));
      work += UPDATE_WORK + results.size();
    }
    return updates;
  }

  private void finishStep(List<CheckedUpdate> updates, long startMicros) {
    isCancelled = !isValid();
    if (isCancelled) {
      return;
    }
    updates.forEach(this::advancePosition);
    if (!position.isFinished()) {
      long stepMicros = Math.min(context.getTimeMicros() - startMicros, context.getTickMicros());
      context
          .host()
          .scheduleTask(Math.max(MIN_PAUSE_MICROS, pauseFactor * stepMicros), this::startStep);
    } else if (position.hasDefect()) {
      context
          .host()
          .logEvent("scrub_defect", log.getLedgerId(), "end_height=" + position.endHeight());
    }
    stepListener.run();
  }

  private void advancePosition(CheckedUpdate update) {
    long height = position.height() + 1;
    Header header = update.header();
    if (header == null) {
      log.getDamagedUpdates().recordHeight(height);
    }
    long provenHeight =
        header != null && isProven(header, update.certificate()) ? height : position.provenHeight();
    position =
        new PassPosition(
            position.endHeight(),
            height,
            update.hash(),
            provenHeight,
            position.hasDefect()
                || header == null
                || !header.parent().equals(position.hash())
                || height - provenHeight > MAX_UPDATES_WITHOUT_CERTIFICATE,
            context.chain().getHeight());
  }

  /** Format 3 kept every certificate, and checking them all would dominate the pass. */
  private boolean isProven(Header header, @Nullable Certificate certificate) {
    return header.epoch() == 0
        || (certificate != null
            && header.height() - position.provenHeight() >= LedgerHead.WINDOW
            && certificate.header().equals(header)
            && context.verifyProof(certificate));
  }
}
