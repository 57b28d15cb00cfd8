package org.tarnwell.replication.replica;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.encoding.MalformedException;
import org.tarnwell.protocol.update.Header;
import org.tarnwell.protocol.update.QuorumProof;
import org.tarnwell.protocol.update.UpdateId;
import org.tarnwell.replication.consensus.EpochState;
import org.tarnwell.replication.host.NodeStatus;
import org.tarnwell.replication.host.Store;
import org.tarnwell.replication.log.QuarantinedHead;
import org.tarnwell.replication.storage.LedgerLog;
import org.tarnwell.replication.storage.Rows;
import org.tarnwell.replication.storage.Table;

/**
 * Compares a ledger's log with the stores that were moved aside. Agreement with the peers does not
 * show that the log is complete, because they may have been restored too.
 */
final class QuarantinedHistory {
  private final ReplicaParts parts;
  private final Store liveStore;
  private final boolean hasUnknownHead;

  /** Each head's certificate, and the highest lock or certificate of its epoch in its store. */
  private final Map<QuarantinedHead, List<QuorumProof>> proofsByHead = new LinkedHashMap<>();

  /** Each store's last certified header, until the live log has it certified. */
  private final Set<Header> missingHeaders = new HashSet<>();

  QuarantinedHistory(ReplicaParts parts, int ledger) {
    this.parts = parts;
    liveStore = parts.context.store();
    hasUnknownHead = QuarantinedHead.isAnyHeadUnknown(liveStore, ledger);
    for (Store store : liveStore.listQuarantinedStores()) {
      try {
        LedgerLog log = new LedgerLog(store, ledger);
        LedgerLog.SignedHeader certified = log.findHeader(log.getState().certifiedHeight());
        if (certified != null) {
          missingHeaders.add(certified.header());
        }
        QuarantinedHead head = QuarantinedHead.readHead(store, ledger);
        if (head != null) {
          proofsByHead
              .computeIfAbsent(head, _ -> new ArrayList<>())
              .addAll(readProofs(store, ledger, head));
        }
      } catch (MalformedException _) {
        // A row that cannot be decoded serves no update, and must not stop the node.
      }
    }
  }

  private static List<QuorumProof> readProofs(Store store, int ledger, QuarantinedHead head) {
    EpochState state =
        new Rows(store)
            .findRow(EpochState.class, Table.EPOCH_STATE.createKey(ledger, head.update().epoch()));
    return Stream.of(head.certificate(), state == null ? null : state.proof())
        .filter(Objects::nonNull)
        .filter(proof -> proof.header().height() <= head.update().height())
        .toList();
  }

  boolean hasUnknownHead() {
    return hasUnknownHead;
  }

  private List<QuorumProof> listProofs(QuarantinedHead head) {
    return Objects.requireNonNull(proofsByHead.get(head));
  }

  /** No report depends on an epoch whose end the chain has decided. */
  private Stream<QuarantinedHead> streamUndecidedHeads() {
    return proofsByHead.keySet().stream().filter(head -> head.isUndecided(parts.log.getEpochs()));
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
      for (QuorumProof proof : listProofs(head)) {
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
        .flatMap(head -> listProofs(head).stream())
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
