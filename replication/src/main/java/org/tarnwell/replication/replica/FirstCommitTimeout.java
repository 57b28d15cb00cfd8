package org.tarnwell.replication.replica;

import java.util.List;
import java.util.stream.IntStream;
import org.tarnwell.protocol.chain.EpochRecord;
import org.tarnwell.protocol.update.QuorumProof.Certificate;
import org.tarnwell.protocol.update.UpdateId;
import org.tarnwell.replication.context.RunClock;
import org.tarnwell.replication.context.Timeouts;
import org.tarnwell.replication.log.LedgerEpochs;
import org.tarnwell.replication.log.LedgerHead;
import org.tarnwell.replication.message.PeerMessage;
import org.tarnwell.replication.message.SnapshotManifest;

/**
 * Decides how long an epoch may wait for its first commit. A second stall would redraw the quorum
 * and restart every download, so while a newcomer syncs, the timeout doubles with each preceding
 * epoch that committed nothing. A newcomer may be lying, so once another one has synced, it gets
 * only the time that the size of the state explains.
 */
final class FirstCommitTimeout {
  private static final int MIN_BLOCKS = 3;
  private static final int MAX_DOUBLINGS = 3;

  /** The time for one chunk of a snapshot at 1 Mbit/s. */
  private static final long MAX_CHUNK_MICROS = 8_000_000;

  private final int self;
  private final Timeouts timeouts;
  private final LedgerHead log;
  private final RunClock clock;

  /** The last epoch in which a newcomer was seen to be synced, and when it first was. */
  private int syncedEpoch;

  private long syncedAtMicros;

  FirstCommitTimeout(int self, Timeouts timeouts, LedgerHead log, RunClock clock) {
    this.self = self;
    this.timeouts = timeouts;
    this.log = log;
    this.clock = clock;
  }

  /** Call it once per tick until live has committed. */
  long computeMicros(EpochSession live) {
    long minMicros = timeouts.getBlocksMicros(MIN_BLOCKS);
    Certificate certificate = log.findCertificate();
    // A newcomer that awaits its snapshot has no certificate, and must not accuse sooner.
    UpdateId last =
        certificate == null ? live.rules.getRecord().start() : certificate.header().computeId();
    EpochRecord committed = last == null ? null : log.getEpochs().findEpoch(last.epoch());
    if (committed == null) {
      return minMicros;
    }
    // Any member can claim to be syncing, but only a newcomer has a reason to.
    List<Integer> newcomers =
        live.rules.getRecord().listMembers().stream()
            .filter(member -> !LedgerEpochs.isParticipant(committed, member))
            .toList();
    if (syncedEpoch != live.epoch && newcomers.stream().anyMatch(id -> isSynced(live, id))) {
      syncedEpoch = live.epoch;
      syncedAtMicros = clock.getTimeMicros();
    }
    if (newcomers.stream().noneMatch(id -> isSyncing(live, id))
        || (syncedEpoch == live.epoch
            && clock.getTimeMicros() - syncedAtMicros >= getDownloadMicros())) {
      return minMicros;
    }
    long emptyEpochCount =
        IntStream.range(committed.epoch() + 1, live.epoch)
            .mapToObj(log.getEpochs()::findEpoch)
            .filter(epoch -> epoch != null && epoch.state() != EpochRecord.State.CANCELLED)
            .limit(MAX_DOUBLINGS)
            .count();
    return timeouts.getBlocksMicros(MIN_BLOCKS << emptyEpochCount);
  }

  private long getDownloadMicros() {
    SnapshotManifest snapshot = log.getSnapshots().findManifest();
    return snapshot == null ? Long.MAX_VALUE : snapshot.chunkCount() * MAX_CHUNK_MICROS;
  }

  private boolean isSynced(EpochSession live, int member) {
    PeerMessage.Status status = live.peers.findRecentStatus(member);
    return member == self ? live.isReady() : status != null && status.ready();
  }

  private boolean isSyncing(EpochSession live, int member) {
    if (member == self) {
      return !live.rules.getState().hasLostState()
          && log.getHeight() < live.rules.getCertifiedHeight();
    }
    PeerMessage.Status status = live.peers.findRecentStatus(member);
    return status != null
        && !status.hasLostState()
        && status.head().height() < live.rules.getCertifiedHeight();
  }
}
