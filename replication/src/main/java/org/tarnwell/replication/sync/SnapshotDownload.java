package org.tarnwell.replication.sync;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntToLongFunction;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.tarnwell.ledger.Execution;
import org.tarnwell.ledger.Ledger;
import org.tarnwell.protocol.chain.EpochRecord;
import org.tarnwell.protocol.encoding.MalformedException;
import org.tarnwell.protocol.update.Header;
import org.tarnwell.protocol.update.HeaderProof;
import org.tarnwell.protocol.update.QuorumProof.Certificate;
import org.tarnwell.protocol.update.UpdateId;
import org.tarnwell.protocol.verification.QuorumChecks;
import org.tarnwell.replication.context.NodeContext;
import org.tarnwell.replication.log.LedgerEpochs;
import org.tarnwell.replication.log.LedgerHead;
import org.tarnwell.replication.log.Snapshotter;
import org.tarnwell.replication.message.PeerMessage;
import org.tarnwell.replication.message.SnapshotManifest;

/** Fetches and verifies a snapshot for a replica that has no state or is far behind. */
public final class SnapshotDownload {
  private static final int ATTEMPTS_PER_PEER = 3;

  /** How long a replica asks for a committed update that a peer lacks, before it skips it. */
  private static final int MISSING_UPDATE_TICKS = 3 * NodeContext.TICKS_PER_BLOCK;

  private final NodeContext context;
  private final LedgerHead log;
  private final LogWriter writer;
  private final Snapshotter snapshotter;
  private final LongSupplier getNanosPerResult;
  private final IntToLongFunction getUnservedHeight;
  private final CatchUpPolicy policy = new CatchUpPolicy();
  private final RotationDelay rotationDelay;
  private final TimeoutScale scale = new TimeoutScale();
  private SnapshotLimits limits = new SnapshotLimits();
  private @Nullable SnapshotTransfer transfer;

  /** The peer's first chunk, while the other holders are asked for the sizes of their snapshots. */
  private PeerMessage.@Nullable SnapshotChunk offer;

  private int peer = -1;
  private int peerIndex;
  private int idleTickCount;

  /** The chunk of the last request. */
  private int requestedIndex;

  /** When the transfer's first chunk arrived. */
  private long startMicros;

  /** When the next chunk was first requested, and how long the previous one took. */
  private long requestMicros;

  private long responseMicros;

  /** This node's own time on the peer's chunks, which does not count against the peer. */
  private long restoreMicros;

  private long lastTickHeight;
  private int unservedTickCount;
  private int attemptCount;

