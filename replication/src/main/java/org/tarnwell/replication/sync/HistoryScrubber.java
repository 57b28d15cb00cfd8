package org.tarnwell.replication.sync;

import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.crypto.Hashing;
import org.tarnwell.protocol.update.Header;
import org.tarnwell.protocol.update.QuorumProof.Certificate;
import org.tarnwell.protocol.update.Result;
import org.tarnwell.protocol.update.Update;
import org.tarnwell.protocol.update.UpdateId;
import org.tarnwell.replication.context.NodeContext;
import org.tarnwell.replication.log.LedgerHead;
import org.tarnwell.replication.message.HistoryStatement;
import org.tarnwell.replication.message.PeerMessage;
import org.tarnwell.replication.storage.LedgerLog;
import org.tarnwell.replication.storage.ResultStore;
import org.tarnwell.replication.storage.Rows;
import org.tarnwell.replication.storage.Table;

/**
 * Rereads and verifies a ledger's whole history, in slow passes (journal/former-participants.md).
 * {@link UpdateRepair} replaces the damaged updates that it meets. A pass without a defect lets
 * former participants delete their copies.
 */
public final class HistoryScrubber {
  private static final int PASS_INTERVAL_BLOCKS = 100;

  /** A step is followed by a pause this many times as long. */
  private static final int PAUSE_FACTOR = 200;

  /** The same while a former participant waits for the pass. */
  private static final int REQUESTED_PAUSE_FACTOR = 15;

  private static final long MIN_PAUSE_MICROS = 10_000;

  /** In results. A step takes about a millisecond, unless one update is larger. */
  private static final int STEP_WORK = 256;

  private static final int UPDATE_WORK = 8;

  /** A longer run of updates without a certificate is a defect, because it lengthens proofs. */
  private static final int MAX_UPDATES_WITHOUT_CERTIFICATE = 4 * LedgerHead.WINDOW;

  /**
   * The newest pass.
   *
   * @param endHeight the certified height at its start
   * @param height the last update that it has read
   * @param hash the header hash at height, or null if that update is damaged
   * @param provenHeight that of the last valid certificate or genesis update
   * @param chainHeight that of its last step
   */
  public record Pass(
      long endHeight,
      long height,
      @Nullable Hash hash,
      long provenHeight,
      boolean hasDefect,
      long chainHeight) {
    boolean isFinished() {
      return height >= endHeight;
    }
  }

  private record IntactUpdate(Header header, int resultCount, boolean isProven) {}

  private final NodeContext context;
  private final LedgerHead log;
  private final Rows rows;
  private Pass pass;
  private boolean isStepScheduled;
  private boolean isRequested;

  public HistoryScrubber(NodeContext context, LedgerHead log) {
    this.context = context;
    this.log = log;
    rows = new Rows(context.store());
    Pass stored = rows.findRow(Pass.class, createKey());
    pass = Objects.requireNonNullElse(stored, createPass(0));
    if (stored == null) {
      // Otherwise a node that restarts often would never begin a pass.
      storePass(pass);
    }
  }

  private byte[] createKey() {
    return Table.SCRUB.createKey(log.getLedgerId());
  }

  private Pass createPass(long endHeight) {
    return new Pass(endHeight, 0, Hash.ZERO, 0, false, context.chain().getHeight());
  }

  private void storePass(Pass next) {
    pass = next;
    rows.putRow(Pass.class, createKey(), next);
  }

  public void onTick() {
    if (!isPassValid()) {
      storePass(createPass(0));
    }
    if (log.getDamagedUpdates().takeHasMetDamage() && !pass.hasDefect()) {
      storePass(
          new Pass(
              pass.endHeight(),
              pass.height(),
              pass.hash(),
              pass.provenHeight(),
              true,
              pass.chainHeight()));
    }
    if (isStepScheduled || !log.hasHistory()) {
      return;
    }
    if (pass.isFinished()
        && (isRequested
            || context.chain().getHeight() >= pass.chainHeight() + PASS_INTERVAL_BLOCKS)) {
      storePass(createPass(log.getCertifiedHeight()));
    }
    runStep();
  }

