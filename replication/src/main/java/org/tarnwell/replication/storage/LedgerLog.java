package org.tarnwell.replication.storage;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.crypto.Hashing;
import org.tarnwell.protocol.crypto.Signature;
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
   */
  public record State(
      long headHeight,
      long certifiedHeight,
      long backfillHeight,
      Hash backfillHash,
      long backfillFloor) {}

  /** A header and its operator's signature. */
  public record SignedHeader(Header header, Signature signature) {}

  /** An update's body and results. */
  public record Content(UpdateBody body, List<Result> results) {}

  private final Store store;
  private final Rows rows;
  private final int ledger;
  private final HistoryIndex index;
  private State state;

  public LedgerLog(Store store, int ledger) {
    this.store = store;
    this.rows = new Rows(store);
    this.ledger = ledger;
    this.index = new HistoryIndex(rows, ledger);
    State stored = rows.find(State.class, Table.LOG_STATE.createKey(ledger));
    this.state = stored == null ? new State(0, 0, 0, Hash.ZERO, 0) : stored;
  }

  public State getState() {
    return state;
  }

  public HistoryIndex getIndex() {
    return index;
  }

  public void append(ExecutedUpdate executed) {
    long height = executed.update().header().height();
    if (height != state.headHeight() + 1) {
      throw new IllegalStateException(
          "ledger=%d appends height=%d at headHeight=%d"
              .formatted(ledger, height, state.headHeight()));
    }
    putUpdate(executed);
    setHeights(height, state.certifiedHeight());
  }

  /** Stores a verified certificate of an update in this log. */
  public void addCertificate(Certificate certificate) {
    long height = certificate.header().height();
    rows.put(Certificate.class, Table.CERTIFICATE.createKey(ledger, height), certificate);
    if (height > state.certifiedHeight()) {
      setHeights(state.headHeight(), height);
    }
  }

  /** Removes the updates above height. */
  public void truncate(long height) {
    for (long removed = state.headHeight(); removed > height; removed--) {
      ExecutedUpdate executed = findUpdate(removed);
      if (executed != null) {
        index.remove(executed.results());
      }
      for (Table table : List.of(Table.HEADER, Table.CONTENT, Table.CERTIFICATE)) {
        rows.delete(table.createKey(ledger, removed));
      }
    }
    long certifiedHeight = Math.min(height, state.certifiedHeight());
    while (certifiedHeight > 0 && findCertificate(certifiedHeight) == null) {
      certifiedHeight--;
    }
    setHeights(Math.min(height, state.headHeight()), certifiedHeight);
  }

  /** Moves the head forward to a snapshot's header, leaving a gap for {@link #backfill}. */
  public void skipTo(Header header) {
    long floor = state.backfillHeight() > 0 ? state.backfillFloor() : state.certifiedHeight();
    truncate(state.certifiedHeight());
    rows.put(
        SignedHeader.class,
        Table.HEADER.createKey(ledger, header.height()),
        new SignedHeader(header, Signature.wrap(new byte[64])));
    setState(
        new State(
            header.height(),
            state.certifiedHeight(),
            header.height(),
            Hashing.hash(header),
            floor));
  }

  /** Stores the verified update at backfillHeight. */
  public void backfill(ExecutedUpdate executed) {
    putUpdate(executed);
    Header header = executed.update().header();
    long next = header.height() - 1 > state.backfillFloor() ? header.height() - 1 : 0;
    setState(
        new State(
            state.headHeight(),
            state.certifiedHeight(),
            next,
            header.parent(),
            state.backfillFloor()));
  }

  public @Nullable SignedHeader findHeader(long height) {
    return rows.find(SignedHeader.class, Table.HEADER.createKey(ledger, height));
  }

  public @Nullable ExecutedUpdate findUpdate(long height) {
    SignedHeader header = findHeader(height);
    Content content = rows.find(Content.class, Table.CONTENT.createKey(ledger, height));
    return header == null || content == null
        ? null
        : new ExecutedUpdate(
            new Update(header.header(), header.signature(), content.body()), content.results());
  }

  /**
   * Returns stored updates from fromHeight towards toHeight, both inclusive, until one is missing
   * or their size passes maxBytes.
   */
  public List<ExecutedUpdate> listUpdates(long fromHeight, long toHeight, int maxBytes) {
    List<ExecutedUpdate> updates = new ArrayList<>();
    int step = toHeight < fromHeight ? -1 : 1;
    long byteCount = 0;
    for (long height = fromHeight;
        height != toHeight + step && byteCount < maxBytes;
        height += step) {
      SignedHeader header = findHeader(height);
      byte[] bytes = store.get(Table.CONTENT.createKey(ledger, height));
      if (header == null || bytes == null) {
        break;
      }
      byteCount += bytes.length;
      Content content = Encoding.decode(Content.class, bytes);
      updates.add(
          new ExecutedUpdate(
              new Update(header.header(), header.signature(), content.body()), content.results()));
    }
    return updates;
  }

  public @Nullable Certificate findCertificate(long height) {
    return rows.find(Certificate.class, Table.CERTIFICATE.createKey(ledger, height));
  }

  /** Returns up to limit stored certificates with fromHeight <= height <= toHeight. */
  public List<Certificate> listCertificates(long fromHeight, long toHeight, int limit) {
    return rows.scan(
        Certificate.class,
        Table.CERTIFICATE.createKey(ledger, fromHeight),
        Table.CERTIFICATE.createKey(ledger, toHeight + 1),
        limit);
  }

  /** Returns proof that the update at height is saved, or null if a part of it is missing. */
  public @Nullable HeaderProof findHeaderProof(long height) {
    List<Header> ancestors = new ArrayList<>();
    for (long current = height; current <= state.certifiedHeight(); current++) {
      Certificate certificate = findCertificate(current);
      if (certificate != null) {
        return new HeaderProof(ancestors, certificate);
      }
      SignedHeader header = findHeader(current);
      if (header == null) {
        break;
      }
      ancestors.add(header.header());
    }
    return null;
  }

  private void putUpdate(ExecutedUpdate executed) {
    Update update = executed.update();
    long height = update.header().height();
    rows.put(
        SignedHeader.class,
        Table.HEADER.createKey(ledger, height),
        new SignedHeader(update.header(), update.signature()));
    rows.put(
        Content.class,
        Table.CONTENT.createKey(ledger, height),
        new Content(update.body(), executed.results()));
    index.add(height, executed.results());
  }

  private void setHeights(long headHeight, long certifiedHeight) {
    setState(
        new State(
            headHeight,
            certifiedHeight,
            state.backfillHeight(),
            state.backfillHash(),
            state.backfillFloor()));
  }

  private void setState(State next) {
    state = next;
    rows.put(State.class, Table.LOG_STATE.createKey(ledger), next);
  }
}
