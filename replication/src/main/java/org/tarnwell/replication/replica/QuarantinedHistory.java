package org.tarnwell.replication.replica;

import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.encoding.MalformedException;
import org.tarnwell.protocol.update.Header;
import org.tarnwell.protocol.update.QuorumProof;
import org.tarnwell.protocol.update.UpdateId;
import org.tarnwell.replication.host.NodeStatus;
import org.tarnwell.replication.host.Store;
import org.tarnwell.replication.log.QuarantinedHead;
import org.tarnwell.replication.storage.LedgerLog;

/**
 * Compares a ledger's log with the stores that were moved aside. Agreement with the peers does not
 * show that the log is complete, because they may have been restored too.
 */
final class QuarantinedHistory {
  private final ReplicaParts parts;
  private final Store liveStore;
  private final List<QuarantinedHead> heads;

  /** Each store's last certified header, until the live log has it certified. */
  private final Set<Header> missingHeaders = new HashSet<>();

  QuarantinedHistory(ReplicaParts parts, int ledger) {
    this.parts = parts;
    liveStore = parts.context.store();
    heads = QuarantinedHead.readHeads(liveStore, ledger);
    for (Store store : liveStore.listQuarantinedStores()) {
      try {
        LedgerLog log = new LedgerLog(store, ledger);
        LedgerLog.SignedHeader certified = log.findHeader(log.getState().certifiedHeight());
        if (certified != null) {
          missingHeaders.add(certified.header());
        }
      } catch (MalformedException _) {
        // A row that cannot be decoded serves no update, and must not stop the node.
      }
    }
  }

  /** No report depends on an epoch whose end the chain has decided. */
  private Stream<QuarantinedHead> streamUndecidedHeads() {
    return heads.stream().filter(head -> head.isUndecided(parts.log.getEpochs()));
  }

  /**
   * Returns the highest of the stores' heads that the log lacks, and that neither proof nor the
   * log's certificate rules out.
   */
  @Nullable UpdateId findMissingHead(@Nullable QuorumProof proof) {
    return streamUndecidedHeads()
        .filter(
            head -> !head.conflictsWith(proof) && !head.conflictsWith(parts.log.findCertificate()))
        .map(QuarantinedHead::update)
        .filter(id -> id.height() > parts.log.getFinalHeight() && !parts.log.containsUpdate(id))
        .max(Comparator.comparingLong(UpdateId::height))
        .orElse(null);
  }

  /**
   * Returns the height of the highest certificate in the log or in a store that was moved aside.
   */
  long getCertifiedHeight() {
    return streamUndecidedHeads()
        .mapToLong(QuarantinedHead::getCertifiedHeight)
        .reduce(parts.log.getCertifiedHeight(), Math::max);
  }

  /**
   * Offers each store's handover, and its other proofs once the log has reached them or has forked
   * from that store. An earlier one could fix a base beyond an update that is damaged everywhere.
   */
  void offerProofs() {
    for (QuarantinedHead head : streamUndecidedHeads().toList()) {
      if (head.handover() != null) {
        parts.writer.offerProof(head.handover());
      }
      for (QuorumProof proof : head.proofs()) {
        if (proof.header().height() <= parts.log.getHeight()
            || parts.synchronizer.isForked(parts.context.self())) {
          parts.writer.offerProof(proof);
        }
      }
    }
  }

  /** Returns whether a store holds a lock or certificate above height that a report must carry. */
  boolean hasProofAbove(long height) {
    return streamUndecidedHeads()
        .flatMap(head -> head.proofs().stream())
        .anyMatch(proof -> proof.header().height() > height);
  }

  /** Reports a certified update as missing if only a store that was moved aside has it. */
  NodeStatus.ReplicaStatus addMissingHeight(NodeStatus.ReplicaStatus status) {
    if (missingHeaders.isEmpty() || status.backfillHeight() > 0) {
      return status;
    }
    LedgerLog log = new LedgerLog(liveStore.getTolerantView(), status.ledger());
    missingHeaders.removeIf(header -> isCertified(log, header));
    return status.withBackfillHeight(
        missingHeaders.stream().mapToLong(Header::height).max().orElse(0));
  }

  private static boolean isCertified(LedgerLog log, Header header) {
    LedgerLog.SignedHeader stored = log.findHeader(header.height());
    return stored != null
        && stored.header().equals(header)
        && header.height() <= log.getState().certifiedHeight();
  }
}
