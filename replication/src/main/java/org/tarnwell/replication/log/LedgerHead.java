package org.tarnwell.replication.log;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tarnwell.ledger.Execution;
import org.tarnwell.ledger.Ledger;
import org.tarnwell.ledger.SnapshotWriter;
import org.tarnwell.protocol.Limits;
import org.tarnwell.protocol.chain.EpochRecord;
import org.tarnwell.protocol.crypto.Signature;
import org.tarnwell.protocol.encoding.Bytes;
import org.tarnwell.protocol.update.ExecutedUpdate;
import org.tarnwell.protocol.update.Header;
import org.tarnwell.protocol.update.HeaderProof;
import org.tarnwell.protocol.update.QuorumProof.Certificate;
import org.tarnwell.protocol.update.ReadNonce;
import org.tarnwell.protocol.update.ResultProof;
import org.tarnwell.protocol.update.SignedAttestation;
import org.tarnwell.protocol.update.Update;
import org.tarnwell.protocol.update.UpdateId;
import org.tarnwell.replication.context.NodeContext;
import org.tarnwell.replication.host.NodeHost;
import org.tarnwell.replication.message.SnapshotManifest;
import org.tarnwell.replication.storage.DamagedUpdates;
import org.tarnwell.replication.storage.DroppedUpdates;
import org.tarnwell.replication.storage.HistoryIndex;
import org.tarnwell.replication.storage.LedgerLog;
import org.tarnwell.replication.storage.Location;
import org.tarnwell.replication.storage.PendingRollback;
import org.tarnwell.replication.storage.SnapshotStore;

/** A ledger's log, the state at its head, and the proofs that they yield. */
public final class LedgerHead implements LogView {
  /** How far the head may pass the highest proof, and the most updates in one response. */
  public static final int WINDOW = 2 * Limits.MAX_UNCERTIFIED_UPDATES;

  private final NodeContext context;
  private final int ledgerId;
  private final HashingStage hashing;
  private final LedgerEpochs epochs;
  private final UncheckedSignatures unchecked;
  private final CertificatesAhead certificatesAhead = new CertificatesAhead(this::recordCommit);
  private final LedgerLog log;
  private final IndexMaintenance maintenance;
  private final DamagedUpdates damagedUpdates;
  private final SnapshotStore snapshots;
  private final DroppedUpdates droppedUpdates;
  private final PendingRollback rollback;
  private final ConfirmedUpdates confirmedUpdates;

  /** The uncertified executions and the newest certified one. */
  private final NavigableMap<Long, Execution> recent = new TreeMap<>();

  private @Nullable Ledger ledger;
  private @Nullable Certificate certificate;
  private boolean isClosed;

  /** The epoch of the last new certificate, or 0 if none has arrived since the log was opened. */
  private int lastCommitEpoch;

  /** When that certificate arrived, or else when the log was opened. */
  private long lastCommitMicros;

  public LedgerHead(NodeContext context, int ledgerId, HashingStage hashing) {
    this.hashing = hashing;
    this.context = context;
    this.ledgerId = ledgerId;
    this.unchecked = new UncheckedSignatures(context.host());
    this.epochs = new LedgerEpochs(context, ledgerId);
    this.log = new LedgerLog(context.store(), ledgerId, createIndexSeed(context));
    this.maintenance = new IndexMaintenance(context.host(), this);
    this.damagedUpdates = log.getDamagedUpdates();
    this.snapshots = new SnapshotStore(context.store(), ledgerId);
    this.droppedUpdates = new DroppedUpdates(context.store(), ledgerId);
    this.rollback = new PendingRollback(context.store(), log, ledgerId);
    this.confirmedUpdates = new ConfirmedUpdates(context.store(), ledgerId);
    this.lastCommitMicros = context.getTimeMicros();
  }

