package org.tarnwell.replication.storage;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.crypto.Signature;
import org.tarnwell.protocol.encoding.Bytes;
import org.tarnwell.protocol.encoding.Encoding;
import org.tarnwell.protocol.update.QuorumProof.Certificate;
import org.tarnwell.protocol.update.Update;
import org.tarnwell.protocol.update.UpdateEvidence;

/**
 * What a log holds only for its newest updates: the proposer's signature, the body's evidence, and
 * the certificates that the archive omits (journal/stored-records.md).
 */
public final class RecentEvidence {
  /**
   * No row exists at or below unsignedHeight. Up to trimmedHeight, a row holds only the signature.
   */
  public record State(long trimmedHeight, long unsignedHeight) {}

  /** evidence is an encoded {@link UpdateEvidence}, or empty if the body has none or is trimmed. */
  public record Row(Signature signature, Bytes evidence) {}

  private final Rows rows;
  private final int ledger;
  private long trimmedHeight;
  private long unsignedHeight;
  private boolean isStateStored;

  /** A log of format 3 has no state, and its updates through headHeight are whole. */
  RecentEvidence(Rows rows, int ledger, long headHeight) {
    this.rows = rows;
    this.ledger = ledger;
    State stored = rows.findRow(State.class, Table.EVIDENCE.createKey(ledger));
    isStateStored = stored != null;
    trimmedHeight = stored == null ? headHeight : stored.trimmedHeight();
    unsignedHeight = stored == null ? headHeight : stored.unsignedHeight();
  }

  long getTrimmedHeight() {
    return trimmedHeight;
  }

  /**
   * Returns the height through which reads are skipped. A damaged store may lack only the state.
   */
  private long getFloor() {
    return isStateStored ? trimmedHeight : 0;
  }

  long getUnsignedHeight() {
    return unsignedHeight;
  }

  /** The rows above height must be deleted, and no row may exist between the old height and it. */
  void setTrimmedHeight(long height) {
    storeState(height, unsignedHeight == trimmedHeight ? height : Math.min(unsignedHeight, height));
  }

  private void storeState(long nextTrimmedHeight, long nextUnsignedHeight) {
    trimmedHeight = nextTrimmedHeight;
    unsignedHeight = nextUnsignedHeight;
    isStateStored = true;
    rows.putRow(
        State.class, Table.EVIDENCE.createKey(ledger), new State(trimmedHeight, unsignedHeight));
  }

  /** Stores what update, which is the log's next, has beyond its trimmed form. */
  void putEvidence(Update update, Update trimmed) {
    if (!isStateStored) {
      setTrimmedHeight(trimmedHeight);
    }
    if (trimmed.isTrimmed() && !update.isTrimmed()) {
      Bytes evidence =
          trimmed.body().isPruned()
              ? Bytes.wrapArray(
                  Encoding.encodeValue(UpdateEvidence.class, update.body().getEvidence()))
              : Bytes.EMPTY;
      rows.putRow(
          Row.class,
          Table.EVIDENCE.createKey(ledger, update.header().height()),
          new Row(update.signature(), evidence));
    }
  }

  @Nullable Row findRow(long height) {
    return height <= getFloor()
        ? null
        : rows.findRow(Row.class, Table.EVIDENCE.createKey(ledger, height));
  }

  @Nullable Signature findSignature(long height) {
    Row row =
        isStateStored && height <= unsignedHeight
            ? null
            : rows.findRow(Row.class, Table.EVIDENCE.createKey(ledger, height));
    return row == null ? null : row.signature();
  }

  static Update restoreUpdate(Update trimmed, Row row) {
    // A damaged store may lack the state that marks the row as trimmed.
    if (trimmed.body().isPruned() && row.evidence().getLength() == 0) {
      return trimmed;
    }
    return new Update(
        trimmed.header(),
        row.signature(),
        trimmed.body().isPruned()
            ? trimmed
                .body()
                .restoreEvidence(
                    Encoding.decodeValue(UpdateEvidence.class, row.evidence().getArray()))
            : trimmed.body());
  }

  /** The certificate's height must be above the trimmed one. */
  void putCertificate(Certificate certificate) {
    rows.putRow(
        Certificate.class, createCertificateKey(certificate.header().height()), certificate);
  }

  @Nullable Certificate findCertificate(long height) {
    return height <= getFloor()
        ? null
        : rows.findRow(Certificate.class, createCertificateKey(height));
  }

  List<Certificate> listCertificates(long fromHeight, long toHeight, int limit) {
    return toHeight <= getFloor()
        ? List.of()
        : rows.scanRows(
            Certificate.class,
            createCertificateKey(Math.max(fromHeight, getFloor() + 1)),
            createCertificateKey(toHeight + 1),
            limit);
  }

  void deleteRows(long height) {
    if (height > unsignedHeight) {
      rows.deleteRow(Table.EVIDENCE.createKey(ledger, height));
    }
    if (height > trimmedHeight) {
      rows.deleteRow(createCertificateKey(height));
    }
  }

  /**
   * Deletes the evidence through height, and of those signatures the ones through signatureHeight.
   */
  void trimThrough(long height, long signatureHeight) {
    long nextTrimmedHeight = Math.max(trimmedHeight, height);
    long nextUnsignedHeight = Math.clamp(signatureHeight, unsignedHeight, nextTrimmedHeight);
    for (long unsigned = unsignedHeight + 1; unsigned <= nextUnsignedHeight; unsigned++) {
      rows.deleteRow(Table.EVIDENCE.createKey(ledger, unsigned));
    }
    for (long trimmed = trimmedHeight + 1; trimmed <= nextTrimmedHeight; trimmed++) {
      rows.deleteRow(createCertificateKey(trimmed));
      Row row = trimmed > nextUnsignedHeight ? findRow(trimmed) : null;
      if (row != null && row.evidence().getLength() > 0) {
        rows.putRow(
            Row.class,
            Table.EVIDENCE.createKey(ledger, trimmed),
            new Row(row.signature(), Bytes.EMPTY));
      }
    }
    if (nextTrimmedHeight > trimmedHeight || nextUnsignedHeight > unsignedHeight) {
      storeState(nextTrimmedHeight, nextUnsignedHeight);
    }
  }

  private byte[] createCertificateKey(long height) {
    return Table.RECENT_CERTIFICATE.createKey(ledger, height);
  }
}
