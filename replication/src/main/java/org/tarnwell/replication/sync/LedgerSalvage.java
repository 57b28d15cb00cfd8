package org.tarnwell.replication.sync;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.tarnwell.ledger.Execution;
import org.tarnwell.ledger.Ledger;
import org.tarnwell.protocol.chain.ChainReader;
import org.tarnwell.protocol.chain.EpochRecord;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.crypto.Verifier;
import org.tarnwell.protocol.encoding.Bytes;
import org.tarnwell.protocol.encoding.MalformedException;
import org.tarnwell.protocol.update.ExecutedUpdate;
import org.tarnwell.protocol.update.Header;
import org.tarnwell.protocol.update.HeaderProof;
import org.tarnwell.protocol.update.QuorumProof.Certificate;
import org.tarnwell.protocol.update.Update;
import org.tarnwell.protocol.update.UpdateId;
import org.tarnwell.protocol.verification.QuorumChecks;
import org.tarnwell.replication.chain.ChainView;
import org.tarnwell.replication.consensus.EpochState;
import org.tarnwell.replication.host.Store;
import org.tarnwell.replication.log.BranchReader;
import org.tarnwell.replication.message.SnapshotManifest;
import org.tarnwell.replication.storage.DroppedUpdates;
import org.tarnwell.replication.storage.LedgerLog;
import org.tarnwell.replication.storage.PendingRollback;
import org.tarnwell.replication.storage.Rows;
import org.tarnwell.replication.storage.SnapshotStore;
import org.tarnwell.replication.storage.Table;

/**
 * Extends one ledger of a stopped node by the committed updates of another store, which may be
 * damaged or foreign. Only what a certificate or the chain proves enters the log, where it replaces
 * any uncommitted branch.
 */
public final class LedgerSalvage {
  private static final int SYNC_INTERVAL_UPDATES = 256;

  /**
   * The committed heights of a ledger.
   *
   * @param sourceHeight what the other store claims; above salvagedHeight if a part is unusable
   * @param isEndHidden whether damage may hide later updates of the other store
   * @param backfillHeight the highest update below a snapshot that the log still lacks, or 0
   */
  public record Result(
      int ledger,
      long previousHeight,
      long salvagedHeight,
      long sourceHeight,
      boolean isEndHidden,
      long backfillHeight) {
    public boolean isComplete() {
      return salvagedHeight >= sourceHeight && !isEndHidden;
    }
  }

  /** The stopped node's side. syncStore makes the writes so far durable, as one batch. */
  public record Target(
      Store store, Runnable syncStore, ChainReader chain, Verifier verifier, long indexSeed) {
    boolean isValid(Certificate certificate) {
      EpochRecord epoch =
          chain.findEpoch(certificate.header().ledger(), certificate.header().epoch());
      return epoch != null && QuorumChecks.isValid(certificate, epoch, verifier);
    }
  }

  private final Target target;
  private final int ledgerId;
  private final LedgerLog log;
  private final SnapshotStore snapshots;
  private final Store sourceStore;
  private final LedgerLog sourceLog;
  private final DroppedUpdates dropped;

  /** Of the source, and of the target with what earlier salvages have left there. */
  private final List<BranchReader> readers;

  /** The state at the log's head, or null until an update is appended. */
  private @Nullable Ledger ledger;

  /** The highest update that the log is known to have committed. */
  private long finalHeight;

  private LedgerSalvage(Target target, Store source, int ledgerId) {
    this.target = target;
    this.ledgerId = ledgerId;
    this.log = new LedgerLog(target.store(), ledgerId, target.indexSeed());
    this.snapshots = new SnapshotStore(target.store(), ledgerId);
    this.sourceStore = source;
    this.sourceLog = new LedgerLog(source, ledgerId);
    this.dropped = new DroppedUpdates(target.store(), ledgerId);
    this.readers =
        List.of(new BranchReader(source, ledgerId), new BranchReader(target.store(), ledgerId));
    SnapshotManifest manifest = snapshots.findManifest();
    finalHeight =
        Math.max(
            log.getState().certifiedHeight(), manifest == null ? 0 : manifest.header().height());
  }

