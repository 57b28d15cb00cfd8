package org.tarnwell.replication.sync;

import java.util.HashSet;
import java.util.Set;
import java.util.stream.Stream;
import org.tarnwell.protocol.chain.EpochRecord;
import org.tarnwell.protocol.update.Attestation;
import org.tarnwell.protocol.update.Header;
import org.tarnwell.protocol.update.Update;
import org.tarnwell.replication.host.Store;
import org.tarnwell.replication.log.HistoryPages;
import org.tarnwell.replication.message.PeerMessage;
import org.tarnwell.replication.message.StoredUpdate;
import org.tarnwell.replication.storage.GapWriter;
import org.tarnwell.replication.storage.LedgerLog;
import org.tarnwell.replication.storage.UpdatePart;

/** Fills the gap below a stopped node's snapshot from another store, along the hash chain. */
record GapSalvage(LedgerSalvage.Target target, LedgerLog log, Store source, int ledger) {
  /** Stops at the first update that source lacks, or holds in another version. */
  void fillGap() {
    GapWriter writer = new GapWriter(target.store(), log, true);
    while (writer.getHeight() > 0 && storePage(writer)) {
      if (writer.isRunDue()) {
        storeRun(writer);
      }
      target.syncStore().run();
    }
    storeRun(writer);
  }

  /** Returns whether it stored a part. */
  private boolean storePage(GapWriter writer) {
    PeerMessage.History page =
        HistoryPages.readPage(
            source,
            new PeerMessage.FetchHistory(
                ledger, writer.getHeight(), writer.getBlockIndex(), HistoryPages.MAX_PAGE_UPDATES));
    if (page == null) {
      return false;
    }
    Set<Header> headers = new HashSet<>();
    for (StoredUpdate stored : page.updates()) {
      UpdatePart part =
          UpdatePart.verifyPart(stored, writer.getBlockIndex(), log.getIndex(), this::isProposed);
      if (part == null || !writer.isNext(part)) {
        break;
      }
      writer.storePart(part);
      headers.add(part.getHeader());
    }
    page.certificates().stream()
        .filter(
            certificate -> headers.contains(certificate.header()) && target.isValid(certificate))
        .forEach(log::addCertificate);
    return !headers.isEmpty();
  }

  private void storeRun(GapWriter writer) {
    finishMaintenance();
    writer.startRun(writer::commitProgress);
    finishMaintenance();
  }

  private void finishMaintenance() {
    while (log.needsMaintenance()) {
      log.runMaintenance();
    }
  }

  private boolean isProposed(Update update) {
    EpochRecord epoch = target.chain().findEpoch(ledger, update.header().epoch());
    Attestation proposal = new Attestation(Attestation.Kind.PROPOSE, update.header().computeId());
    return epoch != null
        && epoch.listParticipants().stream()
            .flatMap(id -> Stream.ofNullable(target.chain().findOperator(id)))
            .anyMatch(
                operator ->
                    target
                        .verifier()
                        .verifySignature(operator.key(), proposal, update.signature()));
  }
}
