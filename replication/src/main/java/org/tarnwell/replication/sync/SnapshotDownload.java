package org.tarnwell.replication.sync;

import java.util.List;
import java.util.function.IntToLongFunction;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.tarnwell.ledger.Execution;
import org.tarnwell.ledger.Ledger;
import org.tarnwell.ledger.SnapshotReader;
import org.tarnwell.protocol.chain.EpochRecord;
import org.tarnwell.protocol.encoding.Bytes;
import org.tarnwell.protocol.encoding.MalformedException;
import org.tarnwell.protocol.update.Header;
import org.tarnwell.protocol.update.HeaderProof;
import org.tarnwell.protocol.update.QuorumProof.Certificate;
import org.tarnwell.protocol.verification.QuorumChecks;
import org.tarnwell.replication.context.NodeContext;
import org.tarnwell.replication.log.LedgerEpochs;
import org.tarnwell.replication.log.LedgerHead;
import org.tarnwell.replication.message.PeerMessage;
import org.tarnwell.replication.message.SnapshotManifest;
import org.tarnwell.replication.storage.SnapshotStore;

/** Fetches and verifies a snapshot for a replica that has no state or is far behind. */
public final class SnapshotDownload {
  /**
   * Chunks cannot be verified before the last one arrives, so the first round of peers may offer
   * only this many. The limit, and the time that a peer gets, double with every round that fails.
   */
  private static final int INITIAL_CHUNK_LIMIT = 128;

  private static final int MAX_CHUNK_LIMIT = 2048;
  private static final int MIN_CHUNKS_PER_TICK = 8;
  private static final int ATTEMPTS_PER_PEER = 3;

  /** How long a replica asks for a committed update that a peer lacks, before it skips it. */
  private static final int MISSING_UPDATE_TICKS = 3 * NodeContext.TICKS_PER_BLOCK;

  /** A snapshot that is restored and stored as its chunks arrive, so that no event takes long. */
  private record Transfer(
      SnapshotManifest manifest, SnapshotReader reader, SnapshotStore.Draft draft) {}

  private final NodeContext context;
  private final LedgerHead log;
  private final LogWriter writer;
  private final LongSupplier getNanosPerResult;
  private final IntToLongFunction getUnservedHeight;
  private final CatchUpPolicy policy = new CatchUpPolicy();
  private final RotationDelay rotationDelay;
  private final TimeoutScale scale = new TimeoutScale();
  private @Nullable Transfer transfer;
  private int peer = -1;
  private int peerIndex;
  private int idleTickCount;
  private int peerTickCount;

  /** This node's own time on the peer's chunks, which does not count against the peer. */
  private long restoreMicros;

  private long lastTickHeight;
  private int unservedTickCount;
  private int attemptCount;
  private int chunkLimit = INITIAL_CHUNK_LIMIT;

  public SnapshotDownload(
      NodeContext context,
      LedgerHead log,
      LogWriter writer,
      LongSupplier getNanosPerResult,
      IntToLongFunction getUnservedHeight) {
    this.getUnservedHeight = getUnservedHeight;
    this.getNanosPerResult = getNanosPerResult;
    this.context = context;
    this.log = log;
    this.writer = writer;
    rotationDelay = new RotationDelay(context, log.getLedgerId(), this::startIfStateless);
  }

  private int getOwnChunkCount() {
    SnapshotManifest own = log.getSnapshots().findManifest();
    return own == null ? 0 : own.chunkCount();
  }

  /** Returns whether the missing updates would take longer than a failover timeout to execute. */
  public boolean isFarBehind() {
    return getMissingCount() > 0
        && policy.exceedsTime(
            getMissingCount(),
            getOwnChunkCount(),
            getNanosPerResult.getAsLong(),
            context.settings().failoverTimeoutMicros());
  }

  private long getMissingCount() {
    return log.getProvenHeight() - log.getHeight();
  }

  public void onAppended(Execution execution) {
    policy.onAppended(execution.results().size(), getMissingCount());
  }

  /** Counts the ticks without progress since a peer that is ahead answered without updates. */
  private void countUnservedTick() {
    boolean isUnserved =
        getMissingCount() > 0
            && lastTickHeight == log.getHeight()
            && log.getEpochs().listHolders().stream()
                .anyMatch(peer -> getUnservedHeight.applyAsLong(peer) > log.getHeight());
    unservedTickCount = isUnserved ? unservedTickCount + 1 : 0;
    lastTickHeight = log.getHeight();
  }

  /** Returns whether a peer is sending a certified state above the head. */
  public boolean isTransferring() {
    return transfer != null;
  }

  public void onChainAdvanced() {
    rotationDelay.onChainAdvanced();
    startIfStateless();
  }

  private void startIfStateless() {
    if (peer < 0 && log.findLedger() == null && !log.isClosed() && !deferStart()) {
      switchPeer();
    }
  }

  /** Defers a newcomer's first request in a rotation, whose handover waits for it. */
  private boolean deferStart() {
    List<EpochRecord> open = context.chain().listOpenEpochs(log.getLedgerId());
    return attemptCount == 0
        && !LedgerEpochs.isParticipant(open.getFirst(), context.self())
        && rotationDelay.deferStep();
  }

