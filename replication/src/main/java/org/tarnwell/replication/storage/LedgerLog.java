package org.tarnwell.replication.storage;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.crypto.Hashing;
import org.tarnwell.protocol.crypto.MerkleTree;
import org.tarnwell.protocol.crypto.Signature;
import org.tarnwell.protocol.encoding.Bytes;
import org.tarnwell.protocol.encoding.Encoding;
import org.tarnwell.protocol.update.ExecutedUpdate;
import org.tarnwell.protocol.update.Header;
import org.tarnwell.protocol.update.HeaderProof;
import org.tarnwell.protocol.update.QuorumProof.Certificate;
import org.tarnwell.protocol.update.Result;
import org.tarnwell.protocol.update.Update;
import org.tarnwell.protocol.update.UpdateBody;
import org.tarnwell.replication.host.Store;

/** One ledger's stored chain of updates, with their results and some of their certificates. */
public final class LedgerLog {
  /**
   * The extent of the log. Updates with backfillFloor < height <= backfillHeight were skipped by a
   * snapshot and are still missing.
   *
   * @param backfillHash the header hash at backfillHeight
   * @param indexedHeight the index entries of the updates above it may exist only in memory
   */
  public record State(
      long headHeight,
      long certifiedHeight,
      long backfillHeight,
      Hash backfillHash,
      long backfillFloor,
      long indexedHeight) {}

  /** A header and its operator's signature. */
  public record SignedHeader(Header header, Signature signature) {}

  /** A copy of an update that a takeover's base has voided, although it may have been committed. */
  public record VoidUpdate(ExecutedUpdate executed, @Nullable Certificate certificate) {}

  /** In results and updates. */
  private static final int MAX_REPLAY_WORK = 16_384;

  /**
   * The archive takes a certificate per 32 empty updates, or per 256 results. A proof reads the
   * headers up to the next one.
   */
  private static final int CERTIFICATE_INTERVAL_WORK = 256;

  private static final int UPDATE_WORK = 8;
  private static final int MAX_TRIMMED_UPDATES = 4096;

  private final Store store;
  private final Rows rows;
  private final int ledger;
  private final ResultStore results;
  private final RecentEvidence recent;
  private final DamagedUpdates damagedUpdates;
  private final long indexSeed;
  private final LruCache<Long, HeaderProof> headerProofs = new LruCache<>(16);
  private @Nullable HistoryIndex index;

  /** The next height that {@link #replayIndex} indexes; Long.MAX_VALUE once it has finished. */
  private long replayHeight;

  private State state;
  private long gapVersion;
  private long workSinceArchivedCertificate = CERTIFICATE_INTERVAL_WORK;

  /** Opens a log for a caller that appends no results. */
  public LedgerLog(Store store, int ledger) {
    this(store, ledger, 0);
  }

  /** indexSeed is a secret that seeds the index's hashes, unless the index already has one. */
  public LedgerLog(Store store, int ledger, long indexSeed) {
    this.store = store;
    this.rows = new Rows(store);
    this.ledger = ledger;
    this.results = new ResultStore(rows, ledger);
    this.damagedUpdates = new DamagedUpdates(store, this, ledger);
    this.indexSeed = indexSeed;
    State stored = rows.findRow(State.class, Table.LOG_STATE.createKey(ledger));
    this.state = stored == null ? new State(0, 0, 0, Hash.ZERO, 0, 0) : stored;
    this.replayHeight = state.indexedHeight() + 1;
    this.recent = new RecentEvidence(rows, ledger, state.headHeight());
  }

  public State getState() {
    return state;
  }

  /** The first call rebuilds the part of the index that was in memory. */
  public HistoryIndex getIndex() {
    while (replayHeight != Long.MAX_VALUE) {
      replayIndex();
    }
    return openIndex();
  }

  private HistoryIndex openIndex() {
    if (index == null) {
      index =
          new HistoryIndex(new RunStore(store, ledger, indexSeed), results, this::requireResults);
    }
    return index;
  }

