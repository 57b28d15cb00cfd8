package org.tarnwell.replication.log;

import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.tarnwell.ledger.Execution;
import org.tarnwell.ledger.Ledger;
import org.tarnwell.ledger.SnapshotWriter;
import org.tarnwell.protocol.encoding.Bytes;
import org.tarnwell.protocol.update.Header;
import org.tarnwell.protocol.update.HeaderProof;
import org.tarnwell.replication.context.NodeContext;
import org.tarnwell.replication.storage.SnapshotStore;

/** Decides when to snapshot a ledger, so that restart time is bounded by the size of the state. */
public final class Snapshotter {
  /** Replay work is counted in results; an update itself counts as this many. */
  private static final int UPDATE_WORK = 10;

  /** A restart restores and then removes the fingerprints that expired after the snapshot. */
  private static final int FINGERPRINTS_PER_WORK = 4;

  private static final int MIN_REPLAY_WORK = 1000;

  /** About two seconds of a restart, unless that would exceed MAX_BYTES_PER_WORK. */
  private static final int MAX_REPLAY_WORK = 400_000;

  private static final int MAX_BYTES_PER_WORK = 256;

  /** Snapshots add this many written bytes to the 300 that a result takes with its input. */
  private static final int BYTES_PER_WORK = 32;

  /** Above this much replay work, a newcomer is better served by a fresh snapshot. */
  private static final int REFRESH_WORK = 20_000;

  /** A chunk takes a few milliseconds to encode and sync, so commits mostly fall between two. */
  private static final long CHUNK_PAUSE_MICROS = 40_000;

  private static final long URGENT_CHUNK_PAUSE_MICROS = 2_000;

  /** A snapshot that is being written, or waits for its header to be committed. */
  private static final class Pending {
    final Header header;
    final SnapshotWriter writer;
    final SnapshotStore.Draft draft;
    final long replayWork;
    long byteCount;
    boolean isUrgent;
    long progressAtMicros;

    Pending(Header header, SnapshotWriter writer, SnapshotStore.Draft draft, long replayWork) {
      this.replayWork = replayWork;
      this.header = header;
      this.writer = writer;
      this.draft = draft;
    }
  }

  private final NodeContext context;
  private final LedgerHead log;
  private final Runnable commitListener;
  private long replayWork;
  private int fingerprintCount;
  private long snapshotBytes = -1;
  private long freshUntilMicros = Long.MIN_VALUE;
  private @Nullable Pending pending;

  /** commitListener runs with each stored snapshot, to store what only a replay would restore. */
  public Snapshotter(NodeContext context, LedgerHead log, Runnable commitListener) {
    this.context = context;
    this.log = log;
    this.commitListener = commitListener;
  }

  public void resetSnapshot() {
    replayWork = 0;
    fingerprintCount = 0;
    discardPending();
  }

  /** Abandons the snapshot in progress, which the next update begins again. */
  public void cancelSnapshot() {
    replayWork += pending == null ? 0 : pending.replayWork;
    discardPending();
  }

  private void discardPending() {
    if (pending != null) {
      pending.draft.discardChunks();
      pending = null;
    }
  }

  public void countUpdate(Ledger ledger, Execution execution) {
    int previousCount = fingerprintCount;
    fingerprintCount = ledger.getFingerprintCount();
    replayWork +=
        UPDATE_WORK
            + execution.results().size()
            + Math.max(0, previousCount - fingerprintCount) / FINGERPRINTS_PER_WORK;
  }

  public void onAppended(Execution execution) {
    Ledger ledger = Objects.requireNonNull(log.findLedger());
    countUpdate(ledger, execution);
    if (snapshotBytes < 0) {
      snapshotBytes = 80L * ledger.getWalletCount();
    }
    // The replicas of a ledger use different thresholds, so that they do not all pause at once.
    long threshold =
        Math.clamp(
            snapshotBytes / BYTES_PER_WORK,
            MIN_REPLAY_WORK,
            Math.max(MAX_REPLAY_WORK, snapshotBytes / MAX_BYTES_PER_WORK));
    if (pending == null && replayWork >= threshold + threshold * (context.self() % 17) / 32) {
      createSnapshot();
    }
  }

  /** Begins a snapshot for a newcomer if the stored one is old. Returns whether one is imminent. */
  public boolean refreshSnapshot() {
    // Under load a snapshot is old at once, and a requester would wait for one after another.
    long maxWork = Math.min(REFRESH_WORK, snapshotBytes / MAX_BYTES_PER_WORK);
    boolean isOld =
        replayWork > Math.max(UPDATE_WORK, maxWork) && context.getTimeMicros() >= freshUntilMicros;
    if (pending == null && (isOld || log.getSnapshots().findManifest() == null)) {
      createSnapshot();
    }
    return prioritizeSnapshot();
  }

  /** Begins a snapshot unless the head has one. It replaces that of an earlier update. */
  public void snapshotHead() {
    if (replayWork > 0) {
      discardPending();
      createSnapshot();
    }
  }

  /** Speeds up the snapshot in progress. Returns whether there is one, and it is not stuck. */
  public boolean prioritizeSnapshot() {
    if (pending == null) {
      return false;
    }
    pending.isUrgent = true;
    return context.getTimeMicros() - pending.progressAtMicros < context.getTickMicros() / 2;
  }

  private void createSnapshot() {
    Ledger ledger = log.findLedger();
    Header header = ledger == null ? null : ledger.getHead();
    if (ledger != null && header != null) {
      Pending snapshot =
          new Pending(header, ledger.beginSnapshot(), log.getSnapshots().createDraft(), replayWork);
      pending = snapshot;
      replayWork = 0;
      writeChunk(snapshot);
    }
  }

  private void writeChunk(Pending snapshot) {
    if (pending != snapshot || log.isClosed()) {
      return;
    }
    Bytes chunk = snapshot.writer.createNextChunk();
    snapshot.draft.addChunk(chunk);
    snapshot.byteCount += chunk.getLength();
    snapshot.progressAtMicros = context.getTimeMicros();
    if (snapshot.writer.hasNextChunk()) {
      context
          .host()
          .scheduleTask(
              snapshot.isUrgent ? URGENT_CHUNK_PAUSE_MICROS : CHUNK_PAUSE_MICROS,
              () -> writeChunk(snapshot));
    } else {
      snapshotBytes = snapshot.byteCount;
      commitIfCertified();
    }
  }

  /**
   * Commits the pending snapshot once its header is committed; before that it could be rolled back.
   */
  public void commitIfCertified() {
    if (pending == null || pending.writer.hasNextChunk()) {
      return;
    }
    HeaderProof proof = log.findHeaderProof(pending.header.height());
    if (proof != null || log.getEpochs().isRecordedOnChain(pending.header.computeId())) {
      pending.draft.commitSnapshot(pending.header, proof);
      pending = null;
      commitListener.run();
      freshUntilMicros = context.getTimeMicros() + context.getBlockMicros();
    }
  }
}
