package org.tarnwell.replication.channel;

import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.tarnwell.protocol.update.Entry;
import org.tarnwell.protocol.update.Header;
import org.tarnwell.protocol.update.QuorumProof.Certificate;
import org.tarnwell.replication.context.NodeContext;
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
    Header header = certificate.header();
    Certificate held = bySource.get(header.ledger());
    if (held == null
        || header.epoch() > held.header().epoch()
        || (header.epoch() == held.header().epoch() && header.height() > held.header().height())) {
      bySource.put(header.ledger(), certificate);
      unstoredSources.add(header.ledger());
      context.submitToReportWindow(certificate);
    }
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