  /** source must answer null for a row that it cannot read. */
  public static Result salvageLedger(Target target, Store source, int ledgerId) {
    LedgerSalvage salvage = new LedgerSalvage(target, source, ledgerId);
    long previousHeight = salvage.finalHeight;

    salvage.moveVoidUpdates();
    new GapSalvage(target, salvage.log, source, ledgerId).fillGap();
    salvage.importUpdates();
    // A snapshot leaves a gap in the history, so it only serves to pass an unreadable update.
    if (salvage.importSnapshot()) {
      salvage.importUpdates();
      new GapSalvage(target, salvage.log, source, ledgerId).fillGap();
    }
    salvage.importUnprovenUpdates();
    target.syncStore().run();
    return new Result(
        ledgerId,
        previousHeight,
        salvage.finalHeight,
        salvage.sourceLog.getState().certifiedHeight(),
        source.mayHaveLostWrite(Table.LOG_STATE.createKey(ledgerId)) && !salvage.supersedesSource(),
        salvage.log.getState().backfillHeight());
  }

  /**
   * Returns whether the log has no gap, and its last committed update is later than any that the
   * source can hold. A node stores no update whose chainHeight is above its newest block.
   */
  private boolean supersedesSource() {
    ChainView.Tip sourceTip = ChainView.findIntactTip(sourceStore);
    LedgerLog.SignedHeader committed = finalHeight == 0 ? null : log.findHeader(finalHeight);
    return sourceTip != null
        && committed != null
        && committed.header().chainHeight() > sourceTip.height()
        && log.getState().backfillHeight() == 0;
  }

  /** The node may have stopped during a rollback. */
  private void moveVoidUpdates() {
    PendingRollback rollback = new PendingRollback(target.store(), log, ledgerId);
    while (rollback.hasVoidUpdates()) {
      rollback.moveVoidUpdates();
      target.syncStore().run();
    }
  }

  /** Imports the updates up to the source's last proof that the readers link to finalHeight. */
  private void importUpdates() {
    if (snapshots.findManifest() == null && log.getState().backfillHeight() > 0) {
      // A rollback has removed the snapshot, and the gap prevents a replay.
      return;
    }
    long syncedHeight = finalHeight;
    for (Header header = findNextHeader(findOwnId(finalHeight));
        header != null;
        header = findNextHeader(header.computeId())) {
      Certificate certificate = sourceLog.findCertificate(header.height());
      boolean isCertified =
          certificate != null && certificate.header().equals(header) && target.isValid(certificate);
      if (isCertified || isRecordedOnChain(header.computeId())) {
        List<Header> branch = listBranch(header);
        if (branch.isEmpty()
            || !dropConflictingUpdates(branch, isCertified ? certificate : null)
            || !appendUpdates(branch)) {
          return;
        }
        recordProof(header, isCertified ? certificate : null);
        if (finalHeight - syncedHeight >= SYNC_INTERVAL_UPDATES) {
          syncedHeight = finalHeight;
          target.syncStore().run();
        }
      }
    }
  }

  /**
   * Returns the source's first readable header after previous, or null if there is none within a
   * branch's length or it cannot descend from previous.
   */
  private @Nullable Header findNextHeader(@Nullable UpdateId previous) {
    for (int offset = 1; previous != null && offset <= BranchReader.MAX_BRANCH_LENGTH; offset++) {
      LedgerLog.SignedHeader signed = sourceLog.findHeader(previous.height() + offset);
      if (signed != null) {
        Header header = signed.header();
        return header.ledger() == ledgerId
                && header.height() == previous.height() + offset
                && (offset > 1 || header.parent().equals(previous.hash()))
                && header.chainHeight() <= target.chain().getHeight()
            ? header
            : null;
      }
    }
    return null;
  }

