package org.tarnwell.replication.sync;

import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.update.Header;
import org.tarnwell.protocol.update.QuorumProof.Certificate;
import org.tarnwell.replication.context.NodeContext;
import org.tarnwell.replication.context.SpareCapacity;
import org.tarnwell.replication.host.DiskLevel;
import org.tarnwell.replication.log.LedgerHead;
import org.tarnwell.replication.message.PeerMessage;
import org.tarnwell.replication.storage.GapWriter;
import org.tarnwell.replication.storage.LedgerLog;
import org.tarnwell.replication.storage.UpdatePart;

/** Fetches, newest first, the history that a snapshot skipped (journal/backfill.md). */
public final class Backfill {
  /** The delay of the next page while the store or the index is behind. */
  private static final long RETRY_MICROS = 2000;

  /**
   * About 115,000 transfers a second. The copy shares the votes' links and disk, so its requests
   * are spread evenly at this rate, unless payments wait for it.
   */
  private static final int MAX_BYTES_PER_MICROSECOND = 76;

  /** A copy that has fallen behind that rate catches up by at most this much. */
  private static final long MAX_BURST_MICROS = 10_000;

  /** Formats 1 to 3 hold a certificate for each update; checking all would double the work. */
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
  private final LogWriter logWriter;
  private final BooleanSupplier isUrgent;
  private final PageVerifier verifier;
  private final UpdateRepair repair;
  private final TimeoutScale scale = new TimeoutScale();

  /** Null while the log has no gap. */
  private @Nullable GapWriter writer;

  /** The pages of the peer whose turn it is, or null between turns. */
  private @Nullable PageWindow window;

  private int peer = -1;
  private int holderCount;

  /** The turns since the last stored page or tick. A round of them waits for the next tick. */
  private int failedTurnCount;

  private int turnTickCount;
  private long updatesWithoutCertificate;
  private long progressAtMicros;
  private long resumeAtMicros;
  private long lastPageBytes;
  private boolean isStepScheduled;
  private long startMicros;
  private long startHeight;
  private long storedBytes;

  /** isUrgent returns whether requests wait for this backfill, which then yields to nothing. */
  public Backfill(
      NodeContext context, LedgerHead log, LogWriter logWriter, BooleanSupplier isUrgent) {
    this.context = context;
    this.log = log;
    this.logWriter = logWriter;
    this.isUrgent = isUrgent;
    verifier = new PageVerifier(context, log);
    repair = new UpdateRepair(context, log, verifier);
  }

  /** Starts the backfill of the snapshot's gap, after this event. */
  public void onSnapshotInstalled() {
    scheduleStep(0);
  }

  public void onTick() {
    repair.onTick();
    failedTurnCount = 0;
    if (window != null) {
      long waitMicros =
          context.getTimeMicros() - Math.max(progressAtMicros, window.getAwaitedSinceMicros());
      boolean hasTimedOut =
          window.getAwaitedSinceMicros() < Long.MAX_VALUE
              && waitMicros >= 2 * context.getTickMicros() * scale.getFactor();
      if (hasTimedOut) {
        scale.recordTimeout(holderCount);
      }
      if (hasTimedOut || ++turnTickCount >= TURN_TICKS * scale.getFactor()) {
        window = null;
      }
    }
    // Otherwise a restart would repeat all of a slow backfill since its last full run.
    if (writer != null && writer.isValid()) {
      startRun(writer);
    }
    runStep();
  }

  /** Stores a page if one is ready, and requests further ones. */
  private void runStep() {
    GapWriter current = updateWriter();
    if (current == null || context.store().getDiskLevel() != DiskLevel.NORMAL) {
      window = null;
      scale.resetFactor();
      return;
    }
    if (window != null
        && window.hasNextPage()
        && !current.isRunDue()
        && !context.store().isBacklogged()) {
      storePage(current, window.takeNextPage());
    }
    if (window != null && window.isNextAbsent()) {
      window = null;
    }
    if (current.isRunDue()) {
      startRun(current);
    }
    if (window == null && current.getHeight() > 0 && failedTurnCount <= holderCount) {
      startTurn(current);
    }
    sendRequests();
    long pauseMicros = resumeAtMicros - context.getTimeMicros();
    if (current.isRunDue() || (window != null && window.hasNextPage())) {
      scheduleStep(current.isRunDue() || context.store().isBacklogged() ? RETRY_MICROS : 0);
    } else if (pauseMicros > 0) {
      scheduleStep(pauseMicros);
    }
  }

  private void scheduleStep(long delayMicros) {
    if (!isStepScheduled) {
      isStepScheduled = true;
      context
          .host()
          .scheduleTask(
              delayMicros,
              () -> {
                isStepScheduled = false;
                runStep();
              });
    }
  }

  /** Returns the writer of the log's present gap, or null if it has none. */
  private @Nullable GapWriter updateWriter() {
    long height = log.getStorage().getState().backfillHeight();
    if (height == 0 || log.isClosed()) {
      writer = null;
    } else if (writer == null || !writer.isValid()) {
      writer = new GapWriter(context.store(), log.getStorage());
      window = null;
      startMicros = context.getTimeMicros();
      startHeight = height;
      storedBytes = 0;
    }
    return writer;
  }