  /** Indexes a bounded part of the updates above indexedHeight. Returns whether none remains. */
  boolean replayIndex() {
    for (int work = 0; work < MAX_REPLAY_WORK && replayHeight <= state.headHeight(); ) {
      List<Result> stored = results.listResults(replayHeight);
      // A missing block ends the list at a block's boundary.
      if (stored.size() % ResultStore.BLOCK_RESULTS == 0) {
        requireResults(replayHeight);
      }
      openIndex().addResults(replayHeight++, stored);
      work += 1 + stored.size();
    }
    if (replayHeight > state.headHeight()) {
      replayHeight = Long.MAX_VALUE;
    }
    setHeights(state.headHeight(), state.certifiedHeight());
    return replayHeight == Long.MAX_VALUE;
  }

  /** Makes {@link #replayIndex} start at the first update. The index must not be open. */
  void resetIndexedHeight() {
    replayHeight = 1;
    setHeights(state.headHeight(), state.certifiedHeight());
  }

  public boolean needsMaintenance() {
    return index != null && index.getLocations().needsMaintenance();
  }

  /** Stores or merges a part of the index, in about a millisecond. */
  public void runMaintenance() {
    getIndex().getLocations().runMaintenance();
  }

  public DamagedUpdates getDamagedUpdates() {
    return damagedUpdates;
  }

  public ResultStore getResults() {
    return results;
  }

  public void appendUpdate(ExecutedUpdate executed, MerkleTree resultsTree) {
    appendUpdate(executed, resultsTree, null);
  }

  /** encodedBody is the encoding of the update's pruned body, if the caller has it. */
  public void appendUpdate(
      ExecutedUpdate executed, MerkleTree resultsTree, @Nullable Bytes encodedBody) {
    long height = executed.update().header().height();
    if (height != state.headHeight() + 1) {
      throw new IllegalStateException(
          "ledger=%d appends height=%d at headHeight=%d"
              .formatted(ledger, height, state.headHeight()));
    }
    getIndex().addResults(height, executed.results());
    recent.putEvidence(executed.update(), putUpdate(executed, resultsTree, encodedBody));
    workSinceArchivedCertificate += UPDATE_WORK + executed.results().size();
    setHeights(height, state.certifiedHeight());
  }

  /** Stores a verified certificate of an update in this log. */
  public void addCertificate(Certificate certificate) {
    long height = certificate.header().height();
    boolean isNewest = height > state.certifiedHeight();
    if (isNewest
        && height > recent.getTrimmedHeight()
        && workSinceArchivedCertificate < CERTIFICATE_INTERVAL_WORK
        && certificate.header().handoverEpoch() == 0) {
      recent.putCertificate(certificate);
    } else {
      archiveCertificate(certificate);
      workSinceArchivedCertificate = isNewest ? 0 : workSinceArchivedCertificate;
    }
    if (isNewest) {
      setHeights(state.headHeight(), height);
    }
  }

  private void archiveCertificate(Certificate certificate) {
    rows.putRow(
        Certificate.class,
        Table.CERTIFICATE.createKey(ledger, certificate.header().height()),
        certificate);
  }

  /**
   * Deletes a bounded part of the {@link RecentEvidence} through height, and none from the
   * certified height on. The signatures above signatureHeight stay.
   */
  public void trimEvidence(long height, long signatureHeight) {
    recent.trimThrough(
        Math.min(
            Math.min(height, state.certifiedHeight() - 1),
            recent.getTrimmedHeight() + MAX_TRIMMED_UPDATES),
        Math.min(signatureHeight, recent.getUnsignedHeight() + MAX_TRIMMED_UPDATES));
  }

  /** Stores a handover's certificate beside the log, since a snapshot may skip its update. */
  public void putHandover(Certificate certificate) {
    Certificate stored = findHandover();
    if (stored == null || stored.header().epoch() < certificate.header().epoch()) {
      rows.putRow(Certificate.class, Table.HANDOVER.createKey(ledger), certificate);
    }
  }

  /** Returns the newest handover that this node has seen certified. */
  public @Nullable Certificate findHandover() {
    return rows.findRow(Certificate.class, Table.HANDOVER.createKey(ledger));
  }

  /** Copies the updates from fromHeight to the head into rows that nothing deletes. */
  public void copyVoidUpdates(long fromHeight) {
    for (long height = fromHeight; height <= state.headHeight(); height++) {
      copyVoidUpdate(height);
    }
  }