  /** Peers learn the incarnation, but never this signature of it. */
  private static long createIndexSeed(NodeContext context) {
    ReadNonce nonce = new ReadNonce(new UUID(0, context.settings().incarnation()));
    return ByteBuffer.wrap(context.signRecord(nonce).getArray()).getLong();
  }

  /**
   * Frees the state, and returns the step that rebuilds it from the snapshot and the log. The step
   * passes each execution to listener. There is no state until it returns true.
   */
  public BooleanSupplier beginLoad(long updatesPerStep, BiConsumer<Ledger, Execution> listener) {
    releaseState();
    certificate = log.findCertificate(getCertifiedHeight());
    SnapshotManifest manifest = snapshots.findManifest();
    if (rollback.isPending() || (manifest == null && !canStartEmpty())) {
      return () -> true;
    }
    StateLoader loader =
        new StateLoader(
            context,
            this,
            manifest == null ? null : manifest.header(),
            IntStream.range(0, manifest == null ? 0 : manifest.chunkCount())
                .mapToObj(snapshots::getChunk)
                .iterator(),
            restored -> {
              restored.setMinUndoHeight(getCertifiedHeight());
              context.host().recordExecution(restored.getWalletCount());
            },
            (restored, execution) -> {
              context.host().recordExecution(execution.results().size());
              cacheExecution(execution);
              listener.accept(restored, execution);
            });
    return () -> {
      ledger = loader.runStep(updatesPerStep) ? loader.getLedger() : null;
      return ledger != null;
    };
  }

  /**
   * Begins an independent copy of the state, which must exist. No step may overlap the hashing, and
   * one that follows a rollback may throw.
   */
  public StateLoader beginCopy() {
    Ledger original = Objects.requireNonNull(findLedger());
    SnapshotWriter writer = original.beginSnapshot();
    Iterator<Bytes> chunks =
        Stream.generate(() -> writer)
            .takeWhile(SnapshotWriter::hasNextChunk)
            .map(SnapshotWriter::createNextChunk)
            .iterator();
    return new StateLoader(context, this, original.getHead(), chunks, _ -> {}, (_, _) -> {});
  }

  /**
   * Returns the state to the log's head, which must not be below a committed update. Returns false
   * if it cannot, and the caller must then {@link #beginLoad}.
   */
  public boolean undoUpdates() {
    Ledger current = findLedger();
    try {
      if (current == null || !current.undoUpdates(getHeight())) {
        return false;
      }
    } catch (IllegalStateException exception) {
      context.host().logEvent(NodeHost.UNDO_FAILED_EVENT, ledgerId, exception.toString());
      return false;
    }
    Map<Long, Execution> undone = recent.tailMap(getHeight(), false);
    undone.values().forEach(update -> context.host().recordExecution(update.results().size()));
    undone.clear();
    return true;
  }

  /** Frees the state. The same event must begin to load it again, or to restore a snapshot. */
  public void releaseState() {
    clearCaches();
    ledger = null;
  }

  private boolean canStartEmpty() {
    EpochRecord first = context.chain().findEpoch(ledgerId, 1);
    return first != null
        && UpdateId.createOrigin(ledgerId).equals(first.start())
        && log.getState().backfillHeight() == 0;
  }

  public void appendUpdate(Execution execution, Signature signature) {
    Update update = new Update(execution.header(), signature, execution.body());
    log.appendUpdate(
        new ExecutedUpdate(update, execution.results()),
        execution.resultsTree(),
        execution.encodedBody());
    cacheExecution(execution);
    Objects.requireNonNull(ledger).setMinUndoHeight(getCertifiedHeight());
    maintenance.scheduleWork();
  }

  public IndexMaintenance getIndexMaintenance() {
    return maintenance;
  }

  private void cacheExecution(Execution execution) {
    recent.put(execution.id().height(), execution);
    while (recent.size() > WINDOW || recent.firstKey() < getCertifiedHeight()) {
      recent.pollFirstEntry();
      if (recent.isEmpty()) {
        break;
      }
    }
  }