  public SnapshotDownload(
      NodeContext context,
      LedgerHead log,
      LogWriter writer,
      Snapshotter snapshotter,
      LongSupplier getNanosPerResult,
      IntToLongFunction getUnservedHeight) {
    this.getUnservedHeight = getUnservedHeight;
    this.getNanosPerResult = getNanosPerResult;
    this.context = context;
    this.log = log;
    this.writer = writer;
    this.snapshotter = snapshotter;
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

  /**
   * Counts the ticks without progress since a peer that is ahead answered without proven updates.
   */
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
      limits = new SnapshotLimits();
      scale.resetFactor();
    } else if (peer < 0) {
      if (!deferStart()) {
        switchPeer();
      }
    } else if (offer != null) {
      if (context.getTimeMicros() - requestMicros
          >= context.getTickMicros() * scale.getFactor() / 2) {
        decideOffer(offer);
      }
    } else if (++idleTickCount >= (transfer == null ? 2 : ATTEMPTS_PER_PEER) * scale.getFactor()) {
      scale.recordTimeout(log.getEpochs().listHolders().size());
      switchPeer();
    } else if (transfer != null && isTooSlow(transfer)) {
      limits.recordSlowPeer();
      switchPeer();
    } else if (scale.getFactor() == 1
        && context.getTimeMicros() - requestMicros >= 2 * responseMicros) {
      // On a slow link, the answer to an earlier repeat would delay the next chunk.
      sendRequest();
    }
  }

  /** A change of the peer discards the chunks, so the decision is made early. */
  private boolean isTooSlow(SnapshotTransfer current) {
    double elapsedTicks =
        (context.getTimeMicros() - startMicros - restoreMicros)
            / (double) (context.getTickMicros() * scale.getFactor());
    return elapsedTicks >= ATTEMPTS_PER_PEER
        && !limits.acceptsRate(
            current.manifest.chunkCount(), current.draft.getChunkCount(), elapsedTicks);
  }

  public void stopDownload() {
    peer = -1;
    offer = null;
    if (transfer != null) {
      transfer.draft.discardChunks();
      transfer = null;
    }
  }

  private void switchPeer() {
    stopDownload();
    List<Integer> holders = listSources();
    if (!holders.isEmpty()) {
      // The operator is first in the list and the busiest, so the members are tried before it.
      peer = holders.get(++peerIndex % holders.size());
      idleTickCount = 0;
      responseMicros = 0;
      restoreMicros = 0;
      if (++attemptCount > holders.size()) {
        attemptCount = 1;
        limits.finishRound();
      }
      requestChunk();
    }
  }

  /** Returns the holders. Those that joined with the current epoch may lack a state themselves. */
  private List<Integer> listSources() {
    EpochRecord current = context.chain().listOpenEpochs(log.getLedgerId()).getFirst();
    UpdateId start = current.start();
    EpochRecord previous = start == null ? null : log.getEpochs().findEpoch(start.epoch());
    List<Integer> holders = new ArrayList<>(log.getEpochs().listHolders());
    if (previous != null) {
      holders.sort(
          Comparator.comparing(
              holder ->
                  current.findSeat(holder) != null
                      && !LedgerEpochs.isParticipant(previous, holder)));
    }
    return holders;
  }

  /** A peer ignores requests until it has the block that seats this node, and then greets it. */
  public void onStatus(int sender, PeerMessage.Status status) {
    if (sender == peer && transfer == null && offer == null && status.echo() == 0) {
      sendRequest();
    }
  }

  /** On a fast link, one more chunk travels while this node restores the next. */
  private void requestChunk() {
    requestMicros = context.getTimeMicros();
    if (transfer == null || requestedIndex < getNextChunkIndex()) {
      sendRequest();
    }
    if (transfer != null
        && responseMicros < context.getTickMicros() / 4
        && requestedIndex + 1 < transfer.manifest.chunkCount()) {
      sendRequest(requestedIndex + 1);
    }
  }

  private void sendRequest() {
    sendRequest(getNextChunkIndex());
  }

  private void sendRequest(int chunkIndex) {
    long height = transfer == null ? 0 : transfer.manifest.header().height();
    requestedIndex = chunkIndex;
    context.sendMessage(peer, new PeerMessage.FetchSnapshot(log.getLedgerId(), height, chunkIndex));
  }

  private int getNextChunkIndex() {
    return transfer == null ? 0 : transfer.draft.getChunkCount();
  }

  public void onChunk(int sender, PeerMessage.SnapshotChunk chunk) {
    SnapshotManifest manifest = chunk.manifest();
    if (chunk.chunkIndex() == SnapshotManifest.NO_CHUNK) {
      onManifest(sender, manifest);
      return;
    }
    if (sender != peer) {
      scale.recordLateResponse();
    }
    if (sender != peer
        || offer != null
        || chunk.chunkIndex() != getNextChunkIndex()
        || (transfer == null ? !isAcceptable(manifest) : !transfer.manifest.equals(manifest))) {
      return;
    }
    responseMicros = context.getTimeMicros() - requestMicros;
    if (transfer != null || !limits.needsReference(manifest.chunkCount())) {
      addChunk(chunk);
      return;
    }
    offer = chunk;
    requestMicros = context.getTimeMicros();
    limits.recordSize(sender, manifest.chunkCount());
    for (int holder : log.getEpochs().listHolders()) {
      context.sendMessage(
          holder, new PeerMessage.FetchSnapshot(log.getLedgerId(), 0, SnapshotManifest.NO_CHUNK));
    }
  }

  private void onManifest(int sender, SnapshotManifest manifest) {
    List<Integer> holders = log.getEpochs().listHolders();
    if (peer >= 0 && holders.contains(sender)) {
      limits.recordSize(sender, manifest.chunkCount());
      if (offer != null && limits.hasSizes(holders)) {
        decideOffer(offer);
      }
    }
  }

  private void decideOffer(PeerMessage.SnapshotChunk chunk) {
    offer = null;
    int chunkCount = chunk.manifest().chunkCount();
    if (!limits.acceptsSize(chunkCount, log.getEpochs().listParticipants())) {
      context
          .host()
          .logEvent(
              "snapshot_refused",
              log.getLedgerId(),
              "peer=%d offers chunk_count=%d, far more than another holder has"
                  .formatted(peer, chunkCount));
      limits.recordLargeOffer();
      switchPeer();
    } else if (isAcceptable(chunk.manifest())) {
      addChunk(chunk);
    }
  }

  private void addChunk(PeerMessage.SnapshotChunk chunk) {
    long arrivalMicros = context.getTimeMicros();
    if (transfer == null) {
      transfer =
          new SnapshotTransfer(chunk.manifest(), log.getSnapshots().createDraft(), context.host());
      startMicros = arrivalMicros;
    }
    SnapshotTransfer current = transfer;
    idleTickCount = 0;
    if (log.findLedger() != null && context.host().isHeapLow()) {
      current.deferRestore();
    }
    try {
      current.addChunk(chunk.data());
    } catch (MalformedException exception) {
      rejectSnapshot(exception);
      return;
    }
    restoreMicros += context.getTimeMicros() - arrivalMicros;
    if (!current.isComplete()) {
      requestChunk();
    } else if (log.acceptsSnapshot(current.manifest.header())) {
      finishTransfer(current);
    } else {
      stopDownload();
    }
  }

  /** A deferred restore replaces the state while the replica is suspended. */
  private void finishTransfer(SnapshotTransfer complete) {
    boolean isDeferred = complete.isRestoreDeferred();
    if (isDeferred) {
      snapshotter.resetSnapshot();
      log.releaseState();
    }
    log.getHashingStage()
        .startLoad(
            () -> runRestoreStep(complete),
            () -> {
              Ledger restored = complete.findLedger();
              if (restored != null) {
                installSnapshot(complete, restored);
              } else if (isDeferred) {
                writer.reloadState();
              }
            });
  }

  /** Returns whether the snapshot is restored or rejected. */
  private boolean runRestoreStep(SnapshotTransfer complete) {
    try {
      complete.restoreStep();
      return complete.findLedger() != null;
    } catch (MalformedException exception) {
      rejectSnapshot(exception);
      return true;
    }
  }

  private void rejectSnapshot(MalformedException cause) {
    context
        .host()
        .logEvent(
            "invalid_snapshot",
            log.getLedgerId(),
            "peer=" + peer + " reason=" + cause.getMessage());
    stopDownload();
  }

  private boolean isAcceptable(SnapshotManifest offered) {
    Header header = offered.header();
    HeaderProof proof = offered.proof();
    if (header.ledger() != log.getLedgerId()
        || !log.acceptsSnapshot(header)
        || header.chainHeight() > context.chain().getHeight()
        || offered.chunkCount() < 1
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

  private void installSnapshot(SnapshotTransfer complete, Ledger restored) {
    SnapshotManifest accepted = complete.manifest;
    int sender = peer;
    transfer = null;
    peer = -1;
    context
        .host()
        .logEvent("snapshot_installed", log.getLedgerId(), "height=" + accepted.header().height());
    log.installSnapshot(accepted, complete.draft, restored);
    policy.onSnapshotInstalled(getMissingCount());
    writer.onSnapshotInstalled(sender, accepted);
  }
}