  /** Returns the number of copied results. */
  int copyVoidUpdate(long height) {
    Update update = findUpdate(height);
    if (update == null) {
      return 0;
    }
    ExecutedUpdate executed = loadResults(update);
    rows.putRow(
        VoidUpdate.class,
        Table.VOID_UPDATE
            .beginKey(ledger, Integer.BYTES + Long.BYTES)
            .putInt(update.header().epoch())
            .putLong(height)
            .array(),
        new VoidUpdate(executed, findCertificate(height)));
    return executed.results().size();
  }

  /** Returns the first limit copies of {@link #copyVoidUpdates}, by epoch and height. */
  public List<VoidUpdate> listVoidUpdates(int limit) {
    return rows.scanRows(
        VoidUpdate.class,
        Table.VOID_UPDATE.createKey(ledger),
        Table.VOID_UPDATE.createKey(ledger + 1),
        limit);
  }

  /** Removes the updates above height. */
  public void truncateLog(long height) {
    for (long removed = state.headHeight(); removed > height; removed--) {
      deleteUpdate(removed);
    }
    lowerHead(height);
    lowerTrimmedHeight();
  }

  /**
   * Ends the log at height, or at the gap's floor if the gap lacks that header. It deletes no row.
   */
  void lowerHead(long height) {
    State next = state;
    if (height < state.backfillHeight()) {
      gapVersion++;
      // Only a header in the gap can be the anchor of a backfill.
      SignedHeader anchor = height > state.backfillFloor() ? findArchivedHeader(height) : null;
      next =
          anchor == null
              ? new State(
                  state.backfillFloor(),
                  state.certifiedHeight(),
                  0,
                  Hash.ZERO,
                  0,
                  state.indexedHeight())
              : new State(
                  height,
                  state.certifiedHeight(),
                  height,
                  Hashing.hashRecord(anchor.header()),
                  state.backfillFloor(),
                  state.indexedHeight());
    }
    state = next;
    long headHeight = Math.min(height, state.headHeight());
    clearCaches();
    setHeights(headHeight, findCertifiedHeight(Math.min(headHeight, state.certifiedHeight())));
  }

  /** Returns the height of the highest stored certificate through maxHeight, or 0. */
  private long findCertifiedHeight(long maxHeight) {
    long height = maxHeight;
    while (height > 0 && findCertificate(height) == null) {
      height--;
    }
    return height;
  }

  /** Must follow the deletion of all rows above the head, and precede the next append. */
  void lowerTrimmedHeight() {
    if (state.headHeight() < recent.getTrimmedHeight()) {
      recent.setTrimmedHeight(state.headHeight());
    }
  }

  void deleteUpdate(long height) {
    clearCaches();
    results.deleteResults(height);
    recent.deleteRows(height);
    for (Table table : List.of(Table.HEADER, Table.BODY, Table.CERTIFICATE)) {
      rows.deleteRow(table.createKey(ledger, height));
    }
  }

  private void clearCaches() {
    if (index != null) {
      index.clearCache();
    }
    headerProofs.clearEntries();
  }

  /**
   * Adds the update at the gap's floor to the gap, and keeps a copy, unless it has committedHash. A
   * declared base can void certified updates below its own height.
   */
  void verifyGapFloor(Hash committedHash) {
    long floor = state.backfillFloor();
    Header own = floor == 0 ? null : damagedUpdates.findHeader(floor);
    if (own == null || Hashing.hashRecord(own).equals(committedHash)) {
      return;
    }
    copyVoidUpdate(floor);
    deleteUpdate(floor);
    setState(
        new State(
            state.headHeight(),
            findCertifiedHeight(state.certifiedHeight()),
            state.backfillHeight(),
            state.backfillHash(),
            floor - 1,
            state.indexedHeight()));
  }

  /** As {@link #skipTo(Header, long)}, for a log whose committed updates are all certified. */
  public void skipTo(Header header) {
    skipTo(header, state.certifiedHeight());
  }