  /** Returns the headers after finalHeight through proven, or none unless the hashes link them. */
  private List<Header> listBranch(Header proven) {
    List<Header> headers = new ArrayList<>(List.of(proven));
    while (headers.getLast().height() > finalHeight + 1) {
      Header child = headers.getLast();
      Header parent = findFirst(reader -> reader.findHeader(child.height() - 1, child.parent()));
      if (parent == null) {
        return List.of();
      }
      headers.add(parent);
    }
    Hash finalHash = Objects.requireNonNull(findOwnId(finalHeight)).hash();
    return headers.getLast().parent().equals(finalHash) ? headers.reversed() : List.of();
  }

  private <T> @Nullable T findFirst(Function<BranchReader, @Nullable T> read) {
    return readers.stream().map(read).filter(Objects::nonNull).findFirst().orElse(null);
  }

  /**
   * Moves the log's updates that conflict with branch to its {@link DroppedUpdates}. Returns false
   * instead if the chain has made one of them a base.
   */
  private boolean dropConflictingUpdates(List<Header> branch, @Nullable Certificate certificate) {
    Header proven = branch.getLast();
    long headHeight = log.getState().headHeight();
    long maxHeight = Math.min(headHeight, proven.height());
    long commonHeight = finalHeight;
    while (commonHeight < maxHeight
        && branch
            .get((int) (commonHeight - finalHeight))
            .computeId()
            .equals(findOwnId(commonHeight + 1))) {
      commonHeight++;
    }
    if (commonHeight == maxHeight) {
      return true;
    }
    List<Update> conflicting =
        LongStream.rangeClosed(commonHeight + 1, headHeight).mapToObj(log::getUpdate).toList();
    if (conflicting.stream().anyMatch(update -> isRecordedOnChain(update.header().computeId()))) {
      return false;
    }
    conflicting.forEach(dropped::addUpdate);
    Rows rows = new Rows(target.store());
    int epoch = conflicting.getFirst().header().epoch();
    byte[] key = Table.EPOCH_STATE.createKey(ledgerId, epoch);
    EpochState state = rows.findRow(EpochState.class, key);
    if (state != null || !hasEnded(epoch)) {
      rows.putRow(
          EpochState.class,
          key,
          Objects.requireNonNullElse(state, EpochState.INITIAL)
              .withReplacedBranch(
                  commonHeight, headHeight, proven.epoch() == epoch ? certificate : null));
    }
    log.truncateLog(commonHeight);
    ledger = null;
    return true;
  }

  private boolean hasEnded(int epoch) {
    EpochRecord record = target.chain().findEpoch(ledgerId, epoch);
    return record == null || record.end() != null;
  }

  /**
   * Keeps the source's updates after finalHeight as {@link DroppedUpdates}. Another store may
   * supply an update between them, or the chain may make one its base.
   */
  private void importUnprovenUpdates() {
    for (Header header = findNextHeader(findOwnId(finalHeight));
        header != null && header.height() <= finalHeight + BranchReader.MAX_BRANCH_LENGTH;
        header = findNextHeader(header.computeId())) {
      Update update = sourceLog.findUpdate(header.height());
      if (update != null
          && update.hasMatchingCore()
          && dropped.findUpdate(header.height(), header.computeId().hash()) == null) {
        dropped.addUpdate(update);
      }
    }
  }

  private @Nullable UpdateId findOwnId(long height) {
    if (height == 0) {
      return UpdateId.createOrigin(ledgerId);
    }
    LedgerLog.SignedHeader signed =
        height > log.getState().headHeight() ? null : log.findHeader(height);
    return signed == null ? null : signed.header().computeId();
  }

  /**
   * Appends the updates of branch, and returns whether all are readable. Those before an unreadable
   * one stay without a certificate, so that another store can continue from them.
   */
  private boolean appendUpdates(List<Header> branch) {
    Header proven = branch.getLast();
    List<Update> updates = new ArrayList<>();
    for (long height = log.getState().headHeight() + 1; height <= proven.height(); height++) {
      Header header = branch.get((int) (height - finalHeight - 1));
      Update update =
          findFirst(
              reader -> {
                Update copy = reader.findUpdate(header);
                return copy != null && copy.hasMatchingCore() ? copy : null;
              });
      if (update == null) {
        break;
      }
      updates.add(update);
    }
    boolean isComplete = log.getState().headHeight() + updates.size() >= proven.height();
    // A replica cannot start from a part of the genesis.
    if (isComplete || proven.epoch() > 0) {
      for (Update update : updates) {
        Execution execution = loadLedger().executeUpdate(update, target.chain());
        log.appendUpdate(new ExecutedUpdate(update, execution.results()), execution.resultsTree());
        dropped.deleteUpdate(update.header());
      }
    }
    return isComplete;
  }

