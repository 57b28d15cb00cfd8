package org.tarnwell.replication.channel;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.tarnwell.protocol.chain.EpochRecord;
import org.tarnwell.protocol.crypto.SignatureCheck;
import org.tarnwell.protocol.update.Entry;
import org.tarnwell.protocol.update.Header;
import org.tarnwell.protocol.update.QuorumProof.Certificate;
import org.tarnwell.protocol.verification.QuorumChecks;
import org.tarnwell.replication.context.NodeContext;
import org.tarnwell.replication.log.LedgerEpochs;
import org.tarnwell.replication.storage.Rows;
import org.tarnwell.replication.storage.Table;

/**
 * The newest certificate of each source of deliveries. A takeover of that source must not fall
 * behind it, or a credit would survive its debit.
 */
final class SourceCertificates {
  private final NodeContext context;
  private final Rows rows;
  private final int ledgerId;
  private final Map<Integer, Certificate> bySource = new TreeMap<>();
  private final Set<Integer> unstoredSources = new TreeSet<>();

  /** The sources whose certificate a freeze has voided nevertheless. */
  private final Set<Integer> voidSources = new TreeSet<>();

  SourceCertificates(NodeContext context, int ledgerId) {
    this.context = context;
    this.rows = new Rows(context.store());
    this.ledgerId = ledgerId;
    rows.scanRows(Certificate.class, createKey(0), createKey(Integer.MAX_VALUE), Integer.MAX_VALUE)
        .forEach(certificate -> bySource.put(certificate.header().ledger(), certificate));
  }

  private byte[] createKey(int source) {
    return Table.SOURCE_CERTIFICATE.createKey(ledgerId, source);
  }

  void addCertificate(Entry.Delivery delivery) {
    Certificate certificate = delivery.proof().header().certificate();
    if (isNewer(certificate.header())) {
      putCertificate(certificate);
    }
  }

  /** Adds an unverified certificate if it is void, and otherwise valid. */
  void offerVoidCertificate(Certificate certificate) {
    Header header = certificate.header();
    if (!isNewer(header) || !isVoid(header)) {
      return;
    }
    List<SignatureCheck> checks =
        QuorumChecks.listChecksIgnoringEnd(
            certificate,
            Objects.requireNonNull(context.chain().findEpoch(header.ledger(), header.epoch())));
    if (checks != null
        && checks.stream().allMatch(context.settings().verifier()::verifySignature)) {
      putCertificate(certificate);
    }
  }

  private boolean isNewer(Header header) {
    Certificate held = bySource.get(header.ledger());
    return held == null
        || header.epoch() > held.header().epoch()
        || (header.epoch() == held.header().epoch() && header.height() > held.header().height());
  }

  private void putCertificate(Certificate certificate) {
    bySource.put(certificate.header().ledger(), certificate);
    unstoredSources.add(certificate.header().ledger());
    updateVoidSource(certificate);
    context.submitToReportWindow(certificate);
  }

  /** An epoch that this node's blocks do not show yet is not void. */
  private boolean isVoid(Header header) {
    EpochRecord epoch = context.chain().findEpoch(header.ledger(), header.epoch());
    return epoch != null
        && epoch.stoppedAt() != 0
        && new LedgerEpochs(context, header.ledger()).isVoid(header.computeId());
  }

  private void updateVoidSource(Certificate certificate) {
    if (isVoid(certificate.header())) {
      voidSources.add(certificate.header().ledger());
    } else {
      voidSources.remove(certificate.header().ledger());
    }
  }

  void updateVoidSources() {
    bySource.values().forEach(this::updateVoidSource);
  }

  boolean hasVoidCertificate(int source) {
    return voidSources.contains(source);
  }

  List<Certificate> listVoidCertificates() {
    return voidSources.stream()
        .map(source -> Objects.requireNonNull(bySource.get(source)))
        .toList();
  }

  /** Stores the changes, of which the log's replay would restore only those after the snapshot. */
  void storeCertificates() {
    for (int source : unstoredSources) {
      rows.putRow(
          Certificate.class, createKey(source), Objects.requireNonNull(bySource.get(source)));
    }
    unstoredSources.clear();
  }

  void submitCertificates() {
    bySource.values().forEach(context::submitToReportWindow);
  }
}