  /** mustLead is whether this node needs the lead soon, even if it is too slow to catch up. */
  public void onTick(boolean mustLead) {
    countUnservedTick();
    boolean isNeeded =
        log.findLedger() == null
            || unservedTickCount > MISSING_UPDATE_TICKS
            || policy.prefersSnapshot(getMissingCount(), getOwnChunkCount())
            || (mustLead && isFarBehind());
    if (!isNeeded) {
      stopDownload();
      attemptCount = 0;
      chunkLimit = INITIAL_CHUNK_LIMIT;
      scale.resetFactor();
    } else if (peer < 0) {
      if (!deferStart()) {
        switchPeer();
      }
    } else if (++idleTickCount >= (transfer == null ? 2 : ATTEMPTS_PER_PEER) * scale.getFactor()) {
      scale.recordTimeout(log.getEpochs().listHolders().size());
      switchPeer();
    } else if (++peerTickCount
        > chunkLimit / MIN_CHUNKS_PER_TICK * (long) scale.getFactor()
            + restoreMicros / context.getTickMicros()) {
      switchPeer();
    } else if (scale.getFactor() == 1) {
      // On a slow link, the answer to a repeated request would delay the next chunk.
      requestChunk();
    }
  }

  public void stopDownload() {
    peer = -1;
    if (transfer != null) {
      transfer.draft().discardChunks();
      transfer = null;
    }
  }

  private void switchPeer() {
    stopDownload();
    List<Integer> holders = log.getEpochs().listHolders();
    if (!holders.isEmpty()) {
      // The operator is first in the list and the busiest, so the members are tried before it.
      peer = holders.get(++peerIndex % holders.size());
      idleTickCount = 0;
      peerTickCount = 0;
      restoreMicros = 0;
      if (++attemptCount > holders.size()) {
        attemptCount = 1;
        chunkLimit = Math.min(2 * chunkLimit, MAX_CHUNK_LIMIT);
      }
      requestChunk();
    }
  }

  private void requestChunk() {
    long height = transfer == null ? 0 : transfer.manifest().header().height();
    context.sendMessage(
        peer, new PeerMessage.FetchSnapshot(log.getLedgerId(), height, getNextChunkIndex()));
  }

  private int getNextChunkIndex() {
    return transfer == null ? 0 : transfer.draft().getChunkCount();
  }

  public void onChunk(int sender, PeerMessage.SnapshotChunk chunk) {
    if (sender != peer) {
      scale.recordLateResponse();
    }
    SnapshotManifest manifest = chunk.manifest();
    if (sender != peer
        || chunk.chunkIndex() != getNextChunkIndex()
        || (transfer == null ? !isAcceptable(manifest) : !transfer.manifest().equals(manifest))) {
      return;
    }
    if (transfer == null) {
      transfer =
          new Transfer(
              manifest, new SnapshotReader(manifest.header()), log.getSnapshots().createDraft());
    }
    idleTickCount = 0;
    Ledger restored;
    try {
      restored = restoreChunk(transfer, chunk.data());
    } catch (MalformedException exception) {
      context.host().logEvent("invalid_snapshot", log.getLedgerId(), "peer=" + sender);
      stopDownload();
      return;
    }
    if (restored == null) {
      requestChunk();
    } else if (manifest.header().height() > log.getHeight()) {
      SnapshotStore.Draft draft = transfer.draft();
      transfer = null;
      peer = -1;
      installSnapshot(sender, manifest, draft, restored);
    } else {
      stopDownload();
    }
  }

  /** Returns the verified state after the last chunk, and null before. */
  private @Nullable Ledger restoreChunk(Transfer current, Bytes chunk) {
    long startMicros = context.getTimeMicros();
    current.reader().readChunk(chunk);
    current.draft().addChunk(chunk);
    restoreMicros += context.getTimeMicros() - startMicros;
    return current.draft().getChunkCount() < current.manifest().chunkCount()
        ? null
        : current.reader().createLedger();
  }

  private boolean isAcceptable(SnapshotManifest offered) {
    Header header = offered.header();
    HeaderProof proof = offered.proof();
    if (header.ledger() != log.getLedgerId()
        || header.height() <= log.getHeight()
        || header.chainHeight() > context.chain().getHeight()
        || offered.chunkCount() < 1
        || offered.chunkCount() > chunkLimit
        || lacksHandover(header.epoch())) {
      return false;
    }
    if (proof == null) {
      return log.getEpochs().isRecordedOnChain(header.computeId());
    }
    return proof.getHeader().equals(header)
        && QuorumChecks.isLinked(proof)
        && context.verifyProof(proof.certificate());
  }

  /** If this node becomes the last holder of a pending epoch's state, it must prove its start. */
  private boolean lacksHandover(int epoch) {
    EpochRecord record = log.getEpochs().findEpoch(epoch);
    Certificate handover = log.getStorage().findHandover();
    return record != null
        && record.state() == EpochRecord.State.REGISTERED
        && (handover == null || handover.header().handoverEpoch() != epoch);
  }

  private void installSnapshot(
      int sender, SnapshotManifest accepted, SnapshotStore.Draft draft, Ledger restored) {
    context
        .host()
        .logEvent("snapshot_installed", log.getLedgerId(), "height=" + accepted.header().height());
    log.installSnapshot(accepted, draft, restored);
    policy.onSnapshotInstalled();
    writer.onSnapshotInstalled(sender, accepted);
  }
}
