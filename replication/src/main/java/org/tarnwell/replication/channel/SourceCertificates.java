package org.tarnwell.replication.channel;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.tarnwell.protocol.update.Entry;
import org.tarnwell.protocol.update.Header;
import org.tarnwell.protocol.update.QuorumProof.Certificate;
import org.tarnwell.protocol.update.UpdateEvidence.DeliveryProof;
import org.tarnwell.replication.context.NodeContext;
import org.tarnwell.replication.storage.Rows;
import org.tarnwell.replication.storage.Table;

/**
 * The newest certificate of each source of deliveries. A declared base that reaches it loses fewer
 * updates. After a restart they come from the stored proofs and the log's replay.
 */
final class SourceCertificates {
  private final NodeContext context;
  private final Map<Integer, Certificate> bySource = new TreeMap<>();

  SourceCertificates(NodeContext context, int ledgerId) {
    this.context = context;
    // Formats 1 to 3 stored only the certificates.
    scanRows(Certificate.class, Table.SOURCE_CERTIFICATE, ledgerId).forEach(this::keepIfNewer);
    scanRows(DeliveryProof.class, Table.SOURCE_PROOF, ledgerId)
        .forEach(stored -> keepIfNewer(stored.proof().header().certificate()));
  }

  private <T> List<T> scanRows(Class<T> type, Table table, int ledgerId) {
    return new Rows(context.store())
        .scanRows(
            type, table.createKey(ledgerId), table.createKey(ledgerId + 1), Integer.MAX_VALUE);
  }

  void addCertificate(Entry.Delivery delivery) {
    Certificate certificate = delivery.proof().header().certificate();
    if (keepIfNewer(certificate)) {
      context.submitToReportWindow(certificate);
    }
  }

  private boolean keepIfNewer(Certificate certificate) {
    Header header = certificate.header();
    Certificate held = bySource.get(header.ledger());
    boolean isNewer =
        held == null
            || header.epoch() > held.header().epoch()
            || (header.epoch() == held.header().epoch()
                && header.height() > held.header().height());
    if (isNewer) {
      bySource.put(header.ledger(), certificate);
    }
    return isNewer;
  }

  void submitCertificates() {
    bySource.values().forEach(context::submitToReportWindow);
  }
}
