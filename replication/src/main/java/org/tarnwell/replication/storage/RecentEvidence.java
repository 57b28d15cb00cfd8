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
  /** No row exists at or below trimmedHeight. */
  public record State(long trimmedHeight) {}

  /** evidence is an encoded {@link UpdateEvidence}, or empty if the archived body is whole. */
  public record Row(Signature signature, Bytes evidence) {}

  private final Rows rows;
  private final int ledger;
  private long trimmedHeight;
  private boolean isStateStored;

  /** A log of format 3 has no state, and its updates through headHeight are whole. */
  RecentEvidence(Rows rows, int ledger, long headHeight) {
    this.rows = rows;
    this.ledger = ledger;
    State stored = rows.findRow(State.class, Table.EVIDENCE.createKey(ledger));
    isStateStored = stored != null;
    trimmedHeight = stored == null ? headHeight : stored.trimmedHeight();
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

  void setTrimmedHeight(long height) {
    trimmedHeight = height;
    isStateStored = true;
    rows.putRow(State.class, Table.EVIDENCE.createKey(ledger), new State(height));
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

  static Update restoreUpdate(Update trimmed, Row row) {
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
    if (height > trimmedHeight) {
      rows.deleteRow(Table.EVIDENCE.createKey(ledger, height));
      rows.deleteRow(createCertificateKey(height));
    }
  }

  void trimThrough(long height) {
    if (height > trimmedHeight) {
      for (long trimmed = height; trimmed > trimmedHeight; trimmed--) {
        deleteRows(trimmed);
      }
      setTrimmedHeight(height);
    }
  }

  private byte[] createCertificateKey(long height) {
    return Table.RECENT_CERTIFICATE.createKey(ledger, height);
  }
}
