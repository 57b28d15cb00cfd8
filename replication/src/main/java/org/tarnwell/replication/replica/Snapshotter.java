package org.tarnwell.replication.replica;

import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.tarnwell.ledger.Execution;
import org.tarnwell.ledger.Ledger;
import org.tarnwell.protocol.encoding.Bytes;
import org.tarnwell.protocol.update.Header;
import org.tarnwell.protocol.update.HeaderProof;
import org.tarnwell.replication.message.SnapshotManifest;

/** Decides when to snapshot a ledger, so that restart time is bounded by the size of the state. */
final class Snapshotter {
  /** Replay work is counted in results; an update itself counts as this many. */
  private static final int UPDATE_WORK = 10;

  private static final int MIN_REPLAY_WORK = 1000;

  /** Replaying one result costs about as much as storing this many bytes of snapshot. */
  private static final int BYTES_PER_WORK = 32;

  /** Above this much replay work, a newcomer is better served by a fresh snapshot. */
  private static final int REFRESH_WORK = 20_000;

  private record Pending(Header header, List<Bytes> chunks, long createdAtMicros) {}

  private final Replica replica;
  private long replayWork;
  private long snapshotBytes = -1;
  private @Nullable Pending pending;

  Snapshotter(Replica replica) {
    this.replica = replica;
  }

  void reset() {
    replayWork = 0;
    pending = null;
  }

  void countUpdate(Execution execution) {
    replayWork += UPDATE_WORK + execution.results().size();
  }

  void onAppended(Execution execution) {
    countUpdate(execution);
    if (snapshotBytes < 0) {
      snapshotBytes = 80L * Objects.requireNonNull(replica.head.findLedger()).getWalletCount();
    }
    // The replicas of a ledger use different thresholds, so that they do not all pause at once.
    long threshold = Math.max(MIN_REPLAY_WORK, snapshotBytes / BYTES_PER_WORK);
    if (pending == null
        && replayWork >= threshold + threshold * (replica.context.self() % 17) / 32) {
      create();
    }
  }

  /** Begins a snapshot for a newcomer if the stored one is old. Returns whether one is imminent. */
  boolean refresh() {
    if (pending == null
        && (replayWork > REFRESH_WORK || replica.head.getSnapshots().findManifest() == null)) {
      create();
      commitIfSaved();
    }
    return pending != null
        && replica.context.getTimeMicros() - pending.createdAtMicros()
            < replica.context.getTickMicros();
  }

  private void create() {
    Ledger ledger = replica.head.findLedger();
    Header header = ledger == null ? null : ledger.getHead();
    if (ledger != null && header != null) {
      List<Bytes> chunks = ledger.createSnapshot();
      pending = new Pending(header, chunks, replica.context.getTimeMicros());
      snapshotBytes = chunks.stream().mapToLong(Bytes::getLength).sum();
      replayWork = 0;
    }
  }

  /** Stores the pending snapshot once its header is saved; before that it could be rolled back. */
  void commitIfSaved() {
    HeaderProof proof =
        pending == null ? null : replica.head.findHeaderProof(pending.header().height());
    if (pending != null && proof != null) {
      List<Bytes> chunks = pending.chunks();
      replica
          .head
          .getSnapshots()
          .replace(new SnapshotManifest(pending.header(), proof, chunks.size()), chunks);
      pending = null;
    }
  }
}