  /** Stores a certificate above the certified height. Returns the executions that it saves. */
  public List<Execution> applyCertificate(Certificate next, boolean isLeader) {
    long height = next.header().height();
    List<Execution> executions =
        List.copyOf(recent.subMap(getCertifiedHeight(), false, height, true).values());
    recordCommit(next);
    log.addCertificate(next);
    unchecked.discardThrough(height);
    certificatesAhead.discardThrough(height);
    certificate = next;
    if (isLeader) {
      executions.forEach(this::cacheResults);
    }
    return executions;
  }

  /** Must precede the storing of next. */
  private void recordCommit(Certificate next) {
    if (next.header().height() > getProvenHeight()) {
      lastCommitEpoch = next.header().epoch();
      lastCommitMicros = context.getTimeMicros();
    }
  }

  /** Returns whether no new certificate has arrived for longer than on an idle ledger. */
  public boolean isCertificateOverdue() {
    return context.getTimeMicros() - lastCommitMicros >= context.getTimeouts().getActivityMicros();
  }

  /** Returns whether the last new certificate is of epoch, and the next one is not overdue. */
  public boolean isCommitting(int epoch) {
    return lastCommitEpoch == epoch && !isCertificateOverdue();
  }

  private void cacheResults(Execution execution) {
    long height = execution.id().height();
    HeaderProof header = Objects.requireNonNull(findHeaderProof(height));
    log.getResults().cacheResults(height, execution.results(), execution.resultsTree(), header);
  }

  private void clearCaches() {
    recent.clear();
    log.getResults().clearCommitted();
  }

  /**
   * Removes the updates above height, and no other. The caller must then {@link #undoUpdates} or
   * {@link #beginLoad}.
   *
   * @param mayBeCommitted whether the removed updates are kept for good, as void ones
   */
  public void truncateLog(long height, boolean mayBeCommitted) {
    for (long dropped = Math.max(height, getFinalHeight()) + 1; dropped <= getHeight(); dropped++) {
      droppedUpdates.addUpdate(log.getUpdate(dropped));
    }
    SnapshotManifest manifest = snapshots.findManifest();
    if (rollback.isPending() || (manifest != null && manifest.header().height() > height)) {
      rollback.beginRollback(height, snapshots);
    } else {
      if (mayBeCommitted) {
        log.copyVoidUpdates(height + 1);
      }
      log.truncateLog(height);
    }
    unchecked.discardAbove(getHeight());
  }

  public PendingRollback getRollback() {
    return rollback;
  }

  /** Returns whether a snapshot after header would advance the log, or give its head a state. */
  public boolean acceptsSnapshot(Header header) {
    return !rollback.hasVoidUpdates()
        && (header.height() > getHeight()
            || (rollback.isPending() && header.equals(findHeader(getHeight()))));
  }

  /** Replaces the state with a verified snapshot that {@link #acceptsSnapshot} accepts. */
  public void installSnapshot(
      SnapshotManifest manifest, SnapshotStore.Draft draft, Ledger restored) {
    if (manifest.header().height() > getHeight()) {
      Header committed = epochs.findCommittedHeader(log);
      log.skipTo(
          manifest.header(),
          Math.max(getFinalHeight(), committed == null ? 0 : committed.height()));
    }
    rollback.finishRollback();
    unchecked.discardAbove(0);
    certificatesAhead.discardThrough(manifest.header().height() - 1);
    draft.commitSnapshot(manifest.header(), manifest.proof());
    clearCaches();
    ledger = restored;
    restored.setMinUndoHeight(manifest.header().height());
    restored.setWorkers(context.host().getWorkers());
  }

  public int getLedgerId() {
    return ledgerId;
  }

  public LedgerEpochs getEpochs() {
    return epochs;
  }

  public LedgerLog getStorage() {
    return log;
  }

  public DroppedUpdates getDroppedUpdates() {
    return droppedUpdates;
  }

  public ConfirmedUpdates getConfirmedUpdates() {
    return confirmedUpdates;
  }