  private void startTurn(GapWriter current) {
    // After a quick series of epochs, only the members of that time may hold an old update.
    Header child = log.findHeader(Math.min(current.getHeight() + 1, log.getHeight()));
    List<Integer> holders = log.getEpochs().listHolders(child == null ? 1 : child.epoch());
    holderCount = holders.size();
    // The first holder is the operator, which mostly leads.
    peer = holders.get((peer < 0 ? 1 : holders.indexOf(peer) + 1) % holderCount);
    window =
        new PageWindow(log.getLedgerId(), current, log.getStorage().getState().backfillFloor());
    failedTurnCount++;
    turnTickCount = 0;
    updatesWithoutCertificate = 0;
  }

  private boolean mustYield() {
    return !SpareCapacity.isAvailable(context.host()) && !isUrgent.getAsBoolean();
  }

  private void sendRequests() {
    boolean isSequential = mustYield();
    long nowMicros = context.getTimeMicros();
    PeerMessage.FetchHistory fetch;
    while (window != null
        && resumeAtMicros <= nowMicros
        && (fetch = window.takeRequest(nowMicros, isSequential)) != null) {
      context.sendMessage(peer, fetch);
      if (!isUrgent.getAsBoolean()) {
        resumeAtMicros =
            Math.max(resumeAtMicros, nowMicros - MAX_BURST_MICROS)
                + lastPageBytes / MAX_BYTES_PER_MICROSECOND;
      }
    }
  }

  public void onHistory(int sender, PeerMessage.History history) {
    repair.onHistory(sender, history);
    PageWindow current = window;
    long arrivalMicros = context.getTimeMicros();
    PageWindow.Range range =
        current == null || sender != peer ? null : current.recordAnswer(history, arrivalMicros);
    if (current == null || range == null) {
      scale.recordLateResponse();
    } else if (!history.updates().isEmpty()) {
      verifier.verifyPage(
          sender, history, CERTIFICATE_STRIDE, page -> onPage(current, range, page, arrivalMicros));
      runStep();
    } else {
      current.recordAbsence(range);
      runStep();
    }
  }

  private void onPage(
      PageWindow source, PageWindow.Range range, PageVerifier.Page page, long arrivalMicros) {
    // A peer's quarantined stores may send a fork before the committed update.
    if (writer == null
        || page.parts().isEmpty()
        || (source.isFirst(range) && !writer.isNext(page.parts().getFirst()))) {
      return;
    }
    source.addPage(range, page);
    lastPageBytes = page.byteCount();
    if (mustYield()) {
      long nowMicros = context.getTimeMicros();
      resumeAtMicros =
          nowMicros + SpareCapacity.computePauseMicros(context, nowMicros - arrivalMicros);
    }
    runStep();
  }

  private void storePage(GapWriter current, PageVerifier.Page page) {
    if (!current.isNext(page.parts().getFirst())) {
      // The same peer is asked again, now for the hash that has become known.
      window =
          new PageWindow(log.getLedgerId(), current, log.getStorage().getState().backfillFloor());
      return;
    }
    int partCount = countAcceptedParts(page);
    long floor = log.getStorage().getState().backfillFloor();
    page.parts().subList(0, partCount).forEach(current::storePart);
    long minHeight = page.parts().get(partCount - 1).getHeader().height();
    storedBytes += page.byteCount();
    failedTurnCount = 0;
    progressAtMicros = context.getTimeMicros();
    scale.startRound();
    if (updatesWithoutCertificate > MAX_UPDATES_WITHOUT_CERTIFICATE
        || floor != log.getStorage().getState().backfillFloor()) {
      window = null;
    }
    for (Certificate certificate : page.certificates()) {
      if (certificate.header().height() > Math.max(minHeight - 1, log.getCertifiedHeight())) {
        logWriter.addCertificate(certificate);
      } else if (certificate.header().height() >= minHeight) {
        log.getStorage().addCertificate(certificate);
      }
    }
  }

  /** Returns the number of parts up to the end of the turn, and counts them towards it. */
  private int countAcceptedParts(PageVerifier.Page page) {
    Set<Long> certifiedHeights =
        page.certificates().stream()
            .map(certificate -> certificate.header().height())
            .collect(Collectors.toSet());
    int partCount = 0;
    while (partCount < page.parts().size()
        && updatesWithoutCertificate <= MAX_UPDATES_WITHOUT_CERTIFICATE) {
      UpdatePart part = page.parts().get(partCount++);
      if (certifiedHeights.contains(part.getHeader().height())) {
        updatesWithoutCertificate = 0;
      } else if (part.getFirstBlock() == 0) {
        updatesWithoutCertificate++;
      }
    }
    return partCount;
  }

  private void startRun(GapWriter current) {
    current.startRun(() -> commitProgress(current));
    log.getIndexMaintenance().scheduleWork();
  }

  private void commitProgress(GapWriter current) {
    if (log.isClosed() || !current.isValid() || !current.hasPendingProgress()) {
      return;
    }
    current.commitProgress();
    LedgerLog.State state = log.getStorage().getState();
    if (current.hasPendingProgress()) {
      context.host().scheduleTask(RETRY_MICROS, () -> commitProgress(current));
    } else if (state.backfillHeight() == 0) {
      context
          .host()
          .logEvent(
              "backfill_finished",
              log.getLedgerId(),
              "updates=%d bytes=%d duration_ms=%d"
                  .formatted(
                      startHeight - state.backfillFloor(),
                      storedBytes,
                      (context.getTimeMicros() - startMicros) / 1000));
    }
  }
}