  private void recordProof(Header last, @Nullable Certificate certificate) {
    finalHeight = last.height();
    if (certificate != null) {
      log.addCertificate(certificate);
      if (last.handoverEpoch() != 0) {
        log.putHandover(certificate);
      }
    } else if (last.epoch() == 0) {
      // A replica starts from a snapshot, or else from a ledger without genesis updates.
      storeSnapshot(loadLedger().createSnapshot(), last, null);
    }
    while (log.needsMaintenance()) {
      log.runMaintenance();
    }
  }

  private Ledger loadLedger() {
    if (ledger == null) {
      SnapshotManifest manifest = snapshots.findManifest();
      ledger =
          manifest == null
              ? Ledger.createEmpty(ledgerId)
              : Ledger.restoreLedger(manifest.header(), listChunks(snapshots, manifest));
      ledger.replayUpdates(
          LongStream.rangeClosed(ledger.getHeadId().height() + 1, log.getState().headHeight())
              .mapToObj(height -> Objects.requireNonNull(log.findUpdate(height)))
              .iterator(),
          target.chain(),
          _ -> {});
    }
    return ledger;
  }

  /** Returns whether the source has an intact, committed snapshot above the log's head. */
  private boolean importSnapshot() {
    SnapshotStore sourceSnapshots = new SnapshotStore(sourceStore, ledgerId);
    SnapshotManifest manifest = sourceSnapshots.findManifest();
    if (manifest == null
        || manifest.header().height() <= log.getState().headHeight()
        || !isCommitted(manifest)) {
      return false;
    }
    List<Bytes> chunks = listChunks(sourceSnapshots, manifest);
    try {
      ledger = Ledger.restoreLedger(manifest.header(), chunks);
    } catch (MalformedException missingOrWrongChunk) {
      return false;
    }
    log.skipTo(manifest.header(), finalHeight);
    storeSnapshot(chunks, manifest.header(), manifest.proof());
    if (manifest.proof() != null && manifest.proof().ancestors().isEmpty()) {
      log.addCertificate(manifest.proof().certificate());
    }
    finalHeight = manifest.header().height();
    return true;
  }

  /** Returns the chunks before the first unreadable one. */
  private static List<Bytes> listChunks(SnapshotStore store, SnapshotManifest manifest) {
    List<Bytes> chunks = new ArrayList<>();
    for (int index = 0; index < manifest.chunkCount(); index++) {
      Bytes chunk = store.findChunk(index);
      if (chunk == null) {
        break;
      }
      chunks.add(chunk);
    }
    return chunks;
  }

  private void storeSnapshot(List<Bytes> chunks, Header header, @Nullable HeaderProof proof) {
    SnapshotStore.Draft draft = snapshots.createDraft();
    chunks.forEach(draft::addChunk);
    draft.commitSnapshot(header, proof);
  }

  private boolean isCommitted(SnapshotManifest manifest) {
    HeaderProof proof = manifest.proof();
    return manifest.header().ledger() == ledgerId
        && manifest.header().chainHeight() <= target.chain().getHeight()
        && (proof == null
            ? isRecordedOnChain(manifest.header().computeId())
            : proof.getHeader().equals(manifest.header())
                && QuorumChecks.isLinked(proof)
                && target.isValid(proof.certificate()));
  }

  private boolean isRecordedOnChain(UpdateId update) {
    EpochRecord epoch = target.chain().findEpoch(ledgerId, Math.max(1, update.epoch()));
    return epoch != null && update.equals(update.epoch() == 0 ? epoch.start() : epoch.end());
  }
}