  public SnapshotStore getSnapshots() {
    return snapshots;
  }

  /**
   * Returns the state at the head, or null until a snapshot has been fetched. A query between the
   * replica's events may meet the hashing of the next update. It then waits for the other thread,
   * and the state includes that update's entries.
   */
  public @Nullable Ledger findLedger() {
    hashing.awaitHashes();
    return ledger;
  }

  /**
   * As {@link #findLedger}, without waiting for the other thread. {@link
   * org.tarnwell.ledger.PendingExecution} says what may be read.
   */
  public @Nullable Ledger findUnhashedLedger() {
    return ledger;
  }

  public HashingStage getHashingStage() {
    return hashing;
  }

  @Override
  public UpdateId getId() {
    return ledger == null ? UpdateId.createOrigin(ledgerId) : ledger.getHeadId();
  }

  /** Returns the log's last update, also while the replica has no state. */
  public UpdateId getStoredId() {
    return ledger == null ? Objects.requireNonNullElse(findId(getHeight()), getId()) : getId();
  }

  public long getHeight() {
    return log.getState().headHeight();
  }

  @Override
  public long getCertifiedHeight() {
    return log.getState().certifiedHeight();
  }

  /** Returns the height up to which the log is known to be committed. */
  public long getFinalHeight() {
    SnapshotManifest manifest = snapshots.findManifest();
    return Math.max(getCertifiedHeight(), manifest == null ? 0 : manifest.header().height());
  }

  @Override
  public @Nullable Certificate findCertificate() {
    return certificate;
  }

  @Override
  public @Nullable UpdateId findId(long height) {
    Execution execution = recent.get(height);
    if (execution != null) {
      return execution.id();
    }
    if (height == 0) {
      return UpdateId.createOrigin(ledgerId);
    }
    Header header = findHeader(height);
    return header == null ? null : header.computeId();
  }

  @Override
  public @Nullable Header findHeader(long height) {
    Execution execution = recent.get(height);
    if (execution != null) {
      return execution.header();
    }
    LedgerLog.SignedHeader signed = height < 1 || height > getHeight() ? null : readHeader(height);
    return signed == null ? null : signed.header();
  }

  /**
   * Until its repair, a damaged header below the snapshot is absent, like one that awaits a
   * backfill. Callers rely on every later header, so its damage stops the node.
   */
  private LedgerLog.@Nullable SignedHeader readHeader(long height) {
    LedgerLog.SignedHeader signed = damagedUpdates.readIfIntact(() -> log.findHeader(height));
    if (signed != null) {
      return signed;
    }
    SnapshotManifest manifest = snapshots.findManifest();
    return manifest != null && height < manifest.header().height() ? null : log.findHeader(height);
  }

  /** Returns whether the state is at update or a descendant of it. */
  public boolean containsUpdate(UpdateId update) {
    return ledger != null && storesUpdate(update);
  }

  /** As {@link #containsUpdate}, also while the replica has no state. */
  public boolean storesUpdate(UpdateId update) {
    if (update.height() > getHeight()) {
      return false;
    }
    UpdateId own = findId(update.height());
    // A missing header lies below a snapshot, whose header is committed.
    return own == null || own.equals(update);
  }

  /** Returns the proposal of the stored update at height. It costs a check per participant. */
  public @Nullable SignedAttestation findProposal(long height) {
    LedgerLog.SignedHeader signed = height < 1 ? null : readHeader(height);
    EpochRecord epoch = signed == null ? null : epochs.findEpoch(signed.header().epoch());
    return signed == null || epoch == null
        ? null
        : context.findProposal(signed.header(), signed.signature(), epoch.listParticipants());
  }

