package org.tarnwell.replication.sync;

import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.chain.EpochRecord;
import org.tarnwell.protocol.update.Entry;
import org.tarnwell.protocol.update.Header;
import org.tarnwell.protocol.update.HeaderProof;
import org.tarnwell.protocol.update.QuorumProof.Certificate;
import org.tarnwell.protocol.update.Update;
import org.tarnwell.protocol.verification.QuorumChecks;
import org.tarnwell.replication.context.NodeContext;
import org.tarnwell.replication.message.PeerMessage;

/**
 * Asks the sources of a selected update's deliveries to prove the headers whose certificates have
 * an invalid signature. An honest member may have accepted that signature by its tag and reported
 * the update, which every honest member must then be able to endorse.
 */
final class DeliveryProofs {
  private final NodeContext context;
  private final Deque<Header> unprovenHeaders = new ArrayDeque<>();

  /** The update that unprovenHeaders belong to. */
  private @Nullable Header updateHeader;

  DeliveryProofs(NodeContext context) {
    this.context = context;
  }

  /** Makes update the one whose deliveries are requested. Returns whether all are proven. */
  boolean proveDeliveries(Update update) {
    if (!update.header().equals(updateHeader)) {
      updateHeader = update.header();
      unprovenHeaders.clear();
      for (Entry entry : update.body().entries()) {
        if (entry instanceof Entry.Delivery delivery) {
          Certificate certificate = delivery.proof().header().certificate();
          if (!context.verifyProof(certificate)) {
            unprovenHeaders.add(certificate.header());
          }
        }
      }
      requestNextProof();
    }
    return unprovenHeaders.isEmpty();
  }

  void requestNextProof() {
    Header header = unprovenHeaders.peek();
    EpochRecord source = header == null ? null : context.chain().findCurrentEpoch(header.ledger());
    if (header != null && source != null && updateHeader != null) {
      PeerMessage request =
          new PeerMessage.FetchHeaderProof(header.ledger(), updateHeader.ledger(), header.height());
      source.listParticipants().forEach(peer -> context.sendMessage(peer, request));
    }
  }

  /** Returns whether proof is the awaited one. */
  boolean offerProof(HeaderProof proof) {
    if (!proof.getHeader().equals(unprovenHeaders.peek())
        || proof.certificate().header().ledger() != proof.getHeader().ledger()
        || !QuorumChecks.isLinked(proof)
        || !context.verifyProof(proof.certificate())) {
      return false;
    }
    unprovenHeaders.remove();
    requestNextProof();
    return true;
  }
}