  /**
   * Moves the head forward to a snapshot's header, leaving a gap for a {@link GapWriter}. The
   * updates through committedHeight, which is at least the certified height, stay.
   */
  public void skipTo(Header header, long committedHeight) {
    gapVersion++;
    long floor = state.backfillHeight() > 0 ? state.backfillFloor() : committedHeight;
    // Nothing is stored in an earlier gap, which may span millions of heights.
    truncateLog(Math.max(committedHeight, state.backfillHeight()));
    Certificate newest = recent.findCertificate(state.certifiedHeight());
    if (newest != null) {
      archiveCertificate(newest);
    }
    recent.trimThrough(state.headHeight(), state.headHeight());
    recent.setTrimmedHeight(header.height());
    workSinceArchivedCertificate = CERTIFICATE_INTERVAL_WORK;
    // A restart replays no update below the gap.
    getIndex().getLocations().storeMemtables();
    rows.putRow(
        SignedHeader.class,
        Table.HEADER.createKey(ledger, header.height()),
        new SignedHeader(header, Update.NO_SIGNATURE));
    setState(
        new State(
            header.height(),
            state.certifiedHeight(),
            header.height(),
            Hashing.hashRecord(header),
            floor,
            header.height()));
  }

  /** Changes whenever anything but a {@link GapWriter} changes the gap. */
  long getGapVersion() {
    return gapVersion;
  }

  void setBackfillHeight(long height, Hash hash) {
    setState(
        new State(
            state.headHeight(),
            state.certifiedHeight(),
            height,
            hash,
            state.backfillFloor(),
            state.indexedHeight()));
  }

  /** The signature is {@link Update#NO_SIGNATURE} once {@link #trimEvidence} has deleted it. */
  public @Nullable SignedHeader findHeader(long height) {
    SignedHeader archived = findArchivedHeader(height);
    Signature signature = recent.findSignature(height);
    return archived == null || signature == null
        ? archived
        : new SignedHeader(archived.header(), signature);
  }

  private @Nullable SignedHeader findArchivedHeader(long height) {
    return rows.findRow(SignedHeader.class, Table.HEADER.createKey(ledger, height));
  }

  public @Nullable Update findUpdate(long height) {
    List<Update> updates = listUpdates(height, height, Integer.MAX_VALUE);
    return updates.isEmpty() ? null : updates.getFirst();
  }

  /** Returns an update that the log must hold. */
  public Update getUpdate(long height) {
    Update update = findUpdate(height);
    if (update == null) {
      Table table = findArchivedHeader(height) == null ? Table.HEADER : Table.BODY;
      throw store.createMissingRowException(table.createKey(ledger, height));
    }
    return update;
  }

  /** Returns whether the log must hold the update at height, but lacks a row of it. */
  boolean isIncomplete(long height) {
    return mustHoldUpdate(height)
        && (findArchivedUpdate(height) == null || findMissingResultKey(height) != null);
  }

  private boolean mustHoldUpdate(long height) {
    return height >= 1
        && height <= state.headHeight()
        && (height > state.backfillHeight() || height <= state.backfillFloor());
  }

  /** Reports missing results as damage, because a reader would take their ids for unused. */
  private void requireResults(long height) {
    byte[] key = mustHoldUpdate(height) ? findMissingResultKey(height) : null;
    if (key != null) {
      throw store.createMissingRowException(key);
    }
  }

  private byte @Nullable [] findMissingResultKey(long height) {
    SignedHeader signed = findArchivedHeader(height);
    if (signed == null) {
      return Table.HEADER.createKey(ledger, height);
    }
    return signed.header().resultsRoot().equals(Hash.ZERO) ? null : results.findMissingKey(height);
  }

  /**
   * Returns the update without its {@link RecentEvidence}, which another thread may be deleting.
   */
  public @Nullable Update findArchivedUpdate(long height) {
    SignedHeader header = findArchivedHeader(height);
    UpdateBody body = rows.findRow(UpdateBody.class, Table.BODY.createKey(ledger, height));
    return header == null || body == null
        ? null
        : new Update(header.header(), header.signature(), body);
  }

  /** Returns a stored update with its results. */
  public ExecutedUpdate loadResults(Update update) {
    return new ExecutedUpdate(update, results.listResults(update.header().height()));
  }