  /** Treats every request's signature in the uncommitted updates as unchecked, as after a start. */
  public void resetChecks() {
    for (long height = getFinalHeight() + 1; ledger != null && height <= getHeight(); height++) {
      Update stored = log.getUpdate(height);
      // A trimmed update is committed, although a crash has lost its certificate.
      // A confirmed one has entered the log with no check deferred.
      if (!stored.isTrimmed() && !confirmedUpdates.containsUpdate(stored.header().computeId())) {
        unchecked.addChecks(stored, UncheckedSignatures.listRequests(stored));
      }
    }
  }

  public DamagedUpdates getDamagedUpdates() {
    return damagedUpdates;
  }

  /** Returns whether a stored update holds request's outcome, or a damaged one may hold it. */
  public boolean mayHaveOutcome(HistoryIndex.RequestKey request) {
    return damagedUpdates.readOrDefault(() -> log.getIndex().findRequest(request) != null, true);
  }

  public UncheckedSignatures getUncheckedSignatures() {
    return unchecked;
  }

  @Override
  public long getCheckedHeight() {
    return unchecked.getCheckedHeight(getHeight());
  }

  public CertificatesAhead getCertificatesAhead() {
    return certificatesAhead;
  }

  /** Returns the height of the highest verified certificate, in the log or ahead of it. */
  public long getProvenHeight() {
    return Math.max(getCertifiedHeight(), certificatesAhead.getMaxHeight());
  }

  public boolean hasHistory() {
    return ledger != null && log.getState().backfillHeight() == 0;
  }

  /**
   * Returns whether the node has all that an update after the head reads from the blocks through
   * chainHeight. Otherwise it fetches that, and until then nothing may propose, execute or judge
   * such an update.
   */
  public boolean requestExtracts(long chainHeight) {
    long stateHeight = ledger == null ? 0 : ledger.getChainHeight();
    return chainHeight < stateHeight
        || context
            .chain()
            .requestExtracts(ledgerId, Math.min(stateHeight + 1, chainHeight), chainHeight);
  }

  /** Returns whether the update after the head belongs to epoch. */
  public boolean isNextIn(EpochRecord epoch) {
    if (ledger == null) {
      return false;
    }
    UpdateId own = ledger.getHeadId();
    Header header = ledger.getHead();
    int handoverEpoch = header == null ? 0 : header.handoverEpoch();
    UpdateId end = epochs.findFinalUpdate(epoch);
    if (end != null && own.height() >= end.height()) {
      return false;
    }
    if (own.epoch() == epoch.epoch()) {
      return handoverEpoch == 0;
    }
    if (epoch.state() == EpochRecord.State.REGISTERED) {
      return handoverEpoch == epoch.epoch() && getCertifiedHeight() == own.height();
    }
    return epoch.state() != EpochRecord.State.CANCELLED && own.equals(epoch.start());
  }

  public @Nullable HeaderProof findHeaderProof(long height) {
    if (certificate == null || height > certificate.header().height()) {
      return null;
    }
    if (!recent.containsKey(height)) {
      return log.findHeaderProof(height);
    }
    List<Header> ancestors = new ArrayList<>();
    for (Execution execution : recent.subMap(height, certificate.header().height()).values()) {
      ancestors.add(execution.header());
    }
    return new HeaderProof(ancestors, certificate);
  }

  /**
   * Returns the proof of a committed result, or null if it is not committed or not yet backfilled.
   */
  public @Nullable ResultProof findProof(long height, int index) {
    Location location = new Location(height, index);
    ResultProof cached = log.getResults().findCachedProof(location);
    if (cached != null) {
      return cached;
    }
    HeaderProof header = findHeaderProof(height);
    Execution execution = recent.get(height);
    if (header == null) {
      return null;
    }
    if (execution == null) {
      return log.getResults().findProof(location, header);
    }
    return index >= execution.results().size()
        ? null
        : new ResultProof(
            execution.results().get(index), execution.resultsTree().getPath(index), header);
  }

  /** Records that this node has left the ledger, which outstanding callbacks must check. */
  public void closeLog() {
    isClosed = true;
    unchecked.discardAbove(0);
  }

  public boolean isClosed() {
    return isClosed;
  }
}