  /** A rollback or a snapshot may have removed updates of the pass. */
  private boolean isPassValid() {
    return pass.endHeight() == 0
        || (log.hasHistory() && pass.endHeight() <= log.getCertifiedHeight());
  }

  private void runStep() {
    isStepScheduled = false;
    if (pass.isFinished() || log.isClosed() || !isPassValid()) {
      return;
    }
    long startMicros = context.getTimeMicros();
    for (int work = 0; work < STEP_WORK && !pass.isFinished(); ) {
      work += UPDATE_WORK + checkNextUpdate();
    }
    storePass(pass);
    if (pass.isFinished()) {
      isRequested = false;
      if (pass.hasDefect()) {
        context
            .host()
            .logEvent("scrub_defect", log.getLedgerId(), "end_height=" + pass.endHeight());
      }
      return;
    }
    long pauseMicros =
        (isRequested ? REQUESTED_PAUSE_FACTOR : PAUSE_FACTOR)
            * Math.min(context.getTimeMicros() - startMicros, context.getTickMicros());
    isStepScheduled = true;
    context.host().scheduleTask(Math.max(MIN_PAUSE_MICROS, pauseMicros), this::runStep);
  }

  /** Returns the update's number of results. */
  private int checkNextUpdate() {
    long height = pass.height() + 1;
    IntactUpdate update = log.getDamagedUpdates().readIfIntact(() -> readUpdate(height));
    long provenHeight = update != null && update.isProven() ? height : pass.provenHeight();
    pass =
        new Pass(
            pass.endHeight(),
            height,
            update == null ? null : Hashing.hashRecord(update.header()),
            provenHeight,
            pass.hasDefect()
                || update == null
                || !update.header().parent().equals(pass.hash())
                || height - provenHeight > MAX_UPDATES_WITHOUT_CERTIFICATE,
            context.chain().getHeight());
    return update == null ? 0 : update.resultCount();
  }

  /** Returns null if the update is missing, or its body or results do not match its header. */
  private @Nullable IntactUpdate readUpdate(long height) {
    LedgerLog storage = log.getStorage();
    Update update = storage.findUpdate(height);
    List<Result> results = storage.getResults().listResults(height);
    Certificate certificate = storage.findCertificate(height);
    if (update == null
        || !update.hasMatchingCore()
        || !ResultStore.createTree(results).getRoot().equals(update.header().resultsRoot())) {
      return null;
    }
    // Format 3 kept every certificate, and checking them all would dominate the pass.
    boolean isProven =
        update.header().epoch() == 0
            || (certificate != null
                && height - pass.provenHeight() >= LedgerHead.WINDOW
                && certificate.header().equals(update.header())
                && context.verifyProof(certificate));
    return new IntactUpdate(update.header(), results.size(), isProven);
  }

  /** Returns the answer to a former participant, or null until a pass allows one. */
  public PeerMessage.@Nullable HistoryHeld createStatement(
      int peer, PeerMessage.ConfirmHistory request) {
    if (pass.endHeight() < request.minHeight()) {
      // At most once per epoch, because any operator may ask.
      UpdateId start =
          Objects.requireNonNull(context.chain().findCurrentEpoch(log.getLedgerId())).start();
      isRequested |=
          start != null
              && pass.endHeight() <= start.height()
              && log.getCertifiedHeight() > start.height();
      return null;
    }
    if (!pass.isFinished() || pass.hasDefect() || !isPassValid()) {
      return null;
    }
    UpdateId update = request.height() > pass.endHeight() ? null : log.findId(request.height());
    if (update == null) {
      return null;
    }
    HistoryStatement statement =
        new HistoryStatement(peer, request.nonce(), update, pass.endHeight());
    return new PeerMessage.HistoryHeld(log.getLedgerId(), statement, context.signRecord(statement));
  }
}