  /**
   * Returns stored updates from fromHeight towards toHeight, both inclusive, until one is missing
   * or the size of their bodies passes maxBytes.
   */
  public List<Update> listUpdates(long fromHeight, long toHeight, int maxBytes) {
    List<Update> updates = new ArrayList<>();
    int step = toHeight < fromHeight ? -1 : 1;
    long byteCount = 0;
    for (long height = fromHeight;
        height != toHeight + step && byteCount < maxBytes;
        height += step) {
      SignedHeader header = findArchivedHeader(height);
      byte[] bytes = store.getValue(Table.BODY.createKey(ledger, height));
      if (header == null || bytes == null) {
        break;
      }
      Update archived =
          new Update(
              header.header(), header.signature(), Encoding.decodeValue(UpdateBody.class, bytes));
      RecentEvidence.Row row = recent.findRow(height);
      byteCount += bytes.length + (row == null ? 0 : row.evidence().getLength());
      updates.add(row == null ? archived : RecentEvidence.restoreUpdate(archived, row));
    }
    return updates;
  }

  public @Nullable Certificate findCertificate(long height) {
    Certificate unarchived = recent.findCertificate(height);
    return unarchived != null
        ? unarchived
        : rows.findRow(Certificate.class, Table.CERTIFICATE.createKey(ledger, height));
  }

  /** Returns up to limit stored certificates with fromHeight <= height <= toHeight. */
  public List<Certificate> listCertificates(long fromHeight, long toHeight, int limit) {
    List<Certificate> archived =
        rows.scanRows(
            Certificate.class,
            Table.CERTIFICATE.createKey(ledger, fromHeight),
            Table.CERTIFICATE.createKey(ledger, toHeight + 1),
            limit);
    return Stream.concat(
            archived.stream(), recent.listCertificates(fromHeight, toHeight, limit).stream())
        .sorted(Comparator.comparingLong(certificate -> certificate.header().height()))
        .limit(limit)
        .toList();
  }

  /** Returns the highest stored certificate whose epoch is at most maxEpoch. */
  public @Nullable Certificate findLastCertificate(int maxEpoch) {
    Certificate last = null;
    long lowHeight = 1;
    long highHeight = state.certifiedHeight();
    while (lowHeight <= highHeight) {
      long middleHeight = (lowHeight + highHeight) / 2;
      List<Certificate> next = listCertificates(middleHeight, highHeight, 1);
      if (next.isEmpty() || next.getFirst().header().epoch() > maxEpoch) {
        highHeight = middleHeight - 1;
      } else {
        last = next.getFirst();
        lowHeight = last.header().height() + 1;
      }
    }
    return last;
  }

  /** Returns proof that the update at height is committed, or null if a part of it is missing. */
  public @Nullable HeaderProof findHeaderProof(long height) {
    return headerProofs.loadValue(height, () -> readHeaderProof(height));
  }

  private @Nullable HeaderProof readHeaderProof(long height) {
    List<Header> ancestors = new ArrayList<>();
    for (long current = height; current <= state.certifiedHeight(); current++) {
      Certificate certificate = findCertificate(current);
      if (certificate != null) {
        return new HeaderProof(ancestors, certificate);
      }
      SignedHeader header = findArchivedHeader(current);
      if (header == null) {
        break;
      }
      ancestors.add(header.header());
    }
    return null;
  }

  /** Archives the trimmed form of an update, and returns it. */
  Update putUpdate(ExecutedUpdate executed, MerkleTree resultsTree, @Nullable Bytes encodedBody) {
    Update update = executed.update();
    Update trimmed = update.trimEvidence();
    long height = update.header().height();
    rows.putRow(
        SignedHeader.class,
        Table.HEADER.createKey(ledger, height),
        new SignedHeader(update.header(), trimmed.signature()));
    store.putValue(
        Table.BODY.createKey(ledger, height),
        encodedBody == null
            ? Encoding.encodeValue(UpdateBody.class, trimmed.body())
            : encodedBody.getArray());
    results.putResults(height, executed.results(), resultsTree);
    return trimmed;
  }

  private void setHeights(long headHeight, long certifiedHeight) {
    long unstoredHeight =
        Math.min(
            replayHeight,
            index == null ? Long.MAX_VALUE : index.getLocations().getMinUnstoredHeight());
    setState(
        new State(
            headHeight,
            certifiedHeight,
            state.backfillHeight(),
            state.backfillHash(),
            state.backfillFloor(),
            Math.min(headHeight, unstoredHeight - 1)));
  }

  private void setState(State next) {
    state = next;
    rows.putRow(State.class, Table.LOG_STATE.createKey(ledger), next);
  }
}
